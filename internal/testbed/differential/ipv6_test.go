package differential

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"net/netip"
	"slices"
	"testing"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/intent"
)

// This file runs the same worlds, traffic and oracle over IPv6. The intent and the frames have each
// address as the last 32 bits of one in 2001:db8::/96. The rest restates the differences in docs/ipv6.md.

const (
	ethTypeIPv6                      = 0x86dd
	protocolFragment, protocolICMPv6 = 44, 58
)

func TestIPv6PacketsFollowTheIntent(t *testing.T) {
	t.Parallel()
	runSeeds(t, intent.SupportedFeatureVersion, true)
}

func mapAddress(address netip.Addr) netip.Addr {
	return netip.AddrFrom16([16]byte(encodeFields([]uint32{0x20010db8, 0, 0}, address.AsSlice())))
}

// mapText converts an address or a prefix.
func mapText(text string) string {
	if prefix, err := netip.ParsePrefix(text); err == nil {
		return netip.PrefixFrom(mapAddress(prefix.Addr()), 96+prefix.Bits()).String()
	}
	return mapAddress(netip.MustParseAddr(text)).String()
}

// mapIntent returns a dual-stack copy of a world with isIPv6. Its rules are for IPv6, and each group also admits all of IPv4.
func (w world) mapIntent() world {
	if !w.isIPv6 {
		return w
	}
	w = w.clone()
	for _, network := range w.networks {
		for _, cidr := range network.Cidrs {
			network.Cidrs = append(network.Cidrs, mapText(cidr))
		}
		if network.Provider != nil {
			network.Subnets = []*holdfastv1.Subnet{{Cidr: mapText(network.Cidrs[0]), Dhcp: &holdfastv1.DHCP{Gateway: mapText(network.Dhcp.Gateway)}}}
		}
	}
	for _, port := range w.ports {
		for _, ip := range port.Ips {
			port.Ips = append(port.Ips, mapText(ip))
		}
		for _, pair := range port.AllowedAddressPairs {
			pair.Cidr = mapText(pair.Cidr)
		}
	}
	for _, router := range w.routers {
		for _, gateway := range router.Interfaces {
			gateway.Ip = mapText(gateway.Ip)
		}
		if router.Gateway != nil {
			router.Gateway.Ips, router.Gateway.SnatDisabled = append(router.Gateway.Ips, mapText(router.Gateway.Ips[0])), false
		}
		for _, route := range router.Routes {
			route.Destination, route.NextHop = mapText(route.Destination), mapText(route.NextHop)
		}
	}
	for _, rule := range w.rules {
		rule.IpVersion = 6
		if rule.RemoteCidr != "" {
			rule.RemoteCidr = mapText(rule.RemoteCidr)
		}
		if rule.IcmpType != nil {
			rule.IcmpType = new(map[uint32]uint32{8: 128, 0: 129}[*rule.IcmpType])
		}
	}
	for group := range w.groups {
		for _, direction := range []string{"ingress", "egress"} {
			w.rules[group+direction] = &holdfastv1.SecurityRule{Id: group + direction, SecurityGroup: group, Direction: direction}
		}
	}
	return w
}

// selectIPv6Probes omits the probes that IPv6 has no counterpart of.
func selectIPv6Probes(probes []probe) (selected []probe) {
	for _, next := range probes {
		if next.kind != kindARP && next.kind != kindDiscover && !slices.Contains(floatingAddresses, next.server.Addr()) {
			next.isIPv6 = true
			selected = append(selected, next)
		}
	}
	return selected
}

// encodeIPv6Header has the packet's id as the flow label.
func (p packet) encodeIPv6Header(protocol uint8, payloadSize int) []byte {
	return encodeFields([]uint16{0x6000, p.id, uint16(payloadSize)}, protocol, p.ttl, p.encodeAddresses())
}

func (p packet) encodeIPv6Frame(protocol uint8, payload []byte) []byte {
	return encodeFields(p.destinationMAC, p.sourceMAC, uint16(ethTypeIPv6), p.encodeIPv6Header(protocol, len(payload)), payload)
}

// encodeIPv6Fragment returns the whole packet if payload is all of it. flagsAndOffset is that of IPv4.
func (p packet) encodeIPv6Fragment(protocol uint8, payload []byte, flagsAndOffset uint16) []byte {
	if flagsAndOffset == 0 {
		return p.encodeIPv6Frame(protocol, payload)
	}
	return p.encodeIPv6Frame(protocolFragment, encodeFields(protocol, uint8(0), flagsAndOffset<<3|flagsAndOffset>>13, uint32(p.id), payload))
}

func (p packet) encodeICMPv6(typeAndCode uint16, body ...any) []byte {
	message := encodeFields(typeAndCode, uint16(0), encodeFields(body...))
	return setChecksum(message, 2, encodeFields(p.encodeAddresses(), uint16(protocolICMPv6), uint16(len(message))))
}

// answerSolicitation returns nil unless frame is a neighbor solicitation for the counterpart of address.
func answerSolicitation(frame []byte, address netip.Addr) []byte {
	const solicitation, targetOffset = 135, 62
	target := mapAddress(address).AsSlice()
	if !isIPv6Frame(frame) || frame[20] != protocolICMPv6 || frame[54] != solicitation || !bytes.HasPrefix(frame[targetOffset:], target) {
		return nil
	}
	addresses := slices.Concat(target, frame[22:38])
	message := encodeFields([]uint32{0x88000000, 0xe0000000}, target, uint16(0x0201), getMAC(address))
	return encodeFields(frame[6:12], getMAC(address), []uint16{ethTypeIPv6, 0x6000, 0, uint16(len(message))}, uint8(protocolICMPv6), uint8(255), addresses,
		setChecksum(message, 2, encodeFields(addresses, uint16(protocolICMPv6), uint16(len(message)))))
}

func isIPv6Frame(frame []byte) bool {
	return len(frame) >= 62 && binary.BigEndian.Uint16(frame[12:]) == ethTypeIPv6
}

// normalizeIPv6Frame removes what is unspecified: the identification of a fragment, which the kernel
// datapath replaces, and the flow label of a router's answer. It returns "" for a neighbor message.
func normalizeIPv6Frame(frame string) string {
	data := []byte(frame)
	switch {
	case !isIPv6Frame(data):
	case data[20] == protocolICMPv6 && (data[54] == 135 || data[54] == 136):
		return ""
	case data[20] == protocolFragment:
		copy(data[58:], []byte{0, 0, data[16], data[17]})
	case data[37] == 1:
		clear(data[16:18])
	}
	return string(data)
}

// findGuestMAC returns the MAC to which the switch delivers an IPv6 packet for address.
func findGuestMAC(port *holdfastv1.Port, address netip.Addr) string {
	index := slices.IndexFunc(port.AllowedAddressPairs, func(pair *holdfastv1.AddressPair) bool { return netip.MustParsePrefix(pair.Cidr).Contains(address) })
	if index < 0 || slices.Contains(port.Ips, address.String()) {
		return port.Mac
	}
	return cmp.Or(port.AllowedAddressPairs[index].Mac, port.Mac)
}

// findIPv6RemoteTenant is findRemoteTenant for IPv6. It returns "" for an address that is neither an IP nor,
// unless port is foreign, a single pair in the routing domain.
func (w world) findIPv6RemoteTenant(port *holdfastv1.Port, address netip.Addr) string {
	host, network := w.getTenant(port), port.Network
	if w.routers[host] != nil && w.containsAddress(getNetworkID(host, address), address) {
		network = getNetworkID(host, address)
	}
	if owner := w.findOwner(host, address); owner.GetNetwork() == network {
		return cmp.Or(owner.Tenant, host)
	}
	for _, other := range w.ports {
		if other.Network == network && hasSinglePair(other, address) && !w.isForeign(port) {
			return host
		}
	}
	return ""
}

func hasSinglePair(port *holdfastv1.Port, address netip.Addr) bool {
	return slices.ContainsFunc(port.AllowedAddressPairs, func(pair *holdfastv1.AddressPair) bool { return pair.Cidr == address.String()+"/32" })
}

// mayHaveEntry reports whether the port of key has seen its tuple, with any owners.
func (o *oracle) mayHaveEntry(key connectionKey) bool {
	for other := range o.connections {
		if other.portID == key.portID && other.tuple == key.tuple {
			return true
		}
	}
	return false
}
