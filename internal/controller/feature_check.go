package controller

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/controller/peerapi"
	"github.com/nalora-cloud/holdfast/internal/controller/peers"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/protocol"
	"github.com/nalora-cloud/holdfast/internal/wait"
)

// A raise cannot be undone, so the agents first check their hosts for what the flows of the new feature version require.

const (
	// hostCheckReuseFactor is the time for which status reuses a check, as a multiple of that check's duration.
	// A small cluster thus gets a current result, and a polled large one spends a tenth of its time in checks.
	hostCheckReuseFactor = 10
)

// hostCheck is the result of asking the agents of all registered hypervisors.
type hostCheck struct {
	// failed and unchecked have one "HYPERVISOR (reason)" for each host that would break, and for each that may.
	failed, unchecked []string
	// portBlockers is about the hosts whose switches would not get the raise with the others.
	portBlockers []string
}

// checkHosts asks the agents about target, which all connected ones support.
func (c *controller) checkHosts(ctx context.Context, target uint32, agents []*holdfastv1.AgentStatus) (check hostCheck) {
	snapshot := c.machine.GetHypervisorSnapshot()
	describe := func(hypervisor, reason string) string { return fmt.Sprintf("%s (%s)", hypervisor, reason) }
	var laggingIDs []string
	addUnchecked := func(hypervisor, reason string) {
		check.unchecked, laggingIDs = append(check.unchecked, describe(hypervisor, reason)), append(laggingIDs, hypervisor)
	}
	query := &peerapi.QuerySwitchesRequest{Kind: protocol.Query_KIND_CHECK_FEATURE_VERSION, FeatureVersion: target}
	for _, agent := range agents {
		switch {
		// A hypervisor that is not registered, or has never had an agent, has no traffic to lose.
		case !agent.Registered || agent.State == agentUnconnected && !snapshot.MayHaveHadAgent(agent.Hypervisor):
		case agent.State == agentUnconnected:
			addUnchecked(agent.Hypervisor, "no agent is connected")
		default:
			query.Hypervisors = append(query.Hypervisors, agent.Hypervisor)
			if agent.State == agentStale {
				laggingIDs = append(laggingIDs, agent.Hypervisor)
			}
		}
	}
	needsTunnel := snapshot.CountResources(intent.KindHypervisor) > 1
	for _, reply := range c.peers.RunQuery(ctx, query) {
		var messages []string
		for _, problem := range reply.Health.GetProblems() {
			if needsTunnel || problem.Scope != protocol.Problem_SCOPE_TUNNEL {
				messages = append(messages, problem.Message)
			}
		}
		if reply.Error != "" {
			addUnchecked(reply.Hypervisor, reply.Error)
		} else if len(messages) > 0 {
			check.failed = append(check.failed, describe(reply.Hypervisor, messages[0]))
		}
		if reply.HoldReason != "" && !reply.HasFeatureVersion_4 {
			laggingIDs = append(laggingIDs, reply.Hypervisor)
		}
	}
	slices.Sort(laggingIDs)
	check.portBlockers = c.listPortBlockers(target, slices.Compact(laggingIDs))
	return check
}

func (h hostCheck) listBlockers(target uint32, allowsUnchecked bool) (blockers []string) {
	if len(h.failed) > 0 {
		blockers = append(blockers, fmt.Sprintf("these hypervisors would lose traffic at %d: %s", target, joinBlockerNames(h.failed)))
	}
	if len(h.unchecked) > 0 && !allowsUnchecked {
		blockers = append(blockers, fmt.Sprintf("these hypervisors cannot be checked for %d, which --allow-unchecked accepts: %s", target, joinBlockerNames(h.unchecked)))
	}
	return append(blockers, h.portBlockers...)
}

// listPortBlockers names the ports on hypervisors that would lose traffic while only the other switches have the raise to target.
func (c *controller) listPortBlockers(target uint32, hypervisors []string) (blockers []string) {
	snapshot, release := c.machine.ShareSnapshot()
	defer release()
	addBlocker := func(listPorts func(hypervisor string, featureVersion uint32) []*intent.Port, format string) {
		var ports []string
		for _, hypervisor := range hypervisors {
			for _, port := range listPorts(hypervisor, target) {
				ports = append(ports, fmt.Sprintf("%s (on %s)", port.ID, hypervisor))
			}
		}
		if len(ports) > 0 {
			blockers = append(blockers, fmt.Sprintf(format, target, joinBlockerNames(ports)))
		}
	}
	addBlocker(snapshot.ListPortsThatGetAnAlias,
		"these ports get another MAC in their provider network at %d, and would be cut off until their switch has the raise; start its agent, repair or adopt it, or unbind them: %s")
	addBlocker(snapshot.ListMigratingFloatingPorts,
		"these migrating ports could lose the packets to their floating IP until both agents have the raise to %d; start the agent or end the migrations: %s")
	return blockers
}

func joinBlockerNames(names []string) string {
	const maxNameCount = 20
	if len(names) <= maxNameCount {
		return strings.Join(names, ", ")
	}
	return fmt.Sprintf("%s, and %d more", strings.Join(names[:maxNameCount], ", "), len(names)-maxNameCount)
}

// newFeatureCheckQuery completes the query for one agent. A view at feature version 1 lacks the host's own tunnel IP.
func newFeatureCheckQuery(snapshot *intent.Snapshot, hypervisor string, target uint32) *protocol.Query {
	query := &protocol.Query{Kind: protocol.Query_KIND_CHECK_FEATURE_VERSION, FeatureVersion: target, ActiveFeatureVersion: snapshot.GetFeatureVersion()}
	if registered, exists := snapshot.FindResource(intent.KindHypervisor, hypervisor).(*intent.Hypervisor); exists {
		query.TunnelIp = uint32(registered.TunnelIP)
	}
	return query
}

// hostCheckCache serves status, which must answer with low latency and may be polled. A raise never uses it.
type hostCheckCache struct {
	mutex sync.Mutex
	// finished is closed when the running check ends. It is nil if none runs.
	finished chan struct{}
	last     *hostCheck
	// last is refreshed from refreshAt on, and is still shown until expiresAt.
	refreshAt, expiresAt time.Time
}

// getCheck returns a recent result of check, or nil if there is none within peers.ReportTimeout.
func (c *hostCheckCache) getCheck(check func() hostCheck) *hostCheck {
	if finished := c.refreshIfDue(check); finished != nil {
		wait.IsClosedWithin(finished, peers.ReportTimeout)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if time.Now().After(c.expiresAt) {
		return nil
	}
	return c.last
}

// refreshIfDue returns the channel of the running check, or nil.
func (c *hostCheckCache) refreshIfDue(check func() hostCheck) <-chan struct{} {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.finished != nil || time.Now().Before(c.refreshAt) {
		return c.finished
	}
	c.finished = make(chan struct{})
	go func() {
		startedAt := time.Now()
		result := check()
		reuseTime := min(hostCheckReuseFactor*time.Since(startedAt), queryTimeout)
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.last, c.refreshAt = &result, time.Now().Add(reuseTime)
		c.expiresAt = c.refreshAt.Add(max(reuseTime, peers.ReportTimeout))
		close(c.finished)
		c.finished = nil
	}()
	return c.finished
}
