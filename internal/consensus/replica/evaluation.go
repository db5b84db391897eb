package replica

import (
	"fmt"
	"slices"
	"strings"

	"github.com/nalora-cloud/holdfast/internal/consensus/schema"
)

// evaluation summarizes the reports of a recovery.
type evaluation struct {
	// shortfall says which answers are missing; it is empty if there are enough.
	shortfall string
	// voterSets holds the voters that can be resumed, oldest set first.
	voterSets          [][]*schema.Member
	highestTerm        uint64
	bestLogEnd         position
	hasLeader          bool
	hasRunningMajority bool
}

// getRecoveryQuorumSize returns the number of answers that shares two voters
// with every majority, so that one old disk is outvoted.
func getRecoveryQuorumSize(voterCount int) int {
	return min(voterCount, voterCount-getMajoritySize(voterCount)+2)
}

func evaluateReports(reports []*schema.Report) (result evaluation) {
	var newest *schema.Membership
	var countedIDs, runningIDs []uint64
	for _, report := range reports {
		countedIDs, runningIDs = append(countedIDs, report.CountedIds...), append(runningIDs, report.RunningId)
		result.highestTerm = max(result.highestTerm, report.Term)
		result.hasLeader = result.hasLeader || report.HasLeader
		if report.Membership.GetIndex() > newest.GetIndex() {
			newest = report.Membership
		}
	}
	if newest == nil {
		result.shortfall = "waiting for a leader"
		return result
	}
	// A membership entry may be committed although no reporter knows that; the best log then has it.
	requiredSets, last := newest.GetVoterSets(), newest
	for _, pending := range findBestReport(reports).PendingMemberships {
		if pending.Index > newest.Index {
			requiredSets, last = append(requiredSets, pending.GetVoterSets()...), pending
		}
	}
	result.shortfall = describeShortfall(requiredSets, countedIDs)
	result.hasRunningMajority = hasMajority(requiredSets, func(id uint64) bool { return slices.Contains(runningIDs, id) })

	// The floor must be a log whose holder can campaign, or nobody could be elected.
	// That excludes lost disks, learners, and the incoming voters of a joint
	// membership that may be uncommitted. Its outgoing voters hold all that it committed.
	result.voterSets = requiredSets
	if last != newest && last.IsJoint() {
		result.voterSets = requiredSets[:len(requiredSets)-1]
	}
	voters := slices.Concat(result.voterSets...)
	result.bestLogEnd = getLogEnd(findBestReport(slices.DeleteFunc(slices.Clone(reports), func(report *schema.Report) bool {
		return countVoters(voters, func(id uint64) bool { return slices.Contains(report.CountedIds, id) }) == 0
	})))
	return result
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

func describeShortfall(voterSets [][]*schema.Member, countedIDs []uint64) string {
	for _, voters := range voterSets {
		var missingNames []string
		for _, voter := range voters {
			if !slices.Contains(countedIDs, voter.Id) {
				missingNames = append(missingNames, voter.Name)
			}
		}
		if answerCount, requiredCount := len(voters)-len(missingNames), getRecoveryQuorumSize(len(voters)); answerCount < requiredCount {
			return fmt.Sprintf("waiting for a leader, or for %d of %d voters with an intact disk (%d answered; missing: %s); if their disks are lost, force a quorum",
				requiredCount, len(voters), answerCount, strings.Join(missingNames, ", "))
		}
	}
	return ""
}
