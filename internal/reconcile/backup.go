package reconcile

import (
	"errors"
	"fmt"

	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/loghistory"
	"github.com/nalora-cloud/holdfast/internal/protocol"
)

// A delta is a fact about the committed log, and each of its blocks states a whole value. It therefore
// leads to its version from any version within its range, whichever controller has sent it. See journal/two-sources.md.

// Errors of ReceiveBackupDelta. Each leaves the input, its stage and its session as they were.
var (
	// ErrNotYet means that the delta may apply once more has arrived from the master.
	ErrNotYet = errors.New("backup delta does not apply yet")
	// ErrObsolete means that the input has the delta's version already, or has no session of its epoch.
	ErrObsolete = errors.New("backup delta is obsolete")
	// ErrForked means that the sender's log does not extend the input's. Receive returns it too.
	ErrForked = errors.New("delta is from another history")
)

// ReceiveBackupDelta verifies received, updates the input and calls commit, like Receive.
func (in *Input) ReceiveBackupDelta(received *protocol.BackupDelta, commit func(*Change)) error {
	delta := received.GetDelta()
	switch {
	case in.phase != phaseStreaming || received.Epoch != in.fence.Epoch || delta.GetVersion() <= in.fence.Version:
		return ErrObsolete
	case received.ClusterHash != protocol.HashClusterID(in.fence.Cluster) || in.fence.History == 0 || delta.GetHistoryAt(in.fence.Version) != in.fence.History:
		return ErrForked
	case in.stage != nil: // The master's delta has arrived in part.
		return ErrNotYet
	}
	// The master does not advance an unchanged view at once, so the digest alone tells whether a change is missing.
	_, err := in.stageBlocks(received.Blocks)
	if err == nil {
		err = in.commitDelta(delta, commit)
	}
	in.releaseStage()
	if errors.Is(err, ErrIncomplete) {
		return ErrNotYet
	}
	return err
}

// endOvertakenDelta is endDelta after a backup has taken the input beyond the base of delta.
func (in *Input) endOvertakenDelta(delta *protocol.Delta, commit func(*Change)) error {
	version := in.fence.Version
	if delta.Version >= version && delta.GetHistoryAt(version) != in.fence.History {
		return fmt.Errorf("%w: the master has history %016x at version %d, and the input %016x", ErrForked, delta.GetHistoryAt(version), version, in.fence.History)
	}
	if delta.Version <= version {
		in.releaseStage()
		return nil
	}
	// The master may have omitted a partition that entered and left the view. That is no reason for a full snapshot.
	if err := in.commitDelta(delta, commit); err != nil {
		return fmt.Errorf("%w: delta from version %d does not apply to version %d: %s", ErrSequence, delta.BaseVersion, version, err.Error())
	}
	return nil
}

func (in *Input) commitDelta(delta *protocol.Delta, commit func(*Change)) error {
	fence := in.fence
	fence.Version, fence.History = delta.Version, loghistory.ID(delta.History)
	return in.commitStage(fence, entry.Summary{Count: delta.EntryCount, DigestHigh: delta.DigestHigh, DigestLow: delta.DigestLow}, commit)
}
