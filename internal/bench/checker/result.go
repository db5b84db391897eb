package checker

import (
	"cmp"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/nalora-cloud/holdfast/internal/bench/history"
)

// Options adjusts Check. The zero value suits a run on one machine.
type Options struct {
	// Seed selects the sampled tables and the traced packets.
	Seed uint64
	// ClockUncertainty bounds the error between the clocks of the client and
	// the switches, after history.SwitchLog.ClockOffset is applied.
	ClockUncertainty time.Duration
	// TimedApart lists the hypervisors that count for Delivery.ArrivedApart instead of Arrived.
	TimedApart []string
	// Unreachable lists the times in which agents were stopped or cut off. A call that is
	// on its way to one of them at such a time counts for Delivery.ArrivedUnreachable instead of Arrived.
	Unreachable []history.Outage
	// FleetCount, if positive, enables Delivery.Spread. FleetIndexes then maps each hypervisor to its fleet.
	FleetCount   int
	FleetIndexes map[string]int
	// Logger, if set, receives the progress of a long check.
	Logger *slog.Logger
	// OnDeliveries, if set, receives Result.Deliveries before the checks that they do not depend on have finished.
	OnDeliveries func([]Delivery)
}

// Kind names the check that found a violation.
type Kind string

// The checks. docs/guarantees.md maps them to the promises.
const (
	KindLostChange        Kind = "lost_change"
	KindLateChange        Kind = "late_change"
	KindUndeliveredChange Kind = "undelivered_change"
	KindRejectedChange    Kind = "rejected_change"
	KindNotLinearizable   Kind = "not_linearizable"
	KindUnavailable       Kind = "unavailable"
	KindPrematureWait     Kind = "premature_wait"
	KindWrongWatch        Kind = "wrong_watch"
	KindRedundantWrite    Kind = "redundant_write"
	KindFenceRegression   Kind = "fence_regression"
	KindSupersededEpoch   Kind = "superseded_epoch"
	KindStaleSnapshot     Kind = "stale_snapshot"
	KindWrongTable        Kind = "wrong_table"
	KindWrongForwarding   Kind = "wrong_forwarding"
	KindNoMajority        Kind = "acknowledged_without_majority"
	KindNotRefused        Kind = "not_refused"
	KindUnexpectedChange  Kind = "unexpected_change"
	KindMissingEvidence   Kind = "missing_evidence"
)

var promises = map[Kind]string{
	KindLostChange: "P1", KindLateChange: "P1", KindUndeliveredChange: "P1", KindRejectedChange: "P1", KindNotLinearizable: "P1",
	KindUnavailable: "P1", KindPrematureWait: "P1", KindWrongWatch: "P1",
	KindRedundantWrite:  "P2",
	KindFenceRegression: "P3", KindSupersededEpoch: "P3",
	KindStaleSnapshot: "P4", KindWrongTable: "P4", KindWrongForwarding: "P4",
	KindNoMajority: "P5", KindNotRefused: "P5", KindUnexpectedChange: "P5",
}

// Violation is one broken promise, or one gap in the evidence.
type Violation struct {
	// Promise is P1 to P5, or empty for KindMissingEvidence.
	Promise string `json:"promise,omitempty"`
	Kind    Kind   `json:"kind"`
	Message string `json:"message"`
}

func (v Violation) String() string {
	if v.Promise == "" {
		return fmt.Sprintf("%s: %s", v.Kind, v.Message)
	}
	return fmt.Sprintf("%s %s: %s", v.Promise, v.Kind, v.Message)
}

// Delivery is the outcome of one call.
type Delivery struct {
	// FanOut counts the hypervisors, with or without an agent, whose expected
	// table the call changed.
	FanOut int
	// Arrived is when the last of those that have an agent applied it. It is 0
	// if there are none, if the call was not acknowledged, or if it is Undelivered.
	Arrived history.Time
	// ArrivedApart is the same for Options.TimedApart, and ArrivedUnreachable for Options.Unreachable.
	ArrivedApart, ArrivedUnreachable history.Time
	// Spread is nil if Arrived is 0, for a call of the setup, and without Options.FleetCount.
	Spread *Spread
	// Undelivered says that an affected switch never applied the call.
	Undelivered bool
}

// Sweep is the first batch of an epoch, other than a switch's first batch.
type Sweep struct {
	Hypervisor string
	Time       history.Time
	Epoch      uint64
}

// Result is the verdict on a run, and its measurements.
type Result struct {
	// Violations holds up to 10 examples of each kind. It is empty, and not
	// nil, if the run passed. ViolationCounts counts all of them.
	Violations      []Violation
	ViolationCounts map[Kind]int
	// Deliveries is parallel to history.Run.Calls.
	Deliveries []Delivery
	// Sweeps is in ascending order of Time.
	Sweeps          []Sweep
	RedundantWrites uint64
	RejectedBatches uint64
	// FlowsPerSwitchMean is the mean size of the switches' final tables.
	FlowsPerSwitchMean float64
	// FanOutMean and FanOutP99 cover the acknowledged calls outside the setup.
	FanOutMean float64
	FanOutP99  int
	Coverage   Coverage
}

// Coverage counts the evidence that was checked.
type Coverage struct {
	Batches             int `json:"batches"`
	RecompiledTables    int `json:"recompiled_tables"`
	RegisterCalls       int `json:"register_calls"`
	Waits               int `json:"waits"`
	WatchedTransactions int `json:"watched_transactions"`
	RefusedWrites       int `json:"refused_writes"`
	TracedPackets       int `json:"traced_packets"`
	DeliveredPackets    int `json:"delivered_packets"`
}

const maxExamplesPerKind = 10

// violationLog collects violations from concurrent checks.
type violationLog struct {
	mutex    sync.Mutex
	examples []Violation
	counts   map[Kind]int
}

func (l *violationLog) addf(kind Kind, format string, arguments ...any) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.counts == nil {
		l.counts = map[Kind]int{}
	}
	l.counts[kind]++
	if l.counts[kind] <= maxExamplesPerKind {
		l.examples = append(l.examples, Violation{promises[kind], kind, fmt.Sprintf(format, arguments...)})
	}
}

func (l *violationLog) listExamples() []Violation {
	examples := append([]Violation{}, l.examples...)
	slices.SortStableFunc(examples, func(a, b Violation) int {
		return cmp.Or(cmp.Compare(a.Promise, b.Promise), cmp.Compare(a.Kind, b.Kind))
	})
	return examples
}

// newFirstOnlyReporter returns an addf that ignores all but the first violation of each kind.
func (l *violationLog) newFirstOnlyReporter() func(kind Kind, format string, arguments ...any) {
	var reported []Kind
	return func(kind Kind, format string, arguments ...any) {
		if !slices.Contains(reported, kind) {
			reported = append(reported, kind)
			l.addf(kind, format, arguments...)
		}
	}
}
