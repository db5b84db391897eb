package slicing

import (
	"maps"
	"slices"

	"github.com/nalora-cloud/holdfast/internal/entry"
)

type partitionSet map[entry.PartitionID]bool

// graph says which of some relevant partitions the packets of each local port can reach. It is derived from the entries of a view.
type graph struct {
	// partitions has the relevant ones as keys, and is true for those of the view.
	partitions partitionSet
	// networks has those of the router that is being read.
	router   entry.PartitionID
	networks []entry.PartitionID
	// roots is indexed by slot.
	roots map[uint16][]entry.PartitionID
	edges map[entry.PartitionID][]entry.PartitionID
	// publicNetworks has the provider networks of the local public addresses. Their flows apply
	// whether a port is active or not, and can have the keys of those of the network's partition.
	publicNetworks []uint32
	// permitsSlices is false before feature version 5, when a controller may not know of inactive ports.
	permitsSlices bool
}

func hasEdges(id entry.PartitionID) bool {
	kind := id.Kind()
	return kind == entry.PartitionLocalPorts || kind == entry.PartitionRouter || kind == entry.PartitionRules
}

// getRemotePartition returns the partition of the members that record refers to, if it is a rule with a remote group.
func getRemotePartition(record entry.Record) (id entry.PartitionID, found bool) {
	var remoteGroup uint32
	var isEgress bool
	switch record.Kind() {
	case entry.KindRule:
		remoteGroup, isEgress = record.Rule().RemoteGroup, record.Rule().Egress
	case entry.KindIPv6Rule:
		remoteGroup, isEgress = record.IPv6Rule().RemoteGroup, record.IPv6Rule().Egress
	}
	kind := entry.PartitionSources
	if isEgress {
		kind = entry.PartitionDestinations
	}
	return entry.NewPartitionID(kind, remoteGroup), remoteGroup != 0
}

// isSliceable reports whether the flows of the partition apply only to the packets of ports that reach it.
func isSliceable(id entry.PartitionID) bool {
	switch id.Kind() {
	case entry.PartitionNetwork, entry.PartitionPublicAddresses, entry.PartitionRules, entry.PartitionSources, entry.PartitionDestinations:
		return true
	}
	return false
}

// readGraph takes ownership of relevant, whose values must be false.
func readGraph(selectInput Selector, relevant partitionSet) *graph {
	g := &graph{partitions: relevant, roots: map[uint16][]entry.PartitionID{}, edges: map[entry.PartitionID][]entry.PartitionID{}}
	for record := range selectInput(func(id entry.PartitionID) bool {
		if g.isRelevant(id) {
			g.partitions[id] = true
		}
		return hasEdges(id)
	}) {
		g.addRecord(record)
	}
	g.finishRouter()
	return g
}

func (g *graph) isRelevant(id entry.PartitionID) bool {
	_, found := g.partitions[id]
	return found
}

func (g *graph) addRecord(record entry.Record) {
	switch record.Kind() {
	case entry.KindPipelineOptions:
		g.permitsSlices = true
	case entry.KindPortNetwork:
		port := record.PortNetwork()
		g.roots[port.Slot] = append(g.roots[port.Slot], entry.NewPartitionID(entry.PartitionNetwork, port.Network), entry.NewPartitionID(entry.PartitionPublicAddresses, port.Network))
	case entry.KindPortGroup:
		port := record.PortGroup()
		g.roots[port.Slot] = append(g.roots[port.Slot], entry.NewPartitionID(entry.PartitionRules, port.Group))
	case entry.KindFloatingIP:
		g.publicNetworks = append(g.publicNetworks, record.FloatingIP().Network)
	case entry.KindLocalGateway:
		gateway := record.LocalGateway()
		g.roots[gateway.Slot] = append(g.roots[gateway.Slot], entry.NewPartitionID(entry.PartitionRouter, gateway.Router))
		g.publicNetworks = append(g.publicNetworks, gateway.Network)
	case entry.KindNeighbor:
		if address, isLocal := record.Neighbor().AsLocalAddress(); isLocal {
			g.publicNetworks = append(g.publicNetworks, address.Network)
		}
	case entry.KindRouterInterface:
		g.addInterface(record.Partition, record.RouterInterface().Network)
	case entry.KindIPv6Interface:
		g.addInterface(record.Partition, record.IPv6Interface().Network)
	case entry.KindRule, entry.KindIPv6Rule:
		if remote, found := getRemotePartition(record); found && g.isRelevant(remote) {
			g.edges[record.Partition] = append(g.edges[record.Partition], remote)
		}
	}
}

func (g *graph) addInterface(router entry.PartitionID, number uint32) {
	if router != g.router {
		g.finishRouter()
	}
	g.router, g.networks = router, append(g.networks, entry.NewPartitionID(entry.PartitionNetwork, number))
}

func (g *graph) finishRouter() {
	if slices.ContainsFunc(g.networks, g.isRelevant) {
		for _, network := range g.networks {
			g.edges[network], g.edges[g.router] = append(g.edges[network], g.router), append(g.edges[g.router], network)
		}
	}
	g.networks = g.networks[:0]
}

func (g *graph) addPublicNetworks(set partitionSet) {
	for _, network := range g.publicNetworks {
		set[entry.NewPartitionID(entry.PartitionNetwork, network)] = true
	}
}

// addReached adds to reached what roots reach, and returns it. reached must be closed under the edges.
func (g *graph) addReached(reached partitionSet, roots ...entry.PartitionID) partitionSet {
	for stack := slices.Clone(roots); len(stack) > 0; {
		id := stack[len(stack)-1]
		if stack = stack[:len(stack)-1]; !reached[id] {
			reached[id], stack = true, append(stack, g.edges[id]...)
		}
	}
	return reached
}

// closure is what one root reaches. All ports with that root share it, and so do all networks of a router.
type closure struct {
	partitions []entry.PartitionID
	// recordCount is that of the deferrable records in partitions that no view has yet.
	recordCount int
	awaited     []*pendingView
}

// listInactivePorts returns newPorts in the order of their slots, and their distinct closures.
func (g *graph) listInactivePorts(newPorts map[uint16][]entry.Record) (ports []*inactivePort, closures []*closure) {
	byRoot := map[entry.PartitionID]*closure{}
	for _, slot := range slices.Sorted(maps.Keys(newPorts)) {
		port := &inactivePort{records: newPorts[slot]}
		for _, root := range g.roots[slot] {
			if byRoot[root] == nil {
				added := &closure{partitions: slices.Collect(maps.Keys(g.addReached(partitionSet{}, root)))}
				byRoot[root], closures = added, append(closures, added)
				for _, id := range added.partitions {
					if id.Kind() == entry.PartitionNetwork || id.Kind() == entry.PartitionRouter { // Their edges are symmetric.
						byRoot[id] = added
					}
				}
			}
			port.closures = append(port.closures, byRoot[root])
		}
		ports = append(ports, port)
	}
	return ports, closures
}
