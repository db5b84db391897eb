package client_test

import (
	"context"
	"errors"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/client"
	"github.com/nalora-cloud/holdfast/internal/testbed/virtualtime"
)

// expiringDialer's connections fail after lifetime.
type expiringDialer struct{ lifetime time.Duration }

func (d expiringDialer) DialContext(ctx context.Context, network, address string) (net.Conn, error) {
	connection, err := virtualtime.GetDialer().DialContext(ctx, network, address)
	if err == nil {
		time.AfterFunc(d.lifetime, func() { connection.Close() })
	}
	return connection, err
}

// A process that was paused finds its watch likewise: without a recent response, and without a connection.
func TestWatchReconnectsAfterALongSilence(t *testing.T) {
	if virtualtime.Delegate(t) {
		return
	}
	if testing.Short() {
		t.Skip("it waits for client.DefaultTimeout")
	}
	cluster := startFakeCluster(t, 1)
	cluster.setBehavior(func(context.Context) error { return nil })
	apiClient := cluster.newClientWithDialer(t, expiringDialer{client.DefaultTimeout + time.Second}, cluster.controllers[0])
	errResumed, responseCount := errors.New("the watch has resumed"), 0
	err := apiClient.Watch(t.Context(), &holdfastv1.WatchRequest{}, func(*holdfastv1.WatchResponse) error {
		if responseCount++; responseCount == 2 {
			return errResumed
		}
		return nil
	})
	require.ErrorIs(t, err, errResumed)
}
