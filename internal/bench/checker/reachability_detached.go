package checker

import (
	"net/netip"
	"slices"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
)

// isDetached reports whether the router of network leaves cidr, one of its CIDRs, out: it has no interface there, and cidr overlaps another network's.
func (r *reachability) isDetached(network string, cidr netip.Prefix) bool {
	interfaces := r.routers[network].GetInterfaces()
	return !slices.ContainsFunc(interfaces, func(attachment *holdfastv1.RouterInterface) bool {
		return attachment.Network == network && cidr.Contains(parseAddress(attachment.Ip))
	}) && slices.ContainsFunc(interfaces, func(attachment *holdfastv1.RouterInterface) bool {
		return attachment.Network != network && slices.ContainsFunc(r.networks[attachment.Network].GetCidrs(), func(other string) bool { return parsePrefix(other).Overlaps(cidr) })
	})
}

// findDetachedCIDR returns the invalid prefix unless address is in such a CIDR of network.
func (r *reachability) findDetachedCIDR(network string, address netip.Addr) netip.Prefix {
	for _, text := range r.networks[network].GetCidrs() {
		if cidr := parsePrefix(text); cidr.Contains(address) && r.isDetached(network, cidr) {
			return cidr
		}
	}
	return netip.Prefix{}
}

// leavesDetachedCIDR reports whether a packet in network is from such a CIDR, and for the router or for an address outside it.
func (r *reachability) leavesDetachedCIDR(network string, source, destination netip.Addr, isForRouter bool) bool {
	cidr := r.findDetachedCIDR(network, source)
	return cidr.IsValid() && (isForRouter || !cidr.Contains(destination))
}
