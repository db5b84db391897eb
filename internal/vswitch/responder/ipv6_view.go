package responder

import (
	"cmp"
	"net/netip"
	"slices"

	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/flow"
)

func (p *localPort) hasIPv6() bool { return len(p.ipv6Sources) > 0 }

// addIPv6Source keeps the order of the indexes.
func (p *localPort) addIPv6Source(source entry.IPv6Source) {
	index, _ := slices.BinarySearchFunc(p.ipv6Sources, source, func(a, b entry.IPv6Source) int { return cmp.Compare(a.Index, b.Index) })
	p.ipv6Sources = slices.Insert(p.ipv6Sources, index, source)
}

// getLinkLocal returns the address from which the agent asks a physical network in the port's stead. The port must have IPv6.
func (p *localPort) getLinkLocal() endpoint { return endpoint{p.ipv6Sources[0].Prefix.IP, p.mac} }

// listOwnIPv6 returns the port's link-local address and its IPv6 IPs.
func (p *localPort) listOwnIPv6() (ips []entry.IPv6) {
	for _, source := range p.ipv6Sources {
		if !source.IsPair {
			ips = append(ips, source.Prefix.IP)
		}
	}
	return ips
}

func (p *localPort) hasPairs() bool {
	return len(p.pairs) > 0 || p.hasIPv6() && p.ipv6Sources[len(p.ipv6Sources)-1].IsPair
}

// ownsAddress reports whether address, of either family, is an IP of the port.
func (p *localPort) ownsAddress(address netip.Addr) bool {
	if address.Is4() {
		return slices.Contains(p.ips, entry.NewIP(address))
	}
	return slices.Contains(p.listOwnIPv6(), entry.NewIPv6(address))
}

// mayUseAddress is mayHoldAddress for either family.
func (p *localPort) mayUseAddress(address netip.Addr) bool {
	if address.Is4() {
		return p.mayHoldAddress(entry.NewIP(address))
	}
	return slices.ContainsFunc(p.ipv6Sources, func(source entry.IPv6Source) bool { return source.Prefix.Prefix().Contains(address) })
}

// mayUseAddress is mayHoldAddress for either family.
func (l *localView) mayUseAddress(network uint32, address netip.Addr) bool {
	return len(l.selectSlots(network, func(port *localPort) bool { return port.mayUseAddress(address) })) > 0
}

// ipv6Addresses is the part of a networkView for IPv6.
type ipv6Addresses struct {
	assigned map[entry.IPv6]entry.IPv6Neighbor
	// routerIPs has no link-local address.
	routerIPs []entry.IPv6
	// prefixes has those of the pairs, by the MAC of their port.
	prefixes map[entry.MAC][]entry.IPv6Prefix
	// candidates has the same pairs, sorted by compareIPv6Candidates, and lengths has their distinct prefix lengths.
	candidates []ipv6Candidate
	lengths    []uint8
}

type ipv6Candidate struct {
	prefix entry.IPv6Prefix
	mac    entry.MAC
}

// compareIPv6Candidates puts a prefix directly before those that it contains.
func compareIPv6Candidates(a, b ipv6Candidate) int {
	return cmp.Or(cmp.Compare(a.prefix.IP.High, b.prefix.IP.High), cmp.Compare(a.prefix.IP.Low, b.prefix.IP.Low), cmp.Compare(a.prefix.Length, b.prefix.Length))
}

// sortCandidates follows the last addEntry. It also sorts the prefixes of each port.
func (a *ipv6Addresses) sortCandidates() {
	slices.SortFunc(a.candidates, compareIPv6Candidates)
	for _, candidate := range a.candidates {
		a.prefixes[candidate.mac] = append(a.prefixes[candidate.mac], candidate.prefix)
		if index, found := slices.BinarySearch(a.lengths, candidate.prefix.Length); !found {
			a.lengths = slices.Insert(a.lengths, index, candidate.prefix.Length)
		}
	}
}

// findCandidates returns the candidates whose prefix is prefix, and with includesContained also those inside it.
func (a *ipv6Addresses) findCandidates(prefix entry.IPv6Prefix, includesContained bool) []ipv6Candidate {
	start, _ := slices.BinarySearchFunc(a.candidates, ipv6Candidate{prefix: prefix}, compareIPv6Candidates)
	end := start
	for end < len(a.candidates) && (a.candidates[end].prefix == prefix || includesContained && prefix.Contains(a.candidates[end].prefix.IP)) {
		end++
	}
	return a.candidates[start:end]
}

func newIPv6Prefix(ip entry.IPv6, length uint8) entry.IPv6Prefix {
	return entry.NewIPv6Prefix(netip.PrefixFrom(ip.Addr(), int(length)))
}

func (a *ipv6Addresses) addEntry(added entry.Entry) {
	if a.assigned == nil {
		a.assigned, a.prefixes = map[entry.IPv6]entry.IPv6Neighbor{}, map[entry.MAC][]entry.IPv6Prefix{}
	}
	switch added.Kind() {
	case entry.KindIPv6Neighbor:
		neighbor := added.IPv6Neighbor()
		a.assigned[neighbor.IP] = neighbor
		if neighbor.IsRouter() && !entry.LinkLocalRange.Contains(neighbor.IP) {
			a.routerIPs = append(a.routerIPs, neighbor.IP)
		}
	case entry.KindIPv6Candidate:
		candidate := added.IPv6Candidate()
		a.candidates = append(a.candidates, ipv6Candidate{candidate.Prefix, candidate.MAC})
	}
}

// findRouter is networkView.findRouter for IPv6.
func (a *ipv6Addresses) findRouter(ip entry.IPv6) (router endpoint) {
	if len(a.routerIPs) == 0 {
		return router
	}
	nearest := slices.MinFunc(a.routerIPs, func(a, b entry.IPv6) int {
		return cmp.Or(cmp.Compare(a.High^ip.High, b.High^ip.High), cmp.Compare(a.Low^ip.Low, b.Low^ip.Low))
	})
	return endpoint{nearest, a.assigned[nearest].MAC}
}

// The methods below take the address of a key, of either family.

// mayHold is isCandidate.
func (n *networkView) mayHold(key flow.LearnedKey, mac entry.MAC) bool {
	if !key.IsIPv6() {
		return n.isCandidate(key.IP, mac)
	}
	minLength := n.getMinIPv6PrefixLength(key.IPv6)
	return n.locations[mac] != 0 && slices.ContainsFunc(n.ipv6.prefixes[mac], func(prefix entry.IPv6Prefix) bool { return prefix.Length >= minLength && prefix.Contains(key.IPv6) })
}

// getMinIPv6PrefixLength is getMinPrefixLength for IPv6.
func (n *networkView) getMinIPv6PrefixLength(ip entry.IPv6) uint8 {
	switch neighbor, isReserved := n.ipv6.assigned[ip]; {
	case neighbor.IsFixed || !isUnicastIPv6(ip) || ip == flow.AgentIPv6:
		return 129
	case isReserved:
		return 128
	}
	return 0
}

// listHostsThatMayHold is listCandidateHosts.
func (n *networkView) listHostsThatMayHold(key flow.LearnedKey) []entry.IP {
	if !key.IsIPv6() {
		return n.listCandidateHosts(key.IP)
	}
	hosts := map[entry.IP]bool{}
	first, _ := slices.BinarySearch(n.ipv6.lengths, n.getMinIPv6PrefixLength(key.IPv6))
	for _, length := range n.ipv6.lengths[first:] {
		for _, candidate := range n.ipv6.findCandidates(newIPv6Prefix(key.IPv6, length), false) {
			hosts[n.locations[candidate.mac]], hosts[n.targets[candidate.mac]] = true, true
		}
	}
	delete(hosts, 0)
	return listKeys(hosts)
}

// listIPv6Peers is listVRRPPeers for IPv6. The ports whose overlapping pair is narrowest come first. It visits each candidate at most once.
func (n *networkView) listIPv6Peers(mac entry.MAC) []entry.MAC {
	lengths := map[entry.MAC]uint8{}
	addPeers := func(candidates []ipv6Candidate) {
		for _, candidate := range candidates {
			lengths[candidate.mac] = max(lengths[candidate.mac], candidate.prefix.Length)
		}
	}
	var previous entry.IPv6Prefix
	for index, own := range n.ipv6.prefixes[mac] {
		if index > 0 && previous.Contains(own.IP) {
			continue
		}
		addPeers(n.ipv6.findCandidates(own, true))
		for _, length := range n.ipv6.lengths {
			if wider := newIPv6Prefix(own.IP, length); length < own.Length && (index == 0 || !wider.Contains(previous.IP)) {
				addPeers(n.ipv6.findCandidates(wider, false))
			}
		}
		previous = own
	}
	delete(lengths, mac)
	peers := listKeys(lengths)
	slices.SortFunc(peers, func(a, b entry.MAC) int { return cmp.Or(cmp.Compare(lengths[b], lengths[a]), cmp.Compare(a, b)) })
	return slices.Clone(peers[:min(len(peers), maxVRRPPeers)])
}

// ipv6Subnet is an entry.IPv6Subnet with an address mode.
type ipv6Subnet struct {
	entry.IPv6Subnet
	dnsServers []entry.IPv6
}

// ipv6Options is what the local guests are told, by network.
type ipv6Options struct {
	// subnets is sorted by CIDR.
	subnets    map[uint32][]*ipv6Subnet
	routerMACs map[uint32]entry.MAC
	// gatewayMACs has the MAC of each gateway that is the router or a bound port, and otherwise 0.
	gatewayMACs map[flow.LearnedKey]entry.MAC
	// networks has those of each router.
	networks map[uint32][]uint32
}

type ipv6OptionsKey struct{}

func (r *Responder) readIPv6Options() *ipv6Options {
	return readCached(r, ipv6OptionsKey{}, func() *ipv6Options {
		options := &ipv6Options{map[uint32][]*ipv6Subnet{}, map[uint32]entry.MAC{}, map[flow.LearnedKey]entry.MAC{}, map[uint32][]uint32{}}
		var servers []entry.Record
		r.readView(func(id entry.PartitionID) bool {
			return id.Kind() == entry.PartitionServices || id.Kind() == entry.PartitionRouter
		}, func(record entry.Record) {
			switch network := record.Partition.Number(); record.Kind() {
			case entry.KindIPv6Subnet:
				if subnet := record.IPv6Subnet(); subnet.Mode != entry.ModeStatic {
					options.subnets[network] = append(options.subnets[network], &ipv6Subnet{IPv6Subnet: subnet})
				}
			case entry.KindIPv6DNSServer:
				servers = append(servers, record)
			case entry.KindIPv6Interface:
				options.routerMACs[record.IPv6Interface().Network] = record.IPv6Interface().MAC
				router := record.Partition.Number()
				options.networks[router] = append(options.networks[router], record.IPv6Interface().Network)
			}
		})
		slices.SortFunc(servers, func(a, b entry.Record) int { return a.CompareKey(b.Entry) })
		for _, record := range servers {
			if subnet := options.findSubnet(record.Partition.Number(), record.IPv6DNSServer().CIDR.IP); subnet != nil {
				subnet.dnsServers = append(subnet.dnsServers, record.IPv6DNSServer().IP)
			}
		}
		r.readGatewayMACs(options)
		return options
	})
}

func (r *Responder) readGatewayMACs(options *ipv6Options) {
	hasGateway := map[entry.PartitionID]bool{}
	for network, subnets := range options.subnets {
		slices.SortFunc(subnets, func(a, b *ipv6Subnet) int { return a.CIDR.IP.Addr().Compare(b.CIDR.IP.Addr()) })
		for _, subnet := range subnets {
			if !subnet.Gateway.IsZero() {
				options.gatewayMACs[flow.LearnedKey{Network: network, IPv6: subnet.Gateway}] = 0
				hasGateway[entry.NewPartitionID(entry.PartitionNetwork, network)] = true
			}
		}
	}
	if len(hasGateway) == 0 {
		return
	}
	r.readView(func(id entry.PartitionID) bool { return hasGateway[id] }, func(record entry.Record) {
		if record.Kind() != entry.KindIPv6Neighbor {
			return
		}
		neighbor := record.IPv6Neighbor()
		key := flow.LearnedKey{Network: record.Partition.Number(), IPv6: neighbor.IP}
		if _, isGateway := options.gatewayMACs[key]; isGateway && neighbor.IsFixed {
			options.gatewayMACs[key] = neighbor.MAC
		}
	})
}

// findSubnet returns nil if no CIDR with an address mode contains ip.
func (o *ipv6Options) findSubnet(network uint32, ip entry.IPv6) *ipv6Subnet {
	for _, subnet := range o.subnets[network] {
		if subnet.CIDR.Contains(ip) {
			return subnet
		}
	}
	return nil
}

// findPortSubnet returns the subnet whose options port gets: that of its first IP with an address mode, or nil.
func (o *ipv6Options) findPortSubnet(port *localPort) *ipv6Subnet {
	for _, ip := range port.listOwnIPv6() {
		if subnet := o.findSubnet(port.network, ip); subnet != nil {
			return subnet
		}
	}
	return nil
}
