package controller

import (
	"context"
	"time"

	"github.com/nalora-cloud/holdfast/internal/consensus/health"
	"github.com/nalora-cloud/holdfast/internal/protocol"
	"github.com/nalora-cloud/holdfast/internal/wait"
)

const (
	// minDetectingVoterCount is the smallest cluster in which a majority can suspect a voter.
	minDetectingVoterCount = 3
	// detectorFeatureVersion is active only once every member runs a release with the failure detector.
	detectorFeatureVersion = 2
	// detectionCheckInterval is how often those two conditions are checked.
	detectionCheckInterval = 250 * time.Millisecond
)

// followSuspects passes the failure detector's verdicts to the agents, until ctx ends.
func (c *controller) followSuspects(ctx context.Context) {
	for {
		suspects, changed := c.node.GetSuspects()
		var exported []*protocol.Suspect
		for _, suspect := range suspects {
			// A controller that has closed its connections will not resume.
			isStalled := suspect.Cause == health.CauseSilent && !suspect.IsDisconnected || suspect.Cause == health.CauseStarved
			exported = append(exported, &protocol.Suspect{Name: suspect.Name, IsRecovering: suspect.IsRecovering, IsStalled: isStalled})
		}
		c.sessionServer.SetSuspects(exported, c.canDetectFailures())
		if !wait.SleepUntilSignal(ctx, detectionCheckInterval, changed) {
			return
		}
	}
}

// canDetectFailures reports whether agents may rely on verdicts instead of frequent heartbeats.
func (c *controller) canDetectFailures() bool {
	voterCount := 0
	for _, member := range c.node.GetStatus().Members {
		if member.Voter {
			voterCount++
		}
	}
	return voterCount >= minDetectingVoterCount && c.machine.GetSettings().FeatureVersion >= detectorFeatureVersion
}
