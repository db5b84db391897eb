package differential

import (
	"bytes"
	"errors"
	"fmt"
	"net/netip"
	"regexp"

	"golang.org/x/sys/unix"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/bench/cluster"
	"github.com/nalora-cloud/holdfast/internal/intent/intenttest"
)

// absentHypervisor has no host. A gateway with it as the first candidate works only through the election, and yet its holder is certain.
const absentHypervisor = "hv-absent"

// prepareGateways registers absentHypervisor, gives the provider network IPv6, and lets it trust all tenants but the first.
func (s *site) prepareGateways() error {
	s.renewContext()
	provider := newProviderNetwork()
	provider.Shared, provider.TrustedTenants = true, tenants[1:]
	provider.Cidrs = append(provider.Cidrs, mapText(provider.Cidrs[0]))
	provider.Subnets = []*holdfastv1.Subnet{{Cidr: provider.Cidrs[1], Dhcp: &holdfastv1.DHCP{Gateway: mapAddress(uplinkGateway).String()}}}
	if _, err := s.Commit(s.ctx, intenttest.Put(&holdfastv1.Hypervisor{Id: absentHypervisor, TunnelIp: getTunnelIP(hostCount)}), intenttest.Put(provider)); err != nil {
		return err
	}
	return s.runCommand("maintenance", "start", absentHypervisor)
}

// waitForHolders returns when each gateway answers ARP, and all switches that know it send to its holder.
func (s *site) waitForHolders(w world) error {
	buffer := make([]byte, 2000)
	for _, router := range w.listGatewayRouters() {
		uplink, mac := getGatewayUplink(router), getFloatingMAC(getGatewayIP(router))
		request := packet{kind: kindARP, sourceMAC: getMAC(uplinkGateway), destinationMAC: "ff:ff:ff:ff:ff:ff",
			tuple: tuple{client: netip.AddrPortFrom(uplinkGateway, 0), server: netip.AddrPortFrom(getGatewayIP(router), 0)}}
		expectedReply := encodeARP(2, request.sourceMAC, mac, request.server, request.sourceMAC, request.client)
		err := cluster.WaitUntil(s.ctx, func() error {
			for {
				size, err := unix.Read(s.fabric.taps[uplink], buffer)
				if err != nil {
					return errors.Join(fmt.Errorf("the gateway of %s has not answered: %w", router.Id, err), s.fabric.sendPacket(uplink, request))
				}
				if bytes.HasPrefix(buffer[:size], expectedReply) {
					return nil
				}
				s.fabric.resolveUplinkGateway(uplink, buffer[:size])
			}
		})
		if err != nil {
			return err
		}
	}
	return errors.Join(cluster.WaitUntil(s.ctx, s.compareHolders), s.fabric.waitForRevalidation())
}

var holderFlowPattern = regexp.MustCompile(`priority=\d+,reg5=(\w+) actions=(?:set_field|load):(\w+)->`)

// compareHolders reads the flows, because no API says when a switch has learned a holder.
func (s *site) compareHolders() error {
	holders := map[string]string{} // By router number.
	for hostIndex, host := range s.fabric.hosts {
		output, err := host.Run("ovs-ofctl", "-O", "OpenFlow14", "--no-stats", "--rsort", "dump-flows", "br-int", "table=42")
		if err != nil {
			return err
		}
		isSeen := map[string]bool{}
		for _, match := range holderFlowPattern.FindAllStringSubmatch(output, -1) {
			router, holder := match[1], match[2]
			if holder == "0x1" {
				holder = fmt.Sprintf("%#x", netip.MustParseAddr(getTunnelIP(hostIndex)).AsSlice())
			}
			if other, found := holders[router]; found && other != holder && !isSeen[router] {
				return fmt.Errorf("hv-%d has the holder %s for router %s, and another switch %s", hostIndex, holder, router, other)
			} else if !found {
				holders[router] = holder
			}
			isSeen[router] = true
		}
	}
	return nil
}
