package controller

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nalora-cloud/holdfast/internal/consensus"
	"github.com/nalora-cloud/holdfast/internal/controller/backup"
	"github.com/nalora-cloud/holdfast/internal/controller/peerapi"
	"github.com/nalora-cloud/holdfast/internal/controller/peers"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/platform/durable"
	"github.com/nalora-cloud/holdfast/internal/wait"
)

// This file replaces a state that differs by another member's. The log, and so the vote, stays.

const (
	keptFilePrefix, keptFileSuffix = "differing-state-", ".backup"
	replacementPollInterval        = 100 * time.Millisecond
	// replacementRetryInterval follows a failure, and replacementTimeout bounds one attempt.
	replacementRetryInterval, replacementTimeout = time.Second, 10 * time.Minute
)

// errStateReplaced ends a run of the controller. The next one loads the new checkpoint.
var errStateReplaced = errors.New("the state was replaced")

// runReplacement returns errStateReplaced, or nil when ctx ends. It replaces nothing before notBefore.
func (c *controller) runReplacement(ctx context.Context, notBefore time.Time) error {
	checker, isKept := c.machine.Checker, false
	for wait.Sleep(ctx, replacementPollInterval) == nil {
		if checker.CheckState() == nil {
			isKept = false
			continue
		}
		c.resignToServingVoter(ctx)
		source, err := "", error(nil)
		if time.Now().After(notBefore) {
			source = checker.BeginReplacement()
		}
		// A checkpoint from the leader, or a restart, could replace a sole copy before an operator has decided.
		if !isKept && (source != "" || checker.IsSoleCopy()) {
			err = c.keepState()
			isKept = err == nil
		}
		if name := checker.FindMajorityMember(); name != "" {
			err = errors.Join(err, c.searchDisputedWrite(ctx, name))
		}
		if err == nil && source != "" {
			if err = c.replaceState(ctx, source); err == nil {
				return errStateReplaced
			}
		}
		if err != nil && ctx.Err() == nil {
			c.logger.Error("cannot keep, compare or replace the state that differs", "error", err)
			_ = wait.Sleep(ctx, replacementRetryInterval) // The loop ends with ctx.
		}
	}
	return nil
}

// keepState writes the local state to the data directory, as a backup.
func (c *controller) keepState() error {
	snapshot, release := c.machine.ShareSnapshot()
	defer release()
	state, now := snapshot.Fork(), time.Now().UTC()
	state.ResetIncarnation()
	temporaryPath := filepath.Join(c.config.DataDirectory, keptFilePrefix+"unfinished")
	fileSystem := c.config.FileSystem
	file, err := fileSystem.Create(temporaryPath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	output := bufio.NewWriterSize(file, backupChunkBytes)
	err = backup.Write(output, backup.Header{ClusterID: c.node.GetClusterID(), Version: snapshot.GetVersion(), CreatedAt: now}, state.Snapshot())
	if err := errors.Join(err, output.Flush(), file.Sync(), file.Close()); err != nil {
		return errors.Join(err, fileSystem.Remove(temporaryPath))
	}
	// The name has the digest, so a file is replaced only by an equal state.
	path := filepath.Join(c.config.DataDirectory, fmt.Sprintf("%s%d-%016x%s", keptFilePrefix, snapshot.GetVersion(), state.GetDigest(), keptFileSuffix))
	if err := errors.Join(fileSystem.Rename(temporaryPath, path), durable.SyncDirectory(fileSystem, c.config.DataDirectory)); err != nil {
		return err
	}
	c.logger.Error("kept the state that differs", "path", path)
	c.listKeptFiles()
	return nil
}

// fetchState returns the checkpoint of the member called name, and its content.
func (c *controller) fetchState(ctx context.Context, name string) (payload []byte, state *intent.Snapshot, err error) {
	member, found := peers.FindMember(c.node.GetStatus().Members, name)
	if !found {
		return nil, nil, fmt.Errorf("%q is not a member", name)
	}
	stream, err := c.peers.GetStateClient(member).ReadState(ctx, connect.NewRequest(&peerapi.ReadStateRequest{}))
	if err != nil {
		return nil, nil, err
	}
	defer stream.Close()
	for stream.Receive() {
		payload = append(payload, stream.Msg().Data...)
	}
	if err := stream.Err(); err != nil {
		return nil, nil, fmt.Errorf("read the state of %s: %w", name, err)
	}
	decoded, err := intent.ReadCheckpointWithoutUsage(bytes.NewReader(payload))
	if err != nil {
		return nil, nil, fmt.Errorf("decode the state of %s: %w", name, err)
	}
	return payload, decoded.Peek(), nil
}

// searchDisputedWrite looks for a local write that the member called name lacks.
func (c *controller) searchDisputedWrite(ctx context.Context, name string) error {
	ctx, cancel := context.WithTimeout(ctx, replacementTimeout)
	defer cancel()
	_, other, err := c.fetchState(ctx, name)
	for err == nil && c.node.GetStatus().AppliedIndex < other.GetVersion() {
		err = wait.Sleep(ctx, replacementPollInterval)
	}
	if err != nil {
		return err
	}
	snapshot, release := c.machine.ShareSnapshot()
	defer release()
	description := ""
	if resource := snapshot.FindWriteMissingFrom(other); resource != nil {
		description = fmt.Sprintf("a write of %s %q at version %d", resource.GetKind(), resource.GetMetadata().ID, resource.GetMetadata().Version)
	}
	c.machine.Checker.SetDisputedWrite(description)
	return nil
}

func (c *controller) replaceState(ctx context.Context, source string) error {
	ctx, cancel := context.WithTimeout(ctx, replacementTimeout)
	defer cancel()
	payload, state, err := c.fetchState(ctx, source)
	if err != nil {
		return err
	}
	version := state.GetVersion()
	if err := c.node.ReplaceState(ctx, version, bytes.NewReader(payload)); err != nil {
		return err
	}
	c.machine.Checker.FinishReplacement()
	c.logger.Error("restarting with the state of another controller", "source", source, "version", version)
	return nil
}

// stateService implements holdfast.peerapi.v1.StateService.
type stateService struct{ *controller }

func (s stateService) ReadState(ctx context.Context, _ *connect.Request[peerapi.ReadStateRequest], stream *connect.ServerStream[peerapi.StateChunk]) error {
	if err := s.waitForRead(ctx); err != nil {
		return err
	}
	payload, release := s.machine.ExportCheckpoint()
	defer release()
	if _, err := payload.WriteTo(stateChunkWriter{stream}); err != nil {
		return err
	}
	return s.checkAvailable()
}

// stateChunkWriter sends each write as one or more StateChunk messages.
type stateChunkWriter struct {
	stream *connect.ServerStream[peerapi.StateChunk]
}

func (w stateChunkWriter) Write(data []byte) (int, error) {
	for chunk := range slices.Chunk(data, backupChunkBytes) {
		if err := w.stream.Send(&peerapi.StateChunk{Data: chunk}); err != nil {
			return 0, err
		}
	}
	return len(data), nil
}

func (s stateService) ChooseState(ctx context.Context, call *connect.Request[peerapi.ChooseStateRequest]) (*connect.Response[peerapi.ChooseStateResponse], error) {
	s.logger.Warn("an operator has chosen the state of a controller", "source", call.Msg.Source)
	s.gatherReportsWithStates(ctx, false, peers.ReportTimeout)
	if call.Msg.Source == s.config.Name {
		s.machine.Checker.ChooseOwnState()
		if err := s.syncStateRecord(); err != nil {
			return nil, fmt.Errorf("store the digest of the chosen state: %w", err)
		}
	} else {
		s.machine.Checker.ChooseStateOf(call.Msg.Source)
	}
	return connect.NewResponse(&peerapi.ChooseStateResponse{}), nil
}

// chooseState makes each running member whose state differs from that of source take it.
func (c *controller) chooseState(ctx context.Context, source string) error {
	var chosen consensus.Member
	var others []consensus.Member
	reports, _ := c.gatherReportsWithStates(ctx, false, peers.ReportTimeout)
	for _, result := range reports {
		switch {
		case result.Report.GetState() == nil:
		case result.Member.Name == source:
			chosen = result.Member
		default:
			others = append(others, result.Member)
		}
	}
	if chosen.Name == "" {
		return newError(connect.CodeFailedPrecondition, "state_of is %.80q, expected a member that answers, has a proven disk and runs a release that compares states", source)
	}
	notify := func(member consensus.Member) string {
		ctx, cancel := context.WithTimeout(ctx, resumeTimeout)
		defer cancel()
		choose := c.peers.GetStateClient(member).ChooseState
		if member.Name == c.config.Name {
			choose = stateService{c}.ChooseState
		}
		if _, err := choose(ctx, connect.NewRequest(&peerapi.ChooseStateRequest{Source: source})); err != nil {
			return fmt.Sprintf("%s: %v. ", member.Name, err)
		}
		return ""
	}
	// The source is last, or the others would outvote it again.
	if failures := strings.Join(peers.CallMembers(others, notify), "") + notify(chosen); failures != "" {
		return newError(connect.CodeUnavailable, "not every controller has received the choice: %sRepeat the command", failures)
	}
	return nil
}
