package client_test

import (
	"context"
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

func (c *fakeController) WatchRouting(ctx context.Context, _ *connect.Request[holdfastv1.WatchRoutingRequest], stream *connect.ServerStream[holdfastv1.Routing]) error {
	for {
		select {
		case routing := <-c.routing:
			_ = stream.Send(routing) // ctx ends too.
		case <-ctx.Done():
			return nil
		}
	}
}

// WaitForVersion answers like Get, and returns the request's timeout_ms as affected_count.
func (c *fakeController) WaitForVersion(ctx context.Context, request *connect.Request[holdfastv1.WaitForVersionRequest]) (*connect.Response[holdfastv1.WaitForVersionResponse], error) {
	_, err := c.Get(ctx, nil)
	return connect.NewResponse(&holdfastv1.WaitForVersionResponse{AffectedCount: request.Msg.TimeoutMs}), err
}

func (c *fakeController) reportSuspect(suspect *fakeController) {
	c.routing <- &holdfastv1.Routing{Suspects: []*holdfastv1.Suspect{{Name: suspect.member.Name}}}
}

// blockCalls leaves the controller's probes working. Each blocked call sends to the result.
func (c *fakeController) blockCalls() <-chan struct{} {
	arrivals := make(chan struct{}, 10_000)
	c.setBehavior(func(ctx context.Context) error {
		arrivals <- struct{}{}
		<-ctx.Done()
		return ctx.Err()
	})
	return arrivals
}

func waitForVersion(t *testing.T, apiClient *client.Client) (timeoutMilliseconds uint32) {
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	response, err := apiClient.Intent().WaitForVersion(ctx, connect.NewRequest(&holdfastv1.WaitForVersionRequest{TimeoutMs: 60_000}))
	if !assert.NoError(t, err) {
		return 0
	}
	return response.Msg.AffectedCount
}

func TestVerdictMovesEveryCallOnceAndNeedsNoHedge(t *testing.T) {
	virtualtime.Run(t, func() { checkVerdictMovesEveryCallOnce(t) }) // In real time, a stall can move calls before the verdict.
}

func checkVerdictMovesEveryCallOnce(t *testing.T) {
	const callCount = 1000 // Above the initial budget of hedges.
	cluster := startFakeCluster(t, 3)
	leader, apiClient := cluster.controllers[0], cluster.newClient(t, true)
	arrivals := leader.blockCalls()
	var calls sync.WaitGroup
	for range callCount {
		calls.Go(func() { assert.NoError(t, applyWithTimeout(t, apiClient, 20*time.Second)) })
		<-arrivals
	}
	cluster.controllers[1].reportSuspect(leader)
	calls.Wait()
	require.NoError(t, applyWithTimeout(t, apiClient, 20*time.Second))
	assert.Len(t, cluster.getAttempts(), 2*callCount+1)
	assert.Equal(t, client.Statistics{Calls: callCount + 1, Retries: callCount}, apiClient.GetStatistics())
}

func TestWaitLeavesASuspectWithTheRestOfItsTimeout(t *testing.T) {
	if virtualtime.Delegate(t) {
		return
	}
	cluster := startFakeCluster(t, 3)
	leader, apiClient := cluster.controllers[0], cluster.newUnaryClient(t, false)
	arrivals := leader.blockCalls()
	go func() {
		<-arrivals
		time.Sleep(10 * time.Millisecond)
		cluster.controllers[1].reportSuspect(leader)
	}()
	assert.InDelta(t, 50_000, waitForVersion(t, apiClient), 9_990)
}

func TestReadLeavesAnEndpointThatOnlyThisClientHasLost(t *testing.T) {
	if virtualtime.Delegate(t) {
		return
	}
	cluster := startFakeCluster(t, 3)
	apiClient := cluster.newUnaryClient(t, false)
	cluster.controllers[0].isPaused.Store(true) // It still answers pings, so its connection stays open.
	assert.Positive(t, waitForVersion(t, apiClient))
}

func TestOutdatedVerdictOfASuspectIsIgnored(t *testing.T) {
	if virtualtime.Delegate(t) {
		return
	}
	cluster := startFakeCluster(t, 3)
	leader, paused, observer := cluster.controllers[0], cluster.controllers[1], cluster.controllers[2]
	apiClient := cluster.newClient(t, true)
	waitUntilLeaderIsCalled := func(expected bool) {
		require.Eventually(t, func() bool {
			previousCount := leader.attemptCount.Load()
			return applyWithTimeout(t, apiClient, 20*time.Second) == nil && (leader.attemptCount.Load() > previousCount) == expected
		}, 20*time.Second, time.Millisecond)
	}
	paused.reportSuspect(leader)
	waitUntilLeaderIsCalled(false)
	observer.reportSuspect(paused)
	waitUntilLeaderIsCalled(true)
}

func TestSuspectIsCalledIfNoOtherControllerAnswers(t *testing.T) {
	if virtualtime.Delegate(t) {
		return
	}
	cluster := startFakeCluster(t, 1)
	apiClient := cluster.newClient(t, false)
	cluster.controllers[0].reportSuspect(cluster.controllers[0])
	time.Sleep(50 * time.Millisecond)
	assert.NoError(t, applyWithTimeout(t, apiClient, 20*time.Second))
	assert.Positive(t, waitForVersion(t, apiClient))
}
