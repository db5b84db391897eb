package controller

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/controller/peers"
)

// resumeTimeout covers a recovery and an election.
const resumeTimeout = 4 * time.Second

// Resume is served before the replica has caught up, because nothing else can make it do so.
func (s clusterService) Resume(ctx context.Context, call *connect.Request[holdfastv1.ResumeRequest]) (*connect.Response[holdfastv1.ResumeResponse], error) {
	err := s.resume(ctx, call.Msg)
	s.auditCall(ctx, "Resume", err, slog.String("state_of", call.Msg.StateOf))
	if err != nil {
		return nil, err
	}
	leader, _ := s.node.GetLeader()
	return connect.NewResponse(&holdfastv1.ResumeResponse{Leader: leader.Name}), nil
}

func (s clusterService) resume(ctx context.Context, request *holdfastv1.ResumeRequest) error {
	if err := s.checkCallerBeforeCatchUp(ctx); err != nil {
		return err
	}
	if request.DisksNotRestored == (request.StateOf != "") {
		return newError(connect.CodeInvalidArgument, "disks_not_restored must be true, or else state_of must be set")
	}
	if request.StateOf != "" {
		return s.chooseState(ctx, request.StateOf)
	}
	resumeContext, cancel := context.WithTimeout(ctx, resumeTimeout)
	defer cancel()
	err := s.node.Resume(resumeContext)
	// With a leader, this replica is only still replaying its log.
	if _, hasLeader := s.node.GetLeader(); err == nil || hasLeader {
		return nil
	}
	return newError(connect.CodeUnavailable, "the cluster did not resume: %s", strings.Join(s.getClusterStatus(ctx, 0).Warnings, " "))
}

// listSeedWarnings names the addresses for which a recovery after a power cut would wait without an answer.
func listSeedWarnings(reports []peers.MemberReport) (warnings []string) {
	namesBySeed := map[string][]string{}
	for _, result := range reports {
		for _, seed := range result.Report.GetSilentSeeds() {
			namesBySeed[seed] = append(namesBySeed[seed], result.Member.Name)
		}
	}
	for _, seed := range slices.Sorted(maps.Keys(namesBySeed)) {
		warnings = append(warnings, fmt.Sprintf("The peer address %s is no member's and does not answer, so a recovery after a power cut may wait for it. "+
			"Delete it from `peers` on %s, and restart each in turn.", seed, strings.Join(namesBySeed[seed], ", ")))
	}
	return warnings
}
