// Package recovery decides whether members with unproven disks may resume without a leader.
// The decision is a function of the members' reports and the agents' receipts. Package
// replica collects those, and performs the steps that replica/recovery.go describes.
package recovery

import (
	"fmt"
	"slices"
	"strings"

	"github.com/nalora-cloud/holdfast/internal/consensus/schema"
)

const (
	resumeHint      = "if no running controller's disk was restored from a copy, run `holdfast resume --disks-not-restored`"
	forceQuorumHint = "if their disks are lost, run `holdfast controller force-quorum`"
)

// Evidence is the input of a recovery. model/recovery.pml checks the rules that evaluate it.
type Evidence struct {
	// Reports has one element for each controller that answered, this one included.
	Reports []*schema.Report
	// Membership is the newest committed membership seen from any source.
	Membership *schema.Membership
	// SilentSeeds are configured peer addresses, of no known member, that have not answered.
	SilentSeeds []string
	// UnverifiedPeers are controllers, of no known membership, that report a later one which no member or seed confirms.
	UnverifiedPeers []string
	// AwaitsLostDisks counts a voter that answers with an empty disk as absent.
	AwaitsLostDisks bool
	// IsDiscoveryOver is set once members and agents that this disk does not list have had time to connect.
	IsDiscoveryOver bool
	// AgentVersions has no counts if they have expired.
	AgentVersions AgentVersions
}

// Evaluation is the verdict on the evidence.
type Evaluation struct {
	// Shortfall says what is missing; it is empty if a recovery may proceed.
	Shortfall string
	// VoterSets holds the voters that can be resumed, oldest set first.
	VoterSets          [][]*schema.Member
	HighestTerm        uint64
	BestLogEnd         schema.Position
	HasLeader          bool
	HasRunningMajority bool
}

// getIntersectionSize returns the number of voters that shares one with every majority.
func getIntersectionSize(voterCount int) int {
	return voterCount - schema.GetMajoritySize(voterCount) + 1
}

// GetRecoveryQuorumSize returns the number of voters that shares two with every
// majority, so that one old disk is outvoted.
func GetRecoveryQuorumSize(voterCount int) int {
	return min(voterCount, getIntersectionSize(voterCount)+1)
}

// Evaluate applies the rules of docs/guarantees.md, "Old disks".
func (e Evidence) Evaluate() (result Evaluation) {
	if e.Membership == nil {
		result.Shortfall = "waiting for a leader"
		return result
	}
	for _, report := range e.Reports {
		result.HighestTerm = max(result.HighestTerm, report.Term)
		result.HasLeader = result.HasLeader || report.HasLeader
	}
	// A membership entry may be committed although no reporter knows that; the best log then has it.
	requiredSets, last := e.Membership.GetVoterSets(), e.Membership
	members := slices.Concat(last.Members, last.Outgoing)
	for _, pending := range FindBestReport(e.Reports).GetPendingMemberships() {
		if pending.Index > e.Membership.Index {
			requiredSets, last = append(requiredSets, pending.GetVoterSets()...), pending
			members = append(members, pending.Members...)
		}
	}
	result.HasRunningMajority = schema.HasMajority(requiredSets, func(id uint64) bool {
		return slices.ContainsFunc(e.Reports, func(report *schema.Report) bool { return report.RunningId == id })
	})

	// The floor must be a log whose holder can campaign, or no leader could be elected.
	// That excludes lost disks, learners, and the incoming voters of a joint
	// membership that may be uncommitted. Its outgoing voters hold all that it committed.
	result.VoterSets = requiredSets
	if last != e.Membership && last.IsJoint() {
		result.VoterSets = requiredSets[:len(requiredSets)-1]
	}
	voters := slices.Concat(result.VoterSets...)
	result.BestLogEnd = FindBestReport(slices.DeleteFunc(slices.Clone(e.Reports), func(report *schema.Report) bool {
		return !countsForAny(report, voters)
	})).GetLogEnd()
	result.Shortfall = e.describeShortfall(requiredSets, members, result.BestLogEnd)
	return result
}

func countsForAny(report *schema.Report, voters []*schema.Member) bool {
	return schema.CountVoters(voters, func(id uint64) bool { return slices.Contains(report.CountedIds, id) }) > 0
}

// isCounted reports whether an intact disk, possibly an old copy, answered for id.
func (e Evidence) isCounted(id uint64) bool {
	return slices.ContainsFunc(e.Reports, func(report *schema.Report) bool { return slices.Contains(report.CountedIds, id) })
}

// isTrusted reports whether a disk that holds everything that id acknowledged
// answered. A disk that rejoined under a new ID is proven only for that ID.
func (e Evidence) isTrusted(id uint64) bool {
	return slices.ContainsFunc(e.Reports, func(report *schema.Report) bool {
		return (report.RunningId == id && !report.IsUnverified) || (report.IsConfirmed && slices.Contains(report.CountedIds, id))
	})
}

func (e Evidence) describeShortfall(voterSets [][]*schema.Member, members []*schema.Member, bestLogEnd schema.Position) string {
	for _, voters := range voterSets {
		if schema.CountVoters(voters, e.isCounted) < schema.GetMajoritySize(len(voters)) {
			return e.describeMissingVoters(voters, schema.GetMajoritySize(len(voters))) + e.describeBestLog() + "; " + forceQuorumHint
		}
	}
	for _, report := range e.Reports {
		if report.KnownCommitIndex > bestLogEnd.Index {
			return fmt.Sprintf("version %d was committed, but the best voter's log ends at %d: waiting for the controller that holds it%s; %s",
				report.KnownCommitIndex, bestLogEnd.Index, formatNames(" (no answer from %s)", e.listUnresponsivePeers(members)), forceQuorumHint)
		}
	}
	for _, voters := range voterSets {
		// Every majority includes a trusted disk, which has each entry that the majority committed.
		if schema.CountVoters(voters, e.isTrusted) >= getIntersectionSize(len(voters)) {
			continue
		}
		if requiredCount := GetRecoveryQuorumSize(len(voters)); schema.CountVoters(voters, e.isCounted) < requiredCount {
			return e.describeMissingVoters(voters, requiredCount) + "; " + resumeHint
		}
		// Any number of the answers may come from old disks, so an absent member may hold the only copy of an entry.
		// So may the disk of a voter that answers with an empty one, because it may only be unmounted.
		unresponsive := e.listUnresponsivePeers(members)
		for _, voter := range voters {
			isEmpty := func(report *schema.Report) bool { return report.Name == voter.Name && report.ClusterId == "" }
			if e.AwaitsLostDisks && slices.ContainsFunc(e.Reports, isEmpty) {
				unresponsive = append(unresponsive, "the former disk of "+voter.Name)
			}
		}
		if len(unresponsive) > 0 && !e.AgentVersions.supportsLog(bestLogEnd) {
			return fmt.Sprintf("waiting for %s, which may hold later writes%s; %s", strings.Join(unresponsive, ", "), e.AgentVersions.describeShortfall(bestLogEnd), resumeHint)
		}
		// The cluster may have gone on with members that none of the copies lists.
		if !slices.ContainsFunc(e.Reports, func(report *schema.Report) bool { return !report.IsCopy && countsForAny(report, voters) }) {
			return "the data directory of every voter that answered is a copy: waiting for a controller that holds later writes; " +
				"if the directories were only moved, run `holdfast resume --disks-not-restored`; " + forceQuorumHint
		}
		if !e.IsDiscoveryOver {
			return "listening for later members and for agents' receipts"
		}
	}
	return ""
}

// describeBestLog continues a sentence with the log on which a quorum would be forced.
func (e Evidence) describeBestLog() string {
	best := FindBestReport(e.Reports)
	if best.GetLastIndex() == 0 {
		return ""
	}
	return fmt.Sprintf("; %s has the best surviving log, which ends at version %d", best.Name, best.LastIndex)
}

func (e Evidence) describeMissingVoters(voters []*schema.Member, requiredCount int) string {
	var missingNames []string
	for _, voter := range voters {
		if !e.isCounted(voter.Id) {
			missingNames = append(missingNames, voter.Name)
		}
	}
	return fmt.Sprintf("waiting for a leader, or for %d of %d voters with an intact disk (%d answered; missing: %s)",
		requiredCount, len(voters), len(voters)-len(missingNames), strings.Join(missingNames, ", "))
}

// listUnresponsivePeers returns the members and seeds that have not answered. A non-voting
// member or a seed may have become a voter after every answering disk was copied.
func (e Evidence) listUnresponsivePeers(members []*schema.Member) (unresponsive []string) {
	for _, member := range members {
		if !slices.ContainsFunc(e.Reports, func(report *schema.Report) bool { return report.Name == member.Name }) {
			unresponsive = append(unresponsive, member.Name)
		}
	}
	slices.Sort(unresponsive)
	unresponsive = slices.Compact(unresponsive)
	for _, seed := range e.SilentSeeds {
		unresponsive = append(unresponsive, "peer address "+seed)
	}
	for _, name := range e.UnverifiedPeers {
		unresponsive = append(unresponsive, "the address of "+name+" in `peers`")
	}
	return unresponsive
}

// formatNames returns format applied to the joined names, or "" if there are none.
func formatNames(format string, names []string) string {
	if len(names) == 0 {
		return ""
	}
	return fmt.Sprintf(format, strings.Join(names, ", "))
}

// FindBestReport returns the report with the longest log, or nil.
func FindBestReport(reports []*schema.Report) (best *schema.Report) {
	for _, report := range reports {
		if best == nil || best.GetLogEnd().IsBefore(report.GetLogEnd()) {
			best = report
		}
	}
	return best
}
