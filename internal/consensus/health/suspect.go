// Package health decides which members of a cluster are silent or degraded. It
// performs no I/O and takes time as an argument.
//
// A verdict is a hint. It may be wrong or late, and members may disagree for a
// moment, so it must only ever choose between actions that are all safe.
package health

// Cause is why a member is suspected. Its values appear in status, metrics and logs.
type Cause string

const (
	// CauseSilent is a member that sends nothing: crashed, paused, powered off or isolated.
	CauseSilent Cause = "silent"
	// CauseBulkStalled is a member whose small packets arrive and whose large ones do not.
	CauseBulkStalled Cause = "bulk_stalled"
	// CauseSlowDisk is a member whose log syncs are slow.
	CauseSlowDisk Cause = "slow_disk"
	// CauseStarved is a member whose process is scheduled late.
	CauseStarved Cause = "starved"
	// CauseLossyLink is a member that retransmits many packets.
	CauseLossyLink Cause = "lossy_link"
	// CauseSlowLink is a member with long round trips.
	CauseSlowLink Cause = "slow_link"
	// CauseSlowApply is a member that receives or applies the log late.
	CauseSlowApply Cause = "slow_apply"
	// CauseFlapping is a member that has failed repeatedly within a short time.
	CauseFlapping Cause = "flapping"
)

// Suspect is a member that leadership, agents and clients should avoid.
type Suspect struct {
	Name  string
	Cause Cause
	// IsRecovering is set while the member appears healthy again but its hold-down has not ended.
	IsRecovering bool
	// IsDisconnected is set while the member has closed its connection to this one, so it has probably crashed.
	IsDisconnected bool
}
