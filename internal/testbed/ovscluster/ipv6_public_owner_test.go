package ovscluster

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/bench/cluster"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/testbed/clustertest"
	"github.com/nalora-cloud/holdfast/internal/testbed/qemutest"
)

func TestIPv6ConnectionOfAProviderPortEndsWithThePublicOwner(t *testing.T) {
	clustertest.RunInParallel(t)
	testIPv6ConnectionEndsWithThePublicOwner(t, intent.FeatureVersion6)
}

func TestIPv6ConnectionOfAProviderPortGetsThePublicOwnerAtTheRaise(t *testing.T) {
	clustertest.RunInParallel(t)
	testIPv6ConnectionEndsWithThePublicOwner(t, intent.FeatureVersion5)
}

func TestKernelIPv6ConnectionOfAProviderPortEndsWithThePublicOwner(t *testing.T) {
	t.Parallel()
	qemutest.Run(t, func(t *testing.T) { testIPv6ConnectionEndsWithThePublicOwner(t, intent.FeatureVersion6) }, clustertest.GetBinaryVariable(t))
}

func testIPv6ConnectionEndsWithThePublicOwner(t *testing.T, openingVersion uint32) {
	s := newProviderSiteWithOptions(t, cluster.Options{FeatureVersion: openingVersion})
	s.addProviderIPv6(t, "")
	s.applyIntent(t, newGroup("blue", "blue-open", &holdfastv1.SecurityRule{Direction: "ingress", IpVersion: 6}, &holdfastv1.SecurityRule{Direction: "egress", IpVersion: 6})...)
	addPort := func(hostIndex int, address, tenant, group string) *machine {
		added := s.createMachine(t, hostIndex, "public", address, group).configureIPv6(t)
		added.port.Tenant = tenant
		s.plugMachine(t, added, hostIndex)
		added.waitForLinkLocal(t)
		return added
	}
	server := addPort(0, "198.51.100.10", "blue", "blue-open")
	serverEnd := server.openEndpoint(t, server.ip, 5000)
	var clientEnds []*endpoint
	var exchanges []func() error
	for index, tenant := range []string{"red", "blue"} {
		s.applyIntent(t, newGroup(tenant, tenant+"-client", &holdfastv1.SecurityRule{Direction: "egress", IpVersion: 6})...)
		for hostIndex := range s.hosts {
			client := addPort(hostIndex, fmt.Sprint("198.51.100.", 20+10*index+hostIndex), tenant, tenant+"-client")
			clientEnd, connection := client.openEndpoint(t, client.ip, 5000), client.requireConnection(t, server, 80)
			clientEnd.requireExchange(t, serverEnd)
			clientEnds, exchanges = append(clientEnds, clientEnd), append(exchanges, func() error { return exchangeData(connection, 1<<16, deliveryTimeout) })
		}
	}
	if openingVersion < intent.FeatureVersion6 {
		s.waitForCommand(t, 0, "raised", "feature-version raise 6")
	}
	s.waitForCommand(t, 0, "2 of 2 switches match", "verify")
	s.purgeCachedFlows(t)
	for index, clientEnd := range clientEnds {
		require.True(t, serverEnd.canReach(t, clientEnd, deliveryTimeout), "to %s", clientEnd.address)
		require.True(t, serverEnd.canSendLarge(t, clientEnd, deliveryTimeout), "fragments to %s", clientEnd.address)
		clientEnd.requireExchange(t, serverEnd)
		require.NoError(t, exchanges[index]())
	}

	s.recreatePort(t, server, "blue-open")
	s.purgeCachedFlows(t)
	for _, clientEnd := range clientEnds {
		require.False(t, serverEnd.canSendLarge(t, clientEnd, silenceDuration), "the next owner's fragments reach %s", clientEnd.address)
		require.False(t, serverEnd.canReach(t, clientEnd, silenceDuration), "the next owner reaches %s", clientEnd.address)
		clientEnd.requireExchange(t, serverEnd)
	}
}
