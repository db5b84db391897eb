package planted

import (
	"slices"
	"time"

	"github.com/nalora-cloud/holdfast/internal/bench/baseline"
	"github.com/nalora-cloud/holdfast/internal/bench/history"
	"github.com/nalora-cloud/holdfast/internal/flow"
	"github.com/nalora-cloud/holdfast/internal/vswitch"
)

// The switches in this file need no lock, because an agent applies one batch at a time.

// eagerSwitch writes the entries of a new master's snapshot as if on arrival,
// before the end marker has named their version, and only the deletions after it.
type eagerSwitch struct{ *history.Recorder }

func (s *eagerSwitch) Apply(batch *vswitch.Batch) error {
	current := s.GetState().Fence
	if !baseline.IsHandover(current, batch.Fence) {
		return s.Recorder.Apply(batch)
	}
	if err := s.Recorder.Apply(&vswitch.Batch{Fence: current, Puts: batch.Puts}); err != nil {
		return err
	}
	return s.Recorder.Apply(&vswitch.Batch{Fence: batch.Fence, Deletes: batch.Deletes})
}

const replicaLag = time.Second

// laggingSwitch sweeps to the view of one to two replicaLags ago when the master
// changes, and then catches up. Each table is exact for its version.
type laggingSwitch struct {
	*history.Recorder
	older, newer savedTable
}

type savedTable struct {
	flows   []flow.Flow
	version uint64
	savedAt time.Time
}

func (s *laggingSwitch) Apply(batch *vswitch.Batch) error {
	if time.Since(s.newer.savedAt) > replicaLag {
		flows, state := s.CopyFlows()
		s.older, s.newer = s.newer, savedTable{flows, state.Fence.Version, time.Now()}
	}
	if !baseline.IsHandover(s.GetState().Fence, batch.Fence) || s.older.version == 0 {
		return s.Recorder.Apply(batch)
	}
	table, _ := s.CopyFlows()
	stale := batch.Fence
	stale.Version = s.older.version
	if _, err := s.Synchronize(stale, s.older.flows, vswitch.Adopt); err != nil {
		return err
	}
	_, err := s.Synchronize(batch.Fence, baseline.ApplyBatch(table, batch), vswitch.Fenced)
	return err
}

// unfencedSwitch accepts a delayed copy of the old master's last delta after
// the new master's snapshot, as it would from a controller that was paused.
type unfencedSwitch struct {
	*history.Recorder
	last vswitch.Batch
}

func (s *unfencedSwitch) Apply(batch *vswitch.Batch) error {
	delayed := s.last
	s.last = vswitch.Batch{Fence: batch.Fence, Puts: slices.Clone(batch.Puts), Deletes: slices.Clone(batch.Deletes)}
	if err := s.Recorder.Apply(batch); err != nil || !baseline.IsHandover(delayed.Fence, batch.Fence) {
		return err
	}
	table, _ := s.CopyFlows()
	_, err := s.Synchronize(delayed.Fence, baseline.ApplyBatch(table, &delayed), vswitch.Adopt)
	return err
}

// supersededBackupSwitch takes the changes of each new master's snapshot from a backup that has not noticed the new epoch.
type supersededBackupSwitch struct{ *history.Recorder }

func (s *supersededBackupSwitch) Apply(batch *vswitch.Batch) error {
	current := s.GetState().Fence
	if !baseline.IsHandover(current, batch.Fence) {
		return s.Recorder.Apply(batch)
	}
	current.Version = batch.Fence.Version
	if err := s.Recorder.Apply(&vswitch.Batch{Fence: current, Puts: batch.Puts, Deletes: batch.Deletes}); err != nil {
		return err
	}
	return s.Recorder.Apply(&vswitch.Batch{Fence: batch.Fence})
}

// forkedBackupSwitch applies, before each new master's snapshot, the next version of a log in which
// the last change was undone. Its epoch is current, and its version moves forward.
type forkedBackupSwitch struct {
	*history.Recorder
	beforeLastChange []flow.Flow
}

func (s *forkedBackupSwitch) Apply(batch *vswitch.Batch) error {
	table, state := s.CopyFlows()
	forked := state.Fence
	forked.Version++
	if !baseline.IsHandover(state.Fence, batch.Fence) || s.beforeLastChange == nil || forked.Version >= batch.Fence.Epoch {
		if len(batch.Puts)+len(batch.Deletes) > 0 {
			s.beforeLastChange = table
		}
		return s.Recorder.Apply(batch)
	}
	if _, err := s.Synchronize(forked, s.beforeLastChange, vswitch.Fenced); err != nil {
		return err
	}
	_, err := s.Synchronize(batch.Fence, baseline.ApplyBatch(table, batch), vswitch.Fenced)
	return err
}
