// Package memory implements vswitch.Switch as a hash table of compact flows.
package memory

import (
	"errors"
	"fmt"
	"sync"

	"github.com/nalora-cloud/holdfast/internal/flow"
	"github.com/nalora-cloud/holdfast/internal/vswitch"
)

// Switch is an in-memory flow table. It needs about 38 bytes per flow, or 90 if its key is wide.
type Switch struct {
	// tableMutex serializes writes and is acquired before stateMutex.
	tableMutex sync.Mutex
	table      flowTable

	// Changing state or digest needs both mutexes; reading needs either.
	stateMutex sync.Mutex
	digest     flow.Digest
	state      vswitch.State
}

var _ vswitch.Switch = (*Switch)(nil)

// prefetchDistance is the number of writes whose cache misses overlap. In a fleet, every table is cold.
const prefetchDistance = 12

var errZeroKey = errors.New("a flow has the zero key")

// New returns an empty switch whose fence is not pinned.
func New() *Switch { return &Switch{} }

// Apply implements vswitch.Switch.
func (s *Switch) Apply(batch *vswitch.Batch) error {
	if hasZeroKey(batch.Puts) {
		return errZeroKey
	}
	s.tableMutex.Lock()
	defer s.tableMutex.Unlock()
	if err := s.checkFence(batch.Fence); err != nil {
		return err
	}

	for index := range prefetchDistance {
		s.prefetchWrite(batch, index)
	}
	var writes vswitch.Difference
	digest := s.digest
	for index := range batch.Deletes {
		key := &batch.Deletes[index]
		s.prefetchWrite(batch, index+prefetchDistance)
		if previous, found := s.table.Delete(key); found {
			digest.Remove(previous.newFlow(*key))
			writes.Deletes++
		}
	}
	// Any put may be a replacement, so their number is only a lower bound of the final size.
	s.table.Reserve(batch.Puts)
	s.table.reserveNarrow(s.table.narrow.Len() + batch.ExpectedGrowth)
	for index := range batch.Puts {
		put := &batch.Puts[index]
		s.prefetchWrite(batch, len(batch.Deletes)+index+prefetchDistance)
		switch previous, found := s.table.Put(put); {
		case !found:
			digest.Add(*put)
			writes.Adds++
		case previous != getValue(put):
			digest.Remove(previous.newFlow(put.Key))
			digest.Add(*put)
			writes.Modifies++
		}
	}
	identicalWrites := uint64(len(batch.Puts)+len(batch.Deletes)) - writes.Adds - writes.Modifies - writes.Deletes
	s.publishState(batch.Fence, digest, writes, identicalWrites)
	return nil
}

// prefetchWrite prepares the write at index, counting the deletes and then the puts.
func (s *Switch) prefetchWrite(batch *vswitch.Batch, index int) {
	if index < len(batch.Deletes) {
		s.table.Prefetch(&batch.Deletes[index])
	} else if putIndex := index - len(batch.Deletes); putIndex < len(batch.Puts) {
		s.table.Prefetch(&batch.Puts[putIndex].Key)
	}
}

// Synchronize implements vswitch.Switch. No key may occur twice in desired.
func (s *Switch) Synchronize(fence vswitch.Fence, desired []flow.Flow, mode vswitch.SynchronizeMode) (vswitch.Difference, error) {
	if hasZeroKey(desired) {
		return vswitch.Difference{}, errZeroKey
	}
	s.tableMutex.Lock()
	defer s.tableMutex.Unlock()
	if mode == vswitch.Fenced {
		if err := s.checkFence(fence); err != nil {
			return vswitch.Difference{}, err
		}
	}
	difference := s.computeDifference(desired)
	if mode == vswitch.DryRun {
		return difference, nil
	}

	// Building a new table takes about as long as finding the flows to delete,
	// and releases the memory of a table that has shrunk.
	digest := s.digest
	if difference != (vswitch.Difference{}) {
		var table flowTable
		table.Reserve(desired)
		for index := range desired {
			table.Prefetch(&desired[min(index+prefetchDistance, len(desired)-1)].Key)
			if _, found := table.Put(&desired[index]); found {
				return vswitch.Difference{}, fmt.Errorf("desired has two flows with the key of %q", desired[index])
			}
		}
		s.table, digest = table, flow.ComputeDigest(desired)
	}
	s.publishState(fence, digest, difference, 0)
	return difference, nil
}

func hasZeroKey(flows []flow.Flow) bool {
	for index := range flows {
		if key := &flows[index].Key; key[0]|key[1] == 0 {
			return true
		}
	}
	return false
}

func (s *Switch) computeDifference(desired []flow.Flow) vswitch.Difference {
	if s.table.Len() == 0 {
		return vswitch.Difference{Adds: uint64(len(desired))}
	}
	var difference vswitch.Difference
	for index := range desired {
		current := &desired[index]
		s.table.Prefetch(&desired[min(index+prefetchDistance, len(desired)-1)].Key)
		switch installed, found := s.table.Get(&current.Key); {
		case !found:
			difference.Adds++
		case installed != getValue(current):
			difference.Modifies++
		}
	}
	difference.Deletes = uint64(s.table.Len()) + difference.Adds - uint64(len(desired))
	return difference
}

// checkFence counts and reports a rejection. The caller holds tableMutex.
func (s *Switch) checkFence(fence vswitch.Fence) error {
	err := s.state.Fence.Admit(fence)
	if err != nil {
		s.stateMutex.Lock()
		s.state.RejectedBatches++
		s.stateMutex.Unlock()
	}
	return err
}

// publishState makes a completed write visible. The caller holds tableMutex.
func (s *Switch) publishState(fence vswitch.Fence, digest flow.Digest, writes vswitch.Difference, identicalWrites uint64) {
	s.stateMutex.Lock()
	defer s.stateMutex.Unlock()
	s.digest = digest
	s.state.Fence = fence
	s.state.FlowCount = uint64(s.table.Len())
	s.state.Writes.Adds += writes.Adds
	s.state.Writes.Modifies += writes.Modifies
	s.state.Writes.Deletes += writes.Deletes
	s.state.IdenticalWrites += identicalWrites
}

// GetState implements vswitch.Switch.
func (s *Switch) GetState() vswitch.State {
	_, state := s.GetDigest()
	return state
}

// GetDigest returns flow.ComputeDigest of the table, in constant time, and the
// state that belongs to it.
func (s *Switch) GetDigest() (flow.Digest, vswitch.State) {
	s.stateMutex.Lock()
	defer s.stateMutex.Unlock()
	return s.digest, s.state
}

// CopyFlows returns the table in no particular order, and the state that belongs to it.
func (s *Switch) CopyFlows() ([]flow.Flow, vswitch.State) {
	s.tableMutex.Lock()
	defer s.tableMutex.Unlock()
	return s.table.List(), s.state
}

// GetBindings returns nil: every port is bound, and its OpenFlow number is its slot.
func (*Switch) GetBindings() vswitch.Bindings { return nil }

// Invalidated returns a channel that is never ready: only the agent changes the table.
func (*Switch) Invalidated() <-chan struct{} { return nil }
