package intent

import (
	"cmp"
	"math"
	"net/netip"
	"slices"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/entry"
)

// minMTU is the size of a packet that every IPv4 host must accept.
const minMTU = 576

// onLinkText is the API's next_hop for entry.OnLinkNextHop.
const onLinkText = "0.0.0.0"

// DHCP is the resolved form of a network's DHCP options. Zero means that a field was not set.
type DHCP struct {
	Gateway      entry.IP
	DNSServers   []entry.IP
	MTU          uint16
	LeaseSeconds uint32
	Routes       []entry.GuestRoute
}

// ListRoutes returns Routes, and the default route if there is a Gateway.
func (d *DHCP) ListRoutes() []entry.GuestRoute {
	if d.Gateway == 0 {
		return d.Routes
	}
	return append(slices.Clip(d.Routes), entry.GuestRoute{NextHop: d.Gateway})
}

func (d *DHCP) countEntries() int { return 1 + len(d.DNSServers) + len(d.ListRoutes()) }

func (d *DHCP) visitFields(v fieldVisitor) {
	v.visitIP(&d.Gateway)
	visitVarint(v, &d.MTU)
	visitVarint(v, &d.LeaseSeconds)
	for i := range visitLength(v, &d.DNSServers) {
		v.visitIP(&d.DNSServers[i])
	}
	for i := range visitLength(v, &d.Routes) {
		v.visitPrefix(&d.Routes[i].Destination)
		v.visitIP(&d.Routes[i].NextHop)
	}
}

// parseDHCP returns nil if source, the field at fieldPath, is nil.
func (p *parser) parseDHCP(fieldPath string, source *holdfastv1.DHCP, network *Network) *DHCP {
	if source == nil {
		return nil
	}
	p.beginExtension("dhcp", "")
	dhcp := &DHCP{LeaseSeconds: source.LeaseSeconds}
	p.canonical.writeBool(source.Gateway != "")
	if source.Gateway != "" {
		dhcp.Gateway = p.parseNextHop(field{name: fieldPath + ".gateway"}, source.Gateway, network)
	}
	dhcp.MTU = p.parseMTU(field{name: fieldPath + ".mtu"}, source.Mtu, network.MTU)
	p.checkIPv6MTU(field{name: fieldPath + ".mtu"}, dhcp.MTU, network)
	p.canonical.writeNumber(source.LeaseSeconds)
	for i := range p.checkCount(fieldPath+".dns_servers", len(source.DnsServers), MaxDNSServers) {
		dhcp.DNSServers = append(dhcp.DNSServers, p.parseIP(newElementField(fieldPath+".dns_servers", i, ""), source.DnsServers[i]))
	}
	for i := range p.checkCount(fieldPath+".routes", len(source.Routes), MaxDHCPRoutes) {
		path, text := newElementField(fieldPath+".routes", i, "destination"), source.Routes[i].GetDestination()
		destination := p.parsePrefix(path, text)
		for _, earlier := range dhcp.ListRoutes() {
			if earlier.Destination == destination {
				p.rejectValue(path, text, "already has the next hop %s", earlier.NextHop)
			}
		}
		path, nextHop := newElementField(fieldPath+".routes", i, "next_hop"), entry.OnLinkNextHop
		if text := source.Routes[i].GetNextHop(); text == onLinkText {
			p.beginExtensionOf(FeatureVersion5, path.String(), text)
			if destination.Length == 0 {
				p.rejectValue(path, text, "must not be the next hop of 0.0.0.0/0")
			}
		} else {
			nextHop = p.parseNextHop(path, text, network)
		}
		dhcp.Routes = append(dhcp.Routes, entry.GuestRoute{Destination: destination, NextHop: nextHop})
	}
	return dhcp
}

// parseMTU accepts 0. Unless networkMTU is 0, mtu must not exceed it.
func (p *parser) parseMTU(path field, mtu uint32, networkMTU uint16) uint16 {
	if mtu != 0 && (mtu < minMTU || mtu > math.MaxUint16) {
		p.rejectValue(path, mtu, "must be from %d to 65535", minMTU)
	} else if networkMTU != 0 && mtu > uint32(networkMTU) {
		p.rejectValue(path, mtu, "exceeds the network's mtu of %d", networkMTU)
	}
	p.canonical.writeNumber(mtu)
	return uint16(mtu)
}

func (p *parser) parseNextHop(path field, text string, network *Network) entry.IP {
	ip := p.parseIP(path, text)
	if cidr, found := network.findCIDR(ip); !found {
		p.requireFeature(FeatureVersion5, path, text)
		p.err = cmp.Or(p.err, checkUsableIP(path, ip))
	} else if role := getReservedRole(cidr, ip); role != "" {
		p.rejectValue(path, text, "is the %s of %s", role, cidr)
	}
	return ip
}

// countRouteBytes returns a bound for the routes of a DHCP reply: those of dhcp, one to the next hops in each CIDR and to each other next hop, and two to the agent's services.
func (n *Network) countRouteBytes(dhcp *DHCP) int {
	const hostRouteBytes = 9
	byteCount, cidrs := 2*hostRouteBytes, map[entry.Prefix]bool{}
	for _, route := range dhcp.ListRoutes() {
		byteCount += 5 + int(route.Destination.Length+7)/8
		if cidr, found := n.findCIDR(route.NextHop); found {
			cidrs[cidr] = true
		} else if route.NextHop != entry.OnLinkNextHop {
			cidrs[entry.Prefix{IP: route.NextHop, Length: 32}] = true
		}
	}
	return byteCount + len(cidrs)*hostRouteBytes
}

// checkRouteBytes rejects, from FeatureVersion5, routes that do not fit into a reply of 576 bytes. Those of old may stay.
func (t *transaction) checkRouteBytes(network, old *Network) *Error {
	if t.GetFeatureVersion() < FeatureVersion5 {
		return nil
	}
	for fieldPath, dhcp := range network.scanDHCP() {
		byteCount := network.countRouteBytes(dhcp)
		if byteCount > MaxDHCPRouteBytes && (dhcp != network.DHCP || old == nil || old.DHCP == nil || byteCount > old.countRouteBytes(old.DHCP)) {
			return newConflict(fieldPath+".routes", len(dhcp.Routes), "these routes, and one to the next hops in each CIDR, take %d bytes of a DHCP reply, expected at most %d", byteCount, MaxDHCPRouteBytes)
		}
	}
	return nil
}

// checkNextHop refuses address for a floating IP or another tenant's port, which would receive the traffic of the whole network.
func (t *transaction) checkNextHop(n *Network, path field, address netip.Addr) *Error {
	nextHops, isCached := t.nextHops[n]
	if !isCached {
		for _, use := range n.listNextHops() {
			putInMap(&nextHops, use.address, true)
		}
		putInMap(&t.nextHops, n, nextHops)
	}
	if nextHops[address] {
		return newConflict(path.String(), address, "is the dhcp.gateway or a next hop of network %q", n.ID)
	}
	return nil
}

// checkNextHopOwners is checkNextHop for a put of network. It needs the IPs of the end state.
func (t *transaction) checkNextHopOwners(network *Network) *Error {
	for _, nextHop := range network.listNextHops() {
		kind, id := t.GetAddressOwner(network.Number, nextHop.address)
		if kind == KindFloatingIP || kind == KindRouter && network.Provider != nil || kind == KindPort && t.isUntrustedPort(t.findSharedResource(kind, id)) {
			return newConflict(nextHop.path.String(), nextHop.address, "is used by %s %q, but must not be a floating IP or a gateway, or belong to another tenant", kind, id)
		}
	}
	return nil
}

// export returns nil if d is nil.
func (d *DHCP) export() *holdfastv1.DHCP {
	if d == nil {
		return nil
	}
	exported := &holdfastv1.DHCP{Mtu: uint32(d.MTU), LeaseSeconds: d.LeaseSeconds}
	if d.Gateway != 0 {
		exported.Gateway = d.Gateway.String()
	}
	for _, server := range d.DNSServers {
		exported.DnsServers = append(exported.DnsServers, server.String())
	}
	for _, route := range d.Routes {
		nextHop := route.NextHop.String()
		if route.NextHop == entry.OnLinkNextHop {
			nextHop = onLinkText
		}
		exported.Routes = append(exported.Routes, &holdfastv1.Route{Destination: route.Destination.String(), NextHop: nextHop})
	}
	return exported
}
