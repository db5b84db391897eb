package replica

import (
	"slices"

	"github.com/nalora-cloud/holdfast/internal/consensus/schema"
)

// finishJointMembership applies reported, which a peer has committed, if it ends the applied joint
// membership. Without a leader nothing else announces that commit, and a replica with the best
// log would keep asking for the votes of outgoing voters that have been stopped.
func (r *Replica) finishJointMembership(reported *schema.Membership) {
	if r.leader != nil || r.state.IsDiverged || !r.membership.IsJoint() || reported.IsJoint() ||
		!slices.EqualFunc(r.membership.Members, reported.Members, (*schema.Member).EqualVT) {
		return
	}
	r.processReady()
	if reported.Index > r.membership.Index {
		r.applyMembership(reported)
	}
}

// RunWhenMembershipIsDurable calls callback once a restart would find the applied membership.
func (r *Replica) RunWhenMembershipIsDurable(callback func()) {
	if slices.ContainsFunc(r.writes, func(write *Write) bool { return write.Membership != nil }) {
		r.runWhenDurable(func() { r.RunWhenMembershipIsDurable(callback) })
		return
	}
	callback()
}

// ConfirmsRemoval reports whether the sender of report, which was built by RunWhenMembershipIsDurable,
// needs the controller called name for no quorum any more.
func ConfirmsRemoval(report *schema.Report, name string, minIndex uint64) bool {
	membership := report.GetMembership()
	return membership.GetIndex() >= minIndex && membership.FindPeer(name) == nil &&
		min(report.KnownCommitIndex, report.LastIndex) >= membership.GetIndex()
}
