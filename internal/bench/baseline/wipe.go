package baseline

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nalora-cloud/holdfast/internal/bench/history"
	"github.com/nalora-cloud/holdfast/internal/flow"
	"github.com/nalora-cloud/holdfast/internal/vswitch"
)

// wipingSwitch deletes its flows delay after the master is lost, unless a batch
// comes first, and reinstalls them with the next batch.
type wipingSwitch struct {
	*history.Recorder
	delay     time.Duration
	keptFlows []flow.Flow
	// lastReader is the connection that delivered data last. At the time of a
	// batch, that is the master's.
	lastReader atomic.Pointer[observedConnection]

	mutex  sync.Mutex
	master *observedConnection
	// table is what the agent has recorded as installed. It is nil unless the switch is wiped.
	table []flow.Flow
}

func (s *wipingSwitch) handleClose(connection *observedConnection) {
	wipeIfMasterless := func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if s.master == connection {
			s.wipe()
		}
	}
	if s.delay == 0 {
		wipeIfMasterless()
	} else {
		time.AfterFunc(s.delay, wipeIfMasterless)
	}
}

func (s *wipingSwitch) wipe() {
	if s.table != nil {
		return
	}
	var state vswitch.State
	s.table, state = s.CopyFlows()
	_, _ = s.Recorder.Synchronize(state.Fence, slices.Clone(s.keptFlows), vswitch.Fenced) // The switch admits its own fence.
}

func (s *wipingSwitch) Apply(batch *vswitch.Batch) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.delay == 0 && IsHandover(s.GetState().Fence, batch.Fence) {
		s.wipe() // In case a standby's data was mistaken for the master's.
	}
	s.master = s.lastReader.Load()
	if s.table == nil {
		return s.Recorder.Apply(batch)
	}
	table := ApplyBatch(s.table, batch)
	s.table = nil
	_, err := s.Recorder.Synchronize(batch.Fence, table, vswitch.Fenced)
	return err
}

func (s *wipingSwitch) Synchronize(fence vswitch.Fence, desired []flow.Flow, mode vswitch.SynchronizeMode) (vswitch.Difference, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if mode != vswitch.DryRun {
		s.master, s.table = s.lastReader.Load(), nil
	}
	return s.Recorder.Synchronize(fence, desired, mode)
}

// IsHandover reports whether a batch at next is the sweep under a new master.
func IsHandover(current, next vswitch.Fence) bool {
	return current.IsPinned() && next.Epoch > current.Epoch
}

// ApplyBatch returns the table that batch makes of table, which it overwrites.
func ApplyBatch(table []flow.Flow, batch *vswitch.Batch) []flow.Flow {
	written := make(map[flow.Key]bool, len(batch.Puts)+len(batch.Deletes))
	for _, key := range batch.Deletes {
		written[key] = true
	}
	for _, put := range batch.Puts {
		written[put.Key] = true
	}
	return append(slices.DeleteFunc(table, func(installed flow.Flow) bool { return written[installed.Key] }), batch.Puts...)
}
