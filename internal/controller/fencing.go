package controller

import (
	"context"
	"math"
	"math/rand/v2"
	"path"
	"strconv"
	"time"

	"connectrpc.com/connect"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/consensus"
	"github.com/nalora-cloud/holdfast/internal/controller/apiserver"
	"github.com/nalora-cloud/holdfast/internal/controller/commit"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/pki"
	"github.com/nalora-cloud/holdfast/internal/wait"
)

// A maintenance call is checked and proposed under one consensus.Precondition. See journal/delayed-maintenance-call.md.

const (
	// maxFenceAdvanceDelay is the longest time from the start of an attempt after which a controller still takes a later fence by itself.
	// A longer one may have spanned a pause of the host or a partition, during which the caller has left unnoticed.
	maxFenceAdvanceDelay = time.Second
	// maxConflictBackoff bounds the random pause between attempts.
	maxConflictBackoff = 20 * time.Millisecond
)

// controllersKey is written by each call whose checks depend on the members, their weights or their drains.
const controllersKey = "controllers"

func getIdentityKey(identity string) string { return "identity/" + identity }

// listWrittenKeys returns the keys of the fence of request. It returns nil unless that is a maintenance call that changes state.
func listWrittenKeys(request any) (keys []string) {
	switch request := request.(type) {
	case *holdfastv1.AdoptRequest:
		if !request.Preview {
			return []string{"adoption"}
		}
	case *holdfastv1.SetMaintenanceRequest:
		for _, hypervisor := range request.Hypervisors {
			keys = append(keys, "maintenance/"+hypervisor)
		}
	case *holdfastv1.SetQuotaRequest:
		return []string{"quota/" + request.Name + "/" + request.GetTenant()}
	case *holdfastv1.RevokeRequest:
		keys = []string{getIdentityKey(request.Role + "/" + request.Name)}
		if request.Role == string(pki.RoleController) {
			keys = append(keys, controllersKey)
		}
	case *holdfastv1.RaiseFeatureVersionRequest:
		if !request.DryRun {
			return []string{controllersKey}
		}
	case *holdfastv1.DrainRequest, *holdfastv1.SetWeightRequest,
		*holdfastv1.AddMemberRequest, *holdfastv1.PromoteMemberRequest, *holdfastv1.RemoveMemberRequest, *holdfastv1.ReplaceMemberRequest:
		return []string{controllersKey}
	}
	return keys
}

// fenceCalls is an interceptor. After a conflict, a caller that has sent holdfastv1.FenceHeader
// repeats the call itself, which proves that it is still waiting. For any other, the controller does.
func (c *controller) fenceCalls(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		writtenKeys := listWrittenKeys(request.Any())
		if writtenKeys == nil {
			return next(ctx, request)
		}
		callerFence, err := parseFenceHeader(request.Header().Get(holdfastv1.FenceHeader))
		if err != nil {
			return nil, err
		}
		hasEffect, attempt := false, c.startAttempt()
		for deadline := time.Now().Add(commit.Timeout); ; {
			index, err := c.chooseFenceIndex(ctx, callerFence, attempt)
			if err != nil {
				c.auditCall(ctx, path.Base(request.Spec().Procedure), err)
				return nil, err
			}
			fenced, fence := consensus.WithPrecondition(ctx, index, writtenKeys, []string{getIdentityKey(apiserver.GetCaller(ctx).Text)})
			response, err := next(fenced, request)
			if err == nil && !fence.IsAdvanced() {
				err = c.commitFence(fenced) // A call that has found nothing to change must exclude earlier ones too.
			}
			if err == nil {
				return response, nil
			}
			hasEffect = hasEffect || fence.IsAdvanced() // The handlers with several proposals continue where they ended.
			previous := attempt
			attempt = c.startAttempt() // Before the check, so that a pause after it counts towards the next attempt.
			isRepeatable := callerFence == noCallerFence && previous.isRecent() && time.Now().Before(deadline)
			if apiserver.GetOutcome(err) == apiserver.ReasonConflict && isRepeatable && wait.Sleep(ctx, rand.N(maxConflictBackoff)) == nil {
				continue
			}
			if hasEffect && holdfastv1.FindRefusal(err) != nil {
				return nil, newError(connect.CodeUnavailable, "the call has taken effect in part; repeat it: %v", err)
			}
			return nil, err
		}
	}
}

// noCallerFence stands for an absent holdfastv1.FenceHeader.
const noCallerFence = math.MaxUint64

func parseFenceHeader(value string) (uint64, error) {
	if value == "" {
		return noCallerFence, nil
	}
	index, err := strconv.ParseUint(value, 10, 63)
	if err != nil {
		return 0, newError(connect.CodeInvalidArgument, "header %s is %q, expected a commit_index", holdfastv1.FenceHeader, value)
	}
	return index, nil
}

// fencedAttempt is the start of one attempt of a call.
type fencedAttempt struct {
	// appliedIndex is that of the local replica at startedAt, or 0 if reading it was delayed.
	appliedIndex uint64
	startedAt    time.Time
}

func (c *controller) startAttempt() fencedAttempt {
	attempt := fencedAttempt{startedAt: time.Now()}
	if index := c.machine.GetHypervisorSnapshot().GetVersion(); attempt.isRecent() {
		attempt.appliedIndex = index
	}
	return attempt
}

func (a fencedAttempt) isRecent() bool { return time.Since(a.startedAt) < maxFenceAdvanceDelay }

// chooseFenceIndex returns the fence of attempt. The current index can include calls that were made after this one,
// so it is the fence only if the caller still waits after it was read.
func (c *controller) chooseFenceIndex(ctx context.Context, callerFence uint64, attempt fencedAttempt) (uint64, error) {
	index, err := c.readFenceIndex(ctx)
	if err != nil || callerFence != noCallerFence {
		return min(callerFence, index), err
	}
	if !attempt.isRecent() {
		index = min(index, attempt.appliedIndex)
	}
	ctx, cancel := context.WithTimeout(ctx, commit.Timeout)
	defer cancel()
	if err := apiserver.CheckCancellation(ctx); err != nil {
		return 0, apiserver.ConvertError(err)
	}
	return index, nil
}

// readFenceIndex returns a current log index at which the caller of ctx is not revoked.
func (c *controller) readFenceIndex(ctx context.Context) (uint64, error) {
	snapshot, err := c.readHypervisorSnapshot(ctx)
	if err != nil {
		return 0, err
	}
	if caller := apiserver.GetCaller(ctx).Text; snapshot.GetSettings().IsRevoked(caller) {
		return 0, apiserver.NewRevocationError(caller)
	}
	return snapshot.GetVersion(), nil
}

// commitFence commits a change without an effect under the fence of ctx.
func (c *controller) commitFence(ctx context.Context) error {
	_, err := c.commitSettings(ctx, &intent.SettingsChange{})
	return err
}
