package ovscluster

import (
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/intent/intenttest"
	"github.com/nalora-cloud/holdfast/internal/testbed/clustertest"
	"github.com/nalora-cloud/holdfast/internal/testbed/knownbug"
)

func TestConnectionsKeepTheirDirectionInAMoveWithoutATarget(t *testing.T) {
	knownbug.ExpectFailure(t, `(?s)the download has stalled.*the deleted rule has not cut its connection`, func(t *testing.T) {
		clustertest.RunInParallel(t)
		s := newSite(t)
		s.applyIntent(t, append(newTenant("red"), newGroup("red", "guest",
			&holdfastv1.SecurityRule{Direction: "egress"}, &holdfastv1.SecurityRule{Direction: "ingress", Protocol: "tcp", PortMin: 22, PortMax: 22})...)...)
		peer, guest := s.addMachine(t, 1, "red-1", "10.0.1.11", "red-open"), s.addMobileMachine(t, "red-1", "10.0.1.10", "guest")
		guest.waitForPing(t, peer)
		downloadEnd, serverEnd := guest.openPair(t, peer, 8080)
		clientEnd, shellEnd := peer.openPair(t, guest, 22)
		for _, end := range []net.Conn{downloadEnd, serverEnd, clientEnd, shellEnd} {
			require.NoError(t, end.(*net.TCPConn).SetKeepAlive(false))
		}

		guest.switchHypervisor(t)
		guest.port.Hypervisor = "hv-1"
		s.applyIntent(t, intenttest.Put(guest.port))
		guest.waitForPing(t, peer)
		assert.True(t, canSend(serverEnd, downloadEnd, 5*time.Second), "the download has stalled")
		require.True(t, canSend(shellEnd, clientEnd, deliveryTimeout))
		s.applyIntent(t, intenttest.Delete(intent.KindSecurityRule, "guest-1"))
		assert.False(t, canSend(shellEnd, clientEnd, 5*time.Second), "the deleted rule has not cut its connection")
	})
}
