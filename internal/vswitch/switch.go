// Package vswitch defines what an agent needs from a virtual switch: atomic,
// fenced batches of flow writes.
package vswitch

import (
	"errors"
	"fmt"

	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/flow"
	"github.com/nalora-cloud/holdfast/internal/loghistory"
)

// Switch is one hypervisor's flow table. Its methods are safe for concurrent
// use and keep no reference to their arguments.
type Switch interface {
	// Apply writes batch atomically, or nothing. It raises the fence even if
	// the batch is empty.
	Apply(batch *Batch) error
	// Synchronize reads the table back and atomically writes only its
	// difference from desired, which it returns. Flows of other origin are deleted.
	// An error together with a difference means that the difference was written, and that a later step failed.
	Synchronize(fence Fence, desired []flow.Flow, mode SynchronizeMode) (Difference, error)
	// GetState returns the fence and the counters, without waiting for a write.
	GetState() State
	// ListFlows reads the table back, one flow per element, sorted, in ovs-ofctl syntax.
	ListFlows() ([]string, error)
	// ListFlowsWithVersion is ListFlows with the Fence.Version of the listed table.
	ListFlowsWithVersion() (flows []string, version uint64, err error)
	// GetBindings returns the complete set of local interfaces. The caller must not modify it.
	GetBindings() Bindings
	// Invalidated receives a value when the table needs Synchronize: the switch
	// restarted, someone else wrote to it, or the bindings changed.
	Invalidated() <-chan struct{}
}

// SynchronizeMode selects how Synchronize treats the fence.
type SynchronizeMode uint8

const (
	// Fenced checks the fence like Apply.
	Fenced SynchronizeMode = iota
	// DryRun checks nothing and writes nothing.
	DryRun
	// Adopt replaces the fence, whatever it was. Only an operator's request leads to it.
	Adopt
)

// Bindings maps a port to the OpenFlow port number of its local interface. A
// nil map, unlike an empty one, means that each port's number is its slot.
type Bindings map[entry.NameHash]uint32

// TunnelPort is the OpenFlow port number of the Geneve port. It is above entry.MaxSlot.
const TunnelPort = flow.PortTunnel

// TunnelUDPPort is the destination port of Geneve.
const TunnelUDPPort = 6081

// Batch is one atomic write. No key occurs twice in it.
type Batch struct {
	Fence   Fence
	Puts    []flow.Flow // Flows to add, or to replace the flow with the same key.
	Deletes []flow.Key
	Slicing Slicing
	// ExpectedGrowth estimates how many flows that are not wide this slice and the rest of its view add.
	ExpectedGrowth int
	// Replaced may list the flows that Puts replace, among others. It keeps the counters exact until a BackgroundReader has read its table.
	Replaced []flow.Flow
}

// Difference counts the writes that turn one table into another.
type Difference struct {
	Adds, Modifies, Deletes uint64
}

// State is a switch's own account of its table. It survives agent restarts.
type State struct {
	Fence     Fence
	FlowCount uint64
	Writes    Difference
	// IdenticalWrites counts puts that changed nothing and deletes of absent flows.
	IdenticalWrites uint64
	RejectedBatches uint64
}

// Fence is the origin of a table's content. The first batch pins Cluster and
// Hypervisor; Epoch and Version never fall.
type Fence struct {
	Cluster    string
	Hypervisor string
	Epoch      uint64
	Version    uint64
	// History names the log up to Version. Admit cannot compare it: the agent does, with the controller's help.
	History loghistory.ID `json:",omitzero"`
}

// ErrFenced reports a batch that the switch's fence rejected.
var ErrFenced = errors.New("batch rejected by the fence")

// ErrForeign reports a write, other than an adoption, to the switch of another controller.
var ErrForeign = errors.New("the switch belongs to another controller")

// IsPinned reports whether the switch has ever accepted a batch.
func (f Fence) IsPinned() bool { return f.Cluster != "" }

// Admit returns an error that wraps ErrFenced unless a switch at f may accept a batch at next.
func (f Fence) Admit(next Fence) error {
	switch {
	case !f.IsPinned():
		return nil
	case next.Cluster != f.Cluster:
		return fmt.Errorf("%w: cluster %q is not the pinned cluster %q", ErrFenced, next.Cluster, f.Cluster)
	case next.Hypervisor != f.Hypervisor:
		return fmt.Errorf("%w: hypervisor %q is not the pinned hypervisor %q", ErrFenced, next.Hypervisor, f.Hypervisor)
	case next.Epoch < f.Epoch:
		return fmt.Errorf("%w: epoch %d is below the switch's epoch %d", ErrFenced, next.Epoch, f.Epoch)
	case next.Version < f.Version:
		return fmt.Errorf("%w: version %d is below the switch's version %d", ErrFenced, next.Version, f.Version)
	}
	return nil
}
