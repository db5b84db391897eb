package checker

import (
	"net/netip"
	"slices"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/flow"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/trace"
)

// This file traces connections of both families through a router's gateway, while any one of its hypervisors holds it.

// physicalRouterMAC is the answer for every next hop of a gateway.
const physicalRouterMAC entry.MAC = 0x02ff_ffff_ff01

var outsideIPv4, outsideIPv6 = netip.MustParseAddr("198.20.0.1"), netip.MustParseAddr("2001:db8:ffff::1")

// traceGateway sends from an address of sender, a port of r, to destination, which is outside and of the family of r.
func (t *tracer) traceGateway(r *reachability, sender *holdfastv1.Port, destination netip.Addr) {
	router, routerMAC := r.routers[sender.Network], r.findGatewayMAC(sender.Network)
	stored, found := t.snapshot.FindResource(intent.KindRouter, router.GetId()).(*intent.Router)
	if !found || router.Gateway == nil || t.flowCount > maxTracedFlowCount || len(r.floatingByPort[sender.Id]) > 0 && destination.Is4() ||
		slices.ContainsFunc(router.Routes, func(route *holdfastv1.Route) bool { return parsePrefix(route.Destination).Contains(destination) }) {
		return
	}
	holder := selectElement(t.random, router.Gateway.Hypervisors)
	defer t.assignHolder(stored.Number, holder, append([]string{sender.Hypervisor}, router.Gateway.Hypervisors[0], holder))()
	source := parseAddress(selectElement(t.random, sender.Ips))
	for _, tuple := range listServices(r.listRules(sender)) {
		packet := trace.NewIPPacket(parseMAC(sender.Mac), routerMAC, setAddresses(tuple, source, destination))
		expectedSource, isDecided := r.findOutboundSource(sender, packet)
		if !isDecided {
			continue
		}
		t.clearConnections()
		result, hypervisor := t.sendThroughTunnels(sender, packet)
		actualSource, _ := result.Packet.GetAddresses()
		if result.Verdict != trace.External {
			actualSource = netip.Addr{}
		}
		if actualSource != expectedSource || actualSource.IsValid() && hypervisor != holder {
			t.violations.addf(KindWrongForwarding, "%v from port %q became %v on %s (%v), expected that it leaves the holder %s with the source %v (invalid: a drop)",
				packet, sender.Id, result.Packet, hypervisor, result, holder, expectedSource)
		} else if actualSource.IsValid() && sender.MigrationTarget == "" {
			t.traceGatewayReply(sender, packet, result, holder)
		}
	}
}

// traceGatewayReply checks that the answer to request, which has left holder as sent, reaches sender untranslated.
func (t *tracer) traceGatewayReply(sender *holdfastv1.Port, request trace.Packet, sent trace.Result, holder string) {
	reply := sent.Packet.NewReply()
	reply.HasVLAN, reply.VLANID = sent.Packet.HasVLAN, sent.Packet.VLANID
	result, hypervisor := t.followTunnels(holder, t.getSwitch(holder).Receive(sent.Port, reply))
	if result.Verdict != trace.Delivered || t.findLocalPort(hypervisor, result.Port) != sender.Id || result.Packet.Tuple != request.NewReply().Tuple {
		t.violations.addf(KindWrongForwarding, "the reply to %v from port %q became %v on %s (%v)", request, sender.Id, result.Packet, hypervisor, result)
	}
}

// assignHolder writes the learned flows that the agents of hypervisors would. The first, that of the guest, has none in half of the calls.
func (t *tracer) assignHolder(router uint32, holder string, hypervisors []string) (undo func()) {
	tunnelIP := t.snapshot.FindResource(intent.KindHypervisor, holder).(*intent.Hypervisor).TunnelIP
	for _, hypervisor := range hypervisors[t.random.IntN(2):] {
		t.getSwitch(hypervisor).SetLearnedRules([]flow.Rule{flow.NewHolderRule(router, tunnelIP)})
	}
	table := t.getSwitch(holder)
	table.SetLearnedRules([]flow.Rule{flow.NewHolderRule(router, flow.HolderLocal)})
	table.ResolveNeighbor = func(uint32, entry.IP) entry.MAC { return physicalRouterMAC }
	table.ResolveIPv6Neighbor = func(uint32, entry.IPv6) entry.MAC { return physicalRouterMAC }
	return func() {
		table.ResolveNeighbor, table.ResolveIPv6Neighbor = nil, nil
		for _, hypervisor := range hypervisors {
			t.getSwitch(hypervisor).SetLearnedRules(nil)
		}
	}
}

// setAddresses returns tuple for the family of the addresses.
func setAddresses(tuple trace.Tuple, source, destination netip.Addr) trace.Tuple {
	if source.Is6() && tuple.Protocol == flow.ProtocolICMP {
		tuple.Protocol = flow.ProtocolICMPv6
	}
	return tuple.WithAddresses(source, destination)
}

// findOutboundSource returns the source with which packet, for which the router has no route, leaves its gateway. It is invalid for a drop.
func (r *reachability) findOutboundSource(sender *holdfastv1.Port, packet trace.Packet) (address netip.Addr, isDecided bool) {
	gateway := r.routers[sender.Network].Gateway
	source, destination := packet.GetAddresses()
	if sender.Disabled || len(gateway.Ips) == 0 || r.findDetachedCIDR(sender.Network, source).IsValid() {
		return netip.Addr{}, true
	}
	isAdmitted, isDecided := r.admitsIPv6(sender, "egress", destination, packet.Tuple)
	if source.Is4() {
		isAdmitted, isDecided = r.admitsPacket(sender, "egress", packet.DestinationIP, packet.Tuple, true), true
	}
	gatewayIP := parseAddress(gateway.Ips[0])
	dhcp := r.networks[gateway.Network].GetDhcp()
	if source.Is6() {
		dhcp = nil
	}
	for _, subnet := range r.networks[gateway.Network].GetSubnets() {
		if parsePrefix(subnet.Cidr).Contains(gatewayIP) {
			dhcp = subnet.Dhcp
		}
	}
	isDecided = isDecided && !slices.ContainsFunc(dhcp.GetRoutes(), func(route *holdfastv1.Route) bool { return parsePrefix(route.Destination).Contains(destination) })
	switch {
	case !isAdmitted || dhcp.GetGateway() == "":
		return netip.Addr{}, isDecided
	case findPort(r.portsByNetwork[gateway.Network], func(port *holdfastv1.Port) bool { return hasAddress(port, parseAddress(dhcp.Gateway)) }) != nil:
		return netip.Addr{}, false // The next hop is no physical machine.
	case source.Is4() && !gateway.SnatDisabled:
		return gatewayIP, isDecided
	}
	return source, isDecided
}
