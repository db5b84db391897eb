package controller

import (
	"bufio"
	"context"
	"crypto/rand"
	"log/slog"
	"slices"
	"time"

	"connectrpc.com/connect"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	api "github.com/nalora-cloud/holdfast/api/holdfast/v1/holdfastv1connect"
	"github.com/nalora-cloud/holdfast/internal/consensus"
	"github.com/nalora-cloud/holdfast/internal/consensus/health"
	"github.com/nalora-cloud/holdfast/internal/controller/apiserver"
	"github.com/nalora-cloud/holdfast/internal/controller/backup"
	"github.com/nalora-cloud/holdfast/internal/controller/peers"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/pki"
	"github.com/nalora-cloud/holdfast/internal/wait"
)

const (
	drainPollInterval = 50 * time.Millisecond
	// drainConfirmationCount is the number of consecutive polls after which a missing report counts as proof, and not as a stall.
	drainConfirmationCount = 3
	backupChunkBytes       = 256 << 10
)

func (c *controller) commitSettings(ctx context.Context, change *intent.SettingsChange) (uint64, error) {
	change.RequestId, change.IssuedAt = rand.Text(), c.writes.NewIssuedAt()
	return c.writes.CommitCommand(ctx, intent.NewSettingsCommand(change), change.RequestId)
}

// changeController commits change, unless it would leave the agents without any master.
func (s clusterService) changeController(ctx context.Context, change *intent.ControllerChange) (uint64, error) {
	snapshot, err := s.readHypervisorSnapshot(ctx)
	if err != nil {
		return 0, err
	}
	members := s.node.GetStatus().Members
	if _, found := peers.FindMember(members, change.Name); !found {
		return 0, newError(connect.CodeNotFound, "controller %q is not a member", change.Name)
	}
	if change.GetDrained() || change.Weight != nil && *change.Weight == 0 {
		if !slices.ContainsFunc(members, func(other consensus.Member) bool {
			return other.Name != change.Name && getEffectiveWeight(snapshot.GetSettings(), other.Name) > 0
		}) {
			return 0, newError(connect.CodeFailedPrecondition, "no controller other than %q accepts agents: each is drained or has weight 0", change.Name)
		}
	}
	return s.commitSettings(ctx, &intent.SettingsChange{Controllers: []*intent.ControllerChange{change}})
}

func (s clusterService) SetWeight(ctx context.Context, call *connect.Request[holdfastv1.SetWeightRequest]) (*connect.Response[holdfastv1.SetWeightResponse], error) {
	version, err := s.changeController(ctx, &intent.ControllerChange{Name: call.Msg.Controller, Weight: &call.Msg.Weight})
	s.auditCall(ctx, "SetWeight", err, slog.String("controller", call.Msg.Controller), slog.Uint64("weight", uint64(call.Msg.Weight)))
	if err != nil {
		return nil, err
	}
	return connect.NewResponse(&holdfastv1.SetWeightResponse{Version: version}), nil
}

func (s clusterService) Drain(ctx context.Context, call *connect.Request[holdfastv1.DrainRequest]) (*connect.Response[holdfastv1.DrainResponse], error) {
	name, drained := call.Msg.Controller, !call.Msg.Undo
	version, err := s.changeController(ctx, &intent.ControllerChange{Name: name, Drained: &drained})
	s.auditCall(ctx, "Drain", err, slog.String("controller", name), slog.Bool("undo", call.Msg.Undo))
	if err == nil && drained {
		err = s.waitUntilDrained(ctx, name, version)
	}
	if err != nil {
		return nil, err
	}
	return connect.NewResponse(&holdfastv1.DrainResponse{Version: version}), nil
}

// waitUntilDrained returns when the controller called name has applied version
// and has neither agents nor a leadership that it could give away. A controller
// that is down has lost both, once the others have a leader.
func (s clusterService) waitUntilDrained(ctx context.Context, name string, version uint64) error {
	for drainedCount := 0; ; {
		local, settings := s.node.GetStatus(), s.machine.GetSettings()
		if !settings.GetController(name).Drained {
			return newError(connect.CodeAborted, "the drain of controller %q was undone", name)
		}
		var target *holdfastv1.LocalStatus
		hasSuccessor := false
		suspects, _ := s.node.GetSuspects()
		for _, result := range s.peers.GatherReports(ctx, false) {
			if status := result.Report.GetStatus(); result.Member.Name == name {
				target = status
			} else if result.Member.Voter && status.GetReady() && !status.Draining {
				suspect, isSuspected := health.FindSuspect(suspects, result.Member.Name)
				hasSuccessor = hasSuccessor || !isSuspected || suspect.IsRecovering
			}
		}
		if target == nil { // Only the link to it may be down.
			target = s.peers.GetStatusThroughLeader(ctx, name)
		}
		isAbsent := !target.GetCurrent() && !isConnected(local, name)
		hasApplied := target != nil && (target.AppliedIndex >= version || !target.Current)
		if (hasApplied || isAbsent) && target.GetSessionCount() == 0 && local.Leader != "" && (local.Leader != name || !hasSuccessor) {
			if drainedCount++; target.GetCurrent() && local.Leader != name || drainedCount == drainConfirmationCount {
				return nil
			}
		} else {
			drainedCount = 0
		}
		if err := wait.Sleep(ctx, drainPollInterval); err != nil {
			return err
		}
	}
}

func isConnected(status consensus.Status, name string) bool {
	return name == status.Name || slices.ContainsFunc(status.Peers, func(peer consensus.PeerStatus) bool {
		return peer.Name == name && peer.Connected && peer.Silence < peers.ReportTimeout
	})
}

func (s clusterService) Revoke(ctx context.Context, call *connect.Request[holdfastv1.RevokeRequest]) (*connect.Response[holdfastv1.RevokeResponse], error) {
	identity, err := pki.ParseIdentity(call.Msg.Role + "/" + call.Msg.Name)
	if err != nil {
		return nil, connect.NewError(connect.CodeInvalidArgument, err)
	}
	change := &intent.SettingsChange{ReinstateIdentities: []string{identity.String()}}
	response, err := s.describeIdentity(ctx, identity)
	if err == nil && !call.Msg.Undo {
		change, err = &intent.SettingsChange{RevokeIdentities: []string{identity.String()}}, s.checkRevocable(ctx, identity)
	}
	if err == nil {
		response.Version, err = s.commitSettings(ctx, change)
	}
	enforcedAt := time.Now().Add(s.writes.GetRevocationDelay())
	s.auditCall(ctx, "Revoke", err, slog.String("identity", identity.String()), slog.Bool("undo", call.Msg.Undo))
	if err != nil {
		return nil, err
	}
	s.findCaller(ctx, identity, response)
	if !call.Msg.Undo {
		time.Sleep(time.Until(enforcedAt))
	}
	return connect.NewResponse(response), nil
}

// checkRevocable keeps an administrator from losing access, and a member from
// being cut off while the quorum still counts it.
func (s clusterService) checkRevocable(ctx context.Context, identity pki.Identity) error {
	if identity == apiserver.GetCaller(ctx).Identity {
		return newError(connect.CodeFailedPrecondition, "identity %s is the caller's own: revoke it with another admin certificate", identity)
	}
	if err := s.waitForRead(ctx); err != nil {
		return err
	}
	if s.node.IsPeer(identity.Name) && identity.Role == pki.RoleController {
		return newError(connect.CodeFailedPrecondition, "controller %q is a member: remove or replace it first", identity.Name)
	}
	return nil
}

func (s clusterService) Backup(ctx context.Context, _ *connect.Request[holdfastv1.BackupRequest], stream *connect.ServerStream[holdfastv1.BackupChunk]) (err error) {
	var version uint64
	defer func() {
		s.auditCall(ctx, "Backup", err, slog.Uint64("version", version))
		s.metrics.CountCall(api.ClusterServiceBackupProcedure, apiserver.GetOutcome(err))
	}()
	if err := s.waitForRead(ctx); err != nil {
		return err
	}
	leave, err := s.limits.backupGate.Enter(ctx, 1)
	if err != nil {
		return err
	}
	defer leave()
	snapshot, release := s.machine.ShareSnapshot()
	defer release()
	version = snapshot.GetVersion()
	state := snapshot.Fork()
	state.ResetIncarnation()
	output := bufio.NewWriterSize(chunkWriter{stream, version}, backupChunkBytes)
	header := backup.Header{ClusterID: s.node.GetClusterID(), Version: version, CreatedAt: time.Now().UTC()}
	if err := backup.Write(output, header, state.Snapshot()); err != nil {
		return err
	}
	return output.Flush()
}

// chunkWriter sends each write as one BackupChunk.
type chunkWriter struct {
	stream  *connect.ServerStream[holdfastv1.BackupChunk]
	version uint64
}

func (w chunkWriter) Write(data []byte) (int, error) {
	if err := w.stream.Send(&holdfastv1.BackupChunk{Data: data, Version: w.version}); err != nil {
		return 0, err
	}
	return len(data), nil
}
