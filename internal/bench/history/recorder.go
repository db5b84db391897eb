package history

import (
	"sync"

	"github.com/nalora-cloud/holdfast/internal/flow"
	"github.com/nalora-cloud/holdfast/internal/platform/prefetch"
	"github.com/nalora-cloud/holdfast/internal/vswitch"
	"github.com/nalora-cloud/holdfast/internal/vswitch/memory"
)

// Recorder is a switch that logs each batch that it accepts. The log holds what
// the wrapped switch reports about itself, never what the agent asked for.
type Recorder struct {
	*memory.Switch
	hypervisor string

	// mutex spans a write and its log entry.
	mutex    sync.Mutex
	previous vswitch.State
	encoder  BatchEncoder
	views    openViews
}

var _ vswitch.Switch = (*Recorder)(nil)

// NewRecorder wraps the empty switch of hypervisor. All writes must go through the Recorder.
func NewRecorder(hypervisor string, recorded *memory.Switch) *Recorder {
	return &Recorder{Switch: recorded, hypervisor: hypervisor}
}

// AddToPrefetchList implements prefetch.Source.
func (r *Recorder) AddToPrefetchList(list *prefetch.List) { list.AddObjects(r.Switch) }

// Apply implements vswitch.Switch.
func (r *Recorder) Apply(batch *vswitch.Batch) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	prefetch.Slice(r.encoder.encoded[max(len(r.encoder.encoded)-1, 0):min(len(r.encoder.encoded)+maxEncodedBatchSize/2, cap(r.encoder.encoded))])
	err := r.Switch.Apply(batch)
	if err == nil {
		r.recordBatch(r.views.addBatch(batch, r.previous.Fence.Version))
	}
	return err
}

// Synchronize implements vswitch.Switch.
func (r *Recorder) Synchronize(fence vswitch.Fence, desired []flow.Flow, mode vswitch.SynchronizeMode) (vswitch.Difference, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	difference, err := r.Switch.Synchronize(fence, desired, mode)
	if err == nil && mode != vswitch.DryRun {
		r.recordBatch(r.views.closeAll(), 0)
	}
	return difference, err
}

func (r *Recorder) recordBatch(slicing vswitch.Slicing, portWriteCount uint64) {
	digest, state := r.GetDigest()
	r.encoder.Append(Batch{
		Time: Now(), Epoch: state.Fence.Epoch, Version: state.Fence.Version,
		Writes: vswitch.Difference{
			Adds:     state.Writes.Adds - r.previous.Writes.Adds,
			Modifies: state.Writes.Modifies - r.previous.Writes.Modifies,
			Deletes:  state.Writes.Deletes - r.previous.Writes.Deletes,
		},
		IdenticalWrites: state.IdenticalWrites - r.previous.IdenticalWrites,
		Digest:          digest, Slicing: slicing, PortWriteCount: portWriteCount,
	})
	r.previous = state
}

// GetLog reads the table back and returns the log so far. Recording continues.
func (r *Recorder) GetLog() SwitchLog {
	r.mutex.Lock()
	flows, state := r.CopyFlows()
	encoded := r.encoder.Bytes()
	r.mutex.Unlock()
	return SwitchLog{Hypervisor: r.hypervisor, Encoded: encoded, Final: state, FinalDigest: flow.ComputeDigest(flows)}
}
