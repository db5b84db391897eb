package intent

import (
	"bytes"
	"fmt"
	"slices"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/entry"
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

// findForeignPort returns the ID of the foreign port that has ip in network, or "". It ignores one that importsConflict reports.
func (t *transaction) findForeignPort(network uint32, ip entry.IP) string {
	if kind, id := t.GetIPOwner(network, ip); kind == KindPort && getHostTenant(t.FindResource(kind, id)) != 0 && !t.importsConflict(id) {
		return id
	}
	return ""
}

// findRouter returns nil if network has none.
func (t *transaction) findRouter(network uint32) *Router {
	router, _ := t.FindResource(KindRouter, t.GetRouterIDByNetwork(network)).(*Router)
	return router
}

// listDNSServers returns nil if n is nil.
func (n *Network) listDNSServers() (servers []entry.IP) {
	for _, dhcp := range n.scanDHCP() {
		servers = append(servers, dhcp.DNSServers...)
	}
	return servers
}

// listAddressRoles returns what the tenant of network uses prefixes for.
func (t *transaction) listAddressRoles(network *Network) (map[entry.Prefix]string, *Error) {
	if roles, found := t.addressRoles[network.Number]; found {
		return roles, nil
	}
	roles, domain, work := map[entry.Prefix]string{}, []*Network{network}, 0
	if router := t.findRouter(network.Number); router != nil {
		role := fmt.Sprintf("a next hop of router %q", router.ID)
		for _, route := range router.StaticRoutes {
			roles[entry.Prefix{IP: route.NextHop, Length: 32}] = role
		}
		for _, attachment := range router.Interfaces {
			domain = append(domain, t.FindNetwork(attachment.Network))
		}
		work += len(router.StaticRoutes) + len(router.Interfaces)
	}
	for _, member := range domain {
		for _, server := range member.listDNSServers() {
			roles[entry.Prefix{IP: server, Length: 32}] = fmt.Sprintf("a DNS server of network %q", member.ID)
		}
	}
	for _, port := range t.ListExtendedPorts(network.Number) {
		role := fmt.Sprintf("in an address pair of port %q", port.ID)
		for _, pair := range port.Pairs {
			if network.isNarrowerThanCIDR(pair.Prefix) {
				roles[pair.Prefix] = role
			}
		}
		work += 1 + len(port.Pairs)
	}
	if t.addressRoles == nil {
		t.addressRoles = map[uint32]map[entry.Prefix]string{}
	}
	t.addressRoles[network.Number] = roles
	return roles, t.chargeWork(work)
}

// isNarrowerThanCIDR reports whether prefix names particular addresses of n. A pair for a whole CIDR leaves none to other ports, and so reserves none.
func (n *Network) isNarrowerThanCIDR(prefix entry.Prefix) bool {
	cidr, found := n.findCIDR(prefix.IP)
	return found && (prefix.Length > cidr.Length || prefix.Length == 32)
}

// checkSharedAddresses checks the put of a port.
func (t *transaction) checkSharedAddresses(current *operation) *Error {
	port, isPut := current.New.(*Port)
	if !isPut || !t.isGuarding || !port.IsForeign() && len(port.Pairs) == 0 {
		return nil
	}
	network := current.references[portNetworkPosition].target.(*Network)
	old, _ := current.Old.(*Port)
	if old == nil || old.Network != port.Network || old.IsForeign() != port.IsForeign() {
		old = &Port{}
	}
	if port.IsForeign() {
		return t.checkForeignIPs(port, old, network)
	}
	for index, pair := range port.Pairs {
		isKept := slices.ContainsFunc(old.Pairs, func(other AddressPair) bool { return other.Prefix == pair.Prefix })
		if network.IsShared && network.isNarrowerThanCIDR(pair.Prefix) && !isKept {
			if err := t.checkPairPrefix(newElementField("allowed_address_pairs", index, "cidr"), network.Number, pair.Prefix); err != nil {
				return err
			}
		}
	}
	return nil
}

func (t *transaction) checkForeignIPs(port, old *Port, network *Network) *Error {
	for index, ip := range port.IPs {
		if slices.Contains(old.IPs, ip) || t.importsConflict(port.ID) {
			continue
		}
		roles, err := t.listAddressRoles(network)
		if err != nil {
			return err
		}
		for length := uint8(32); length > 0; length-- {
			if role, found := roles[entry.Prefix{IP: ip &^ (^entry.IP(0) >> length), Length: length}]; found {
				return newConflict(newElementField("ips", index, "").String(), ip, "is %s, which belongs to another tenant", role)
			}
		}
	}
	return nil
}

func (t *transaction) checkPairPrefix(path field, network uint32, prefix entry.Prefix) *Error {
	for key := range t.tables[tableIPs].Ascend(newPairKey(network, uint32(prefix.IP))) {
		ip := entry.IP(decodeSecondNumber(key))
		if !bytes.HasPrefix(key, newScopeKey(network)) || !prefix.Contains(ip) {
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
	for fieldPath, dhcp := range network.scanDHCP() {
		if err := t.checkNewDNSServers(network, fieldPath, dhcp.DNSServers, oldServers); err != nil {
			return err
		}
	}
	return nil
}

func (t *transaction) checkNewDNSServers(network *Network, fieldPath string, servers, oldServers []entry.IP) *Error {
	for index, server := range servers {
		if !t.isGuarding || slices.Contains(oldServers, server) {
			continue
		}
		serverNetwork := network.Number
		if router := t.findRouter(network.Number); router != nil {
			connected, _ := router.findConnectedRoute(server)
			serverNetwork = connected.Network
			if err := t.chargeWork(len(router.ConnectedRoutes)); err != nil {
				return err
			}
		}
		if id := t.findForeignPort(serverNetwork, server); id != "" {
			return newConflict(newElementField(fieldPath+".dns_servers", index, "").String(), server, foreignAddressInUse, id)
		}
	}
	return nil
}

// checkNarrowedPairs checks the pairs that are narrower than their CIDR only because network changes its CIDRs. old may be nil.
func (t *transaction) checkNarrowedPairs(network, old *Network) *Error {
	if !t.isGuarding || !network.IsShared || old == nil || slices.Equal(network.CIDRs, old.CIDRs) {
		return nil
	}
	for _, port := range t.ListExtendedPorts(network.Number) {
		if err := t.chargeWork(1 + len(port.Pairs)); err != nil {
			return err
		}
		for index, pair := range port.Pairs {
			if !network.isNarrowerThanCIDR(pair.Prefix) || old.isNarrowerThanCIDR(pair.Prefix) {
				continue
			}
			if err := t.checkPairPrefix(newElementField("allowed_address_pairs", index, "cidr"), network.Number, pair.Prefix); err != nil {
				cidr, _ := network.findCIDR(pair.Prefix.IP)
				return newError(err.Code, "cidrs", cidr.String(), "is wider than a pair of port %q: %v", port.ID, err)
			}
		}
	}
	return nil
}

// checkFormerTenant checks the ports that become foreign because network changes its tenant. old may be nil.
func (t *transaction) checkFormerTenant(network, old *Network) *Error {
	if !t.isGuarding || !network.IsShared || old == nil || old.Tenant == network.Tenant {
		return nil
	}
	for id := range t.ScanReferrers(KindNetwork, network.Number, KindPort) {
		if port := t.FindResource(KindPort, id).(*Port); port.Tenant == old.Tenant {
			if err := t.checkForeignIPs(port, &Port{}, network); err != nil {
				return newError(err.Code, "tenant", t.GetTenantName(network.Tenant), "conflicts with port %q: %v", id, err)
			}
		}
	}
	return nil
}

// checkRouterTargets is the phaseEndState hook of a router.
func (t *transaction) checkRouterTargets(current *operation) *Error {
	router, isPut := current.New.(*Router)
	if !isPut || !t.isGuarding || !slices.ContainsFunc(current.references, func(network reference) bool { return network.target.(*Network).IsShared }) {
		return nil
	}
	hadNetwork, hadNextHop := map[uint32]bool{}, map[Interface]bool{}
	if old, exists := current.Old.(*Router); exists {
		for _, attachment := range old.Interfaces {
			hadNetwork[attachment.Network] = true
		}
		for _, route := range old.StaticRoutes {
			hadNextHop[Interface{Network: route.Network, IP: route.NextHop}] = true
		}
	}
	for index, route := range router.StaticRoutes {
		if id := t.findForeignPort(route.Network, route.NextHop); id != "" && !hadNextHop[Interface{Network: route.Network, IP: route.NextHop}] {
			return t.markViolation(newConflict(newElementField("routes", index, "next_hop").String(), route.NextHop, foreignAddressInUse, id))
		}
	}
	for index := range router.Interfaces {
		network := current.references[index].target.(*Network)
		for _, server := range network.listDNSServers() {
			connected, found := router.findConnectedRoute(server)
			if !found || connected.Network == network.Number || hadNetwork[network.Number] && hadNetwork[connected.Network] {
				continue
			}
			if id := t.findForeignPort(connected.Network, server); id != "" {
				return t.markViolation(newConflict(newElementField("interfaces", index, "network").String(), network.ID, "its DNS server %s "+foreignAddressInUse, server, id))
			}
		}
	}
	return nil
}
