package ovs

import (
	"slices"

	"github.com/nalora-cloud/holdfast/internal/flow"
	"github.com/nalora-cloud/holdfast/internal/vswitch/ovs/openflow"
)

// On a defective datapath, the modification of one megaflow costs the whole cache: see package megaflow. But a revalidator deletes
// a megaflow, instead of modifying it, if its new translation reads a bit that it does not match. While the cache is large, a flow
// that redirects traffic therefore gets a marker with another bit than its last one. See journal/megaflow-bug.md.

// markerBitCount is the number of bits through which the flows of one table rotate.
// A megaflow is still modified if its flow is written that often within one revalidation.
const markerBitCount = 4

// firstMarkerBits gives each table other bits, because a megaflow has those of all the flows that it passes.
var firstMarkerBits = map[flow.Table]uint8{
	flow.TableRemoteSwitch: 0, flow.TableLocalSwitch: markerBitCount, flow.TableNeighbors: 2 * markerBitCount, flow.TableReplace: 3 * markerBitCount,
	flow.TableIPv6Neighbors: 4 * markerBitCount,
}

// The flows without actions in dropTables get dropMarkerBit. The other two follow those of firstMarkerBits.
const firstLearnedMarkerBit, firstMissMarkerBit, dropMarkerBit = 5 * markerBitCount, 6 * markerBitCount, 31

var dropTables = []flow.Table{flow.TableClassify, flow.TablePortSecurity, flow.TablePortContext, flow.TableZone, flow.TableLocalSwitch, flow.TableOutput, flow.TableOutputMark,
	flow.TableIPv6Source}

func (s *Switch) needsMarkers() bool {
	return s.hasDefectiveDatapath.Load() && s.GetRevalidationCost() > 0
}

// markMissFlows returns entrances with their next marker, or nil. That deletes the megaflows of traffic that has lost its rule or its peer.
// It also deletes those of all dropped packets, whose action has their registers, such as the owners. The caller holds mutex.
func (s *Switch) markMissFlows(entrances []openflow.Flow, change *tableChange) (marked []openflow.Flow) {
	if !s.needsMarkers() || change.isWholeTable {
		return nil
	}
	s.link.missMarker = (s.link.missMarker + 1) % markerBitCount
	for _, entrance := range entrances {
		entrance, _ = entrance.AddMarker(firstMissMarkerBit + s.link.missMarker)
		marked = append(marked, entrance)
	}
	return marked
}

func isNeighborTable(table flow.Table) bool {
	return table == flow.TableNeighbors || table == flow.TableIPv6Neighbors
}

func hasTable(flows []openflow.Flow, table flow.Table) bool {
	return slices.ContainsFunc(flows, func(written openflow.Flow) bool { return flow.Table(written.Table) == table })
}

// addMarkers returns the puts of change as they are sent, and the installed flows that it
// redirects packets to, with their markers. It records those. The caller holds mutex.
func (s *Switch) addMarkers(change *tableChange) ([]openflow.Flow, error) {
	l := s.link
	for _, deleted := range change.deletes {
		if len(l.markers) > 0 {
			delete(l.markers, deleted.ComputeID())
		}
	}
	if !s.needsMarkers() || change.isWholeTable {
		return change.puts, nil
	}
	// The start and the end of a live migration move a port's packets between the flows of two tables.
	marksAdditions := hasTable(change.puts, flow.TableLocalSwitch) || hasTable(change.deletes, flow.TableLocalSwitch)
	puts := slices.Clone(change.puts)
	for index, put := range puts {
		table := flow.Table(put.Table)
		if _, isRedirecting := firstMarkerBits[table]; !isRedirecting {
			continue
		}
		if _, isInstalled := l.installed[put.ComputeID()]; isInstalled || marksAdditions && !isNeighborTable(table) {
			puts[index] = l.addNextMarker(put)
		}
	}
	successors, err := l.markSuccessors(change)
	return append(puts, successors...), err
}

func (l *link) addNextMarker(put openflow.Flow) openflow.Flow {
	id, bit := put.ComputeID(), firstMarkerBits[flow.Table(put.Table)]
	if previous, found := l.markers[id]; found {
		bit += (previous + 1) % markerBitCount
	}
	marked, isMarked := put.AddMarker(bit)
	if isMarked {
		l.markers[id] = bit
	}
	return marked
}

// markSuccessors returns the static flows that packets may reach because of change, if they need a new marker.
func (l *link) markSuccessors(change *tableChange) (marked []openflow.Flow, err error) {
	isWritten := map[openflow.FlowID]bool{}
	for _, written := range slices.Concat(change.deletes, change.puts) {
		if table := flow.Table(written.Table); table == flow.TableReplace || slices.Contains(dropTables, table) {
			isWritten[written.ComputeID()] = true
		}
	}
	tables := slices.DeleteFunc(slices.Clone(dropTables), func(table flow.Table) bool { return !hasTable(change.deletes, table) })
	// The connections of an address whose owner changes continue in flow.TableReplace.
	isNeighbor := func(written openflow.Flow) bool { return isNeighborTable(flow.Table(written.Table)) }
	if slices.ContainsFunc(change.deletes, isNeighbor) || slices.ContainsFunc(change.puts, isNeighbor) {
		tables = append(tables, flow.TableReplace)
	}
	for _, table := range tables {
		dumped, err := l.DumpTable(uint8(table))
		if err != nil {
			return nil, err
		}
		for _, current := range dumped {
			unmarked, _, wasMarked := current.RemoveMarker()
			switch {
			case !hasOwnCookie(current) || isWritten[current.ComputeID()]:
			case table == flow.TableReplace:
				marked = append(marked, l.addNextMarker(unmarked))
			case len(current.Instructions) == 0 && !wasMarked && current.Priority <= flow.MissPriority:
				drop, _ := current.AddMarker(dropMarkerBit)
				marked = append(marked, drop)
			}
		}
	}
	return marked, nil
}
