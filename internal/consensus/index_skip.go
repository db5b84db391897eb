package consensus

import (
	"context"
	"fmt"
	"io"

	"github.com/nalora-cloud/holdfast/internal/consensus/checkpoint"
	"github.com/nalora-cloud/holdfast/internal/consensus/replica"
)

// replayBatchBytes bounds the entries that an offline replay holds at once.
const replayBatchBytes = 4 << 20

// SkippingMachine is a StateMachine that lets a forced quorum continue above the indexes of the entries that it has lost.
type SkippingMachine interface {
	StateMachine
	// SkipIndexes records that the indexes after kept may belong to lost entries, and returns the index of its next checkpoint.
	SkipIndexes(kept KeptLog) (checkpointIndex uint64)
}

// KeptLog describes the log on which a quorum is forced.
type KeptLog struct {
	// ClusterID is that of the former incarnation.
	ClusterID string
	// A lost leader may have committed other entries after CommittedIndex, up to LastIndex.
	CommittedIndex, LastIndex uint64
}

// skipIndexes replays the log and the entries of write into machine, and makes write replace them by a checkpoint at a higher index.
func (d *dataDirectory) skipIndexes(write *replica.Write, machine SkippingMachine) (err error) {
	defer func() {
		switch value := recover().(type) {
		case nil:
		case ApplyError:
			err = value.Cause
		default:
			panic(value)
		}
	}()
	stored := d.disk.State
	if _, err := d.checkpoints.Read(stored.CheckpointIndex, func(payload io.Reader) error { return machine.Restore(stored.CheckpointIndex, payload) }); err != nil {
		return fmt.Errorf("restore checkpoint %d: %w", stored.CheckpointIndex, err)
	}
	for next := stored.CheckpointIndex + 1; next <= stored.LastIndex; {
		entries, err := d.log.ReadEntries(next, stored.LastIndex+1, replayBatchBytes)
		if err != nil {
			return fmt.Errorf("read the log from index %d: %w", next, err)
		}
		machine.Apply(appendDecodedEntries(nil, entries))
		next += uint64(len(entries))
	}
	machine.Apply(appendDecodedEntries(nil, write.Entries))
	state := write.State
	header := checkpoint.Header{Index: machine.SkipIndexes(KeptLog{stored.ClusterId, d.disk.GetCommittedIndex(), stored.LastIndex}), Term: state.Term}
	payload, release := machine.Checkpoint()
	defer release()
	// The checkpoint means nothing without the write.
	if err := d.checkpoints.MarkTentative(header.Index); err != nil {
		return fmt.Errorf("mark checkpoint %d as tentative: %w", header.Index, err)
	}
	if _, err := d.checkpoints.Write(context.Background(), header, payload); err != nil {
		return fmt.Errorf("write checkpoint %d: %w", header.Index, err)
	}
	write.Entries, state.LastIndex, state.CommitIndex = nil, header.Index, header.Index
	state.CheckpointIndex, state.CheckpointTerm = header.Index, header.Term
	state.CompactedIndex, state.CompactedTerm, state.CompactedDigest = header.Index, header.Term, nil
	return nil
}
