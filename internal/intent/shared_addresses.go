package intent

import (
	"cmp"
	"fmt"
	"net/netip"
	"slices"
	"strings"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
)

// This file keeps a foreign port from having an address to which the network's tenant directs traffic: a
// next hop of the router, a DNS server of the routing domain, or an address of a pair that is narrower than
// its CIDR. Whichever comes second is refused. Earlier feature versions stored such conflicts, so
// a value that the resource already had is accepted again, and so is a port that an import marks. All checks need the end state.

const foreignAddressInUse = "is used by port %q, which belongs to another tenant"

// MayClaimSharedAddress reports whether request has a field that the rules of this file concern.
func MayClaimSharedAddress(request *holdfastv1.ApplyRequest) bool {
	return slices.ContainsFunc(request.GetOperations(), func(operation *holdfastv1.Operation) bool {
		put := operation.GetPut()
		return put.GetPort().GetTenant() != "" || put.GetRouter() != nil || put.GetNetwork().GetShared() ||
			len(put.GetPort().GetAllowedAddressPairs())+len(put.GetNetwork().ListDNSServers()) > 0
	})
}

// importsConflict reports whether this transaction creates the port id with holdfastv1.ImportedConflictVersion.
func (t *transaction) importsConflict(id string) bool {
	index, isNamed := t.lastIndexes[resourceName{KindPort, id}]
	return isNamed && index >= 0 && t.operations[index].Old == nil && t.operations[index].source.GetVersion() == holdfastv1.ImportedConflictVersion
}

// findForeignPort returns the ID of the port of an untrusted tenant that has ip in network, or "". It ignores one that importsConflict reports.
func (t *transaction) findForeignPort(network uint32, ip netip.Addr) string {
	if kind, id := t.GetAddressOwner(network, ip); kind == KindPort && t.isUntrustedPort(t.FindResource(kind, id)) && !t.importsConflict(id) {
		return id
	}
	return ""
}

// findRouter returns nil if network has none.
func (t *transaction) findRouter(network uint32) *Router {
	router, _ := t.FindResource(KindRouter, t.GetRouterIDByNetwork(network)).(*Router)
	return router
}

// listAddressRoles returns what the tenant of network uses prefixes for.
func (t *transaction) listAddressRoles(network *Network) (map[netip.Prefix]string, *Error) {
	if roles, found := t.addressRoles[network.Number]; found {
		return roles, nil
	}
	roles, domain, work := map[netip.Prefix]string{}, []*Network{network}, 0
	if router := t.findRouter(network.Number); router != nil {
		role := fmt.Sprintf("a next hop of router %q", router.ID)
		for _, route := range router.listRouteTargets() {
			roles[newHostPrefix(route.nextHop)] = role
		}
		for _, attachment := range router.Interfaces {
			domain = append(domain, t.FindNetwork(attachment.Network))
		}
		work += len(router.StaticRoutes) + len(router.GetIPv6().StaticRoutes.Items) + len(router.Interfaces)
	}
	for _, member := range domain {
		for _, server := range member.listDNSServers() {
			roles[newHostPrefix(server.address)] = fmt.Sprintf("a DNS server of network %q", member.ID)
		}
	}
	for _, port := range t.ListExtendedPorts(network.Number) {
		role := fmt.Sprintf("in an address pair of port %q", port.ID)
		pairs := port.listPairPrefixes()
		for _, pair := range pairs {
			if network.isNarrowerThanCIDR(pair) {
				roles[pair] = role
			}
		}
		work += 1 + len(pairs)
	}
	if t.addressRoles == nil {
		t.addressRoles = map[uint32]map[netip.Prefix]string{}
	}
	t.addressRoles[network.Number] = roles
	return roles, t.chargeWork(work)
}

// isNarrowerThanCIDR reports whether prefix names particular addresses of n. A pair for a whole CIDR leaves none to other ports, and so reserves none.
func (n *Network) isNarrowerThanCIDR(prefix netip.Prefix) bool {
	cidr := n.findPrefix(prefix.Addr())
	return cidr.IsValid() && (prefix.Bits() > cidr.Bits() || prefix.IsSingleIP())
}

// checkSharedAddresses checks the put of a port.
func (t *transaction) checkSharedAddresses(current *operation) *Error {
	port, isPut := current.New.(*Port)
	if !isPut || !t.isGuarding || !port.IsForeign() && !port.HasPairs() {
		return nil
	}
	network := current.references[portNetworkPosition].target.(*Network)
	old, _ := current.Old.(*Port)
	if old == nil || old.Network != port.Network || t.wasUntrusted(old, network) != t.isUntrustedPort(port) {
		old = &Port{}
	}
	if t.isUntrustedPort(port) {
		return t.checkForeignIPs(port, old, network)
	}
	oldPairs := old.listPairPrefixes()
	for index, pair := range port.listPairPrefixes() {
		if network.IsShared && network.isNarrowerThanCIDR(pair) && !slices.Contains(oldPairs, pair) {
			if err := t.checkPairPrefix(newElementField("allowed_address_pairs", index, "cidr"), network.Number, pair); err != nil {
				return err
			}
		}
	}
	return nil
}

// wasUntrusted reports whether network had no trust in old, one of its ports, before the transaction.
func (t *transaction) wasUntrusted(old *Port, network *Network) bool {
	if index, isNamed := t.lastIndexes[resourceName{KindNetwork, network.ID}]; isNamed && index >= 0 && t.operations[index].Old != nil {
		network = t.operations[index].Old.(*Network)
	}
	return old.IsForeign() && !t.isTrusted(network, old.Tenant)
}

func (t *transaction) checkForeignIPs(port, old *Port, network *Network) *Error {
	oldIPs := old.ListAddresses()
	for index, ip := range port.ListAddresses() {
		if slices.Contains(oldIPs, ip) || t.importsConflict(port.ID) {
			continue
		}
		roles, err := t.listAddressRoles(network)
		if err != nil {
			return err
		}
		for length := ip.BitLen(); length > 0; length-- {
			if role, found := roles[netip.PrefixFrom(ip, length).Masked()]; found {
				return newConflict(newElementField("ips", index, "").String(), ip, "is %s, which belongs to another tenant", role)
			}
		}
	}
	return nil
}

func (t *transaction) checkPairPrefix(path field, network uint32, prefix netip.Prefix) *Error {
	for ip := range t.scanAddressesFrom(network, prefix.Addr()) {
		if !prefix.Contains(ip) {
			break
		}
		if id := t.findForeignPort(network, ip); id != "" {
			return newConflict(path.String(), prefix, "contains %s, which "+foreignAddressInUse, ip, id)
		}
		if err := t.chargeWork(resourceWork); err != nil {
			return err
		}
	}
	return nil
}

// checkDNSServers checks the put of network. old may be nil.
func (t *transaction) checkDNSServers(network, old *Network) *Error {
	oldServers := old.listDNSServers()
	for _, server := range network.listDNSServers() {
		if !t.isGuarding || containsAddress(oldServers, server.address) {
			continue
		}
		serverNetwork := network.Number
		if router := t.findRouter(network.Number); router != nil {
			serverNetwork = router.findConnectedNetwork(server.address)
			if err := t.chargeWork(len(router.ConnectedRoutes) + len(router.GetIPv6().ConnectedRoutes)); err != nil {
				return err
			}
		}
		// The router may not connect the network's own CIDR.
		if id := cmp.Or(t.findForeignPort(network.Number, server.address), t.findForeignPort(serverNetwork, server.address)); id != "" {
			return newConflict(server.path.String(), server.address, foreignAddressInUse, id)
		}
	}
	return nil
}

// checkNarrowedPairs checks the pairs that are narrower than their CIDR only because network changes its CIDRs. old may be nil.
func (t *transaction) checkNarrowedPairs(network, old *Network) *Error {
	if !t.isGuarding || !network.IsShared || old == nil || network.hasEqualCIDRs(old) {
		return nil
	}
	for _, port := range t.ListExtendedPorts(network.Number) {
		pairs := port.listPairPrefixes()
		if err := t.chargeWork(1 + len(pairs)); err != nil {
			return err
		}
		for index, pair := range pairs {
			if !network.isNarrowerThanCIDR(pair) || old.isNarrowerThanCIDR(pair) {
				continue
			}
			if err := t.checkPairPrefix(newElementField("allowed_address_pairs", index, "cidr"), network.Number, pair); err != nil {
				return newError(err.Code, "cidrs", network.findPrefix(pair.Addr()).String(), "is wider than a pair of port %q: %v", port.ID, err)
			}
		}
	}
	return nil
}

// checkFormerTenant checks the ports that become untrusted because network changes its tenant or its trusted_tenants. old may be nil.
func (t *transaction) checkFormerTenant(network, old *Network) *Error {
	if !t.isGuarding || !network.IsShared || old == nil || old.Tenant == network.Tenant && !network.withdrawsTrust(old) {
		return nil
	}
	changedField, value := "tenant", t.GetTenantName(network.Tenant)
	if old.Tenant == network.Tenant {
		changedField, value = "trusted_tenants", strings.Join(network.TrustedTenants, ", ")
	}
	for id := range t.ScanReferrers(KindNetwork, network.Number, KindPort) {
		if port := t.FindResource(KindPort, id).(*Port); t.isTrusted(old, port.Tenant) && !t.isTrusted(network, port.Tenant) {
			if err := t.checkForeignIPs(port, &Port{}, network); err != nil {
				return newError(err.Code, changedField, value, "conflicts with port %q: %v", id, err)
			}
		}
	}
	return nil
}

// checkRouterTargets checks current, the put of router.
func (t *transaction) checkRouterTargets(router *Router, current *operation) *Error {
	if !t.isGuarding || !slices.ContainsFunc(current.references[:len(router.Interfaces)], func(network reference) bool { return network.target.(*Network).IsShared }) {
		return nil
	}
	hadNetwork, hadNextHop := map[networkFamily]bool{}, map[routeTarget]bool{}
	if old, exists := current.Old.(*Router); exists {
		for _, attachment := range old.Interfaces {
			hadNetwork[networkFamily{attachment.Network, attachment.IsIPv6()}] = true
		}
		for _, route := range old.listRouteTargets() {
			hadNextHop[route] = true
		}
	}
	for index, route := range router.listRouteTargets() {
		if router.Gateway != nil && route.network == router.Gateway.Network {
			continue // The addresses of a provider network are no tenant's to reserve.
		}
		if id := t.findForeignPort(route.network, route.nextHop); id != "" && !hadNextHop[route] {
			return t.markViolation(newConflict(newElementField("routes", index, "next_hop").String(), route.nextHop, foreignAddressInUse, id))
		}
	}
	for index := range router.Interfaces {
		network := current.references[index].target.(*Network)
		for _, server := range network.listDNSServers() {
			connected, isIPv6 := router.findConnectedNetwork(server.address), server.address.Is6()
			if connected == 0 || connected == network.Number || hadNetwork[networkFamily{network.Number, isIPv6}] && hadNetwork[networkFamily{connected, isIPv6}] {
				continue
			}
			if id := t.findForeignPort(connected, server.address); id != "" {
				return t.markViolation(newConflict(newElementField("interfaces", index, "network").String(), network.ID, "its DNS server %s "+foreignAddressInUse, server.address, id))
			}
		}
	}
	return nil
}
