package intent

import (
	"bytes"
	"iter"
	"net/netip"
	"slices"
	"strings"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/entry"
)

// The routed CIDRs of a router are those that its gateway does not translate. They are addresses of the provider network's
// physical side, so each has one tenant there, and none is the provider's own, unless that network trusts the tenants involved by name.

// mayRouteAnySource reports whether the tenant with that number is exempt from those rules in provider.
// AnyTenant exempts none, because a network that admits all tenants is the one that needs the rules. Without guardsClaims, it exempts a tenant with that name.
func (t *transaction) mayRouteAnySource(provider *Network, tenant uint32) bool {
	if tenant == provider.Tenant || len(provider.TrustedTenants) == 0 {
		return tenant == provider.Tenant
	}
	name := t.GetTenantName(tenant)
	return slices.Contains(provider.TrustedTenants, name) && (name != AnyTenant || !t.guardsClaims)
}

// mayPassAnySource reports whether the exemption covers the tenants of router and of all its networks, whose guests choose the sources.
func (t *transaction) mayPassAnySource(provider *Network, router *Router) bool {
	return t.mayRouteAnySource(provider, router.Tenant) &&
		!slices.ContainsFunc(router.NetworkTenants, func(tenant uint32) bool { return !t.mayRouteAnySource(provider, tenant) })
}

// scanRoutedCIDRs iterates over the routed CIDRs of r, each with the number of its network.
func (r *Router) scanRoutedCIDRs(yield func(netip.Prefix, uint32) bool) {
	for i := 0; r.Gateway.RoutesIPv4() && i < len(r.ConnectedRoutes); i++ {
		if !yield(r.ConnectedRoutes[i].Destination.Prefix(), r.ConnectedRoutes[i].Network) {
			return
		}
	}
	for _, route := range r.GetIPv6().ConnectedRoutes {
		if r.Gateway.GetIPv6().IsZero() || !yield(route.Destination.Prefix(), route.Network) {
			return
		}
	}
}

// newRoutedCIDRKey returns a key of tableRoutedCIDRs. With an empty routerID it precedes all keys of cidr.
func newRoutedCIDRKey(network uint32, cidr netip.Prefix, routerID string) []byte {
	return append(append(newAddressKey(network, cidr.Addr()), byte(cidr.Bits())), routerID...)
}

func (t *transaction) putRoutedCIDRs(router *Router) {
	for cidr := range router.scanRoutedCIDRs {
		t.putKey(tableRoutedCIDRs, newRoutedCIDRKey(router.Gateway.Network, cidr, router.ID), newScopeKey(router.Tenant))
	}
}

// routedCIDR is an item of tableRoutedCIDRs.
type routedCIDR struct {
	cidr     netip.Prefix
	routerID string
	tenant   uint32
}

// scanOverlappingCIDRs iterates over the routed CIDRs of the gateways in network that contain cidr, and then over those in it.
func (s *Snapshot) scanOverlappingCIDRs(network uint32, cidr netip.Prefix) iter.Seq[routedCIDR] {
	return func(yield func(routedCIDR) bool) {
		for length := range cidr.Bits() + 1 {
			outer := netip.PrefixFrom(cidr.Addr(), length).Masked()
			first := newRoutedCIDRKey(network, outer, "")
			for key, value := range s.tables[tableRoutedCIDRs].Ascend(first) {
				if !bytes.HasPrefix(key, first[:scopeLength]) {
					break
				}
				address, _ := netip.AddrFromSlice(key[scopeLength : len(first)-1])
				found := netip.PrefixFrom(address, int(key[len(first)-1]))
				if found != outer && (outer != cidr || !cidr.Contains(address)) {
					break
				}
				if d := (decoder{remaining: value}); !yield(routedCIDR{found, string(key[len(first):]), d.readFixed()}) {
					return
				}
			}
		}
	}
}

// checkRoutedCIDRs needs the end state.
func (t *transaction) checkRoutedCIDRs(router *Router) *Error {
	if router.Gateway == nil {
		return nil
	}
	const lookupsPerWork = 8
	provider := t.FindNetwork(router.Gateway.Network)
	providerCIDRs := mergeFamilies(convertItems(provider.CIDRs, entry.Prefix.Prefix), &provider.GetIPv6().CIDRs, entry.IPv6Prefix.Prefix)
	isTrusted := t.mayRouteAnySource(provider, router.Tenant)
	for cidr, network := range router.scanRoutedCIDRs {
		newOverlapError := func(format string, arguments ...any) *Error {
			return t.markViolation(newConflict(router.getNetworkField(network), t.GetID(KindNetwork, network),
				"the gateway would route its cidr %s without translation, but that overlaps "+format, append([]any{cidr}, arguments...)...))
		}
		if index := slices.IndexFunc(providerCIDRs, cidr.Overlaps); index >= 0 && !isTrusted {
			return newOverlapError("%s of the provider network %q", providerCIDRs[index], provider.ID)
		}
		work := cidr.Bits() / lookupsPerWork
		for other := range t.scanOverlappingCIDRs(provider.Number, cidr) {
			if work++; other.tenant != router.Tenant && (!isTrusted || !t.mayRouteAnySource(provider, other.tenant)) {
				return newOverlapError("%s, which router %q of another tenant routes to network %q", other.cidr, other.routerID, provider.ID)
			}
		}
		if err := t.chargeWork(work); err != nil {
			return err
		}
	}
	return nil
}

// checkRoutedCIDRsOnce is checkRoutedCIDRs for each of the router's networks. It repeats that only to find where the budget ends.
func (t *transaction) checkRoutedCIDRsOnce(router *Router) *Error {
	if work, isChecked := t.routedCIDRWork[router.Number]; isChecked && t.work+t.countRepeatedWork(work) <= t.workLimit {
		return t.chargeWork(t.countRepeatedWork(work))
	}
	previousWork := t.work
	err := t.checkRoutedCIDRs(router)
	putInMap(&t.routedCIDRWork, router.Number, t.work-previousWork)
	return err
}

// checkNetworkRoutedCIDRs checks the routers that the put of network has refreshed. old may be nil.
func (t *transaction) checkNetworkRoutedCIDRs(network, old *Network, source *holdfastv1.Network) *Error {
	var changedField, value string
	switch {
	case old == nil || t.GetFeatureVersion() < FeatureVersion5:
		return nil
	case !network.hasEqualCIDRs(old):
		changedField, value = "cidrs", strings.Join(source.Cidrs, ", ")
	case network.Tenant != old.Tenant:
		changedField, value = "tenant", source.Tenant
	case !slices.Equal(network.TrustedTenants, old.TrustedTenants):
		changedField, value = "trusted_tenants", strings.Join(source.TrustedTenants, ", ")
	default:
		return nil
	}
	for id := range t.ScanReferrers(KindNetwork, network.Number, KindRouter) {
		router := t.findSharedResource(KindRouter, id).(*Router)
		if router.Gateway != nil && router.Gateway.IsSuspended {
			continue
		}
		if err := t.checkRoutedCIDRsOnce(router); err != nil {
			return attributeToTarget(err, changedField, value, resourceName{KindRouter, router.ID})
		}
	}
	return nil
}
