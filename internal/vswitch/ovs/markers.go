package ovs

import (
	"slices"

	"github.com/nalora-cloud/holdfast/internal/flow"
	"github.com/nalora-cloud/holdfast/internal/vswitch/ovs/openflow"
)

// On a defective datapath, the modification of one megaflow costs the whole cache: see megaflows.go. But a revalidator deletes
// a megaflow, instead of modifying it, if its new translation reads a bit that it does not match. While the cache is large, a flow
// that redirects traffic therefore gets a marker with another bit than its last one. See journal/megaflow-bug.md.

// markerBitCount is the number of bits through which the flows of one table rotate.
// A megaflow is still modified if its flow is written that often within one revalidation.
const markerBitCount = 4

// firstMarkerBits gives each table other bits, because a megaflow has those of all the flows that it passes.
var firstMarkerBits = map[flow.Table]uint8{
	flow.TableRemoteSwitch: 0, flow.TableLocalSwitch: markerBitCount, flow.TableNeighbors: 2 * markerBitCount,
}

// missMarkerBit is that of the miss flows, so that the megaflows of revoked traffic are deleted too.
const missMarkerBit = 31

// addMarkers returns the puts of change as they are sent, and records their markers. The caller holds mutex.
func (s *Switch) addMarkers(change *tableChange) []openflow.Flow {
	l := s.link
	for _, deleted := range change.deletes {
		if len(l.markers) > 0 {
			delete(l.markers, deleted.ComputeID())
		}
	}
	if !s.hasDefectiveDatapath.Load() || s.GetRevalidationCost() == 0 || change.isWholeTable {
		return change.puts
	}
	// The start and the end of a live migration move a port's packets between the flows of two tables.
	isLocalSwitching := func(written openflow.Flow) bool { return flow.Table(written.Table) == flow.TableLocalSwitch }
	marksAdditions := slices.ContainsFunc(change.puts, isLocalSwitching) || slices.ContainsFunc(change.deletes, isLocalSwitching)
	puts := slices.Clone(change.puts)
	for index, put := range puts {
		firstBit, isRedirecting := firstMarkerBits[flow.Table(put.Table)]
		if !isRedirecting {
			continue
		}
		id, bit := put.ComputeID(), firstBit
		if _, isInstalled := l.installed[id]; !isInstalled && (!marksAdditions || flow.Table(put.Table) == flow.TableNeighbors) {
			continue
		}
		if previous, found := l.markers[id]; found {
			bit += (previous + 1) % markerBitCount
		}
		if marked, isMarked := put.AddMarker(bit); isMarked {
			puts[index], l.markers[id] = marked, bit
		}
	}
	return puts
}
