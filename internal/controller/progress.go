package controller

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/protocol"
	"github.com/nalora-cloud/holdfast/internal/session"
)

const (
	sampleInterval = time.Second
	// staleAfter is the time within which a change must reach its switches.
	staleAfter = 5 * time.Second
	// returnReportTimeout bounds the wait of a listing for the switches that have returned with an old version.
	returnReportTimeout = 50 * time.Millisecond
	// applyStallTimeout is how long committed entries may wait with none being
	// applied. It allows for loading a large checkpoint.
	applyStallTimeout = time.Minute
)

// The values of AgentStatus.state.
const (
	agentCurrent     = "current"
	agentDegraded    = "degraded"
	agentStale       = "stale"
	agentHeld        = "held"
	agentOutdated    = "outdated"
	agentUnconnected = "unconnected"
	agentRevoked     = "revoked"
	agentMaintenance = "maintenance"
)

// pendingVersion is a version that should be reached, and when it became due.
type pendingVersion struct {
	version uint64
	since   time.Time
}

// progressTracker tells a replica or a switch that is stalled from one that
// merely trails a stream of changes.
type progressTracker struct {
	mutex   sync.Mutex
	replica pendingVersion
	// switches has the sampled versions that each switch had not reached, oldest first.
	switches map[string][]pendingVersion
}

func (c *controller) sampleProgress(ctx context.Context) {
	go c.forgetRenewedCallers(ctx)
	// The views can be ahead of the node's applied index, and the floor must cover every version that was sent.
	now, status := time.Now(), c.node.GetStatus()
	c.progress.record(now, status.AppliedIndex, status.CommitIndex, c.switches.publisher.Sample(now, c.machine.Removals.GetVersion()))
}

func (p *progressTracker) record(now time.Time, appliedIndex, commitIndex uint64, sessions []session.Info) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if appliedIndex >= p.replica.version {
		p.replica = pendingVersion{min(appliedIndex+1, commitIndex), now}
	}
	switches := make(map[string][]pendingVersion, len(sessions))
	for _, info := range sessions {
		// A session that waits for its snapshot has been sent nothing, but has yet to confirm its epoch.
		pending := append(p.switches[info.Hypervisor], pendingVersion{max(info.SentVersion, info.Epoch), now})
		// Of the overdue samples, the latest is enough.
		for len(pending) > 0 && pending[0].version <= info.Version || len(pending) > 1 && now.Sub(pending[1].since) > staleAfter {
			pending = pending[1:]
		}
		switches[info.Hypervisor] = pending
	}
	p.switches = switches
}

// checkReplica fails if the apply loop is stalled.
func (p *progressTracker) checkReplica(now time.Time, appliedIndex uint64) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if waited := now.Sub(p.replica.since); appliedIndex < p.replica.version && waited > applyStallTimeout {
		return fmt.Errorf("committed index %d has not been applied for %s", p.replica.version, waited.Round(time.Second))
	}
	return nil
}

// classifyAgent returns the state of a session on a replica with staleness.
func (p *progressTracker) classifyAgent(now time.Time, info session.Info, staleness time.Duration) string {
	p.mutex.Lock()
	isLate := slices.ContainsFunc(p.switches[info.Hypervisor], func(pending pendingVersion) bool {
		return info.Version < pending.version && now.Sub(pending.since) > staleAfter
	})
	p.mutex.Unlock()
	switch {
	case info.HoldReason != "":
		return agentHeld
	case info.SwitchError != "", max(info.ReportAge, info.UnreachedEpochAge, info.ReturnLag, staleness) > staleAfter, isLate:
		return agentStale
	case len(info.Health.GetProblems()) > 0:
		return agentDegraded
	}
	return agentCurrent
}

// listRefreshedSessions first asks the agents that have returned with an old version for a report. Their next one can be a second away.
func (c *controller) listRefreshedSessions(ctx context.Context, listSessions func() []session.Info) []session.Info {
	sessions := listSessions()
	var returned []string
	for _, info := range sessions {
		if info.ReturnLag > staleAfter && info.HoldReason == "" && info.SwitchError == "" && info.UnreachedEpochAge <= staleAfter {
			returned = append(returned, info.Hypervisor)
		}
	}
	if len(returned) == 0 {
		return sessions
	}
	ctx, cancel := context.WithTimeout(ctx, returnReportTimeout)
	defer cancel()
	c.sessionServer.WaitForVersion(ctx, 1, returned) // An agent reports version 0 until its switch has the snapshot.
	return listSessions()
}

// listLocalAgents describes the agents that this controller masters, or refuses as outdated.
func (c *controller) listLocalAgents(sessions []session.Info) []*holdfastv1.AgentStatus {
	now, staleness := time.Now(), c.node.GetReplicaLag().Staleness
	agents := make([]*holdfastv1.AgentStatus, len(sessions))
	for position, info := range sessions {
		// The session continues, but the agent cannot start another.
		if notAfter := c.getAgentExpiry(&info); !notAfter.IsZero() && now.After(notAfter) {
			problem := &protocol.Problem{Scope: protocol.Problem_SCOPE_SETUP, Message: "the agent's certificate " + describeExpiry(notAfter) + ", so it cannot fail over"}
			info.Health = &protocol.Health{Problems: append(slices.Clone(info.Health.GetProblems()), problem)}
		}
		state := c.progress.classifyAgent(now, info, staleness)
		if state != agentHeld && info.HasForeignTable(c.machine.GetIncarnationVersion()) {
			state = agentStale
		}
		agents[position] = &holdfastv1.AgentStatus{
			Hypervisor: info.Hypervisor, State: state, Master: c.config.Name,
			Epoch: info.Epoch, Version: info.Version, HoldReason: info.HoldReason, SwitchError: info.SwitchError,
			Duplicate: info.DuplicateIdentity, RemoteAddress: info.Address, FlowCount: info.FlowCount,
			Problems:     exportProblems(info.Hypervisor, info.Health),
			BuildVersion: info.Release.BuildVersion, SupportedFeatureVersion: info.Release.FeatureVersion, ReportedPhysicalNetworks: info.PhysicalNetworks,
		}
		if info.TunnelIP != 0 {
			agents[position].ReportedTunnelIp = info.TunnelIP.String()
		}
	}
	return append(agents, c.listOutdatedAgents()...)
}
