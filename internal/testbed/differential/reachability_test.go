package differential

import (
	"cmp"
	"net/netip"
	"slices"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
)

// This file and oracle_test.go restate docs/intent.md and the behavior in
// docs/internals/pipeline.md. They use no code, number, table or flow of the product.

// endpoint is a port at one interface. The zero value is no port.
type endpoint struct {
	vif
	portID, tenant string
	isUnfiltered   bool
}

// path is the way of a packet if every security rule admits it.
type path struct {
	sender, receiver endpoint
	// delivered is the packet after routing.
	delivered packet
}

// findSender returns the port of v if it may use the source addresses of p, or nil.
func (w world) findSender(v vif, p packet) *holdfastv1.Port {
	port := w.findBoundPort(v)
	if port.GetPortSecurityDisabled() || port.GetMac() == p.sourceMAC && slices.Contains(port.Ips, p.client.Addr().String()) {
		return port
	}
	for _, pair := range port.GetAllowedAddressPairs() {
		if cmp.Or(pair.Mac, port.Mac) == p.sourceMAC && netip.MustParsePrefix(pair.Cidr).Contains(p.client.Addr()) {
			return port
		}
	}
	return nil
}

// findNeighbor returns the MAC of address in network, or "".
func (w world) findNeighbor(network string, address netip.Addr) string {
	if _, gateway := w.findGateway(network); gateway.GetIp() == address.String() {
		return gateway.Mac
	}
	if port := w.findOwner(w.networks[network].GetTenant(), address); port.GetNetwork() == network {
		return port.GetMac()
	}
	return ""
}

// routePacket returns the network in which p is switched, and p as it is there. The network is "" if a router drops p.
func (w world) routePacket(network string, p packet) (string, packet) {
	router, gateway := w.findGateway(network)
	if gateway.GetMac() != p.destinationMAC {
		return network, p
	}
	nextHop, longestLength := p.server.Addr(), -1
	for _, gateway := range router.Interfaces {
		for _, cidr := range w.networks[gateway.Network].Cidrs {
			if prefix := netip.MustParsePrefix(cidr); prefix.Contains(nextHop) {
				longestLength = prefix.Bits()
			}
		}
	}
	for _, route := range router.Routes {
		if prefix := netip.MustParsePrefix(route.Destination); prefix.Contains(p.server.Addr()) && prefix.Bits() > longestLength {
			nextHop, longestLength = netip.MustParseAddr(route.NextHop), prefix.Bits()
		}
	}
	if floatingIP := w.findFloatingIP(network, p.client.Addr()); floatingIP.IsValid() && longestLength <= 0 && p.ttl > 1 {
		p.client, p.sourceMAC, p.destinationMAC, p.ttl = netip.AddrPortFrom(floatingIP, p.client.Port()), getFloatingMAC(floatingIP), getMAC(uplinkGateway), p.ttl-1
		return providerNetwork, p
	}
	if router.Gateway != nil && longestLength < 0 && p.ttl > 1 {
		if !w.admitsOutboundSource(router, p.client.Addr()) {
			return "", p
		}
		return providerNetwork, leaveGateway(router, p)
	}
	for _, gateway := range router.Interfaces {
		if p.ttl > 1 && w.containsAddress(gateway.Network, nextHop) {
			p.sourceMAC, p.destinationMAC, p.ttl = gateway.Mac, w.findNeighbor(gateway.Network, nextHop), p.ttl-1
			return gateway.Network, p
		}
	}
	return "", p
}

// findReceiver returns the bound port with mac in network.
func (w world) findReceiver(network, mac string) endpoint {
	for v, portID := range w.bindings {
		if port := w.ports[portID]; port != nil && port.Mac == mac && port.Network == network && w.findBoundPort(v) == port {
			return endpoint{v, port.Id, w.getTenant(port), port.PortSecurityDisabled}
		}
	}
	return endpoint{}
}

// listPaths returns the distinct paths of p from v if each stage may be in any of worlds.
func listPaths(worlds []world, v vif, p packet) (paths []path) {
	if v.index == uplinkIndex {
		return []path{worlds[0].findInboundPath(v, p)}
	}
	type routedPacket struct {
		sender  endpoint
		network string
		packet
	}
	var inputs []routedPacket
	addPath := func(found path) {
		if !slices.Contains(paths, found) {
			paths = append(paths, found)
		}
	}
	for _, sending := range worlds {
		port := sending.findSender(v, p)
		if port == nil {
			addPath(path{})
			continue
		}
		sender := endpoint{v, port.Id, sending.getTenant(port), port.PortSecurityDisabled}
		sent := p
		if p.isIPv6 {
			sent.sourceMAC = port.Mac
		}
		if port.Network == providerNetwork {
			sent.sourceMAC = getPhysicalMAC(port)
		}
		for _, routing := range worlds {
			network, routed := routing.routePacket(port.Network, sent)
			// The receiving stage is the costly one, and most combinations repeat its input.
			input := routedPacket{sender, network, routed}
			if slices.Contains(inputs, input) {
				continue
			}
			inputs = append(inputs, input)
			for _, receiving := range worlds {
				found := path{sender: sender, receiver: receiving.findReceiver(network, routed.destinationMAC)}
				if port := receiving.ports[found.receiver.portID]; receiving.hasVersion4Flows && receiving.isRestricted(port) && !slices.Contains(port.Ips, routed.server.Addr().String()) {
					found.receiver = endpoint{}
				}
				if network == providerNetwork {
					found.receiver = endpoint{vif: vif{v.hostIndex, uplinkIndex}, isUnfiltered: true}
					if router := routing.findGatewayRouter(routed.sourceMAC); router != nil {
						found.receiver.vif = getGatewayUplink(router)
					}
				}
				if found.receiver != (endpoint{}) {
					found.delivered = routed
					if p.isIPv6 && network != providerNetwork {
						found.delivered.destinationMAC = findGuestMAC(receiving.ports[found.receiver.portID], routed.server.Addr())
					}
				}
				addPath(found)
			}
		}
	}
	return paths
}

// findARPReply returns the frame that answers the request p from v, or nil.
func (w world) findARPReply(v vif, p packet) []byte {
	port := w.findSender(v, p)
	if port == nil || slices.Contains(port.Ips, p.server.Addr().String()) {
		return nil
	}
	mac := w.findNeighbor(port.Network, p.server.Addr())
	if mac == "" {
		return nil
	}
	return encodeARP(2, p.sourceMAC, mac, p.server, p.sourceMAC, p.client)
}

// findAdmittingRules returns the rules of the port that admit connection in direction.
func (w world) findAdmittingRules(portID, direction string, connection tuple) (rules []*holdfastv1.SecurityRule) {
	port := w.ports[portID]
	remote := map[string]netip.Addr{"ingress": connection.client.Addr(), "egress": connection.server.Addr()}[direction]
	portNumber := uint32(connection.server.Port())
	for _, rule := range w.rules {
		if slices.Contains(port.GetSecurityGroups(), rule.SecurityGroup) && rule.Direction == direction &&
			(rule.Protocol == "any" || rule.Protocol == connection.protocol) &&
			(rule.IcmpType == nil || *rule.IcmpType == 8) && rule.GetIcmpCode() == 0 &&
			(rule.PortMax == 0 || rule.PortMin <= portNumber && portNumber <= rule.PortMax) &&
			(rule.RemoteCidr == "" || netip.MustParsePrefix(rule.RemoteCidr).Contains(remote)) &&
			(rule.RemoteGroup == "" || w.isMember(rule.RemoteGroup, remote, w.findRemoteTenant(port, remote))) {
			rules = append(rules, rule)
		}
	}
	return rules
}

// isForeign reports whether port, which may be nil, is in another tenant's network.
func (w world) isForeign(port *holdfastv1.Port) bool {
	return port.GetTenant() != "" && port.Tenant != w.getTenant(port)
}

// isRestricted reports whether port is foreign, and makes no use of its network's trust.
func (w world) isRestricted(port *holdfastv1.Port) bool {
	return w.isForeign(port) && !port.PortSecurityDisabled && len(port.AllowedAddressPairs) == 0
}

// anyTenant is the tenant of every address before feature version 4.
const anyTenant = "*"

// findRemoteTenant returns the tenant of the port that has address in the routing domain of port.
// Without one it returns the tenant of port, or "" for a foreign port.
func (w world) findRemoteTenant(port *holdfastv1.Port, address netip.Addr) string {
	host := w.getTenant(port)
	switch owner := w.findOwner(host, address); {
	case !w.hasVersion4Flows:
		return anyTenant
	case w.isIPv6:
		return w.findIPv6RemoteTenant(port, address)
	case owner != nil && (owner.Network == port.Network || w.routers[host] != nil):
		return cmp.Or(owner.Tenant, host)
	case w.isForeign(port):
		return ""
	}
	return host
}

// isMember reports whether address is an IP of a port of group and of tenant, or a single address among its pairs.
func (w world) isMember(group string, address netip.Addr, tenant string) bool {
	text := address.String()
	for _, port := range w.ports {
		if slices.Contains(port.SecurityGroups, group) && (tenant == anyTenant || tenant == cmp.Or(port.Tenant, w.getTenant(port))) && (slices.Contains(port.Ips, text) ||
			slices.ContainsFunc(port.AllowedAddressPairs, func(pair *holdfastv1.AddressPair) bool { return pair.Cidr == text+"/32" })) {
			return true
		}
	}
	return false
}
