package client_test

import (
	"context"
	"strings"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/client"
	"github.com/nalora-cloud/holdfast/internal/testbed/virtualtime"
)

func TestClientThatKeepsWritingOpensStreams(t *testing.T) {
	if virtualtime.Delegate(t) {
		return
	}
	cluster := startFakeCluster(t, 3)
	apiClient := cluster.newUnaryClient(t, true)
	require.NoError(t, applyWithTimeout(t, apiClient, 20*time.Second))
	assert.False(t, apiClient.AreAllStreamsOpen())
	applyConcurrently(t, apiClient, 20)
	require.Eventually(t, apiClient.AreAllStreamsOpen, 20*time.Second, time.Millisecond)
}

func TestDryRunsAndLargeRequestsUseUnaryCalls(t *testing.T) {
	if virtualtime.Delegate(t) {
		return
	}
	cluster := startFakeCluster(t, 1)
	apiClient := cluster.newClient(t, false)
	for _, request := range []*holdfastv1.ApplyRequest{{DryRun: true}, {RequestId: strings.Repeat("x", client.MaxStreamedRequestBytes)}, {}} {
		assert.Zero(t, cluster.controllers[0].streamedCount.Load())
		_, err := apiClient.Apply(t.Context(), request)
		require.NoError(t, err)
	}
	assert.EqualValues(t, 1, cluster.controllers[0].streamedCount.Load())
}

func TestBlockedCallDoesNotDelayOthersOnItsStream(t *testing.T) {
	if virtualtime.Delegate(t) {
		return
	}
	cluster := startFakeCluster(t, 1)
	apiClient := cluster.newClient(t, false)
	started, released := make(chan struct{}), make(chan struct{})
	cluster.setBehavior(func(context.Context) error { close(started); <-released; return nil })
	var blocked sync.WaitGroup
	blocked.Go(func() { assert.NoError(t, applyWithTimeout(t, apiClient, time.Minute)) })
	<-started
	cluster.setBehavior(func(context.Context) error { return nil })
	const callCount = 5000 // It exceeds the limit of one message.
	applyConcurrently(t, apiClient, callCount)
	close(released)
	blocked.Wait()
	assert.EqualValues(t, callCount+1, cluster.controllers[0].streamedCount.Load())
}

func TestStatusOfStreamIsNeverTheOutcomeOfItsCalls(t *testing.T) {
	if virtualtime.Delegate(t) {
		return
	}
	for name, behavior := range map[string]applyBehavior{
		"refusal": refuseWithReason("shutting_down"), "rejection": failWithCode(connect.CodeResourceExhausted),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := startFakeCluster(t, 1)
			apiClient := cluster.newClient(t, false)
			// The denial of the retry ends the call without a timeout.
			cluster.setBehavior(failWithCode(connect.CodePermissionDenied))
			cluster.controllers[0].streamError.Store(new(behavior(t.Context())))
			require.ErrorIs(t, applyWithTimeout(t, apiClient, 20*time.Second), client.ErrOutcomeUnknown)
			require.EqualValues(t, 1, cluster.controllers[0].attemptCount.Load(), "the retry was sent")
			cluster.setBehavior(refuseWithReason("no_majority"))
			require.Eventually(t, apiClient.AreAllStreamsOpen, 20*time.Second, time.Millisecond)
			require.ErrorIs(t, applyWithTimeout(t, apiClient, 20*time.Second), client.ErrRefused)
		})
	}
}
