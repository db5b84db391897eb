package replica

import (
	"fmt"
	"slices"
	"strings"

	"github.com/nalora-cloud/holdfast/internal/consensus/schema"
)

const (
	resumeAdvice      = "if no running controller's disk was restored from a copy, run `holdfast resume --disks-not-restored`"
	forceQuorumAdvice = "if their disks are lost, run `holdfast controller force-quorum`"
)

// evidence is the input of a recovery. model/recovery.pml checks the rules that evaluate it.
type evidence struct {
	// reports has one element for each controller that answered, this one included.
	reports []*schema.Report
	// membership is the newest committed membership seen from any source.
	membership *schema.Membership
	// silentSeeds are configured peer addresses, of no known member, that have not answered.
	silentSeeds []string
	// isDiscoveryOver is set once members and agents that this disk does not list have had time to connect.
	isDiscoveryOver bool
	// agentVersions has no counts if they have expired.
	agentVersions AgentVersions
}

// evaluation is the verdict on the evidence.
type evaluation struct {
	// shortfall says what is missing; it is empty if a recovery may proceed.
	shortfall string
	// voterSets holds the voters that can be resumed, oldest set first.
	voterSets          [][]*schema.Member
	highestTerm        uint64
	bestLogEnd         position
	hasLeader          bool
	hasRunningMajority bool
}

// getIntersectionSize returns the number of voters that shares one with every majority.
func getIntersectionSize(voterCount int) int { return voterCount - getMajoritySize(voterCount) + 1 }

// getRecoveryQuorumSize returns the number of voters that shares two with every
// majority, so that one old disk is outvoted.
func getRecoveryQuorumSize(voterCount int) int {
	return min(voterCount, getIntersectionSize(voterCount)+1)
}

func (e evidence) evaluate() (result evaluation) {
	if e.membership == nil {
		result.shortfall = "waiting for a leader"
		return result
	}
	for _, report := range e.reports {
		result.highestTerm = max(result.highestTerm, report.Term)
		result.hasLeader = result.hasLeader || report.HasLeader
	}
	// A membership entry may be committed although no reporter knows that; the best log then has it.
	requiredSets, last := e.membership.GetVoterSets(), e.membership
	members := slices.Concat(last.Members, last.Outgoing)
	for _, pending := range findBestReport(e.reports).GetPendingMemberships() {
		if pending.Index > e.membership.Index {
			requiredSets, last = append(requiredSets, pending.GetVoterSets()...), pending
			members = append(members, pending.Members...)
		}
	}
	result.hasRunningMajority = hasMajority(requiredSets, func(id uint64) bool {
		return slices.ContainsFunc(e.reports, func(report *schema.Report) bool { return report.RunningId == id })
	})

	// The floor must be a log whose holder can campaign, or nobody could be elected.
	// That excludes lost disks, learners, and the incoming voters of a joint
	// membership that may be uncommitted. Its outgoing voters hold all that it committed.
	result.voterSets = requiredSets
	if last != e.membership && last.IsJoint() {
		result.voterSets = requiredSets[:len(requiredSets)-1]
	}
	voters := slices.Concat(result.voterSets...)
	result.bestLogEnd = getLogEnd(findBestReport(slices.DeleteFunc(slices.Clone(e.reports), func(report *schema.Report) bool {
		return countVoters(voters, func(id uint64) bool { return slices.Contains(report.CountedIds, id) }) == 0
	})))
	result.shortfall = e.describeShortfall(requiredSets, members, result.bestLogEnd)
	return result
}

// isCounted reports whether an intact disk, possibly an old copy, answered for id.
func (e evidence) isCounted(id uint64) bool {
	return slices.ContainsFunc(e.reports, func(report *schema.Report) bool { return slices.Contains(report.CountedIds, id) })
}

// isTrusted reports whether a disk that holds everything that id acknowledged
// answered. A disk that rejoined under a new ID is proven only for that ID.
func (e evidence) isTrusted(id uint64) bool {
	return slices.ContainsFunc(e.reports, func(report *schema.Report) bool {
		return (report.RunningId == id && !report.IsUnverified) || (report.IsConfirmed && slices.Contains(report.CountedIds, id))
	})
}

func (e evidence) describeShortfall(voterSets [][]*schema.Member, members []*schema.Member, bestLogEnd position) string {
	for _, voters := range voterSets {
		if countVoters(voters, e.isCounted) < getMajoritySize(len(voters)) {
			return e.describeMissingVoters(voters, getMajoritySize(len(voters))) + "; " + forceQuorumAdvice
		}
	}
	for _, report := range e.reports {
		if report.KnownCommitIndex > bestLogEnd.index {
			return fmt.Sprintf("version %d was committed, but the best voter's log ends at %d: waiting for the controller that holds it%s; %s",
				report.KnownCommitIndex, bestLogEnd.index, formatNames(" (no answer from %s)", e.listAbsentees(members)), forceQuorumAdvice)
		}
	}
	for _, voters := range voterSets {
		// Every majority includes a trusted disk, which has each entry that the majority committed.
		if countVoters(voters, e.isTrusted) >= getIntersectionSize(len(voters)) {
			continue
		}
		if requiredCount := getRecoveryQuorumSize(len(voters)); countVoters(voters, e.isCounted) < requiredCount {
			return e.describeMissingVoters(voters, requiredCount) + "; " + resumeAdvice
		}
		// Any number of the answers may come from old disks, so an absent member may hold the only copy of an entry.
		if absentees := e.listAbsentees(members); len(absentees) > 0 && !e.agentVersions.supportsLog(bestLogEnd) {
			return fmt.Sprintf("waiting for %s, which may hold later writes%s; %s", strings.Join(absentees, ", "), e.agentVersions.describeShortfall(bestLogEnd), resumeAdvice)
		}
		if !e.isDiscoveryOver {
			return "listening for later members and for agents' receipts"
		}
	}
	return ""
}

func (e evidence) describeMissingVoters(voters []*schema.Member, requiredCount int) string {
	var missingNames []string
	for _, voter := range voters {
		if !e.isCounted(voter.Id) {
			missingNames = append(missingNames, voter.Name)
		}
	}
	return fmt.Sprintf("waiting for a leader, or for %d of %d voters with an intact disk (%d answered; missing: %s)",
		requiredCount, len(voters), len(voters)-len(missingNames), strings.Join(missingNames, ", "))
}

// listAbsentees returns the members and seeds that have not answered. A non-voting
// member or a seed may have become a voter after every answering disk was copied.
func (e evidence) listAbsentees(members []*schema.Member) (absentees []string) {
	for _, member := range members {
		if !slices.ContainsFunc(e.reports, func(report *schema.Report) bool { return report.Name == member.Name }) {
			absentees = append(absentees, member.Name)
		}
	}
	slices.Sort(absentees)
	absentees = slices.Compact(absentees)
	for _, seed := range e.silentSeeds {
		absentees = append(absentees, "peer address "+seed)
	}
	return absentees
}

// formatNames returns format applied to the joined names, or "" if there are none.
func formatNames(format string, names []string) string {
	if len(names) == 0 {
		return ""
	}
	return fmt.Sprintf(format, strings.Join(names, ", "))
}

func getLogEnd(report *schema.Report) position {
	return position{report.GetLastTerm(), report.GetLastIndex()}
}

func findBestReport(reports []*schema.Report) (best *schema.Report) {
	for _, report := range reports {
		if best == nil || getLogEnd(best).isBefore(getLogEnd(report)) {
			best = report
		}
	}
	return best
}
