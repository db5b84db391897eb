package intent

import "slices"

// convertClaims stores the ports and gateways as FeatureVersion6 would have, and adds their old forms to oldForms. A raise cannot
// fail, so one that has an address of another tenant gives it up: the port gets a link-local alias, and the gateway is suspended.
func (s *Snapshot) convertClaims(oldForms map[resourceName]Resource) {
	t := &transaction{Snapshot: s, enforcement: enforcement{isGuarding: true, guardsClaims: true}}
	replaceForm := func(old, next Resource) {
		if name := (resourceName{old.GetKind(), old.GetMetadata().ID}); oldForms[name] == nil {
			oldForms[name] = old
		}
		t.storeResource(next)
	}
	for _, resource := range slices.Collect(s.ScanResources(KindNetwork)) {
		network := resource.(*Network)
		if !t.admitsOtherTenants(network) {
			continue
		}
		hasRole := func(claim Claim) bool {
			role, _ := t.findAddressRole(network, claim.Address) // No budget applies.
			return role != ""
		}
		for _, port := range listReferrers[*Port](s, KindPort, s.ScanReferrers(KindNetwork, network.Number, KindPort)) {
			if t.selectLinkLocalAlias(port, nil) || port.IPv6 != nil && t.isUntrustedPort(port) && hasRole(Claim{Address: port.GetLinkLocal().Addr()}) {
				aliased := *port
				aliased.HasLinkLocalAlias = true
				replaceForm(port, &aliased)
			}
		}
		if network.Provider == nil {
			continue
		}
		for _, old := range listReferrers[*Router](s, KindRouter, s.ScanReferrers(KindNetwork, network.Number, KindRouter)) {
			router, gateway := *old, *old.Gateway
			router.Gateway, gateway.IsTrusted = &gateway, t.mayPassAnySource(network, old)
			gateway.IsSuspended = !t.isTrusted(network, old.Tenant) && slices.ContainsFunc(gateway.ListClaims(), hasRole) ||
				t.GetTenantName(old.Tenant) == AnyTenant && t.checkRoutedCIDRs(old) != nil
			if gateway.IsSuspended || gateway.IsTrusted != old.Gateway.IsTrusted {
				replaceForm(old, &router)
			}
		}
	}
}
