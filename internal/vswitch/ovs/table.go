package ovs

import (
	"encoding/binary"

	"github.com/zeebo/xxh3"

	"github.com/nalora-cloud/holdfast/internal/flow"
	"github.com/nalora-cloud/holdfast/internal/vswitch"
	"github.com/nalora-cloud/holdfast/internal/vswitch/ovs/openflow"
)

const (
	// cookiePrefix is "HF". The low bits of a cookie are a shard number.
	cookiePrefix = 0x4846 << 48
	// shardCount is the number of requests per dump. The userspace datapath
	// forwards no packet while ovs-vswitchd answers one.
	shardCount = 16
)

// tableDigest maps each flow of a table to a hash of its content.
type tableDigest map[openflow.FlowID]uint64

// hashContent covers the instructions, because a foreign MODIFY keeps the cookie.
func hashContent(f openflow.Flow) uint64 {
	content := binary.BigEndian.AppendUint64(make([]byte, 0, 256), f.Cookie)
	return xxh3.HashSeed(append(content, f.Instructions...), uint64(f.IdleTimeout)<<16|uint64(f.HardTimeout))
}

func encodeFlow(f flow.Flow) openflow.Flow {
	encoded := openflow.EncodeRule(f.Expand())
	encoded.Cookie = getCookie(encoded)
	return encoded
}

func getCookie(f openflow.Flow) uint64 { return cookiePrefix | f.ComputeID().Lo%shardCount }

// selectTableFlows removes the learned flows and the miss flows from dumped, and moves the markers of the others to markers.
func selectTableFlows(dumped []openflow.Flow, markers map[openflow.FlowID]uint8) (flows []openflow.Flow, missFlowCount int) {
	flows = dumped[:0]
	for _, current := range dumped {
		current, bit, wasMarked := current.RemoveMarker()
		switch {
		case isMissFlow(current):
			missFlowCount++
		case !current.IsLearned():
			flows = append(flows, current)
			if wasMarked {
				markers[current.ComputeID()] = bit
			}
		}
	}
	return flows, missFlowCount
}

// readTable dumps the flows of selectTableFlows, and remembers them as installed.
func (l *link) readTable() ([]openflow.Flow, error) {
	var flows []openflow.Flow
	markers, missFlowCount := map[openflow.FlowID]uint8{}, 0
	for shard := range uint64(shardCount) {
		dumped, err := l.DumpFlows(shard, shardCount-1)
		if err != nil {
			return nil, err
		}
		part, count := selectTableFlows(dumped, markers)
		flows, missFlowCount = append(flows, part...), missFlowCount+count
	}
	l.installed, l.markers, l.isPartlyKnown = make(tableDigest, len(flows)), markers, false
	for _, current := range flows {
		l.installed[current.ComputeID()] = hashContent(current)
	}
	l.recordMissFlowCount(missFlowCount)
	return flows, nil
}

// tableChange is the content of one bundle and its effect on the counters.
type tableChange struct {
	deletes, puts   []openflow.Flow
	difference      vswitch.Difference
	identicalWrites uint64
	// deletesByCookie extends each delete to its cookieGroup, even if that is the agent's.
	deletesByCookie bool
	// meteredFlows has the desired flows that use a meter, also those that need no write. It has all if isWholeTable.
	meteredFlows []openflow.Flow
	isWholeTable bool
	// desired is the table after the change, if isWholeTable.
	desired []flow.Flow
	// pendingViewGrowth is the number of views that the change opens, less those that it closes.
	pendingViewGrowth int
	// zones has the owners of all zones after the change. It is nil if they are known to stay.
	zones zoneOwners
	// neighbors has the puts that resolve an IP.
	neighbors []neighborPut
}

func (c *tableChange) isEmpty() bool { return len(c.deletes)+len(c.puts) == 0 }

// addPut adds the write of encoded, unless installed already holds exactly that flow.
func (c *tableChange) addPut(installed tableDigest, put flow.Flow, encoded openflow.Flow) (isIdentical bool) {
	if _, isMetered := encoded.GetMeter(); isMetered {
		c.meteredFlows = append(c.meteredFlows, encoded)
	}
	id := encoded.ComputeID()
	content, found := installed[id]
	switch {
	case !found:
		c.difference.Adds++
	case content != hashContent(encoded):
		c.difference.Modifies++
	default:
		return true
	}
	c.puts = append(c.puts, encoded)
	if put.IsNeighbor() {
		c.neighbors = append(c.neighbors, neighborPut{put, id, hashContent(encoded)})
	}
	return false
}

func (c *tableChange) addDelete(encoded openflow.Flow) {
	c.deletes = append(c.deletes, encoded)
	c.difference.Deletes++
}

// planBatch sends identical writes to the switch like any other, so that a
// flow monitor and the counters agree on what the agent asked for.
func planBatch(installed tableDigest, batch *vswitch.Batch) (change tableChange) {
	for _, key := range batch.Deletes {
		encoded := encodeFlow(flow.Flow{Key: key})
		if _, found := installed[encoded.ComputeID()]; found {
			change.addDelete(encoded)
		} else {
			change.deletes = append(change.deletes, encoded)
			change.identicalWrites++
		}
	}
	for _, put := range batch.Puts {
		if encoded := encodeFlow(put); change.addPut(installed, put, encoded) {
			change.puts = append(change.puts, encoded)
			change.identicalWrites++
		}
	}
	return change
}

// planDifference returns the writes that turn current, whose digest is installed, into desired.
func planDifference(installed tableDigest, current []openflow.Flow, desired []flow.Flow) (change tableChange) {
	change.zones, change.isWholeTable, change.desired = collectZoneOwners(desired), true, desired
	retained := make(map[openflow.FlowID]bool, len(desired))
	for _, put := range desired {
		encoded := encodeFlow(put)
		retained[encoded.ComputeID()] = true
		change.addPut(installed, put, encoded)
	}
	for _, existing := range current {
		if !retained[existing.ComputeID()] {
			change.addDelete(existing)
		}
	}
	return change
}

func (t tableDigest) applyChange(change *tableChange) {
	for _, deleted := range change.deletes {
		delete(t, deleted.ComputeID())
	}
	for _, put := range change.puts {
		t[put.ComputeID()] = hashContent(put)
	}
}
