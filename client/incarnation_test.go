package client_test

import (
	"context"
	"errors"
	"net"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/client"
	"github.com/nalora-cloud/holdfast/internal/testbed/virtualtime"
)

// Watch sends one response, and then passes the end of its stream to the controller's behavior.
func (c *fakeController) Watch(ctx context.Context, _ *connect.Request[holdfastv1.WatchRequest], stream *connect.ServerStream[holdfastv1.WatchResponse]) error {
	if c.isCompacted.Load() {
		return connect.NewError(connect.CodeOutOfRange, errors.New("the version is compacted"))
	}
	_ = stream.Send(&holdfastv1.WatchResponse{Version: 7}) // ctx ends too.
	<-ctx.Done()
	return (*c.behavior.Load())(ctx)
}

// gatedDialer opens a connection to address only once gate is closed.
type gatedDialer struct {
	address string
	gate    chan struct{}
}

func (d gatedDialer) DialContext(ctx context.Context, network, address string) (net.Conn, error) {
	if address == d.address {
		select {
		case <-d.gate:
		case <-ctx.Done():
		}
	}
	return virtualtime.GetDialer().DialContext(ctx, network, address)
}

func TestFirstCallAwaitsAVoterThatMayServeAnotherCluster(t *testing.T) {
	if virtualtime.Delegate(t) {
		return
	}
	for name, tested := range map[string]struct {
		editStatus func(*holdfastv1.LocalStatus)
		minDelay   time.Duration
	}{
		"suspected": {func(s *holdfastv1.LocalStatus) { s.Suspects = []*holdfastv1.Suspect{{Name: "controller-1"}} }, client.StartupGracePeriod},
		"reported":  {func(s *holdfastv1.LocalStatus) { s.MembersInOtherCluster = []string{"controller-1"} }, client.OtherClusterTimeout},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := startFakeCluster(t, 2)
			obsolete, forced := cluster.controllers[0], cluster.controllers[1]
			obsolete.editStatus.Store(&tested.editStatus)
			start := time.Now()
			apiClient := cluster.newClientWithDialer(t, gatedDialer{address: forced.member.ApiAddress}, obsolete)
			_, err := apiClient.Apply(t.Context(), client.NewApplyRequest())
			require.NoError(t, err, "an endpoint that stays silent must not prevent the call")
			require.GreaterOrEqual(t, time.Since(start), tested.minDelay)
		})
	}
}

func TestWatchIsSuspendedWhileTheEndpointsBelongToTwoClusters(t *testing.T) {
	if virtualtime.Delegate(t) {
		return
	}
	cluster := startFakeCluster(t, 2)
	obsolete, forced := cluster.controllers[0], cluster.controllers[1]
	obsolete.clusterID.Store(new("obsolete"))
	forced.clusterID.Store(new("forced"))
	responses, streamEnds := make(chan struct{}, 100), make(chan struct{}, 100)
	cluster.setBehavior(func(ctx context.Context) error {
		streamEnds <- struct{}{}
		return ctx.Err()
	})
	requireSignal := func(signals chan struct{}) {
		t.Helper()
		require.Eventually(t, func() bool { return len(signals) > 0 }, 20*time.Second, time.Millisecond)
	}
	dialer := gatedDialer{forced.member.ApiAddress, make(chan struct{})}
	apiClient := cluster.newClientWithDialer(t, dialer, obsolete)
	startWatch := func(ctx context.Context) error {
		return apiClient.Watch(ctx, &holdfastv1.WatchRequest{}, func(*holdfastv1.WatchResponse) error {
			responses <- struct{}{}
			return nil
		})
	}
	go func() { _ = startWatch(t.Context()) }() // It ends with the test.
	requireSignal(responses)
	close(dialer.gate)
	requireSignal(streamEnds)

	require.Eventually(t, func() bool { return apiClient.CheckEndpoints() != nil }, 20*time.Second, time.Millisecond)
	for len(responses) > 0 {
		<-responses
	}
	ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
	defer cancel()
	require.ErrorIs(t, startWatch(ctx), context.DeadlineExceeded)
	require.Empty(t, responses)
	obsolete.kill()
	requireSignal(responses)
}
