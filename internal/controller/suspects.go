package controller

import (
	"fmt"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/consensus"
	"github.com/nalora-cloud/holdfast/internal/consensus/health"
	"github.com/nalora-cloud/holdfast/internal/controller/monitor"
)

var causeDescriptions = map[health.Cause]string{
	health.CauseSilent:      "the other controllers do not hear from it",
	health.CauseBulkStalled: "its small packets arrive and its full-size packets do not; check the MTU of its path",
	health.CauseSlowDisk:    "its disk syncs far slower than the others'",
	health.CauseStarved:     "it waits for a CPU far longer than the others",
	health.CauseLossyLink:   "its link loses packets",
	health.CauseSlowLink:    "its round trips have become far longer than the others'",
	health.CauseSlowApply:   "it receives or applies the log far later than the others",
	health.CauseFlapping:    "it falls silent repeatedly",
}

func (c *controller) exportSuspects() (exported []*holdfastv1.Suspect) {
	suspects, _ := c.node.GetSuspects()
	for _, suspect := range suspects {
		exported = append(exported, &holdfastv1.Suspect{Name: suspect.Name, Cause: string(suspect.Cause), Recovering: suspect.IsRecovering})
	}
	return exported
}

// markSuspects takes the verdicts from every controller that is current, because
// the reporting one may be cut off, or run a release that has none.
func markSuspects(controllers []*holdfastv1.ControllerStatus) {
	suspects := map[string]*holdfastv1.Suspect{}
	for _, controller := range controllers {
		for _, suspect := range controller.Status.GetSuspects() {
			if controller.Status.HasMajority() && (suspects[suspect.Name] == nil || !suspect.Recovering) {
				suspects[suspect.Name] = suspect
			}
		}
	}
	for _, controller := range controllers {
		controller.Suspect = suspects[controller.Member.Name]
	}
}

// listSuspectWarnings omits a hold-down, which needs no action, and a silence that another warning explains.
func listSuspectWarnings(controllers []*holdfastv1.ControllerStatus) (warnings []string) {
	for _, controller := range controllers {
		cause := health.Cause(controller.Suspect.GetCause())
		if controller.Suspect != nil && !controller.Suspect.Recovering && (cause != health.CauseSilent || controller.Status.HasMajority()) {
			warnings = append(warnings, fmt.Sprintf("%s is suspected (%s): %s.", controller.Member.Name, cause, causeDescriptions[cause]))
		}
	}
	return warnings
}

func (c *controller) collectSuspectMetrics(scrape monitor.Scrape, members []consensus.Member) {
	suspects, _ := c.node.GetSuspects()
	for _, member := range members {
		suspect, isSuspected := health.FindSuspect(suspects, member.Name)
		scrape.WithLabels(map[string]string{"controller": member.Name, "cause": string(suspect.Cause)}).
			AddFlag("suspected", "Whether a majority of voters suspects the controller, its hold-down included.", isSuspected)
	}
	statistics := c.node.GetHealthStatistics()
	for cause := range causeDescriptions {
		scrape.WithLabels(map[string]string{"cause": string(cause)}).
			AddCounter("verdicts", "Times that this process has seen a controller become a suspect, by the first cause.", statistics.VerdictCounts[cause])
	}
	for name, roundTrip := range statistics.RoundTrips {
		scrape.WithLabels(map[string]string{"controller": name}).
			AddGauge("peer_round_trip_seconds", "The latest round trip of a health probe to the controller.", roundTrip.Seconds())
	}
	scrape.AddCounter("announced_transfer_bytes", "Estimated bulk traffic, during which a slow link gets no verdict.", statistics.TransferByteCount)
	scrape.AddGauge("failure_timeout_seconds", "The silence after which a voter is suspected, as adapted to the jitter.", statistics.FailureTimeout.Seconds())
	scrape.AddGauge("leader_timeout_seconds", "The silence after which this voter replaces the leader, or 0 while it waits for a verdict.", statistics.LeaderTimeout.Seconds())
}
