package checker

import (
	"cmp"
	"net/netip"
	"slices"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/trace"
)

// This file traces the first packets of IPv6 connections between ports. Its receivers are a reachability.ipv6.

// traceIPv6 sends from the ports of hypervisor to those of both hypervisors, whose tables are already compiled.
func (t *tracer) traceIPv6(hypervisor, peerHypervisor string) {
	r := t.expected.ipv6
	senders := r.portsByHypervisor[hypervisor]
	targets := slices.Concat(senders, r.portsByHypervisor[peerHypervisor])
	for range min(len(senders), 1) * peersPerHypervisor {
		sender, target := selectElement(t.random, senders), selectElement(t.random, targets)
		// Most pairs of a large fleet belong to different tenants.
		if peers := slices.DeleteFunc(slices.Clone(targets), func(port *holdfastv1.Port) bool { return port == sender || r.getTenant(port) != r.getTenant(sender) }); len(peers) > 0 && t.random.IntN(4) > 0 {
			target = selectElement(t.random, peers)
		}
		if len(sender.Ips) > 0 {
			t.traceMetadata(sender)
			t.traceGateway(r, sender, outsideIPv6)
		}
		if len(sender.Ips) > 0 && len(target.Ips) > 0 && sender != target {
			t.traceIPv6Pair(sender, target)
		}
	}
}

// traceIPv6Pair addresses target directly and through the router, and with a forged source address.
func (t *tracer) traceIPv6Pair(sender, target *holdfastv1.Port) {
	r := t.expected.ipv6
	source, destination := parseAddress(selectElement(t.random, sender.Ips)), parseAddress(selectElement(t.random, target.Ips))
	for _, tuple := range listServices(slices.Concat(r.listRules(target), r.listRules(sender))) {
		tuple = setAddresses(tuple, source, destination)
		forged := tuple
		forged.SourceIPv6.Low ^= 1
		for _, packet := range []trace.Packet{
			trace.NewIPPacket(parseMAC(sender.Mac), r.networkMACs[target.Id], tuple), trace.NewIPPacket(parseMAC(sender.Mac), r.networkMACs[target.Id], forged),
			trace.NewIPPacket(parseMAC(sender.Mac), r.findGatewayMAC(sender.Network), tuple),
		} {
			expected, isDecided := r.findIPv6Receiver(sender, packet)
			if !isDecided {
				continue
			}
			t.clearConnections()
			if result, receiver := t.sendPacket(sender, packet); receiver != expected.GetId() {
				t.violations.addf(KindWrongForwarding, "%v from port %q reached %s (%v), expected %s",
					packet, sender.Id, cmp.Or(receiver, "no port"), result, cmp.Or(expected.GetId(), "no port"))
			}
		}
	}
}

func parseAddress(text string) netip.Addr {
	address, _ := netip.ParseAddr(text)
	return address
}

func hasAddress(port *holdfastv1.Port, address netip.Addr) bool {
	return slices.ContainsFunc(port.Ips, func(text string) bool { return parseAddress(text) == address })
}

func hasSinglePair(port *holdfastv1.Port, address netip.Addr) bool {
	return slices.ContainsFunc(port.AllowedAddressPairs, func(pair *holdfastv1.AddressPair) bool {
		return parsePrefix(pair.Cidr) == netip.PrefixFrom(address, 128)
	})
}

// findIPv6Receiver returns nil for a drop. It leaves a few packets undecided, such as those with the address of a member in a provider network.
func (r *reachability) findIPv6Receiver(sender *holdfastv1.Port, packet trace.Packet) (receiver *holdfastv1.Port, isDecided bool) {
	source, destination := packet.SourceIPv6.Addr(), packet.DestinationIPv6.Addr()
	if sender.Disabled || !sender.PortSecurityDisabled && !hasAddress(sender, source) && !slices.ContainsFunc(sender.AllowedAddressPairs, func(pair *holdfastv1.AddressPair) bool {
		return parseMAC(cmp.Or(pair.Mac, sender.Mac)) == packet.SourceMAC && parsePrefix(pair.Cidr).Contains(source)
	}) {
		return nil, true
	}
	gateway := r.findGatewayMAC(sender.Network)
	if r.leavesDetachedCIDR(sender.Network, source, destination, packet.DestinationMAC == gateway) {
		return nil, true
	}
	if gateway != 0 && packet.DestinationMAC == gateway {
		network, nextHop := r.routeIPv6(r.routers[sender.Network], destination)
		receiver = findPort(r.portsByNetwork[network], func(port *holdfastv1.Port) bool { return hasAddress(port, nextHop) })
	} else {
		receiver = findPort(r.portsByNetwork[sender.Network], func(port *holdfastv1.Port) bool { return r.networkMACs[port.Id] == packet.DestinationMAC })
	}
	// A trusted tenant's port may be unrestricted because of a pair for IPv4.
	if receiver == sender || receiver != nil && r.isRestricted(receiver) && !hasAddress(receiver, destination) && len(r.networks[receiver.Network].TrustedTenants) > 0 {
		return nil, false
	}
	if receiver.GetHypervisor() == "" || receiver.Disabled || r.isRestricted(receiver) && !hasAddress(receiver, destination) {
		return nil, true
	}
	maySend, isEgressDecided := r.admitsIPv6(sender, "egress", destination, packet.Tuple)
	mayReceive, isIngressDecided := r.admitsIPv6(receiver, "ingress", source, packet.Tuple)
	if !maySend || !mayReceive {
		receiver = nil
	}
	return receiver, isEgressDecided && isIngressDecided
}

// findConnectedNetwork returns "" and -1 if no network of router, which may be nil, contains address.
func (r *reachability) findConnectedNetwork(router *holdfastv1.Router, address netip.Addr) (network string, prefixLength int) {
	for _, attachment := range router.GetInterfaces() {
		for _, cidr := range r.networks[attachment.Network].GetCidrs() {
			if prefix := parsePrefix(cidr); prefix.Contains(address) && !r.isDetached(attachment.Network, prefix) {
				return attachment.Network, prefix.Bits()
			}
		}
	}
	return "", -1
}

// routeIPv6 is routePacket for IPv6.
func (r *reachability) routeIPv6(router *holdfastv1.Router, destination netip.Addr) (network string, nextHop netip.Addr) {
	network, longest := r.findConnectedNetwork(router, destination)
	nextHop = destination
	for _, route := range router.Routes {
		if prefix := parsePrefix(route.Destination); prefix.Contains(destination) && prefix.Bits() > longest {
			nextHop, longest = parseAddress(route.NextHop), prefix.Bits()
			network, _ = r.findConnectedNetwork(router, nextHop)
		}
	}
	return network, nextHop
}

// findIPv6Tenant returns the tenant that has address in the routing domain of port, or "".
func (r *reachability) findIPv6Tenant(port *holdfastv1.Port, address netip.Addr) string {
	network := r.findOwnerNetwork(port, address)
	owner := findPort(r.portsByNetwork[network], func(other *holdfastv1.Port) bool { return hasAddress(other, address) })
	switch holder := findPort(r.portsByNetwork[network], func(other *holdfastv1.Port) bool { return hasSinglePair(other, address) && !hasAddress(other, address) }); {
	case slices.ContainsFunc(r.routers[network].GetInterfaces(), func(attachment *holdfastv1.RouterInterface) bool { return parseAddress(attachment.Ip) == address }):
	case holder != nil && owner.GetHypervisor() == "":
		return r.networks[network].GetTenant()
	case owner != nil:
		return r.getTenant(owner)
	}
	return ""
}

// admitsIPv6 is admitsPacket for IPv6.
func (r *reachability) admitsIPv6(port *holdfastv1.Port, direction string, remote netip.Addr, tuple trace.Tuple) (isAdmitted, isDecided bool) {
	isDecided = true
	isAdmitted = port.PortSecurityDisabled || slices.ContainsFunc(r.listRules(port), func(rule *holdfastv1.SecurityRule) bool {
		switch {
		case !matchesService(rule, direction, tuple):
			return false
		case rule.RemoteGroup == "":
			return rule.RemoteCidr == "" || parsePrefix(rule.RemoteCidr).Contains(remote)
		}
		return slices.ContainsFunc(r.portsByGroup[rule.RemoteGroup], func(member *holdfastv1.Port) bool {
			if !hasAddress(member, remote) && !hasSinglePair(member, remote) {
				return false
			}
			isDecided = isDecided && r.networks[member.Network].GetProvider() == nil
			return r.getTenant(member) == r.findIPv6Tenant(port, remote)
		})
	})
	return isAdmitted, isDecided
}
