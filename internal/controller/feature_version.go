package controller

import (
	"context"
	"fmt"
	"log/slog"
	"strings"
	"time"

	"connectrpc.com/connect"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/controller/peers"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/wait"
)

// handoverAllowance is the time within which an agent that is changing its master appears at the next one.
const handoverAllowance = time.Second

func (s clusterService) RaiseFeatureVersion(ctx context.Context, call *connect.Request[holdfastv1.RaiseFeatureVersionRequest]) (*connect.Response[holdfastv1.RaiseFeatureVersionResponse], error) {
	response, err := s.raiseFeatureVersion(ctx, call.Msg)
	s.auditCall(ctx, "RaiseFeatureVersion", err, slog.Uint64("feature_version", uint64(call.Msg.FeatureVersion)),
		slog.Bool("dry_run", call.Msg.DryRun), slog.Bool("allow_unchecked", call.Msg.AllowUnchecked))
	if err != nil {
		return nil, err
	}
	return connect.NewResponse(response), nil
}

func (c *controller) raiseFeatureVersion(ctx context.Context, request *holdfastv1.RaiseFeatureVersionRequest) (*holdfastv1.RaiseFeatureVersionResponse, error) {
	target := request.FeatureVersion
	if target == 0 {
		return nil, newError(connect.CodeInvalidArgument, "feature_version is required")
	}
	// The read barrier also makes the list of members current.
	if err := c.waitForRead(ctx); err != nil {
		return nil, err
	}
	snapshot := c.machine.GetHypervisorSnapshot()
	response := &holdfastv1.RaiseFeatureVersionResponse{PreviousFeatureVersion: snapshot.GetFeatureVersion()}
	if target < response.PreviousFeatureVersion {
		return nil, newError(connect.CodeFailedPrecondition, "feature version %d is below the active feature version %d, which cannot be lowered", target, response.PreviousFeatureVersion)
	}
	if target == response.PreviousFeatureVersion {
		if !request.DryRun {
			response.Version = snapshot.GetVersion()
		}
		return response, nil
	}
	agents, err := c.checkFeatureSupport(ctx, target)
	// An agent has no session during a handover, so one check could miss it. It is stale until its first report after an adoption.
	if first := summarizeAgents(agents, maxListedAgents); err == nil && first.UnconnectedCount+first.StaleCount > 0 {
		if err = wait.Sleep(ctx, handoverAllowance); err == nil {
			agents, err = c.checkFeatureSupport(ctx, target)
		}
	}
	if err != nil {
		return nil, err
	}
	check := c.checkHosts(ctx, target, agents)
	if blockers := check.listBlockers(target, request.AllowUnchecked); len(blockers) > 0 {
		return nil, newRaiseRefusal(target, blockers)
	}
	summary := summarizeAgents(agents, maxListedAgents)
	response.UnconnectedCount, response.Unconnected = summary.UnconnectedCount, summary.Unconnected
	if !request.DryRun {
		response.Version, err = c.commitSettings(ctx, &intent.SettingsChange{FeatureVersion: target})
	}
	return response, err
}

// checkFeatureSupport fails unless every member, this one included, and every
// connected agent supports target. A member that lacks it would stop at the entry.
func (c *controller) checkFeatureSupport(ctx context.Context, target uint32) ([]*holdfastv1.AgentStatus, error) {
	reports := c.peers.GatherReports(ctx, true)
	agents := mergeAgents(reports, c.machine.GetHypervisorSnapshot())
	blockers := listFeatureBlockers(target, reports, agents)
	// A controller that was just removed is not among the reports.
	if len(blockers) == 0 && target > intent.SupportedFeatureVersion {
		blockers = []string{fmt.Sprintf("controller %s supports up to %d", c.config.Name, intent.SupportedFeatureVersion)}
	}
	if len(blockers) > 0 {
		return nil, newRaiseRefusal(target, blockers)
	}
	return agents, nil
}

func newRaiseRefusal(target uint32, blockers []string) error {
	return newError(connect.CodeFailedPrecondition, "cannot raise the feature version to %d: %s", target, strings.Join(blockers, "; "))
}

// listFeatureBlockers names the members and connected agents that are not known to support target.
func listFeatureBlockers(target uint32, reports []peers.MemberReport, agents []*holdfastv1.AgentStatus) (blockers []string) {
	for _, result := range reports {
		switch status := result.Report.GetStatus(); {
		case status == nil:
			blockers = append(blockers, fmt.Sprintf("controller %s does not answer", result.Member.Name))
		case status.SupportedFeatureVersion < target:
			blockers = append(blockers, fmt.Sprintf("controller %s supports up to %d", result.Member.Name, status.SupportedFeatureVersion))
		}
	}
	var names []string
	for _, agent := range agents {
		// A master of the first release reports no version for its agents, and is a blocker itself.
		if agent.SupportedFeatureVersion != 0 && agent.SupportedFeatureVersion < target {
			names = append(names, agent.Hypervisor)
		}
	}
	if len(names) > 0 {
		blockers = append(blockers, fmt.Sprintf("the agents of these hypervisors do not support %d: %s", target, joinBlockerNames(names)))
	}
	return blockers
}

// describeFeatureVersions adds to status the supported feature version and what prevents a raise to it.
func (c *controller) describeFeatureVersions(status *holdfastv1.GetStatusResponse, reports []peers.MemberReport, agents []*holdfastv1.AgentStatus) {
	status.SupportedFeatureVersion = intent.SupportedFeatureVersion
	for _, result := range reports {
		status.SupportedFeatureVersion = max(status.SupportedFeatureVersion, result.Report.GetStatus().GetSupportedFeatureVersion())
	}
	target := status.SupportedFeatureVersion
	if target <= status.FeatureVersion {
		return
	}
	status.FeatureVersionBlockers = listFeatureBlockers(target, reports, agents)
	if len(status.FeatureVersionBlockers) > 0 {
		return
	}
	// Every member supports target, so it is this release's, and the same in each call.
	check := c.hostChecks.getCheck(func() hostCheck {
		ctx, cancel := context.WithTimeout(context.Background(), queryTimeout)
		defer cancel()
		return c.checkHosts(ctx, target, agents)
	})
	if check == nil {
		status.FeatureVersionBlockers = []string{"the agents are still checking their hosts; `holdfast feature-version raise --dry-run` waits for them"}
	} else {
		status.FeatureVersionBlockers = check.listBlockers(target, false)
	}
}

// listOutdatedAgents describes the agents that this controller has recently
// refused. They have epoch 0, so a session at any controller takes precedence.
func (c *controller) listOutdatedAgents() (agents []*holdfastv1.AgentStatus) {
	for _, agent := range c.sessionServer.ListOutdatedAgents() {
		agents = append(agents, &holdfastv1.AgentStatus{
			Hypervisor: agent.Hypervisor, State: agentOutdated, RemoteAddress: agent.Address,
			BuildVersion: agent.Release.BuildVersion, SupportedFeatureVersion: agent.Release.FeatureVersion,
		})
	}
	return agents
}
