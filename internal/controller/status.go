package controller

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/timestamppb"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/buildinfo"
	"github.com/nalora-cloud/holdfast/internal/consensus"
	"github.com/nalora-cloud/holdfast/internal/controller/apiserver"
	"github.com/nalora-cloud/holdfast/internal/controller/peers"
	"github.com/nalora-cloud/holdfast/internal/intent"
)

// maxListedAgents bounds each list of an AgentSummary.
const maxListedAgents = 100

// clusterService implements holdfast.v1.ClusterService.
type clusterService struct{ *controller }

func (s clusterService) GetLocalStatus(context.Context, *connect.Request[holdfastv1.GetLocalStatusRequest]) (*connect.Response[holdfastv1.LocalStatus], error) {
	return connect.NewResponse(s.getLocalStatus()), nil
}

func (s clusterService) GetStatus(ctx context.Context, _ *connect.Request[holdfastv1.GetStatusRequest]) (*connect.Response[holdfastv1.GetStatusResponse], error) {
	if err := s.checkCallerBeforeCatchUp(ctx); err != nil {
		return nil, err
	}
	status := s.sharedStatus.getResult(func(ctx context.Context) *holdfastv1.GetStatusResponse {
		return s.getClusterStatus(ctx, maxListedAgents)
	})
	// A status from another member has the revocations that this controller does not replicate.
	if caller := apiserver.GetCaller(ctx).Text; slices.Contains(status.RevokedIdentities, caller) {
		return nil, apiserver.NewRevocationError(caller)
	}
	return connect.NewResponse(status), nil
}

func (c *controller) getLocalStatus() *holdfastv1.LocalStatus {
	node, replicaLag := c.node.GetStatus(), c.node.GetReplicaLag()
	status := &holdfastv1.LocalStatus{
		Name: c.config.Name, ClusterId: node.ClusterID, Origin: node.Origin, Role: getRole(node), Leader: node.Leader, Term: node.Term,
		CommitIndex: node.CommitIndex, AppliedIndex: node.AppliedIndex,
		Current:      replicaLag.CurrentFor > 0,
		StalenessMs:  convertToMilliseconds(min(replicaLag.Staleness, time.Since(c.startedAt))),
		CurrentForMs: convertToMilliseconds(replicaLag.CurrentFor),
		SessionCount: uint32(c.sessionServer.GetSessionCount()),
		Ready:        c.checkReady(node) == nil,
		Draining:     c.stopping.Load() || c.machine.GetSettings().GetController(c.config.Name).Drained,
		BuildVersion: buildinfo.GetVersion(), StartedAt: timestamppb.New(c.startedAt),
		Members: exportMembers(node.Members, c.machine.GetSettings()), SupportedFeatureVersion: intent.SupportedFeatureVersion,
		Suspects: c.exportSuspects(),
	}
	if names := c.membersInOtherCluster.Load(); names != nil {
		status.MembersInOtherCluster = *names
	}
	if node.State != consensus.StateProven {
		status.RecoveryState = string(node.State)
		if node.Detail != "" {
			status.RecoveryState += ": " + node.Detail
		}
	} else if difference := c.machine.Checker.CheckState(); difference != nil {
		status.RecoveryState = "stopped: " + difference.Error()
	}
	return status
}

func convertToMilliseconds(duration time.Duration) float64 {
	return float64(duration.Microseconds()) / 1000
}

func getRole(node consensus.Status) string {
	member, _ := peers.FindMember(node.Members, node.Name)
	switch {
	case node.State != consensus.StateProven:
		return "recovering"
	case node.Leader == node.Name:
		return "leader"
	case member.Voter:
		return "follower"
	}
	return "non-voter"
}

func exportMembers(members []consensus.Member, settings *intent.Settings) []*holdfastv1.Member {
	exported := make([]*holdfastv1.Member, len(members))
	for position, member := range members {
		exported[position] = exportMember(member, settings)
	}
	return exported
}

func exportMember(member consensus.Member, settings *intent.Settings) *holdfastv1.Member {
	return &holdfastv1.Member{
		Name: member.Name, Id: member.ID, Voter: member.Voter, Zone: settings.GetController(member.Name).Zone,
		PeerAddress: member.PeerAddress, ApiAddress: member.APIAddress, AgentAddress: member.AgentAddress,
	}
}

// getClusterStatus needs no quorum: it reads the local replica and the members' own reports.
func (c *controller) getClusterStatus(ctx context.Context, maxListedCount int) *holdfastv1.GetStatusResponse {
	if status := c.requestMemberStatus(ctx); status != nil {
		return status
	}
	// The log position is read first, so that entries committed during the call do not count as lag.
	local := c.getLocalStatus()
	reports, summary := c.gatherAgentSummary(ctx, maxListedCount)
	var agents []*holdfastv1.AgentStatus
	if summary == nil {
		reports = c.peers.GatherReportsForListing(ctx)
		snapshot := c.machine.GetHypervisorSnapshot()
		agents = mergeAgents(reports, snapshot)
		summary = summarizeAgents(markMaintenance(agents, snapshot.GetSettings()), maxListedCount)
	}
	status := summarizeControllers(local, reports, c.machine.GetSettings())
	c.describeFeatureVersions(status, reports, agents)
	status.Agents = summary
	status.Warnings = append(listWarnings(local, status), listSeedWarnings(reports)...)
	c.describeMembership(status, reports)
	status.Warnings = append(status.Warnings, listRefusalWarnings(reports)...)
	status.Warnings = append(status.Warnings, listKeptStateWarnings(reports)...)
	addExpiringCertificates(status, reports, maxListedCount)
	return status
}

func summarizeControllers(local *holdfastv1.LocalStatus, reports []peers.MemberReport, settings *intent.Settings) *holdfastv1.GetStatusResponse {
	status := &holdfastv1.GetStatusResponse{
		ClusterId: local.ClusterId, ReportedBy: local.Name, Term: local.Term,
		RevokedIdentities: settings.RevokedIdentities, FeatureVersion: settings.FeatureVersion,
	}
	// The committed log is that of the reporting controller if it is current, because the others answer later.
	commitIndex := local.CommitIndex
	for _, result := range reports {
		member, own := settings.GetController(result.Member.Name), result.Report.GetStatus()
		controller := &holdfastv1.ControllerStatus{Member: exportMember(result.Member, settings), Status: own, Weight: member.Weight, Drained: member.Drained}
		if result.Err != nil {
			controller.Error = result.Err.Error()
		}
		status.Controllers = append(status.Controllers, controller)
		status.ClusterId, status.Version = cmp.Or(status.ClusterId, own.GetClusterId()), max(status.Version, own.GetAppliedIndex())
		if !local.Current {
			commitIndex = max(commitIndex, own.GetCommitIndex())
		}
		if own.HasMajority() && (status.Leader == "" || own.Leader != "" && own.Term > status.Term) {
			status.HasQuorum, status.Leader, status.Term = true, own.Leader, own.Term
		}
	}
	markSuspects(status.Controllers)
	health := newMemberHealth(status.Controllers, reports)
	for _, controller := range status.Controllers {
		if controller.Status != nil {
			controller.Lag = commitIndex - min(commitIndex, controller.Status.AppliedIndex)
		}
		controller.UnsafeReason = health.explainUnsafeStop(controller)
		controller.SafeToStop = controller.UnsafeReason == ""
	}
	return status
}

// mergeAgents returns every registered or connected hypervisor, sorted.
func mergeAgents(reports []peers.MemberReport, snapshot *intent.Snapshot) []*holdfastv1.AgentStatus {
	agents := selectLatestAgents(reports)
	for _, hypervisor := range listHypervisors(snapshot) {
		if agents[hypervisor] == nil {
			agents[hypervisor] = &holdfastv1.AgentStatus{Hypervisor: hypervisor, State: agentUnconnected}
		}
		agents[hypervisor].Registered = true
	}
	return sortAgents(agents)
}

// markMaintenance returns agents. A decision that needs every hypervisor, such as a raise, must not use it.
func markMaintenance(agents []*holdfastv1.AgentStatus, settings *intent.Settings) []*holdfastv1.AgentStatus {
	for _, agent := range agents {
		agent.InMaintenance = settings.IsInMaintenance(agent.Hypervisor)
	}
	return agents
}

func summarizeAgents(agents []*holdfastv1.AgentStatus, maxListedCount int) *holdfastv1.AgentSummary {
	summary := &holdfastv1.AgentSummary{}
	for _, agent := range agents {
		addIf := func(condition bool, count *uint32, names *[]string) {
			if condition {
				*count++
				if len(*names) < maxListedCount {
					*names = append(*names, agent.Hypervisor)
				}
			}
		}
		if agent.Registered {
			summary.RegisteredCount++
		}
		if agent.State != agentUnconnected && agent.State != agentOutdated {
			summary.ConnectedCount++
		}
		addIf(agent.InMaintenance, &summary.MaintenanceCount, &summary.Maintenance)
		if agent.InMaintenance {
			continue
		}
		addIf(agent.State == agentStale, &summary.StaleCount, &summary.Stale)
		addIf(len(agent.Problems) > 0, &summary.DegradedCount, &summary.Degraded)
		addIf(agent.State == agentHeld, &summary.HeldCount, &summary.Held)
		addIf(agent.State == agentUnconnected, &summary.UnconnectedCount, &summary.Unconnected)
		addIf(agent.State == agentOutdated, &summary.OutdatedCount, &summary.Outdated)
		addIf(agent.Duplicate, &summary.DuplicateCount, &summary.Duplicates)
		addIf(!agent.Registered, &summary.UnregisteredCount, &summary.Unregistered)
	}
	return summary
}

func listWarnings(local *holdfastv1.LocalStatus, status *holdfastv1.GetStatusResponse) (warnings []string) {
	warnIf := func(condition bool, format string, arguments ...any) {
		if condition {
			warnings = append(warnings, fmt.Sprintf(format, arguments...))
		}
	}
	warnIf(!status.HasQuorum, "No quorum: writes are refused, and switches keep their tables.")
	warnIf(len(status.Controllers) == 0, "%s does not know the members yet (%s).", local.Name, local.RecoveryState)
	drainedCount := 0
	for _, controller := range status.Controllers {
		if controller.Drained {
			drainedCount++
		}
		switch name, own := controller.Member.Name, controller.Status; {
		case own == nil:
			warnings = append(warnings, describeSilence(name))
		case own.RecoveryState != "":
			warnIf(true, "%s is recovering (%s).", name, own.RecoveryState)
		default:
			warnIf(status.HasQuorum && !own.HasMajority(), "%s has not been current for %.1f s.", name, own.StalenessMs/1000)
		}
	}
	warnings = append(warnings, listSuspectWarnings(status.Controllers)...)
	warnIf(drainedCount > 0 && 2*drainedCount >= len(status.Controllers), "Drained controllers, which take no agents in a failover: %d of %d.", drainedCount, len(status.Controllers))
	agents := status.Agents
	warnIf(agents.ConnectedCount+agents.RegisteredCount == 0, "No agent is connected, and no hypervisor is registered.")
	warnIf(agents.UnconnectedCount > 0, "Registered hypervisors without an agent session: %d.", agents.UnconnectedCount)
	warnIf(agents.StaleCount > 0, "Switches that may lack changes older than %s: %d.", staleAfter, agents.StaleCount)
	warnIf(agents.DegradedCount > 0, "Switches with problems, which `holdfast status --agents` lists: %d.", agents.DegradedCount)
	warnIf(agents.HeldCount > 0, "Agents that hold their tables until `holdfast adopt`: %d.", agents.HeldCount)
	warnIf(agents.OutdatedCount > 0, "Agents that lack feature version %d and receive no changes until they are upgraded: %d.", status.FeatureVersion, agents.OutdatedCount)
	warnIf(agents.DuplicateCount > 0, "Hypervisor identities in use by two agents: %d.", agents.DuplicateCount)
	return warnings
}
