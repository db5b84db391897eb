package responder

import (
	"cmp"
	"maps"
	"slices"

	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/flow"
)

// networkView is an index of a network's partition.
type networkView struct {
	// assigned has the addresses of the ports and the router.
	assigned  map[entry.IP]entry.Neighbor
	routerIPs []entry.IP
	// publicMACs has the floating IPs, from feature version 4, and the foreign ports' IPs, from version 5.
	// From then on it has those of other hypervisors only if a local port has pairs.
	publicMACs map[entry.IP]entry.MAC
	// localAddresses is the network's part of the current localView.addresses.
	localAddresses map[entry.IP]entry.LocalAddress
	// locations has the tunnel IPs of the bound ports, and targets those of their migration targets.
	locations, targets map[entry.MAC]entry.IP
	// candidates is sorted by compareCandidates, and prefixes has its prefixes by MAC.
	candidates []entry.AddressCandidate
	prefixes   map[entry.MAC][]entry.Prefix
	ipv6       ipv6Addresses
	// peers has the results of getPeers.
	peers map[peersKey][]entry.MAC
}

// compareCandidates puts a prefix directly before those that it contains.
func compareCandidates(a, b entry.AddressCandidate) int {
	return cmp.Or(cmp.Compare(a.Prefix.IP, b.Prefix.IP), cmp.Compare(a.Prefix.Length, b.Prefix.Length), cmp.Compare(a.MAC, b.MAC))
}

func (r *Responder) readNetworkView(network uint32) *networkView {
	view := readCached(r, entry.NewPartitionID(entry.PartitionNetwork, network), func() *networkView {
		n := &networkView{
			assigned: map[entry.IP]entry.Neighbor{}, locations: map[entry.MAC]entry.IP{}, targets: map[entry.MAC]entry.IP{}, prefixes: map[entry.MAC][]entry.Prefix{},
			publicMACs: map[entry.IP]entry.MAC{}, peers: map[peersKey][]entry.MAC{},
		}
		// The index is built afterwards, because a read delays changes of the view.
		var entries []entry.Entry
		for _, kind := range []entry.PartitionKind{entry.PartitionNetwork, entry.PartitionPublicAddresses} {
			r.readPartition(kind, network, func(record entry.Record) { entries = append(entries, record.Entry) })
		}
		for _, current := range entries {
			n.addEntry(current)
		}
		slices.SortFunc(n.candidates, compareCandidates)
		n.candidates = slices.Compact(n.candidates)
		for _, candidate := range n.candidates {
			n.prefixes[candidate.MAC] = append(n.prefixes[candidate.MAC], candidate.Prefix)
		}
		n.ipv6.sortCandidates()
		return n
	})
	view.localAddresses = r.readLocalView().addresses[network]
	return view
}

// getPublicMAC returns the MAC of a floating IP or of a foreign port's IP.
func (n *networkView) getPublicMAC(ip entry.IP) (mac entry.MAC, found bool) {
	if mac, found = n.publicMACs[ip]; found {
		return mac, true
	}
	address, found := n.localAddresses[ip]
	return address.MAC, found
}

func (n *networkView) addEntry(added entry.Entry) {
	switch added.Kind() {
	case entry.KindNeighbor:
		neighbor := added.Neighbor()
		if neighbor.Role == entry.RoleFloating {
			n.publicMACs[neighbor.IP] = cmp.Or(neighbor.MAC, entry.GetFloatingMAC(neighbor.IP))
			return
		}
		n.assigned[neighbor.IP] = neighbor
		if neighbor.Owner == 0 {
			n.routerIPs = append(n.routerIPs, neighbor.IP)
		}
	case entry.KindIPv6Neighbor, entry.KindIPv6Candidate:
		n.ipv6.addEntry(added)
	case entry.KindMACLocation:
		n.locations[added.MACLocation().MAC] = added.MACLocation().TunnelIP
	case entry.KindMigrationCopy:
		if copied := added.MigrationCopy(); copied.IsTarget {
			n.targets[copied.MAC] = copied.TunnelIP
		}
	case entry.KindAddressCandidate:
		n.candidates = append(n.candidates, entry.AddressCandidate{MAC: added.AddressCandidate().MAC, Prefix: added.AddressCandidate().Prefix})
	}
}

// findRouter returns the router's address that has the longest common prefix with ip, or the zero value.
func (n *networkView) findRouter(ip entry.IP) (router entry.Neighbor) {
	for _, routerIP := range n.routerIPs {
		if router.IP == 0 || routerIP^ip < router.IP^ip {
			router = n.assigned[routerIP]
		}
	}
	return router
}

// getFixedHolder returns the MAC of the router, the floating IP or the bound port that has ip, or 0. No announcement takes ip from those.
func (n *networkView) getFixedHolder(ip entry.IP) entry.MAC {
	if mac, isPublic := n.getPublicMAC(ip); isPublic {
		return mac
	}
	if neighbor := n.assigned[ip]; neighbor.Owner == 0 || n.locations[neighbor.MAC] != 0 {
		return neighbor.MAC
	}
	return 0
}

// getMinPrefixLength returns the length from which a pair that contains ip may take it. It is above 32 if none may.
func (n *networkView) getMinPrefixLength(ip entry.IP) uint8 {
	if n.getFixedHolder(ip) != 0 || !isUnicast(ip) {
		return 33
	}
	if _, isReserved := n.assigned[ip]; isReserved {
		return 32
	}
	return 0
}

// isCandidate reports whether the port with mac is bound and may announce ip.
func (n *networkView) isCandidate(ip entry.IP, mac entry.MAC) bool {
	minLength := n.getMinPrefixLength(ip)
	return n.locations[mac] != 0 && slices.ContainsFunc(n.prefixes[mac], func(prefix entry.Prefix) bool { return prefix.Length >= minLength && prefix.Contains(ip) })
}

// findCandidates returns the candidates from the first with prefix on.
func (n *networkView) findCandidates(prefix entry.Prefix) []entry.AddressCandidate {
	index, _ := slices.BinarySearchFunc(n.candidates, entry.AddressCandidate{Prefix: prefix}, compareCandidates)
	return n.candidates[index:]
}

// scanContaining visits the ports whose pairs contain ip and have a length from minLength to maxLength, until yield returns false.
func (n *networkView) scanContaining(ip entry.IP, minLength, maxLength uint8, yield func(entry.MAC) bool) bool {
	for length := minLength; length <= maxLength; length++ {
		prefix := entry.Prefix{IP: ip &^ (^entry.IP(0) >> length), Length: length}
		for _, candidate := range n.findCandidates(prefix) {
			if candidate.Prefix != prefix {
				break
			}
			if !yield(candidate.MAC) {
				return false
			}
		}
	}
	return true
}

// listCandidateHosts returns the tunnel IPs of the hypervisors whose guests may announce ip.
func (n *networkView) listCandidateHosts(ip entry.IP) []entry.IP {
	hosts := map[entry.IP]bool{}
	n.scanContaining(ip, n.getMinPrefixLength(ip), 32, func(mac entry.MAC) bool {
		hosts[n.locations[mac]], hosts[n.targets[mac]] = true, true
		return true
	})
	delete(hosts, 0)
	return slices.Collect(maps.Keys(hosts))
}

// isReservedVirtualIP reports whether a pair overrides the unbound port that has ip.
func (n *networkView) isReservedVirtualIP(ip entry.IP) bool {
	return n.getMinPrefixLength(ip) == 32 && !n.scanContaining(ip, 32, 32, func(entry.MAC) bool { return false })
}

type peersKey struct {
	mac    entry.MAC
	isIPv6 bool
}

// getPeers returns the receivers of the VRRP advertisements that the port with mac sends in the family of key.
func (n *networkView) getPeers(key flow.LearnedKey, mac entry.MAC) []entry.MAC {
	peers, found := n.peers[peersKey{mac, key.IsIPv6()}]
	switch {
	case found:
	case key.IsIPv6():
		peers = n.listIPv6Peers(mac)
	default:
		peers = n.listVRRPPeers(mac)
	}
	n.peers[peersKey{mac, key.IsIPv6()}] = peers
	return peers
}

// listVRRPPeers returns up to maxVRRPPeers other ports that may hold one of the addresses that the port with mac may hold.
// Ports with wider pairs than its own come last, the widest at the end.
func (n *networkView) listVRRPPeers(mac entry.MAC) (peers []entry.MAC) {
	addPeer := func(other entry.MAC) (hasSpace bool) {
		if index, found := slices.BinarySearch(peers, other); !found && other != mac {
			peers = slices.Insert(peers, index, other)
		}
		return len(peers) < maxVRRPPeers
	}
	for _, own := range n.prefixes[mac] {
		for _, other := range n.findCandidates(own) {
			if !own.Contains(other.Prefix.IP) {
				break
			}
			if !addPeer(other.MAC) {
				return peers
			}
		}
	}
	for length := 31; length >= 0; length-- {
		for _, own := range n.prefixes[mac] {
			if length < int(own.Length) && !n.scanContaining(own.IP, uint8(length), uint8(length), addPeer) {
				return peers
			}
		}
	}
	return peers
}

type domainHostsKey struct{ network uint32 }

// listDomainHosts returns the tunnel IPs of the hypervisors that have network in their view.
func (r *Responder) listDomainHosts(network uint32) []entry.IP {
	return readCached(r, domainHostsKey{network}, func() []entry.IP {
		routers, hosts := map[uint32]entry.PartitionID{}, map[entry.IP]bool{}
		r.readView(func(id entry.PartitionID) bool { return id.Kind() == entry.PartitionRouter }, func(record entry.Record) {
			if record.Kind() == entry.KindRouterInterface || record.Kind() == entry.KindIPv6Interface {
				routers[record.RouterInterface().Network] = record.Partition
			}
		})
		r.readView(func(id entry.PartitionID) bool {
			return id == routers[network] || id.Kind() == entry.PartitionNetwork && (id.Number() == network || routers[network] != 0 && routers[id.Number()] == routers[network])
		}, func(record entry.Record) {
			if record.Kind() == entry.KindMACLocation || record.Kind() == entry.KindMigrationCopy {
				hosts[record.MACLocation().TunnelIP] = true
			} else if record.Kind() == entry.KindGatewayCandidate && !record.GatewayCandidate().IsFormer {
				hosts[record.GatewayCandidate().TunnelIP] = true
			}
		})
		return slices.Collect(maps.Keys(hosts))
	})
}
