package replica

import (
	"cmp"
	"slices"
	"time"

	"github.com/nalora-cloud/holdfast/internal/consensus/recovery"
	"github.com/nalora-cloud/holdfast/internal/consensus/schema"
)

// getCountedIDs returns the IDs for which a disk may answer in a recovery, newest first.
func getCountedIDs(state *schema.DiskState) []uint64 {
	if state.Condition == schema.Condition_CONDITION_LOST {
		return nil
	}
	return append([]uint64{state.MemberId}, state.PreviousIds...)
}

// BuildReport describes the replica's durable state.
func (r *Replica) BuildReport() *schema.Report {
	report := &schema.Report{Name: r.Name, ProcessNonce: r.nonce, ClusterId: r.state.ClusterId}
	if r.state.IsDiverged {
		return report
	}
	end := r.log.getEnd()
	report.Term, report.LastTerm, report.LastIndex = r.durableState.Term, end.Term, end.Index
	report.KnownCommitIndex = max(r.committedIndex, r.membership.GetIndex(), r.recovery.agentVersions.HighestIndex)
	report.CountedIds, report.IsUnverified, report.IsConfirmed = getCountedIDs(r.state), !r.isProven(), r.recovery.isConfirmed
	report.IsCopy = r.recovery.isCopy
	report.HasLeader, report.IsLeader = r.leader != nil, r.leader == r.self && r.hasResponsiveMajority()
	report.Membership, report.PendingMemberships = r.membership, r.log.getMembershipsAfter(r.membership.GetIndex())
	if r.raft != nil {
		report.RunningId = r.self.id
		report.WasStopped = r.recovery.startedProven && r.leaderChangeCount == 0 && r.isVotingMember()
	}
	return report
}

func (r *diskRecovery) hasFreshReport(p *peer) bool {
	return p.report != nil && r.now-p.reportAt < reportLifetime && (p.report.ClusterId == cmp.Or(r.state.ClusterId, r.newestClusterID) || p.report.ClusterId == "")
}

// collectEvidence omits each disk that may still help a leader from before the fence.
func (r *diskRecovery) collectEvidence() recovery.Evidence {
	result := recovery.Evidence{
		Reports: []*schema.Report{r.BuildReport()}, Membership: r.newestMembership,
		IsDiscoveryOver: r.now >= r.discoveryEndsAt, AgentVersions: r.getCurrentAgentVersions(),
		UnverifiedPeers: r.listUnverifiedPeers(), AwaitsLostDisks: !r.ResumeOnReceipts,
	}
	for _, p := range r.peers {
		if r.hasFreshReport(p) && (p.report.Term >= r.fenceTerm || len(p.report.CountedIds) == 0) {
			result.Reports = append(result.Reports, p.report)
		}
	}
	// Receipts can miss the last write. ResumeOnReceipts takes that risk for a power cut, but not
	// when a voter was stopped and the others may have committed without it.
	if slices.ContainsFunc(result.Reports, (*schema.Report).GetWasStopped) {
		result.AgentVersions = recovery.AgentVersions{}
	} else if !r.ResumeOnReceipts {
		result.AgentVersions.ExpectedCount = 0
	}
	// A seed whose member this disk saw removed counts too: it may have been added again since.
	for _, seed := range r.Seeds {
		if !slices.Contains(r.answeredSeeds, seed) && !r.HasPeerAddress(seed) {
			result.SilentSeeds = append(result.SilentSeeds, seed)
		}
	}
	return result
}

// HasPeerAddress reports whether address is that of a member.
func (r *Replica) HasPeerAddress(address string) bool {
	return slices.ContainsFunc(r.newestMembership.ListPeers(), func(member *schema.Member) bool { return member.PeerAddress == address })
}

// ConfirmDisks records an operator's assertion that the disks of this replica, and of
// each peer that has recently reported, are not old copies. The assertion is bound to
// those processes, so it does not cover a disk that is restored later.
func (r *Replica) ConfirmDisks() {
	if !r.IsSearching() {
		return
	}
	r.recovery.confirmDisk()
	for _, p := range r.peers {
		if r.recovery.hasFreshReport(p) {
			p.confirmedNonce = p.report.ProcessNonce
		}
	}
	r.recovery.sendProbes()
}

func (r *diskRecovery) confirmDisk() {
	if !r.isConfirmed && !r.isFullyProven() {
		r.Logger.Warn("an operator has asserted that the disk was not restored from a copy")
		r.isConfirmed = true
	}
}

// agentVersionsLifetime is how long the counts of one ReportAgentVersions call are used.
const agentVersionsLifetime = time.Second

type agentVersionState struct {
	agentVersions         recovery.AgentVersions
	agentVersionsExpireAt time.Duration
}

// ReportAgentVersions replaces the agents' evidence. HighestIndex never decreases.
func (r *Replica) ReportAgentVersions(agentVersions recovery.AgentVersions) {
	agentVersions.HighestIndex = max(agentVersions.HighestIndex, r.recovery.agentVersions.HighestIndex)
	r.recovery.agentVersions, r.recovery.agentVersionsExpireAt = agentVersions, r.now+agentVersionsLifetime
}

func (r *diskRecovery) getCurrentAgentVersions() recovery.AgentVersions {
	if r.now >= r.agentVersionsExpireAt {
		return recovery.AgentVersions{HighestIndex: r.agentVersions.HighestIndex}
	}
	return r.agentVersions
}
