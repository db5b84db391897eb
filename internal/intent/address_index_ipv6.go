package intent

import (
	"bytes"
	"iter"
	"net/netip"

	"github.com/nalora-cloud/holdfast/internal/entry"
)

// newAddressKey returns a key of tableIPs. The IPv6 addresses of a network have a scope of their own, above those of all networks.
func newAddressKey(network uint32, address netip.Addr) []byte {
	if address.Is6() {
		network += MaxNumber + 1
	}
	return append(newScopeKey(network), address.AsSlice()...)
}

// GetAddressMAC returns the MAC of the port or router that has address in network, or 0.
func (s *Snapshot) GetAddressMAC(network uint32, address netip.Addr) entry.MAC {
	value, _ := s.tables[tableIPs].Get(newAddressKey(network, address))
	d := decoder{remaining: value}
	return d.readMAC()
}

// GetAddressOwner is GetIPOwner for either family. No link-local address is in the index.
func (s *Snapshot) GetAddressOwner(network uint32, address netip.Addr) (kind Kind, id string) {
	return s.GetMACOwner(network, s.GetAddressMAC(network, address))
}

// scanAddressesFrom iterates in ascending order over the assigned addresses of network that have the family of first, from first on.
func (s *Snapshot) scanAddressesFrom(network uint32, first netip.Addr) iter.Seq[netip.Addr] {
	return func(yield func(netip.Addr) bool) {
		firstKey := newAddressKey(network, first)
		for key := range s.tables[tableIPs].Ascend(firstKey) {
			address, _ := netip.AddrFromSlice(key[scopeLength:])
			if !bytes.HasPrefix(key, firstKey[:scopeLength]) || !yield(address) {
				return
			}
		}
	}
}

func (t *transaction) claimIPv6(path field, network *Network, ip entry.IPv6, mac entry.MAC) *Error {
	if !network.findPrefix(ip.Addr()).IsValid() {
		return newConflict(path.String(), ip, "is outside the cidrs of network %q", network.ID)
	}
	t.value.reset().writeMAC(mac)
	if previous, found := t.putKey(tableIPs, newAddressKey(network.Number, ip.Addr()), t.value.buffer); found {
		d := decoder{remaining: previous}
		kind, id := t.GetMACOwner(network.Number, d.readMAC())
		return newConflict(path.String(), ip, addressInUse, network.ID, kind, id)
	}
	return nil
}

// findUncoveredAddress returns an assigned address outside the CIDRs of network. It reads at most one address per CIDR.
func (t *transaction) findUncoveredAddress(network *Network) (uncovered netip.Addr, found bool) {
	for _, next := range [...]netip.Addr{netip.IPv4Unspecified(), netip.IPv6Unspecified()} {
		for next.IsValid() {
			start := next
			next = netip.Addr{}
			for address := range t.scanAddressesFrom(network.Number, start) {
				cidr := network.findPrefix(address)
				if !cidr.IsValid() {
					return address, true
				}
				next = getLastAddress(cidr).Next()
				break
			}
		}
	}
	return netip.Addr{}, false
}

func getLastAddress(prefix netip.Prefix) netip.Addr {
	octets := prefix.Addr().AsSlice()
	for bit := prefix.Bits(); bit < 8*len(octets); bit++ {
		octets[bit/8] |= 0x80 >> (bit % 8)
	}
	last, _ := netip.AddrFromSlice(octets)
	return last
}
