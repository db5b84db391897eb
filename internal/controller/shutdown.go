package controller

import (
	"context"
	"time"

	"connectrpc.com/connect"

	"github.com/nalora-cloud/holdfast/internal/consensus"
	"github.com/nalora-cloud/holdfast/internal/controller/peerapi"
	"github.com/nalora-cloud/holdfast/internal/controller/peers"
)

const (
	// agentHandoverTimeout bounds the paced handover. Agents that remain fail over as after a crash.
	agentHandoverTimeout = 20 * time.Second
	// successorInterval is how often a handover checks that another controller can take the agents.
	successorInterval = 250 * time.Millisecond
	// maxSuccessorMisses is the number of consecutive failed checks that ends a handover. An election causes one or two.
	maxSuccessorMisses = 4
	// finalCheckpointTimeout bounds the checkpoint that shortens the next start.
	finalCheckpointTimeout = 10 * time.Second
	// announcementTimeout bounds the wait for a silent member that is not suspected.
	announcementTimeout = 2 * time.Second
	// callTimeout bounds the wait for the API calls in progress.
	callTimeout = 5 * time.Second
)

// handOver moves leadership and agents to other controllers. The API keeps
// serving meanwhile.
func (c *controller) handOver(ctx context.Context) {
	c.stopping.Store(true)
	c.logger.Info("handing over before shutdown", "agents", c.sessionServer.GetSessionCount())
	c.resignLeadership(ctx)
	c.handOverAgents(ctx)
	checkpointContext, cancel := context.WithTimeout(ctx, finalCheckpointTimeout)
	defer cancel()
	c.node.PrepareStop(checkpointContext)
	c.announceStop(ctx)
	c.resignLeadership(ctx) // An election may have returned it.
}

// announceStop lets the other members' status pages tell this exit from a crash.
func (c *controller) announceStop(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, announcementTimeout)
	defer cancel()
	peers.CallMembers(c.node.GetStatus().Members, func(member consensus.Member) error {
		if member.Name == c.config.Name {
			return nil
		}
		ctx, cancel := c.peers.LimitCallToSuspect(ctx, member.Name, func() bool { return true })
		defer cancel()
		_, err := c.peers.GetClient(member).GetReport(ctx, connect.NewRequest(&peerapi.GetReportRequest{StoppingProcessStart: c.startedAt.UnixNano()}))
		return err
	})
}

func (c *controller) resignLeadership(ctx context.Context) {
	status := c.node.GetStatus()
	suspects, _ := c.node.GetSuspects()
	// Without settings no voter counts as drained: a drained leader is better than an election.
	for _, successor := range []string{chooseSuccessor(status, suspects, c.machine.GetSettings()), chooseSuccessor(status, suspects, nil)} {
		if successor != "" {
			c.transferLeadership(ctx, successor)
			return
		}
	}
}

// handOverAgents returns early when no other controller is ready, as when the
// whole cluster is being stopped.
func (c *controller) handOverAgents(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, agentHandoverTimeout)
	defer cancel()
	missCount := 0
	go runPeriodically(ctx, successorInterval, func(ctx context.Context) {
		missCount++
		for _, result := range c.peers.GatherReports(ctx, false) {
			if result.Report.GetStatus().GetReady() {
				missCount = 0
			}
		}
		if missCount == maxSuccessorMisses {
			cancel()
		}
	})
	if c.sessionServer.Drain(ctx) != nil {
		c.logger.Warn("stopping with agents that found no other master", "agents", c.sessionServer.GetSessionCount())
	}
}

// finishCalls refuses new API calls and waits for those in progress.
func (c *controller) finishCalls() {
	c.closed.Store(true)
	ctx, cancel := context.WithTimeout(context.Background(), callTimeout)
	defer cancel()
	c.api.Shutdown(ctx)
}
