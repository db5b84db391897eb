package intent

import (
	"cmp"
	"fmt"
	"net/netip"
	"slices"
	"strings"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/entry"
)

// This file keeps a port or a gateway of an untrusted tenant from claiming an address to which the network's tenant directs
// traffic: a next hop of the router, a DNS server of the routing domain, or an address of a pair that is narrower than
// its CIDR. Whichever comes second is refused. Earlier feature versions stored such conflicts, so
// a value that the resource already had is accepted again, and so is a resource that an import marks. All checks need the end state.

// describeUse returns why an address of claimant cannot have a role.
func describeUse(claimant resourceName) string {
	return fmt.Sprintf("is used by %s %q, which belongs to another tenant", claimant.kind, claimant.id)
}

// admitsOtherTenants reports whether an untrusted tenant can have a claim in network that these rules concern.
func (t *transaction) admitsOtherTenants(network *Network) bool {
	return network.IsShared || t.guardsClaims && network.Provider != nil
}

// MayClaimSharedAddress reports whether request has a field that the rules of this file concern.
func MayClaimSharedAddress(request *holdfastv1.ApplyRequest) bool {
	return slices.ContainsFunc(request.GetOperations(), func(operation *holdfastv1.Operation) bool {
		put := operation.GetPut()
		return put.GetPort().GetTenant() != "" || put.GetRouter() != nil || put.GetNetwork().GetShared() || put.GetNetwork().GetProvider() != nil ||
			len(put.GetPort().GetAllowedAddressPairs())+len(put.GetNetwork().ListDNSServers()) > 0
	})
}

// importsConflict reports whether this transaction creates the resource with holdfastv1.ImportedConflictVersion.
func (t *transaction) importsConflict(name resourceName) bool {
	index, isNamed := t.lastIndexes[name]
	return isNamed && index >= 0 && t.operations[index].Old == nil && t.operations[index].source.GetVersion() == holdfastv1.ImportedConflictVersion
}

// isUntrustedClaimant reports whether name is a port, or with guardsClaims a gateway, whose tenant network does not trust.
// It ignores one that importsConflict reports.
func (t *transaction) isUntrustedClaimant(network uint32, name resourceName) bool {
	switch {
	case name.kind == KindPort:
		return t.isUntrustedPort(t.findSharedResource(name.kind, name.id)) && !t.importsConflict(name)
	case name.kind != KindRouter || !t.guardsClaims || t.importsConflict(name):
		return false
	}
	if _, isGateway := t.tables[tableNetworkGateways].Get(newNameKey(network, name.id)); !isGateway {
		return false
	}
	router := t.findSharedResource(name.kind, name.id).(*Router)
	return !router.Gateway.IsSuspended && !t.isTrusted(t.FindNetwork(network), router.Tenant)
}

// describeForeignUse returns the result of describeUse for the untrusted claimant of ip in network, or "" if there is none.
func (t *transaction) describeForeignUse(network uint32, ip netip.Addr) string {
	for _, claimant := range t.scanClaimants(network, newHostPrefix(ip), t.guardsClaims) {
		if t.isUntrustedClaimant(network, claimant) {
			return describeUse(claimant)
		}
	}
	return ""
}

// findRouter returns nil if network has none. The caller must not modify the result.
func (t *transaction) findRouter(network uint32) *Router {
	router, _ := t.findSharedResource(KindRouter, t.GetRouterIDByNetwork(network)).(*Router)
	return router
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
	oldPairs, pairs := old.listPairPrefixes(), port.listPairPrefixes()
	order := make([]int, len(pairs))
	for index := range order {
		order[index] = index
	}
	if t.GetFeatureVersion() >= FeatureVersion6 { // The check of a prefix covers the narrower ones.
		slices.SortStableFunc(order, func(a, b int) int { return cmp.Compare(pairs[a].Bits(), pairs[b].Bits()) })
	}
	for _, index := range order {
		if pair := pairs[index]; t.admitsOtherTenants(network) && t.reservesPair(network, pair) && !slices.Contains(oldPairs, pair) {
			if err := t.checkPairPrefix(newElementField("allowed_address_pairs", index, "cidr"), network.Number, pair); err != nil {
				return err
			}
		}
	}
	return nil
}

// wasUntrusted reports whether network had no trust in old, one of its ports, before the transaction.
func (t *transaction) wasUntrusted(old *Port, network *Network) bool {
	return old.IsForeign() && !t.wasTrusted(network, old.Tenant)
}

// wasTrusted is isTrusted for the form of network before the transaction.
func (t *transaction) wasTrusted(network *Network, tenant uint32) bool {
	if index, isNamed := t.lastIndexes[resourceName{KindNetwork, network.ID}]; isNamed && index >= 0 && t.operations[index].Old != nil {
		network = t.operations[index].Old.(*Network)
	}
	return t.isTrusted(network, tenant)
}

// checkClaim refuses claim if network has a role for its address.
func (t *transaction) checkClaim(claim Claim, network *Network) *Error {
	role, err := t.findAddressRole(network, claim.Address)
	switch {
	case role == "":
		return err
	case claim.Address.Is6() && claim.Address.IsLinkLocalUnicast():
		return newConflict(claim.path.String(), entry.NewIPv6(claim.Address).ExtractMAC(), "its link-local address %s is %s, which belongs to another tenant", claim.Address, role)
	}
	return newConflict(claim.path.String(), claim.Address, "is %s, which belongs to another tenant", role)
}

func hasClaim(claims []Claim, claim Claim) bool {
	return slices.ContainsFunc(claims, func(other Claim) bool { return other.Network == claim.Network && other.Address == claim.Address })
}

func (t *transaction) checkForeignIPs(port, old *Port, network *Network) *Error {
	oldClaims, isImported := ListClaims(old), t.importsConflict(resourceName{KindPort, port.ID})
	for _, claim := range ListClaims(port) {
		isDerived := claim.Address.Is6() && claim.Address.IsLinkLocalUnicast()
		if hasClaim(oldClaims, claim) || isDerived && (!t.guardsClaims || port.HasLinkLocalAlias) || isImported && !isDerived {
			continue
		}
		switch err := t.checkClaim(claim, network); {
		case err == nil:
		case isImported && err.Field != BudgetWork:
			port.HasLinkLocalAlias = true
			t.storeResource(port)
		default:
			return err
		}
	}
	return nil
}

// checkGatewayClaims checks the put of router, whose old form may be nil. A conflict that the
// raise has found, or that an import marks, keeps the gateway suspended instead.
func (t *transaction) checkGatewayClaims(router *Router, oldForm Resource) *Error {
	if router.Gateway == nil || !t.guardsClaims {
		return nil
	}
	network := t.FindNetwork(router.Gateway.Network)
	if t.isTrusted(network, router.Tenant) {
		return nil
	}
	var oldClaims []Claim
	wasSuspended := false
	if old := getGateway(oldForm); old != nil && !t.wasTrusted(network, oldForm.GetMetadata().Tenant) {
		active := *old
		active.IsSuspended = false
		oldClaims, wasSuspended = active.ListClaims(), old.IsSuspended
	}
	for _, claim := range router.Gateway.ListClaims() {
		isOld := hasClaim(oldClaims, claim)
		if isOld && !wasSuspended {
			continue
		}
		switch err := t.checkClaim(claim, network); {
		case err == nil:
		case (isOld || t.importsConflict(resourceName{KindRouter, router.ID})) && err.Field != BudgetWork:
			router.Gateway.IsSuspended = true
			t.storeResource(router)
		default:
			return err
		}
	}
	return nil
}

func (t *transaction) checkPairPrefix(path field, network uint32, prefix netip.Prefix) *Error {
	isCached := t.GetFeatureVersion() >= FeatureVersion6
	for length := prefix.Bits(); isCached && length >= 0; length-- {
		if t.checkedPairs[checkedPair{network, netip.PrefixFrom(prefix.Addr(), length).Masked(), isWithinLinkLocalSubnet(prefix)}] {
			return nil
		}
	}
	for ip, claimant := range t.scanClaimants(network, prefix, t.guardsClaims) {
		if t.isUntrustedClaimant(network, claimant) {
			return newConflict(path.String(), prefix, "contains %s, which %s", ip, describeUse(claimant))
		}
		if err := t.chargeWork(t.countRepeatedWork(resourceWork)); err != nil {
			return err
		}
	}
	if isCached {
		putInMap(&t.checkedPairs, checkedPair{network, prefix, isWithinLinkLocalSubnet(prefix)}, true)
	}
	return nil
}

// checkDNSServers checks the put of network. old may be nil.
func (t *transaction) checkDNSServers(network, old *Network) *Error {
	isOldServer := map[netip.Addr]bool{}
	for _, server := range old.listDNSServers() {
		isOldServer[server.address] = true
	}
	for _, server := range network.listDNSServers() {
		if !t.isGuarding || isOldServer[server.address] {
			continue
		}
		serverNetwork := network.Number
		if router := t.findRouter(network.Number); router != nil {
			serverNetwork = router.findConnectedNetwork(server.address)
			if err := t.chargeWork(t.countRepeatedWork(len(router.ConnectedRoutes) + len(router.GetIPv6().ConnectedRoutes))); err != nil {
				return err
			}
		}
		// The router may not connect the network's own CIDR.
		if use := cmp.Or(t.describeForeignUse(network.Number, server.address), t.describeForeignUse(serverNetwork, server.address)); use != "" {
			return newConflict(server.path.String(), server.address, "%s", use)
		}
	}
	return nil
}

// checkNarrowedPairs checks the pairs that are narrower than their CIDR only because network changes its CIDRs. old may be nil.
func (t *transaction) checkNarrowedPairs(network, old *Network) *Error {
	if !t.isGuarding || !t.admitsOtherTenants(network) || old == nil || network.hasEqualCIDRs(old) {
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

// checkFormerTenant checks the ports and gateways that become untrusted because network changes its tenant or its trusted_tenants. old may be nil.
func (t *transaction) checkFormerTenant(network, old *Network) *Error {
	if !t.isGuarding || !t.admitsOtherTenants(network) || old == nil || old.Tenant == network.Tenant && !network.withdrawsTrust(old) {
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
	if !t.guardsClaims || network.Provider == nil {
		return nil
	}
	for _, router := range listReferrers[*Router](t.Snapshot, KindRouter, t.ScanReferrers(KindNetwork, network.Number, KindRouter)) {
		for _, claim := range router.Gateway.ListClaims() {
			if !t.isTrusted(old, router.Tenant) || t.isTrusted(network, router.Tenant) {
				break
			}
			if err := t.checkClaim(claim, network); err != nil {
				return attributeToTarget(err, changedField, value, resourceName{KindRouter, router.ID})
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
		if use := t.describeForeignUse(route.network, route.nextHop); use != "" && !hadNextHop[route] {
			return t.markViolation(newConflict(newElementField("routes", index, "next_hop").String(), route.nextHop, "%s", use))
		}
	}
	isChecked := map[uint32]bool{}
	for index := range router.Interfaces {
		network := current.references[index].target.(*Network)
		if isChecked[network.Number] {
			continue
		}
		isChecked[network.Number] = true
		for _, server := range network.listDNSServers() {
			connected, isIPv6 := router.findConnectedNetwork(server.address), server.address.Is6()
			if connected == 0 || connected == network.Number || hadNetwork[networkFamily{network.Number, isIPv6}] && hadNetwork[networkFamily{connected, isIPv6}] {
				continue
			}
			if use := t.describeForeignUse(connected, server.address); use != "" {
				return t.markViolation(newConflict(newElementField("interfaces", index, "network").String(), network.ID, "its DNS server %s %s", server.address, use))
			}
		}
	}
	return nil
}
