package replica

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/nalora-cloud/holdfast/internal/consensus/recovery"
	"github.com/nalora-cloud/holdfast/internal/consensus/schema"
)

// An unproven disk may have forgotten votes and acknowledgements. It returns in one of two ways.
//
// If a leader exists, the replica takes a new member ID, which has promised
// nothing, and joins as a learner. It keeps its log, since any prefix of Raft's
// history is valid under any ID, and remembers its previous IDs until the swap
// has committed.
//
// Otherwise it resumes an old ID after a recovery, once the evidence shows that the
// best answering log holds every committed entry that survives (see package recovery):
//
//  1. It chooses a fence term above every term in which it can have voted.
//  2. It waits for enough reports whose durable term has reached the fence. Their
//     senders no longer help an earlier leader to commit, so the best of their logs
//     holds every entry that a forgotten acknowledgement can ever have committed.
//  3. It votes and campaigns only with logs that reach the end of that log, the
//     vote floor. Once its own log does, the disk is proven.
const (
	probeInterval = 2 * tickInterval
	// leaderlessProbeDelay keeps probes out of an ordinary election.
	leaderlessProbeDelay = 300 * time.Millisecond
	reportLifetime       = 500 * time.Millisecond
	// electionWaitTimeout is how long a recovery defers to running voters that seem able to elect a leader.
	electionWaitTimeout = time.Second
	// discoveryPeriod is the time after a start in which members and agents that an old
	// disk does not list can connect. It exceeds their redial and probe intervals.
	discoveryPeriod = 1500 * time.Millisecond
	maxPreviousIDs  = 8
)

// diskRecovery proves a member's disk, or withdraws it. It starts and stops Raft, so it sees the whole
// replica, which in turn reaches it only through Replica.recovery.
type diskRecovery struct {
	*Replica
	agentVersionState
	unprovenReason string
	// recoveryDetail says what a recovery waits for.
	recoveryDetail                                     string
	nextProbeAt, nextNonMemberProbeAt, discoveryEndsAt time.Duration
	answeredSeeds                                      []string
	// isConfirmed is an operator's assertion that this process did not start on an old disk.
	isConfirmed bool
	// isCopy is Disk.IsCopy, until the disk is proven.
	isCopy bool
	// startedProven is set if the runtime record proved the disk.
	startedProven bool
	// fenceTerm is chosen once per process: all forgotten votes precede its start.
	fenceTerm uint64
	voteFloor schema.Position
	// isSwitchingID is set until a new member ID is durable.
	isSwitchingID bool
	// hasPendingMembers is set while the host has some.
	hasPendingMembers bool
}

func (r *Replica) isProven() bool {
	return r.raft != nil && r.state.Condition == schema.Condition_CONDITION_PROVEN
}

// isFullyProven reports whether the disk is proven for every ID that it answers for.
func (r *diskRecovery) isFullyProven() bool {
	return r.state.Condition == schema.Condition_CONDITION_PROVEN && len(r.state.PreviousIds) == 0
}

func (r *diskRecovery) isLogBelowFloor() bool { return r.log.getEnd().IsBefore(r.voteFloor) }

// IsSearching reports whether the replica needs reports from its cluster. The host
// then asks its seeds and calls ReportDiscovery.
func (r *Replica) IsSearching() bool {
	if r.raft == nil {
		return true
	}
	isListed := r.membership.FindMember(r.Name).HasID(r.self.id)
	return r.leader == nil && (!isListed || r.now-max(r.lastLeaderContactAt, r.raftStartedAt) > leaderlessProbeDelay)
}

// ReportDiscovery reports the answer of seed, which is empty if its disk is.
func (r *Replica) ReportDiscovery(seed, clusterID string, membership *schema.Membership) {
	if r.recovery.isOtherCluster(clusterID) {
		return
	}
	if clusterID == "" {
		membership = nil // It came from another seed, and may belong to any cluster.
	}
	if r.recovery.admitMembership(clusterID, membership) && !slices.Contains(r.recovery.answeredSeeds, seed) {
		r.recovery.answeredSeeds = append(r.recovery.answeredSeeds, seed)
	}
}

func (r *diskRecovery) tickRecovery() {
	r.isCopy = r.isCopy && !r.isFullyProven()
	if !r.IsSearching() {
		r.recoveryDetail = ""
		r.setPendingMembers(nil)
		r.probeNonMembers()
		return
	}
	if r.now >= r.nextProbeAt {
		r.sendProbes()
	}
	r.advanceRecovery()
}

// listPendingMembers returns the members that an unapplied membership in this log or a peer's adds. A recovery awaits
// their reports, and one with an empty disk does not know its own address.
func (r *diskRecovery) listPendingMembers() (members []*schema.Member) {
	memberships := r.log.getMembershipsAfter(r.newestMembership.GetIndex())
	for _, p := range r.peers {
		if r.hasFreshReport(p) {
			memberships = append(memberships, p.report.PendingMemberships...)
		}
	}
	for _, membership := range memberships {
		for _, member := range membership.Members {
			if membership.Index > r.newestMembership.GetIndex() && r.newestMembership.FindPeer(member.Name) == nil {
				members = append(members, member)
			}
		}
	}
	return members
}

func (r *diskRecovery) setPendingMembers(members []*schema.Member) {
	if len(members) > 0 || r.hasPendingMembers {
		r.Host.SetPendingMembers(members)
	}
	r.hasPendingMembers = len(members) > 0
	for _, member := range members {
		r.getPeer(member.Name)
	}
}

func (r *diskRecovery) sendProbes() {
	r.nextProbeAt = r.now + probeInterval
	r.setPendingMembers(r.listPendingMembers())
	isVoter := r.newestMembership.FindMember(r.Name).GetVoter()
	for _, p := range r.peers {
		// A member that is not listed, or is about to be promoted, may be the leader by now.
		member := r.newestMembership.FindMember(p.name)
		if p != r.self && (member == nil || member.Voter || member.Promote || isVoter) {
			r.sendProbe(p)
		}
	}
}

func (r *diskRecovery) sendProbe(to *peer) {
	probe := &schema.Probe{Nonce: r.nonce, ConfirmedNonce: to.confirmedNonce}
	if r.IsSearching() {
		probe.FenceTerm = r.fenceTerm
	}
	r.sendControl(to, &schema.Control{Body: &schema.Control_Probe{Probe: probe}})
}

func (r *diskRecovery) receiveProbe(from *peer, probe *schema.Probe) {
	if probe.ConfirmedNonce == r.nonce {
		r.confirmDisk()
	}
	sendReport := func() {
		report := r.BuildReport()
		report.Nonce = probe.Nonce
		r.sendControl(from, &schema.Control{Body: &schema.Control_Report{Report: report}})
	}
	// While a leader exists, the prober joins it instead of replacing it.
	if r.state.ClusterId != "" && r.leader == nil && probe.FenceTerm > r.term {
		r.raiseTerm(probe.FenceTerm)
		r.runWhenDurable(sendReport)
		return
	}
	sendReport()
}

func (r *diskRecovery) receiveReport(from *peer, report *schema.Report) {
	if report.Nonce != r.nonce || r.isOtherCluster(report.ClusterId) {
		return
	}
	if !r.admitMembership(report.ClusterId, report.Membership) {
		return
	}
	if report.IsLeader && report.Membership.GetIndex() <= r.membership.GetIndex() && r.prevailsOver(report.Membership) {
		return // It leads a fork or another founding, or is about to apply the later membership.
	}
	report.Name = from.name
	from.report, from.reportAt = report, r.now
	if !r.IsSearching() || r.state.IsDiverged {
		return
	}
	r.recordBetterLog(report)
	r.advanceRecovery()
	if report.IsLeader {
		r.joinLeader(from, report)
	}
}

func (r *diskRecovery) isOtherCluster(clusterID string) bool {
	return clusterID != "" && r.state.ClusterId != "" && clusterID != r.state.ClusterId
}

func (r *diskRecovery) joinLeader(leader *peer, report *schema.Report) {
	member := report.Membership.FindMember(r.Name)
	if member == nil {
		return
	}
	r.recoveryDetail = ""
	if r.isSwitchingID || (r.raft != nil && member.HasID(r.self.id)) {
		return
	}
	sendRequest := func() {
		request := &schema.JoinRequest{Id: r.state.MemberId, ExpectedId: member.Id, ExpectedJoiningId: member.JoiningId}
		r.sendControl(leader, &schema.Control{Body: &schema.Control_JoinRequest{JoinRequest: request}})
	}
	if r.state.Condition == schema.Condition_CONDITION_PROVEN {
		sendRequest()
		return
	}
	r.state.ClusterId = report.ClusterId
	r.Host.SetMembership(report.ClusterId, r.newestMembership)
	if r.state.Lineage == 0 {
		r.state.Lineage = r.drawID()
	}
	r.switchID(r.drawID(), schema.Position{})
	r.Logger.Warn("joining as a learner under a new member ID", "id", r.state.MemberId, "leader", leader.name)
	r.runWhenDurable(sendRequest)
}

// switchID restarts Raft as id, voting only for logs that reach voteFloor.
func (r *diskRecovery) switchID(id uint64, voteFloor schema.Position) {
	r.stopRaft()
	previousIDs := slices.DeleteFunc(getCountedIDs(r.state), func(previous uint64) bool { return previous == id })
	if len(previousIDs) > maxPreviousIDs {
		// The oldest is the one that may still be a voter.
		previousIDs = slices.Delete(previousIDs, maxPreviousIDs-1, len(previousIDs)-1)
	}
	r.state.MemberId, r.state.PreviousIds = id, previousIDs
	r.voteFloor, r.isSwitchingID = voteFloor, true
	r.state.Condition = schema.Condition_CONDITION_PROVEN
	if r.isLogBelowFloor() {
		r.state.Condition = schema.Condition_CONDITION_UNVERIFIED
	}
	r.issueWrite(&Write{})
	r.runWhenDurable(r.finishSwitch)
}

func (r *diskRecovery) finishSwitch() {
	if len(r.writes) > 0 {
		r.runWhenDurable(r.finishSwitch)
		return
	}
	r.isSwitchingID = false
	if !r.state.IsDiverged {
		r.startRaft()
	}
}

// finishRecovery proves the disk once its log has reached the vote floor.
func (r *diskRecovery) finishRecovery() {
	r.state.BetterLogs = selectBetterLogs(r.state.BetterLogs, r.log.getEnd())
	if r.raft == nil || r.state.Condition != schema.Condition_CONDITION_UNVERIFIED || r.isLogBelowFloor() {
		return
	}
	r.state.Condition = schema.Condition_CONDITION_PROVEN
	r.issueWrite(&Write{})
}

// advanceRecovery takes the next step of a recovery without a leader.
func (r *diskRecovery) advanceRecovery() {
	if r.isFullyProven() || r.isSwitchingID || r.state.IsDiverged || r.durableState.Term < r.fenceTerm {
		return
	}
	result := r.collectEvidence().Evaluate()
	if r.fenceTerm == 0 {
		r.startFence(result)
		return
	}
	id := r.chooseRecoveryID(result)
	switch {
	case id == raft.None:
	case r.raft != nil && id == r.self.id:
		// The only holder of the previous floor may have failed since.
		r.voteFloor = result.BestLogEnd
		r.finishRecovery()
	default:
		r.Logger.Warn("recovered without a leader", "id", id, "fence_term", r.fenceTerm,
			"floor_term", result.BestLogEnd.Term, "floor_index", result.BestLogEnd.Index)
		r.switchID(id, result.BestLogEnd)
	}
}

func (r *diskRecovery) startFence(result recovery.Evaluation) {
	if r.chooseRecoveryID(result) == raft.None || result.HasLeader {
		return
	}
	if result.HasRunningMajority && r.now-r.majoritySeenAt < electionWaitTimeout {
		return
	}
	// A candidate's term is at most one above the durable term of a majority
	// (see admitPreVote), of which one disk that is not old has reported.
	r.fenceTerm = result.HighestTerm + 2
	r.raiseTerm(r.fenceTerm)
	r.runWhenDurable(r.advanceRecovery)
	r.sendProbes()
}

// chooseRecoveryID returns the voter ID to resume, or raft.None if no recovery is possible or needed.
func (r *diskRecovery) chooseRecoveryID(result recovery.Evaluation) uint64 {
	if r.recoveryDetail == "" || !result.HasLeader {
		r.recoveryDetail = result.Shortfall
	}
	if result.Shortfall != "" {
		return raft.None
	}
	countedIDs := getCountedIDs(r.state)
	for _, voters := range slices.Backward(result.VoterSets) {
		for _, voter := range voters {
			if !slices.Contains(countedIDs, voter.Id) {
				continue
			}
			if voter.Id == r.state.MemberId && r.state.Condition == schema.Condition_CONDITION_PROVEN {
				return raft.None
			}
			return voter.Id
		}
	}
	return raft.None
}
