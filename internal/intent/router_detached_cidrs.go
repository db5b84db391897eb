package intent

import (
	"net/netip"
	"slices"

	"github.com/nalora-cloud/holdfast/internal/entry"
)

// From FeatureVersion5, a router leaves a CIDR of its networks out if it has no interface in it, and it overlaps another.

// detachedCIDREntryCount is what such a CIDR counts toward the quota: one entry, for five flows.
const detachedCIDREntryCount = 3

// detachOverlappingCIDRs moves such CIDRs from the connected routes to DetachedCIDRs.
func (r *Router) detachOverlappingCIDRs() {
	cidrs := make([]entry.DetachedCIDR, 0, len(r.ConnectedRoutes)+len(r.GetIPv6().ConnectedRoutes))
	for _, route := range r.ConnectedRoutes {
		cidrs = append(cidrs, entry.DetachedCIDR{Network: route.Network, Prefix: route.Destination.Prefix()})
	}
	for _, route := range r.GetIPv6().ConnectedRoutes {
		cidrs = append(cidrs, entry.DetachedCIDR{Network: route.Network, Prefix: route.Destination.Prefix()})
	}
	slices.SortStableFunc(cidrs, func(a, b entry.DetachedCIDR) int { return a.Prefix.Compare(b.Prefix) })
	addressesByNetwork := map[uint32][]netip.Addr{}
	for _, attachment := range r.Interfaces {
		addressesByNetwork[attachment.Network] = append(addressesByNetwork[attachment.Network], attachment.GetAddress())
	}
	// Two prefixes overlap only if one contains the other, so each run starts with the one that contains the rest.
	isDetached := map[entry.DetachedCIDR]bool{}
	for start, end := 0, 0; start < len(cidrs); start = end {
		for end < len(cidrs) && cidrs[start].Prefix.Overlaps(cidrs[end].Prefix) {
			end++
		}
		for _, cidr := range cidrs[start:end] {
			if end > start+1 && !slices.ContainsFunc(addressesByNetwork[cidr.Network], cidr.Prefix.Contains) {
				r.DetachedCIDRs, isDetached[cidr] = append(r.DetachedCIDRs, cidr), true
			}
		}
	}
	r.ConnectedRoutes = slices.DeleteFunc(r.ConnectedRoutes, func(route entry.Route) bool {
		return isDetached[entry.DetachedCIDR{Network: route.Network, Prefix: route.Destination.Prefix()}]
	})
	if r.IPv6 != nil {
		r.IPv6.ConnectedRoutes = slices.DeleteFunc(r.IPv6.ConnectedRoutes, func(route entry.IPv6Route) bool {
			return isDetached[entry.DetachedCIDR{Network: route.Network, Prefix: route.Destination.Prefix()}]
		})
	}
}

func (v fieldVisitor) visitDetachedCIDRs(cidrs *[]entry.DetachedCIDR) {
	for i := range visitLength(v, cidrs) {
		cidr := &(*cidrs)[i]
		visitVarint(v, &cidr.Network)
		stored := entry.MapPrefix(cidr.Prefix)
		if v.visitIPv6Prefix(&stored); v.isDecoding() {
			cidr.Prefix = stored.Unmap()
		}
	}
	if v.isDecoding() && len(*cidrs) == 0 {
		*cidrs = nil
	}
}
