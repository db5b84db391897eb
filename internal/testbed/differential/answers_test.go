package differential

import (
	"fmt"
	"net"
	"net/netip"
	"slices"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
)

// This file predicts the frames that a switch or its agent creates.

// minFrameSize is what the agent pads its frames to.
const minFrameSize = 60

func padFrame(frame []byte) []byte {
	return append(frame, make([]byte, max(0, minFrameSize-len(frame)))...)
}

// findRouterAnswer returns the echo reply or the error with which the router of network answers p, or nil.
func (w world) findRouterAnswer(network string, p packet) []byte {
	router, gateway := w.findGateway(network)
	if gateway.GetMac() != p.destinationMAC {
		return nil
	}
	answer := packet{tuple: p.reverse(), kind: kindAccept, sourceMAC: p.destinationMAC, destinationMAC: p.sourceMAC, ttl: 64, id: p.id}
	if p.isIPv6 {
		answer.isIPv6, answer.id = true, 0
	}
	for _, own := range router.Interfaces {
		if own.Ip == p.server.Addr().String() && p.protocol == "icmp" && p.kind == kindOpen {
			return answer.encodeFrames()[0]
		}
	}
	const timeExceeded, fragmentationNeeded, timeExceededIPv6, packetTooBig = 0x0b00, 0x0304, 0x0300, 0x0200
	mtu, typeAndCode, typeAndCodeIPv6 := w.findExceededMTU(network, p), uint16(timeExceeded), uint16(timeExceededIPv6)
	if mtu != 0 {
		typeAndCode, typeAndCodeIPv6 = fragmentationNeeded, packetTooBig
		p.ttl-- // The length is checked after routing.
	} else if p.ttl > 1 {
		return nil
	}
	quoted := p.encodeFrames()[0][14:]
	answer.client, answer.id = netip.AddrPortFrom(netip.MustParseAddr(gateway.Ip), 0), 0
	if p.isIPv6 {
		return answer.encodeIPv6Frame(protocolICMPv6, answer.encodeICMPv6(typeAndCodeIPv6, mtu, quoted[:min(len(quoted), 1280-40-8)]))
	}
	message := setChecksum(encodeFields(typeAndCode, uint16(0), mtu, quoted[:min(len(quoted), 576-20-8)]), 2, nil)
	return encodeFields(answer.destinationMAC, answer.sourceMAC, uint16(ethTypeIPv4), answer.encodeIPv4Header(protocolNumbers["icmp"], len(message), 0), message)
}

func formatOffer(mac, ip, gateway string) string {
	return fmt.Sprintf("offer to %s: %s via %q", mac, ip, gateway)
}

func (w world) predictOffer(v vif, p packet) prediction {
	port := w.findBoundPort(v)
	dhcp := w.networks[port.GetNetwork()].GetDhcp()
	if dhcp == nil || port.Mac != p.sourceMAC {
		return prediction{}
	}
	return prediction{deliveries: []delivery{{v, formatOffer(port.Mac, port.Ips[0], dhcp.Gateway)}}, isRequired: true}
}

// summarizeOffer returns formatOffer for a DHCP reply, whose options have no specified order, and any other frame unchanged.
func summarizeOffer(frame string) string {
	const messageOffset, optionsOffset, routerOption, endOption = 42, 282, 3, 255
	data := []byte(frame)
	if len(data) < optionsOffset || !slices.Equal(data[34:38], []byte{0, 67, 0, 68}) {
		return frame
	}
	gateway := ""
	for options := data[optionsOffset:]; options[0] != endOption; options = options[2+options[1]:] {
		if options[0] == routerOption {
			gateway = net.IP(options[2:6]).String()
		}
	}
	return formatOffer(net.HardwareAddr(data[:6]).String(), net.IP(data[messageOffset+16:][:4]).String(), gateway)
}

// permitAnnouncements lets each port learn the MACs of its own network during a change, and be asked for the addresses that it may hold.
func (o *oracle) permitAnnouncements() {
	for _, receiving := range o.worlds {
		for _, v := range listAllInterfaces() {
			if port := receiving.findBoundPort(v); mayHoldOtherAddresses(port) {
				for _, address := range slices.Concat(addresses, parseAddresses("10.0.1.1", "10.0.2.1")) {
					const agentMAC = "02:48:46:00:00:43"
					probe := encodeARP(1, "ff:ff:ff:ff:ff:ff", agentMAC, netip.MustParseAddrPort("0.0.0.0:0"), "00:00:00:00:00:00", netip.AddrPortFrom(address, 0))
					o.announcements[delivery{v, string(padFrame(probe))}] = true
					if receiving.hasVersion4Flows && slices.Contains(port.Ips, address.String()) {
						request := encodeARP(1, "ff:ff:ff:ff:ff:ff", agentMAC, netip.MustParseAddrPort("169.254.0.67:0"), "00:00:00:00:00:00", netip.AddrPortFrom(address, 0))
						o.announcements[delivery{v, string(padFrame(request))}] = true
					}
				}
			}
			for _, w := range o.worlds {
				for _, address := range slices.Concat(addresses, parseAddresses("10.0.1.1", "10.0.2.1")) {
					if port := receiving.findBoundPort(v); port != nil && w.findNeighbor(port.Network, address) != "" {
						announced := netip.AddrPortFrom(address, 0)
						frame := encodeARP(1, "ff:ff:ff:ff:ff:ff", w.findNeighbor(port.Network, address), announced, "00:00:00:00:00:00", announced)
						o.announcements[delivery{v, string(padFrame(frame))}] = true
					}
				}
			}
		}
	}
}

func mayHoldOtherAddresses(port *holdfastv1.Port) bool {
	return port.GetPortSecurityDisabled() || len(port.GetAllowedAddressPairs()) > 0
}

// mayExceedMeter reports whether the packets for an unassigned address of tenant go to the agent, and so use up their senders' rate.
func (o *oracle) mayExceedMeter(tenant string) bool {
	w := o.worlds[0]
	return slices.ContainsFunc(addresses, func(address netip.Addr) bool {
		return w.findOwner(tenant, address) == nil && slices.ContainsFunc(listByID(w.ports), func(port *holdfastv1.Port) bool {
			return port.Network == getNetworkID(tenant, address) && mayHoldOtherAddresses(port)
		})
	})
}
