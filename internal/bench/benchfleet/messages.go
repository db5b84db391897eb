// Package benchfleet is the benchmark's fleet: processes that run real agents
// on recorded in-memory switches, and the client through which the benchmark
// starts them, faults them and collects their evidence.
package benchfleet

import (
	"time"

	"github.com/prometheus/procfs"

	"github.com/nalora-cloud/holdfast/internal/agent"
	"github.com/nalora-cloud/holdfast/internal/bench/fault"
	"github.com/nalora-cloud/holdfast/internal/bench/history"
)

// The control endpoint's paths. Each takes a POST with a JSON body. The prefix is the protocol's version.
const (
	pathClock     = "/v1/clock"
	pathConfigure = "/v1/configure"
	pathStart     = "/v1/start"
	pathProgress  = "/v1/progress"
	pathInject    = "/v1/inject"
	pathUndo      = "/v1/undo"
	pathSnapshots = "/v1/snapshots"
	pathLogs      = "/v1/logs"
)

// Settings configures the agents.
type Settings struct {
	Hypervisors []string
	// Partitionable lists the hypervisors whose agents may get
	// fault.PartitionAgents. Only their connections pay for a relay.
	Partitionable []string
	// OpenVSwitch lists the hypervisors whose agents also write to a real Open vSwitch.
	OpenVSwitch []string
	Tuning      agent.Tuning
	Baseline    string
	// ResidentBytesPerAgent of heap are faulted in beforehand. A virtual machine whose host backs its memory lazily
	// needs 70 times as long for a first touch, and one fleet would pay that in turn for all of its hypervisors.
	ResidentBytesPerAgent int
	// TraceSize is the size of the fleet's phase trace in bytes, or 0 for none.
	TraceSize int
}

// Progress sums up the agents and the processes of one fleet or of all.
type Progress struct {
	// MasterlessCount is the number of agents without a master.
	MasterlessCount int
	// MinVersion is the lowest version of any switch.
	MinVersion uint64
	FlowCount  uint64
	// WriteCount sums the switches' adds, modifies, deletes and identical writes.
	WriteCount  uint64
	CPUSeconds  float64
	MaxRSSBytes uint64
	// Snapshots is nil if the fleet's release does not count discarded bytes.
	Snapshots *SnapshotTotals
	// Machines has the CPU time of each fleet's machine. An element is nil if the fleet's release does not report it.
	Machines []*procfs.CPUStat
}

// SnapshotTotals counts the bytes of snapshots that agents received, and those of them that no sweep used.
type SnapshotTotals struct{ ReceivedBytes, DiscardedBytes uint64 }

func (t *SnapshotTotals) add(other SnapshotTotals) {
	t.ReceivedBytes += other.ReceivedBytes
	t.DiscardedBytes += other.DiscardedBytes
}

// Snapshot is one verified snapshot of one agent.
type Snapshot struct {
	Hypervisor string
	SweptAt    history.Time
	// PreviousMaster is empty for the first snapshot of the switch.
	PreviousMaster, Master string
	// Reason is why the agent left PreviousMaster. Abandoned is the last controller that it then tried without success.
	Reason, Abandoned string
	// EntryCount and ByteCount include the interrupted attempts before this snapshot.
	EntryCount, ByteCount uint64
}

// ClockOffset converts a fleet's clock to the local one.
type ClockOffset struct {
	// Offset is added to a fleet's timestamps. It is within Uncertainty of the true value.
	Offset, Uncertainty time.Duration
}

type faultRequest struct {
	ID          uint64
	Action      fault.Action
	Hypervisors []string
	Reachable   []string
}
