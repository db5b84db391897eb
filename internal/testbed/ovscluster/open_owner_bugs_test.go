package ovscluster

import (
	"testing"

	"github.com/stretchr/testify/require"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/intent/intenttest"
	"github.com/nalora-cloud/holdfast/internal/testbed/clustertest"
	"github.com/nalora-cloud/holdfast/internal/testbed/knownbug"
)

// newPublicPair returns a provider port with one rule of direction, and another tenant's open port on the other hypervisor.
func newPublicPair(t *testing.T, direction string) (own, public *endpoint, replacePublicPort func()) {
	clustertest.RunInParallel(t)
	s := newProviderSite(t)
	s.shareNetwork(t)
	s.applyIntent(t, newGroup("red", "one-way", &holdfastv1.SecurityRule{Direction: direction})...)
	port, foreign := s.addMachine(t, 0, "public", "198.51.100.20", "one-way"), s.addForeignMachine(t, 1, "198.51.100.30", "blue-open")
	return port.openEndpoint(t, port.ip, 5000), foreign.openEndpoint(t, foreign.ip, 5000), func() {
		s.recreatePort(t, foreign, "blue-open")
		s.purgeCachedFlows(t)
	}
}

func TestUnansweredConnectionEndsWithThePublicOwner(t *testing.T) {
	knownbug.ExpectFailure(t, "the next owner's reply has passed", func(t *testing.T) {
		client, server, replaceServer := newPublicPair(t, "egress")
		require.True(t, client.canReach(t, server, deliveryTimeout))
		replaceServer()
		require.False(t, server.canReach(t, client, deliveryTimeout), "the next owner's reply has passed")
	})
}

func TestConnectionThatAPublicAddressHasOpenedEndsWithItsOwner(t *testing.T) {
	knownbug.ExpectFailure(t, "the next owner has got a reply", func(t *testing.T) {
		server, client, replaceClient := newPublicPair(t, "ingress")
		client.requireExchange(t, server)
		replaceClient()
		require.False(t, server.canReach(t, client, deliveryTimeout), "the next owner has got a reply")
	})
}

func TestTranslationEndsWithItsOwnerWhileTheAgentOfItsGatewayIsDown(t *testing.T) {
	testTranslationEndsWithoutTheGatewaysAgent(t, false)
}

func TestLateTranslationReachesNoPortWithoutPortSecurity(t *testing.T) {
	knownbug.ExpectFailure(t, "the next owner has got a reply", func(t *testing.T) { testTranslationEndsWithoutTheGatewaysAgent(t, true) })
}

// The gateway keeps the former owner's entry, as it does if a late packet creates that again.
func testTranslationEndsWithoutTheGatewaysAgent(t *testing.T, isUnfiltered bool) {
	clustertest.RunInParallel(t)
	s := newGatewaySite(t, 2)
	guest := s.addMachine(t, 1, "red-1", "10.0.1.10", "red-open")
	guest.waitForPing(t, s.remote)
	server := s.outside.openEndpoint(t, remoteAddress, 5000)
	guestEnd := s.openTranslatedEndpoint(t, guest, server)
	s.Agents[0].Kill()
	if isUnfiltered {
		guest.port.PortSecurityDisabled, guest.port.SecurityGroups = true, nil
	}
	for _, operation := range []*holdfastv1.Operation{intenttest.Delete(intent.KindPort, guest.port.Id), intenttest.Put(guest.port)} {
		version, err := s.Commit(s.ctx, operation)
		require.NoError(t, err)
		require.NoError(t, s.Agents[1].WaitForVersion(s.ctx, version))
	}
	s.purgeCachedFlows(t)
	timeout := 4 * silenceDuration
	if isUnfiltered {
		timeout = deliveryTimeout
	}
	require.False(t, server.canReach(t, guestEnd, timeout), "the next owner has got a reply")
	guest.waitForPing(t, s.remote)
}
