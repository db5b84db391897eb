package session

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/view"
)

func TestHelloDoesNotWaitForTheRemovalOfEndedSubscriptions(t *testing.T) {
	const endedCount = 1000
	server := newTestServer()
	server.Publish(Publication{Version: 1})
	server.servesSubscriptions = true // The test takes the role of that goroutine.
	for range endedCount {
		server.unsubscribe(server.store.SubscribePassively("hv-1"))
	}
	c := &connection{server: server, hypervisor: "hv-2", state: stateAcquiring, inventory: view.NewInventory(nil, nil, true)}
	server.queueSubscription(c)

	require.True(t, server.serveSubscriptions())
	require.NotNil(t, c.subscriber)
	require.Len(t, server.releasedSubscribers, endedCount-1)
	for server.serveSubscriptions() {
	}
	require.Empty(t, server.releasedSubscribers)
}
