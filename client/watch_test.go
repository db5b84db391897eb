package client_test

import (
	"cmp"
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

// Only the controller that has served the first page keeps the snapshot of a long listing.
func TestListingWaitsBrieflyForTheOnlyControllerThatHasItsVersion(t *testing.T) {
	virtualtime.Run(t, func() { checkListingWaitsBrieflyForTheOnlyControllerThatHasItsVersion(t) }) // In real time, a stall would outlast the timeout of the page.
}

func checkListingWaitsBrieflyForTheOnlyControllerThatHasItsVersion(t *testing.T) {
	cluster := startFakeCluster(t, 3)
	apiClient, holder := cluster.newClient(t, false), cluster.controllers[0]
	for _, other := range cluster.controllers[1:] {
		other.setBehavior(failWithCode(connect.CodeOutOfRange))
	}
	holder.isPaused.Store(true)
	time.AfterFunc(1200*time.Millisecond, func() { holder.isPaused.Store(false) })
	time.Sleep(700 * time.Millisecond)
	_, err := apiClient.ListPage(t.Context(), &holdfastv1.ListRequest{Version: 7}, 0)
	require.NoError(t, err)

	holder.isPaused.Store(true)
	defer holder.isPaused.Store(false)
	_, err = apiClient.ListPage(t.Context(), &holdfastv1.ListRequest{Version: 7}, 0)
	require.ErrorIs(t, err, client.ErrCompacted)
}

func TestSilentControllerLeavesTimeForTheHolderOfAListing(t *testing.T) {
	virtualtime.Run(t, func() { checkSilentControllerLeavesTimeForTheHolderOfAListing(t) }) // In real time, a stall would outlast the timeout of the page.
}

func checkSilentControllerLeavesTimeForTheHolderOfAListing(t *testing.T) {
	// The silent one precedes the holder in one of these.
	for holderIndex := range 2 {
		cluster := startFakeCluster(t, 3)
		apiClient, holder, silent := cluster.newClient(t, false), cluster.controllers[holderIndex], cluster.controllers[1-holderIndex]
		cluster.controllers[2].setBehavior(failWithCode(connect.CodeOutOfRange))
		holder.isPaused.Store(true)
		silent.isPaused.Store(true)
		time.AfterFunc(1200*time.Millisecond, func() { holder.isPaused.Store(false) })
		time.Sleep(700 * time.Millisecond)
		_, err := apiClient.ListPage(t.Context(), &holdfastv1.ListRequest{Version: 7}, 0)
		silent.isPaused.Store(false)
		require.NoError(t, err, "holder %d", holderIndex)
	}
}

func TestVersionIsNotCompactedWhileItsHolderIsStillConnecting(t *testing.T) {
	virtualtime.Run(t, func() {
		errServed := errors.New("the watch has been served")
		for name, read := range map[string]func(*client.Client) error{
			"watch": func(apiClient *client.Client) error {
				return apiClient.Watch(t.Context(), &holdfastv1.WatchRequest{}, func(*holdfastv1.WatchResponse) error { return errServed })
			},
			"page": func(apiClient *client.Client) error {
				_, err := apiClient.ListPage(t.Context(), &holdfastv1.ListRequest{Version: 7}, 0)
				return cmp.Or(err, errServed)
			},
		} {
			cluster := startFakeCluster(t, 2)
			holder, restarted := cluster.controllers[0], cluster.controllers[1]
			holder.isPaused.Store(true)
			time.AfterFunc(300*time.Millisecond, func() { holder.isPaused.Store(false) })
			restarted.isCompacted.Store(true)
			restarted.setBehavior(failWithCode(connect.CodeOutOfRange))
			if name == "watch" {
				holder.setBehavior(failWithCode(connect.CodeCanceled))
			}
			require.ErrorIs(t, read(cluster.newConnectingClient(t, false)), errServed, name)
		}
	})
}
