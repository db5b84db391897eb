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
	// voterSets holds every set that may have committed an entry, oldest first.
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
	var best *schema.Report
	var countedIDs, runningIDs []uint64
	for _, report := range reports {
		countedIDs, runningIDs = append(countedIDs, report.CountedIds...), append(runningIDs, report.RunningId)
		result.highestTerm = max(result.highestTerm, report.Term)
		result.hasLeader = result.hasLeader || report.HasLeader
		if report.Membership.GetIndex() > newest.GetIndex() {
			newest = report.Membership
		}
		if end := (position{report.LastTerm, report.LastIndex}); best == nil || result.bestLogEnd.isBefore(end) {
			best, result.bestLogEnd = report, end
		}
	}
	if newest == nil {
		result.shortfall = "waiting for a leader"
		return result
	}
	// A membership entry may be committed although no reporter knows that; the best log then has it.
	result.voterSets = newest.GetVoterSets()
	for _, pending := range best.PendingMemberships {
		if pending.Index > newest.Index {
			result.voterSets = append(result.voterSets, pending.GetVoterSets()...)
		}
	}
	result.hasRunningMajority = hasMajority(result.voterSets, func(id uint64) bool { return slices.Contains(runningIDs, id) })
	for _, voters := range result.voterSets {
		var missingNames []string
		for _, voter := range voters {
			if !slices.Contains(countedIDs, voter.Id) {
				missingNames = append(missingNames, voter.Name)
			}
		}
		if answerCount, requiredCount := len(voters)-len(missingNames), getRecoveryQuorumSize(len(voters)); answerCount < requiredCount {
			result.shortfall = fmt.Sprintf("waiting for a leader, or for %d of %d voters with an intact disk (%d answered; missing: %s); if their disks are lost, force a quorum",
				requiredCount, len(voters), answerCount, strings.Join(missingNames, ", "))
		}
	}
	return result
}
