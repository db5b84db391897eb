// Package history records what clients and switches observe during a run. The
// checker package evaluates a run from these records alone.
package history

import (
	"time"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
)

// Time is an instant in nanoseconds since the Unix epoch, comparable between processes.
type Time int64

var processStart = time.Now()

// Now returns the current Time. It follows the monotonic clock, so a step of
// the wall clock during a run does not reorder the records.
func Now() Time { return Time(processStart.UnixNano()).Add(time.Since(processStart)) }

// Add returns t+duration.
func (t Time) Add(duration time.Duration) Time { return t + Time(duration) }

// Sub returns t-earlier.
func (t Time) Sub(earlier Time) time.Duration { return time.Duration(t - earlier) }

// Outcome is what a client knows about a call after its last attempt.
type Outcome uint8

const (
	// Unknown means that the call may take effect, at any time after it was sent.
	Unknown Outcome = iota
	// Acknowledged means that a write was applied or a read was answered.
	Acknowledged
	// Refused means that every attempt was refused, so the call never takes effect.
	Refused
	// Rejected means that the call failed validation or an expected_version condition.
	Rejected
)

func (o Outcome) String() string {
	return [...]string{"unknown", "acknowledged", "refused", "rejected"}[o]
}

// Call is one transaction, with all of its attempts under one request_id.
type Call struct {
	// FeatureVersion, unless it is 0, makes the call a raise to that version instead of a transaction.
	FeatureVersion uint32
	Operations     []*holdfastv1.Operation
	// RequestKey is phasetrace.HashName of the last request ID.
	RequestKey uint32
	// Setup marks a call that builds the initial intent. It has no latency and no deadline.
	Setup bool
	// Scheduled is when the workload was to send the call, Sent when its first
	// attempt started, and Returned when its last attempt ended.
	Scheduled, Sent, Returned Time
	Outcome                   Outcome
	// Version is set if Outcome is Acknowledged, and Error if it is not.
	Version uint64
	Error   string
	// RefusedAttempts and UnknownAttempts count the attempts that were retried.
	RefusedAttempts, UnknownAttempts uint32
}

// The probe workload stores its registers as the rules of one security group
// that has no ports, so they reach no switch and consume no allocated number.
const (
	ProbeTenant = "holdfast-probe"
	ProbeGroup  = "holdfast-probe"
)

// RegisterCall is one read or write of a probe register. It is never retried
// after it returns.
type RegisterCall struct {
	Client int
	// Controller names the one controller that the call went to. It is empty for a call through the Go client.
	Controller string
	// Register is the ID of a security rule of ProbeGroup.
	Register string
	Write    bool
	// Value is the rule's remote_cidr: unique to a write, and empty for a read
	// that found no rule.
	Value string
	// Conditional marks a write that carries ExpectedVersion.
	Conditional     bool
	ExpectedVersion uint64
	Sent, Returned  Time
	Outcome         Outcome
	// Version is that of an acknowledged write, or of the rule that a read found.
	Version uint64
}

// Outage is an interval in which agents were down or could reach no majority.
type Outage struct {
	Start, End Time
	// Hypervisors names the agents. Nil means all.
	Hypervisors []string
}

// MajorityLoss is an interval throughout which no majority existed: it starts
// after the fault was injected, and ends before the repair begins.
type MajorityLoss struct {
	Start, End Time
	// RefusalExpected says that every controller was either dead or responsive,
	// so that a client could learn that its write was refused.
	RefusalExpected bool
	// Responsive names the probed controllers that ran throughout, partitioned or
	// not. Each must refuse the writes that are sent to it directly.
	Responsive []string
}

// Wait is a WaitForVersion call that reported the version of a Call as reached.
type Wait struct {
	Version  uint64
	Returned Time
}

// Grant is an epoch that the cluster reported for a hypervisor.
type Grant struct {
	Hypervisor string
	Epoch      uint64
}

// Run is all the evidence of one run.
type Run struct {
	// InitialFeatureVersion is that of the new cluster. 0 means the highest that this release supports.
	InitialFeatureVersion uint32
	// Calls holds every transaction since the cluster was created, in any order,
	// except those of Registers.
	Calls     []Call
	Registers []RegisterCall
	Waits     []Wait
	// Watches is in ascending order of FromVersion. Each but the last ended with a compaction.
	Watches []Watch
	// Hypervisors names those that had an agent. Each must have a SwitchLog.
	Hypervisors []string
	Switches    []SwitchLog
	// Resources is a linearizable List of every kind, read after the last call returned.
	Resources []*holdfastv1.Resource
	// Grants optionally adds to the epochs that the switches saw.
	Grants         []Grant
	Outages        []Outage
	MajorityLosses []MajorityLoss
}
