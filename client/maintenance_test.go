package client_test

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/client"
	"github.com/nalora-cloud/holdfast/internal/testbed/virtualtime"
	"github.com/nalora-cloud/holdfast/internal/wait"
)

// Revoke follows the controller's applyBehavior.
func (c *fakeController) Revoke(ctx context.Context, request *connect.Request[holdfastv1.RevokeRequest]) (*connect.Response[holdfastv1.RevokeResponse], error) {
	if request.Header().Get("Holdfast-Fence") == "" {
		return nil, connect.NewError(connect.CodeInvalidArgument, errors.New("the request has no fence"))
	}
	if err := (*c.behavior.Load())(ctx); err != nil {
		return nil, err
	}
	return connect.NewResponse(&holdfastv1.RevokeResponse{Version: 7}), nil
}

func TestMaintenanceCallIsRepeatedOnlyAfterARefusal(t *testing.T) {
	if virtualtime.Delegate(t) {
		return
	}
	newRefusal := func(refused *holdfastv1.Refused) error {
		refusal := connect.NewError(connect.CodeUnavailable, errors.New("refused"))
		detail, err := connect.NewErrorDetail(refused)
		require.NoError(t, err)
		refusal.AddDetail(detail)
		return refusal
	}
	for name, test := range map[string]struct {
		// failure ends the first failureCount attempts. If it is nil, the leader crashes instead.
		failure                            error
		failureCount, expectedAttemptCount int64
		isUnknown                          bool
	}{
		"refusal":           {newRefusal(&holdfastv1.Refused{Reason: "not_ready"}), 2, 3, false},
		"conflicts":         {newRefusal(&holdfastv1.Refused{Reason: "conflict", RetryAfterMs: 1}), 5, 6, false},
		"unknown outcome":   {connect.NewError(connect.CodeUnavailable, errors.New("leader lost")), 1, 1, true},
		"closed connection": {nil, 1, 1, true},
	} {
		t.Run(name, func(t *testing.T) {
			cluster := startFakeCluster(t, 3)
			var attemptCount atomic.Int64
			for _, controller := range cluster.controllers {
				controller.setBehavior(func(context.Context) error {
					if attemptCount.Add(1) > test.failureCount {
						return nil
					}
					if test.failure == nil {
						controller.kill()
					}
					return test.failure
				})
			}
			response, err := cluster.newUnaryClient(t, false).Cluster().Revoke(t.Context(), connect.NewRequest(&holdfastv1.RevokeRequest{}))
			require.Equal(t, test.expectedAttemptCount, attemptCount.Load(), "%v", err)
			if test.isUnknown {
				require.ErrorIs(t, err, client.ErrOutcomeUnknown)
			} else {
				require.NoError(t, err)
				require.EqualValues(t, 7, response.Msg.Version)
			}
		})
	}
}

func TestStubDoesNotRepeatAnApplyWithAnUnknownOutcome(t *testing.T) {
	if virtualtime.Delegate(t) {
		return
	}
	cluster := startFakeCluster(t, 3)
	cluster.setBehavior(func(context.Context) error {
		return connect.NewError(connect.CodeUnavailable, errors.New("leader lost"))
	})
	_, err := cluster.newUnaryClient(t, false).Intent().Apply(t.Context(), connect.NewRequest(&holdfastv1.ApplyRequest{}))
	require.Len(t, cluster.getAttempts(), 1)
	require.ErrorIs(t, err, client.ErrOutcomeUnknown)
}

func TestInterruptedMaintenanceCallSaysWhetherItCanTakeEffect(t *testing.T) {
	if virtualtime.Delegate(t) {
		return
	}
	cluster := startFakeCluster(t, 1)
	service := cluster.newUnaryClient(t, false).Cluster()
	ctx, cancel := context.WithCancel(t.Context())
	cluster.setBehavior(func(attempt context.Context) error {
		cancel()
		<-attempt.Done()
		return nil
	})
	_, err := service.Revoke(ctx, connect.NewRequest(&holdfastv1.RevokeRequest{}))
	require.ErrorIs(t, err, client.ErrOutcomeUnknown)
	require.ErrorIs(t, err, context.Canceled)

	_, err = service.Revoke(ctx, connect.NewRequest(&holdfastv1.RevokeRequest{}))
	require.ErrorIs(t, err, context.Canceled)
	require.NotErrorIs(t, err, client.ErrOutcomeUnknown, "nothing was sent")
}

// The reset normally hits the read of the fence, and sometimes a probe.
func TestMaintenanceCallIsUnavailableAfterAConnectionReset(t *testing.T) {
	if virtualtime.Delegate(t) {
		return
	}
	cluster, dialer := startFakeCluster(t, 1), new(resettingDialer)
	cluster.setBehavior(func(context.Context) error { return nil })
	service := cluster.newClientWithDialer(t, dialer, cluster.controllers[0]).Cluster()
	for index := range 20 {
		dialer.isArmed.Store(index%2 == 1)
		if _, err := service.Revoke(t.Context(), connect.NewRequest(&holdfastv1.RevokeRequest{})); err != nil {
			require.Equal(t, connect.CodeUnavailable, connect.CodeOf(err), "%v", err)
		}
	}
}

func TestMaintenanceCallOutlastsTheRemovalOfItsController(t *testing.T) {
	if virtualtime.Delegate(t) {
		return
	}
	cluster := startFakeCluster(t, 2)
	apiClient := cluster.newUnaryClient(t, false)
	_, err := apiClient.Apply(t.Context(), client.NewApplyRequest()) // The client then prefers the leader.
	require.NoError(t, err)
	removeLeader := func(status *holdfastv1.LocalStatus) { status.Members = status.Members[1:] }
	cluster.setBehavior(func(ctx context.Context) error {
		for _, controller := range cluster.controllers {
			controller.editStatus.Store(&removeLeader)
		}
		return wait.Sleep(ctx, 1500*time.Millisecond) // It spans several probes.
	})
	_, err = apiClient.Cluster().Revoke(t.Context(), connect.NewRequest(&holdfastv1.RevokeRequest{}))
	require.NoError(t, err)
	require.Eventually(t, func() bool { return apiClient.CountHealthyEndpoints() == 1 }, time.Minute, time.Millisecond)
}
