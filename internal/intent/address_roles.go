package intent

import (
	"cmp"
	"fmt"
	"net/netip"
	"slices"

	"github.com/nalora-cloud/holdfast/internal/entry"
)

// addressRoles has what the tenant of a network uses addresses for.
type addressRoles struct {
	// local precedes domain, which all networks of a router share.
	local  map[netip.Prefix]string
	domain map[netip.Addr]string
}

// listDomainRoles returns the DNS servers and the next hops of the routing domain of network, and the work of reading them.
func (t *transaction) listDomainRoles(network *Network) (roles map[netip.Addr]string, work int) {
	addServers := func(member *Network) {
		role := fmt.Sprintf("a DNS server of network %q", member.ID)
		for _, server := range member.listDNSServers() {
			roles[server.address] = cmp.Or(roles[server.address], role)
		}
	}
	router := t.findRouter(network.Number)
	if router == nil {
		roles = map[netip.Addr]string{}
		addServers(network)
		return roles, 0
	}
	work = len(router.StaticRoutes) + len(router.GetIPv6().StaticRoutes.Items) + len(router.Interfaces)
	if roles = t.domainRoles[router.Number]; roles != nil {
		return roles, t.countRepeatedWork(work)
	}
	roles = map[netip.Addr]string{}
	isAdded := map[uint32]bool{}
	for _, attachment := range slices.Backward(router.Interfaces) {
		if !isAdded[attachment.Network] {
			isAdded[attachment.Network] = true
			addServers(t.FindNetwork(attachment.Network))
		}
	}
	role := fmt.Sprintf("a next hop of router %q", router.ID)
	for _, route := range router.listRouteTargets() {
		roles[route.nextHop] = cmp.Or(roles[route.nextHop], role)
	}
	putInMap(&t.domainRoles, router.Number, roles)
	return roles, work
}

// listAddressRoles returns what the tenant of network uses prefixes for.
func (t *transaction) listAddressRoles(network *Network) (addressRoles, *Error) {
	if roles, found := t.addressRoles[network.Number]; found {
		return roles, nil
	}
	domain, work := t.listDomainRoles(network)
	roles := map[netip.Prefix]string{}
	if t.guardsClaims {
		roles[newHostPrefix(entry.AgentMAC.ComputeLinkLocal().Addr())] = fmt.Sprintf("the agents' address in network %q", network.ID)
		for _, subnet := range network.GetIPv6().Subnets.Items {
			roles[newHostPrefix(subnet.Gateway.Addr())] = fmt.Sprintf("the dhcp.gateway of network %q", network.ID)
		}
	}
	for _, port := range t.ListExtendedPorts(network.Number) {
		role := fmt.Sprintf("in an address pair of port %q", port.ID)
		pairs := port.listPairPrefixes()
		for _, pair := range pairs {
			if t.reservesPair(network, pair) {
				roles[pair] = role
			}
		}
		work += 1 + len(pairs)
	}
	putInMap(&t.addressRoles, network.Number, addressRoles{roles, domain})
	return t.addressRoles[network.Number], t.chargeWork(work)
}

// isNarrowerThanCIDR reports whether prefix names particular addresses of n. A pair for a whole CIDR leaves none to other ports, and so reserves none.
func (n *Network) isNarrowerThanCIDR(prefix netip.Prefix) bool {
	cidr := n.findPrefix(prefix.Addr())
	return cidr.IsValid() && (prefix.Bits() > cidr.Bits() || prefix.IsSingleIP())
}

// reservesPair is isNarrowerThanCIDR, for which with guardsClaims every network has fe80::/64 too.
func (t *transaction) reservesPair(network *Network, pair netip.Prefix) bool {
	return network.isNarrowerThanCIDR(pair) || t.guardsClaims && isWithinLinkLocalSubnet(pair)
}

// findAddressRole returns what the tenant of network uses address for, or "".
func (t *transaction) findAddressRole(network *Network, address netip.Addr) (string, *Error) {
	roles, err := t.listAddressRoles(network)
	if err != nil {
		return "", err
	}
	if role := cmp.Or(roles.local[newHostPrefix(address)], roles.domain[address]); role != "" {
		return role, nil
	}
	for length := address.BitLen() - 1; length > 0; length-- {
		if role, found := roles.local[netip.PrefixFrom(address, length).Masked()]; found {
			return role, nil
		}
	}
	return "", nil
}
