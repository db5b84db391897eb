package intent

import (
	"iter"
	"slices"
	"strings"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/entry"
)

// This file has what FeatureVersion5 lets a tenant share: a security group, and the control of a network's addresses.

// AnyTenant, in trusted_tenants, stands for all.
const AnyTenant = "*"

// parseTrustedTenants needs IsShared of network.
func (p *parser) parseTrustedTenants(source *holdfastv1.Network, network *Network) {
	const list = "trusted_tenants"
	if len(source.TrustedTenants) == 0 {
		return
	}
	p.beginExtensionOf(FeatureVersion5, list, source.TrustedTenants[0])
	if !network.IsShared {
		p.rejectValue(newElementField(list, 0, ""), source.TrustedTenants[0], "needs shared")
	}
	for index, name := range source.TrustedTenants[:p.checkCount(list, len(source.TrustedTenants), MaxTrustedTenants)] {
		p.checkName(newElementField(list, index, ""), name)
		network.TrustedTenants = append(network.TrustedTenants, name)
	}
}

// isTrusted reports whether the tenant with that number may use the addresses of network as its own tenant may.
func (s *Snapshot) isTrusted(network *Network, tenant uint32) bool {
	return tenant == network.Tenant || len(network.TrustedTenants) > 0 &&
		(slices.Contains(network.TrustedTenants, AnyTenant) || slices.Contains(network.TrustedTenants, s.GetTenantName(tenant)))
}

// isUntrustedPort reports whether resource is a port whose network does not trust its tenant.
func (t *transaction) isUntrustedPort(resource Resource) bool {
	return getHostTenant(resource) != 0 && !t.isTrusted(t.FindNetwork(resource.(*Port).Network), resource.GetMetadata().Tenant)
}

// withdrawsTrust reports whether a tenant that old lists is not listed in n.
func (n *Network) withdrawsTrust(old *Network) bool {
	return !slices.Contains(n.TrustedTenants, AnyTenant) &&
		slices.ContainsFunc(old.TrustedTenants, func(name string) bool { return !slices.Contains(n.TrustedTenants, name) })
}

// refreshTrust rewrites the routers of network, and validates the ports that it no longer trusts. Either form may be nil.
func (t *transaction) refreshTrust(network, old *Network) *Error {
	if network == nil || old == nil || slices.Equal(network.TrustedTenants, old.TrustedTenants) {
		return nil
	}
	value := strings.Join(network.TrustedTenants, ", ")
	if err := t.refreshReferrers(network, KindRouter, "trusted_tenants", value); err != nil || !network.withdrawsTrust(old) {
		return err
	}
	return t.refreshReferrers(network, KindPort, "trusted_tenants", value)
}

// assignNetworkTenants sets the NetworkTenants of router. It leaves a missing network to addInterface.
func (t *transaction) assignNetworkTenants(router *Router, current *operation) *Error {
	router.NetworkTenants = nil
	references := current.references[:len(router.Interfaces)]
	if t.GetFeatureVersion() < FeatureVersion5 || !slices.ContainsFunc(references, func(network reference) bool {
		return network.target != nil && network.target.GetMetadata().Tenant != router.Tenant
	}) {
		return nil
	}
	router.NetworkTenants = make([]uint32, len(references))
	for index := range references {
		network, found := references[index].target.(*Network)
		if !found {
			continue
		}
		if router.NetworkTenants[index] = network.Tenant; !t.isTrusted(network, router.Tenant) {
			return newConflict(newElementField("interfaces", index, "network").String(), network.ID, "the network belongs to tenant %q, not to tenant %q, which is not in its trusted_tenants",
				t.GetTenantName(network.Tenant), t.GetTenantName(router.Tenant))
		}
	}
	return nil
}

// scanAttachedTenants iterates over the other tenants of a router's networks, once for each interface. Any other form has none.
func scanAttachedTenants(form Resource) iter.Seq[uint32] {
	return func(yield func(uint32) bool) {
		if router, isRouter := form.(*Router); isRouter {
			for _, tenant := range router.NetworkTenants {
				if tenant != router.Tenant && !yield(tenant) {
					return
				}
			}
		}
	}
}

// IsShared reports whether the ports and rules of any tenant may name the group.
func (g GroupReference) IsShared() bool { return entry.IsSharedIndex(g.Index) }

// checkGroupReference requires a group of tenant, or a shared one.
func (t *transaction) checkGroupReference(path field, source *reference, tenant uint32) *Error {
	if source.getGroup().IsShared() {
		return nil
	}
	_, err := checkReference[*SecurityGroup](t, path, source, tenant)
	return err
}

// GetMemberTenant returns the entry.Member.Tenant of the port in group. It is 0, for any, where
// a switch cannot tell an address's tenant and the group can have several: in a provider network.
func (p *Port) GetMemberTenant(group GroupReference) uint32 {
	if p.IsInProvider && group.IsShared() {
		return 0
	}
	return p.Tenant
}

// isSharing reports whether form can put the partitions of one tenant into the views of another's ports, other than by a port's own network.
func isSharing(form Resource) bool {
	switch form := form.(type) {
	case *SecurityGroup:
		return entry.IsSharedIndex(form.Index)
	case *SecurityRule:
		return form.RemoteGroup.IsShared()
	case *Port:
		return slices.ContainsFunc(form.Groups, GroupReference.IsShared)
	case *Router:
		return form.NetworkTenants != nil
	}
	return false
}

// affectsOtherTenants reports whether the usage of the transaction's tenants does not bound what it does to the views.
func (t *transaction) affectsOtherTenants() bool {
	return slices.ContainsFunc(t.tenantChanges, func(change tenantChange) bool { return change.before.Shares+change.after.Shares > 0 })
}
