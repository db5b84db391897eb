package replica

import (
	"fmt"
	"hash/fnv"

	"github.com/nalora-cloud/holdfast/internal/consensus/schema"
)

// Record is the trace of a disk's last sync in the runtime directory, which a
// reboot empties and which a restored disk does not bring back.
type Record struct {
	ClusterHash uint64
	// Lineage identifies one uninterrupted sequence of writes under one member name.
	Lineage  uint64
	Sequence uint64
}

// NewRecord returns the record to store once state is durable. It returns false
// if the previous record must be kept: a controller that was started on the wrong
// disk, and did nothing, can still prove the right one.
func NewRecord(state *schema.DiskState) (Record, bool) {
	hash := fnv.New64a()
	hash.Write([]byte(state.ClusterId))
	return Record{ClusterHash: hash.Sum64(), Lineage: state.Lineage, Sequence: state.Sequence}, state.Lineage != 0
}

// classifyDisk compares the disk with the runtime record, and starts Raft if it is proven.
func (r *diskRecovery) classifyDisk(record *Record, syncedSequence uint64) {
	expected, _ := NewRecord(r.state)
	if syncedSequence == UnknownSequence {
		r.Logger.Error("the sync marker of the log is damaged; check the disk")
		defer r.issueWrite(&Write{}) // It repairs the marker, once the verdict is durable.
	}
	switch {
	case r.state.ClusterId == "":
		r.unprovenReason = "the data directory is empty"
	case r.state.IsDiverged:
		r.unprovenReason = divergedReason
	case r.state.Condition == schema.Condition_CONDITION_LOST:
		r.unprovenReason = "the data directory was found to be old"
	case syncedSequence == UnknownSequence && (record == nil || record.ClusterHash != expected.ClusterHash):
		r.markDiskLost("its sync marker is damaged, so the end of its log may be missing")
		return
	case syncedSequence > r.state.Sequence && syncedSequence != UnknownSequence:
		r.markDiskLost(fmt.Sprintf("the end of its log is damaged or missing, because it is at write %d, and write %d was synced", r.state.Sequence, syncedSequence))
		return
	case record == nil || record.ClusterHash != expected.ClusterHash:
		r.unprovenReason = "the runtime directory has no record of the data directory"
		r.state.Condition, r.state.Lineage = schema.Condition_CONDITION_UNVERIFIED, r.drawID()
		r.issueWrite(&Write{})
	case record.Lineage != expected.Lineage || record.Sequence > expected.Sequence:
		r.markDiskLost(fmt.Sprintf("it is at write %d of lineage %x, and the runtime record at write %d of lineage %x",
			expected.Sequence, expected.Lineage, record.Sequence, record.Lineage))
		return
	case r.state.Condition == schema.Condition_CONDITION_UNVERIFIED:
		r.unprovenReason = "recovery of the data directory has not finished"
	default:
		r.startedProven = true
		r.startRaft()
		return
	}
	r.Logger.Warn("disk is unproven", "reason", r.unprovenReason)
}

// markDiskLost withdraws the disk from votes and from recoveries until it has a new member ID.
func (r *diskRecovery) markDiskLost(evidence string) {
	r.unprovenReason = "the data directory is old: " + evidence
	r.Logger.Error("disk is unproven", "reason", r.unprovenReason)
	r.stopRaft()
	r.voteFloor, r.isConfirmed = schema.Position{}, false
	r.state.Condition, r.state.Lineage, r.state.PreviousIds = schema.Condition_CONDITION_LOST, 0, nil
	r.issueWrite(&Write{})
}

func (r *Replica) drawID() uint64 { return NewID(r.Random.Uint64()) }

// NewID maps a random number to a valid member ID or lineage.
func NewID(random uint64) uint64 { return random>>1 | 1<<62 }
