package client_test

import (
	"context"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/client"
	"github.com/nalora-cloud/holdfast/internal/testbed/virtualtime"
)

func (c *fakeController) Backup(ctx context.Context, _ *connect.Request[holdfastv1.BackupRequest], stream *connect.ServerStream[holdfastv1.BackupChunk]) error {
	if behavior := c.behavior.Load(); behavior != nil {
		return (*behavior)(ctx)
	}
	return stream.Send(&holdfastv1.BackupChunk{})
}

func TestRefusalIsNotFinalWhileAnotherControllerIsConnecting(t *testing.T) {
	virtualtime.Run(t, func() {
		for name, send := range map[string]func(*client.Client) error{
			"write": func(apiClient *client.Client) error {
				_, err := apiClient.Apply(t.Context(), client.NewApplyRequest())
				return err
			},
			"streaming read": func(apiClient *client.Client) error {
				stream, err := apiClient.Cluster().Backup(t.Context(), connect.NewRequest(&holdfastv1.BackupRequest{}))
				require.NoError(t, err)
				defer stream.Close()
				stream.Receive()
				return stream.Err()
			},
			"read": func(apiClient *client.Client) error {
				_, err := apiClient.Intent().Get(t.Context(), connect.NewRequest(&holdfastv1.GetRequest{}))
				return err
			},
		} {
			cluster := startFakeCluster(t, 2)
			distant, isolated := cluster.controllers[0], cluster.controllers[1]
			distant.isPaused.Store(true)
			time.AfterFunc(600*time.Millisecond, func() { distant.isPaused.Store(false) })
			isolated.setBehavior(refuseWithReason("no_majority"))
			require.NoError(t, send(cluster.newConnectingClient(t, false)), name)

			distant.isPaused.Store(true)
			start := time.Now()
			require.Equal(t, connect.CodeUnavailable, connect.CodeOf(send(cluster.newConnectingClient(t, false))), name)
			require.Less(t, time.Since(start), time.Second, "a silent controller delays the refusal of a %s", name)
		}
	})
}

func TestStubStreamIsAnsweredWhileOpenAndIsNotRepeated(t *testing.T) {
	virtualtime.Run(t, func() {
		cluster := startFakeCluster(t, 2)
		leader := cluster.controllers[0]
		stream := cluster.newUnaryClient(t, false).Intent().ApplyStream(t.Context())
		defer func() { _, _ = stream.CloseRequest(), stream.CloseResponse() }()
		calls := &holdfastv1.ApplyStreamRequest{Calls: []*holdfastv1.ApplyCall{{CallId: 1, Request: &holdfastv1.ApplyRequest{}}}}
		require.NoError(t, stream.Send(calls))
		defer time.AfterFunc(5*time.Second, func() { _ = stream.CloseRequest() }).Stop()
		start := time.Now()
		for range 2 { // The first response accepts the stream.
			_, err := stream.Receive()
			require.NoError(t, err)
		}
		require.Less(t, time.Since(start), time.Second)

		leader.isPaused.Store(true)
		require.NoError(t, stream.Send(calls))
		time.AfterFunc(time.Second, leader.kill)
		_, err := stream.Receive()
		require.Error(t, err)
		require.EqualValues(t, 2, leader.attemptCount.Load()+cluster.controllers[1].attemptCount.Load())
	})
}
