package controller

import (
	"context"
	"fmt"
	"slices"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	"github.com/nalora-cloud/holdfast/internal/controller/apiserver"
	"github.com/nalora-cloud/holdfast/internal/controller/peerapi"
	"github.com/nalora-cloud/holdfast/internal/controller/peers"
	"github.com/nalora-cloud/holdfast/internal/protocol"
	"github.com/nalora-cloud/holdfast/internal/session"
)

const (
	// maxConcurrentQueries paces a fleet-wide query, which makes each agent read its whole table. At a
	// second per table, a master's 800 agents take 25 s, and an adoption twice that, within the command's timeout.
	maxConcurrentQueries = 32
	// maxConcurrentHostChecks replaces it for KIND_CHECK_FEATURE_VERSION, which reads no table.
	maxConcurrentHostChecks = 64
	// minVersionTimeout bounds the wait for QuerySwitchesRequest.min_version.
	minVersionTimeout = 2 * time.Second
	// queryTimeout bounds one agent's answer.
	queryTimeout = 30 * time.Second
)

// peerService implements holdfast.peerapi.v1.PeerService.
type peerService struct{ *controller }

func (s peerService) GetReport(ctx context.Context, call *connect.Request[peerapi.GetReportRequest]) (*connect.Response[peerapi.Report], error) {
	if name := call.Msg.RelayTo; name != "" {
		report, err := peers.ForwardCall(ctx, s.peers, name, &peerapi.GetReportRequest{}, peers.Client.GetReport)
		if err != nil {
			return nil, err
		}
		return connect.NewResponse(report), nil
	}
	if start := call.Msg.StoppingProcessStart; start != 0 {
		s.history.RecordPlannedStop(time.Now(), apiserver.GetCaller(ctx).Name, time.Unix(0, start))
	}
	sessionServer := s.sessionServer.GetStatistics()
	report := &peerapi.Report{
		Status:              s.getLocalStatus(),
		SwitchWrites:        sessionServer.SwitchWrites,
		TransactionCount:    s.machine.GetStatistics().TransactionCount,
		ApplyLatencyCounts:  s.metrics.GetApplyLatencyCounts(),
		UnreachableVoters:   s.node.ListUnreachableVoters(),
		Refusals:            s.describeRefusals(),
		SilentSeeds:         s.node.ListSilentSeeds(),
		State:               s.answerStateQuery(call.Msg.State),
		DifferingStateFiles: *s.states.keptFiles.Load(),
	}
	if sessionServer.Sessions > 0 {
		report.BacklogAgeMs = new(uint32(s.sessionServer.GetBacklogAge().Milliseconds()))
	}
	if call.Msg.IncludeAgents {
		listSessions := s.sessionServer.ListSessions
		// On a stale replica, every switch is stale.
		if call.Msg.SwitchStates != nil && s.node.GetReplicaLag().Staleness < staleAfter-returnReportTimeout {
			listSessions = s.switches.publisher.ListIrregular
		}
		sessions := s.listRefreshedSessions(ctx, listSessions)
		report.Agents, report.ExpiringCertificates = s.listLocalAgents(sessions), s.listExpiringCertificates(sessions)
	}
	if call.Msg.SwitchStates != nil {
		report.SwitchStates = s.listSwitchChanges(call.Msg.SwitchStates)
	}
	return connect.NewResponse(report), nil
}

func (s peerService) WaitForSwitches(ctx context.Context, call *connect.Request[peerapi.WaitForSwitchesRequest]) (*connect.Response[peerapi.WaitForSwitchesResponse], error) {
	if name := call.Msg.RelayTo; name != "" {
		call.Msg.RelayTo = ""
		response, err := peers.ForwardCall(ctx, s.peers, name, call.Msg, peers.Client.WaitForSwitches)
		if err != nil {
			return nil, err
		}
		response.IsRelayed = true
		return connect.NewResponse(response), nil
	}
	ctx, cancel := context.WithTimeout(ctx, time.Duration(call.Msg.TimeoutMs)*time.Millisecond)
	defer cancel()
	if call.Msg.AsksBackups {
		reached, conditions := s.sessionServer.WaitThroughBackups(ctx, call.Msg.Version, call.Msg.Hypervisors)
		return connect.NewResponse(&peerapi.WaitForSwitchesResponse{Reached: reached, Conditions: exportConditions(conditions)}), nil
	}
	reached, conditions := s.sessionServer.WaitForConditions(ctx, call.Msg.Version, call.Msg.Hypervisors)
	response := &peerapi.WaitForSwitchesResponse{Reached: reached, Conditions: exportConditions(conditions)}
	if call.Msg.IncludesEndedSessions {
		s.readLocalSwitchStates()
		response.Reached = slices.Compact(slices.Sorted(slices.Values(append(response.Reached, s.machine.Switches.FindConfirmed(call.Msg.Version, call.Msg.Hypervisors)...))))
	}
	if len(response.Reached) < len(call.Msg.Hypervisors) {
		response.Duplicates = s.sessionServer.FindDuplicates(call.Msg.Hypervisors)
	}
	return connect.NewResponse(response), nil
}

func exportConditions(conditions []session.Condition) (exported []*peerapi.SwitchCondition) {
	for _, condition := range conditions {
		exported = append(exported, &peerapi.SwitchCondition{
			Hypervisor: condition.Hypervisor, HoldReason: condition.HoldReason, SwitchError: condition.SwitchError, Health: condition.Health,
		})
	}
	return exported
}

func (s peerService) QuerySwitches(ctx context.Context, call *connect.Request[peerapi.QuerySwitchesRequest]) (*connect.Response[peerapi.QuerySwitchesResponse], error) {
	if call.Msg.Kind == protocol.Query_KIND_LIST_FLOWS && len(call.Msg.Hypervisors) > 1 {
		return nil, newError(connect.CodeResourceExhausted, "hypervisors has %d elements, but a listing allows 1", len(call.Msg.Hypervisors))
	}
	replies := make([]*protocol.Reply, len(call.Msg.Hypervisors))
	if call.Msg.MinVersion > 0 {
		waitContext, cancel := context.WithTimeout(ctx, minVersionTimeout)
		s.sessionServer.WaitForVersion(waitContext, call.Msg.MinVersion, call.Msg.Hypervisors)
		cancel()
	}
	var queries errgroup.Group
	queries.SetLimit(maxConcurrentQueries)
	newQuery := func(string) *protocol.Query {
		return &protocol.Query{Kind: call.Msg.Kind, Nonce: call.Msg.Nonce, IsPaged: call.Msg.IsPaged, Offset: call.Msg.Offset}
	}
	if call.Msg.Kind == protocol.Query_KIND_CHECK_FEATURE_VERSION {
		snapshot, err := s.readHypervisorSnapshot(ctx)
		if err != nil {
			return nil, err
		}
		queries.SetLimit(maxConcurrentHostChecks)
		newQuery = func(hypervisor string) *protocol.Query {
			return newFeatureCheckQuery(snapshot, hypervisor, call.Msg.FeatureVersion)
		}
	}
	for position, hypervisor := range call.Msg.Hypervisors {
		queries.Go(func() error {
			queryContext, cancel := context.WithTimeout(ctx, queryTimeout)
			defer cancel()
			reply, err := s.sessionServer.Query(queryContext, hypervisor, newQuery(hypervisor))
			if err != nil {
				reply = &protocol.Reply{Error: fmt.Sprintf("master %s: %v", s.config.Name, err)}
			} else if reply.Error == "" && reply.HoldReason == "" && reply.Version < call.Msg.MinVersion {
				reply.Error = fmt.Sprintf("the switch has version %d, expected at least %d", reply.Version, call.Msg.MinVersion)
			}
			replies[position] = reply
			return ctx.Err()
		})
	}
	if err := queries.Wait(); err != nil {
		return nil, err
	}
	return connect.NewResponse(&peerapi.QuerySwitchesResponse{Replies: replies}), nil
}
