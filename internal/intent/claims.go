package intent

import (
	"iter"
	"net/netip"

	"github.com/nalora-cloud/holdfast/internal/entry"
)

// Claim is an address whose packets a resource receives in a network, whether the resource states it or it is derived.
type Claim struct {
	Network uint32
	Address netip.Addr
	// MAC is the one by which the network knows the resource.
	MAC entry.MAC
	// path is the field that states Address, or that it is derived from.
	path field
}

// ListClaims returns all addresses that form has to itself. An address pair is no claim, because several ports can have it.
func ListClaims(form Resource) (claims []Claim) {
	switch form := form.(type) {
	case *Port:
		for index, address := range form.ListAddresses() {
			claims = append(claims, Claim{form.Network, address, form.MAC, newElementField("ips", index, "")})
		}
		if form.IPv6 != nil {
			claims = append(claims, Claim{form.Network, form.GetLinkLocal().Addr(), form.MAC, field{name: "mac"}})
		}
	case *Router:
		for index, attachment := range form.Interfaces {
			claims = append(claims, Claim{attachment.Network, attachment.GetAddress(), attachment.MAC, newElementField("interfaces", index, "ip")})
			if attachment.IsIPv6() {
				claims = append(claims, Claim{attachment.Network, attachment.MAC.ComputeLinkLocal().Addr(), attachment.MAC, newElementField("interfaces", index, "mac")})
			}
		}
		claims = append(claims, form.Gateway.ListClaims()...)
	case *FloatingIP:
		claims = append(claims, Claim{form.Network, form.IP.Addr(), entry.GetFloatingMAC(form.IP), field{name: "ip"}})
	}
	return claims
}

// ListClaims returns the addresses of g in its provider network. It has none if it is nil or suspended.
func (g *Gateway) ListClaims() (claims []Claim) {
	if g == nil || g.IsSuspended {
		return nil
	}
	var ipv4 []netip.Addr
	if !g.IsIPv6Only {
		ipv4 = []netip.Addr{g.IP.Addr()}
	}
	for index, address := range mergeFamilies(ipv4, &g.ipv6, entry.IPv6.Addr) {
		claims = append(claims, Claim{g.Network, address, entry.GetFloatingMAC(g.IP), newElementField("gateway.ips", index, "")})
	}
	return claims
}

// GetLinkLocal returns the link-local address by which the network knows p.
func (p *Port) GetLinkLocal() entry.IPv6 {
	if p.HasLinkLocalAlias {
		return p.MAC.ComputeLinkLocalAlias()
	}
	return p.GetInterfaceMAC().ComputeLinkLocal()
}

// selectLinkLocalAlias returns the HasLinkLocalAlias of port, whose old form may be nil. The intent does not know the link-local
// addresses of a physical network, so none is a tenant's to choose there. Elsewhere an alias lasts as long as the MAC that has needed it.
func (t *transaction) selectLinkLocalAlias(port *Port, oldForm Resource) bool {
	if port.IPv6 == nil || !port.IsRestricted() || t.GetFeatureVersion() < FeatureVersion6 {
		return false
	}
	old, exists := oldForm.(*Port)
	return port.IsInProvider || exists && old.HasLinkLocalAlias && old.Network == port.Network && old.MAC == port.MAC
}

// scanClaimants iterates over the assigned addresses of network in prefix, each with the resource that has it.
// With derived, these include the link-local addresses that follow from a port's MAC.
func (t *transaction) scanClaimants(network uint32, prefix netip.Prefix, derived bool) iter.Seq2[netip.Addr, resourceName] {
	return func(yield func(netip.Addr, resourceName) bool) {
		if !derived || !isWithinLinkLocalSubnet(prefix) {
			for address := range t.scanAddressesFrom(network, prefix.Addr()) {
				if kind, id := t.GetAddressOwner(network, address); !prefix.Contains(address) || !yield(address, resourceName{kind, id}) {
					return
				}
			}
			return
		}
		// The interface IDs of a prefix are those of a range of MACs, which the inverted universal bit may turn around.
		first, last := entry.NewIPv6(prefix.Addr()).ExtractMAC(), entry.NewIPv6(getLastAddress(prefix)).ExtractMAC()
		const universalBit = 1 << 41
		if (first^last)&universalBit != 0 {
			first, last = first&^universalBit, last|universalBit
		}
		// ExtractMAC ignores the bytes in which most prefixes differ from every derived address.
		if !prefix.Contains(first.ComputeLinkLocal().Addr()) && !prefix.Contains(first.ComputeLinkLocalAlias().Addr()) {
			return
		}
		for key, value := range t.tables[tableMACs].Ascend(newMACKey(network, first)) {
			if string(key) > string(newMACKey(network, last)) {
				return
			}
			// A port whose guest has another link-local address claims none here, but the caller charges for it too.
			name, address := decodeMACOwner(value), netip.Addr{}
			if port, isPort := t.findSharedResource(name.kind, name.id).(*Port); isPort && port.IPv6 != nil && prefix.Contains(port.GetLinkLocal().Addr()) {
				address = port.GetLinkLocal().Addr()
			} else {
				name = resourceName{}
			}
			if !yield(address, name) {
				return
			}
		}
	}
}

// isWithinLinkLocalSubnet reports whether prefix is narrower than fe80::/64, and in it.
func isWithinLinkLocalSubnet(prefix netip.Prefix) bool {
	const subnetLength = 64
	return prefix.Bits() > subnetLength && entry.NewIPv6(prefix.Addr()).High == entry.LinkLocalRange.IP.High
}
