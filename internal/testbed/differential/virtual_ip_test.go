package differential

import (
	"bytes"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/bench/cluster"
)

// This file puts a floating IP on virtualAddress in every tenant, and moves each between holders.

// checkVirtualIPs gives each tenant a candidate on every hypervisor. Each holds virtualAddress in turn, in a random order.
func (r *run) checkVirtualIPs() {
	g := r.generator
	r.ignoresARP = true
	for _, port := range listByID(g.ports) {
		g.deletePort(port)
	}
	candidates := map[string][]vif{}
	for tenantIndex, tenant := range tenants {
		reserved, ip := &holdfastv1.Port{Id: g.newID("reserved")}, floatingAddresses[tenantIndex].String()
		g.assignAddress(reserved, tenant, virtualAddress)
		g.ports[reserved.Id], g.floatingIPs[ip] = reserved, &holdfastv1.FloatingIP{Id: ip, Network: providerNetwork, Ip: ip, Port: reserved.Id}
		g.routers[tenant].Routes = nil
		for index, hostIndex := range g.random.Perm(hostCount) {
			v := vif{hostIndex, tenantIndex}
			port := &holdfastv1.Port{Id: g.newID("port"), Hypervisor: v.getHypervisor(), SecurityGroups: []string{tenant + pickOne(g.random, groupNames)},
				AllowedAddressPairs: []*holdfastv1.AddressPair{{Cidr: virtualAddress.String() + "/32"}}}
			g.assignAddress(port, tenant, addresses[index])
			g.ports[port.Id], g.bindings[v], candidates[tenant] = port, port.Id, append(candidates[tenant], v)
		}
	}
	r.changeWorldWithoutFault("virtual IPs", g.clone())
	previousCount := r.inboundCount
	for step := range hostCount {
		r.phase, r.worlds[0].holders = fmt.Sprint("holder ", step), map[string]string{}
		w := r.worlds[0]
		for tenantIndex, tenant := range tenants {
			holder := candidates[tenant][step]
			w.holders[tenant] = w.bindings[holder]
			require.NoError(r.t, r.site.claimVirtualIP(holder, w.findBoundPort(holder).Mac, floatingAddresses[tenantIndex], step > 0))
		}
		require.NoError(r.t, r.site.fabric.waitForRevalidation())
		var inbound, replies []probe
		for _, address := range slices.Repeat(floatingAddresses[:len(tenants)], 2) {
			for hostIndex := range hostCount {
				request := probe{vif{hostIndex, uplinkIndex}, packet{tuple: r.traffic.newUDPTuple(remoteAddress, address), kind: kindData, sourceMAC: getMAC(uplinkGateway), destinationMAC: getFloatingMAC(address), ttl: 64}}
				inbound = append(inbound, request)
				if found := w.findInboundPath(request.vif, request.packet); found.receiver != (endpoint{}) {
					reply := found.delivered
					reply.tuple, reply.sourceMAC, reply.destinationMAC = reply.reverse(), reply.destinationMAC, reply.sourceMAC
					replies = append(replies, probe{found.receiver.vif, reply})
				}
			}
		}
		r.checkProbes(inbound)
		r.checkProbes(replies)
	}
	require.Greater(r.t, r.inboundCount, previousCount, "the run must cover a floating IP on a virtual IP")
}

// claimVirtualIP announces virtualAddress from holder, whose port has mac, until only that hypervisor answers ARP for floatingIP.
func (s *site) claimVirtualIP(holder vif, mac string, floatingIP netip.Addr, hasFormerHolder bool) error {
	s.renewContext()
	claimed, buffer := netip.AddrPortFrom(virtualAddress, 0), make([]byte, 2000)
	claim := packet{kind: kindARP, sourceMAC: mac, destinationMAC: "ff:ff:ff:ff:ff:ff", tuple: tuple{client: claimed, server: claimed}}
	request := packet{kind: kindARP, sourceMAC: getMAC(uplinkGateway), destinationMAC: "ff:ff:ff:ff:ff:ff",
		tuple: tuple{client: netip.AddrPortFrom(uplinkGateway, 0), server: netip.AddrPortFrom(floatingIP, 0)}}
	expectedReply := encodeARP(2, request.sourceMAC, getFloatingMAC(floatingIP), request.server, request.sourceMAC, request.client)
	if err := s.fabric.sendPacket(holder, claim); err != nil {
		return err
	}
	claimedAt := time.Now()
	return cluster.WaitUntil(s.ctx, func() (result error) {
		answerCount := 0
		for hostIndex := range hostCount {
			uplink, hasAnswered := vif{hostIndex, uplinkIndex}, false
			result = errors.Join(result, s.fabric.sendPacket(uplink, request))
			s.fabric.waitUntilIdle()
			for size, err := unix.Read(s.fabric.taps[uplink], buffer); err == nil; size, err = unix.Read(s.fabric.taps[uplink], buffer) {
				hasAnswered = hasAnswered || bytes.HasPrefix(buffer[:size], expectedReply)
				s.fabric.resolveUplinkGateway(uplink, buffer[:size])
			}
			if hasAnswered {
				answerCount++
			}
			if hasAnswered != (hostIndex == holder.hostIndex) {
				result = errors.Join(result, fmt.Errorf("hv-%d answers for %s: %t, and its holder is %s", hostIndex, floatingIP, hasAnswered, holder))
			}
		}
		// The former holder has received the claim, and the new one has dropped it. This guest answers no probe, which would repair
		// that. The former holder's answer displaces the claim only if it arrives over 2 s late: see journal/crossed-claims.md.
		if hasFormerHolder && answerCount == 0 && time.Since(claimedAt) > 5*time.Second {
			hasFormerHolder, result = false, errors.Join(result, s.fabric.sendPacket(holder, claim))
		}
		return result
	})
}
