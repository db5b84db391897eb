package ovscluster

import (
	"math"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/intent/intenttest"
	"github.com/nalora-cloud/holdfast/internal/testbed/clustertest"
)

// packetCost is what hv-0 spends on one packet of an established connection.
type packetCost struct{ passCount, lookupCount int }

func (s *site) measurePacketCost(t *testing.T, sender, receiver *endpoint) packetCost {
	const packetCount = 500 // The few other packets of the host are rounded away.
	readCounts := func() packetCost {
		s.waitForRevalidation(t) // It adds the cached packets to the tables' counters.
		return packetCost{s.sumNumbers(t, "ovs-appctl dpif/show", `(?:hit|missed):(\d+)`), s.sumNumbers(t, "ovs-ofctl dump-tables br-int", `lookup=(\d+)`)}
	}
	sender.requireExchange(t, receiver)
	before := readCounts()
	for range packetCount {
		_, err := sender.WriteToUDPAddrPort(nil, receiver.address)
		require.NoError(t, err)
		require.NoError(t, receiver.SetReadDeadline(time.Now().Add(deliveryTimeout)))
		_, err = receiver.Read(make([]byte, 1))
		require.NoError(t, err)
	}
	after := readCounts()
	divide := func(count int) int { return int(math.Round(float64(count) / packetCount)) }
	return packetCost{divide(after.passCount - before.passCount), divide(after.lookupCount - before.lookupCount)}
}

func TestUnusedFeaturesCostAPacketNothing(t *testing.T) {
	clustertest.RunInParallel(t)
	testUnusedFeaturesCostAPacketNothing(t)
}

func testUnusedFeaturesCostAPacketNothing(t *testing.T) {
	s := connectProvider(t, newSiteWithoutAgents(t), startMetadataAPI(t, http.NotFound)...)
	local, near, far := s.addMachine(t, 0, "red-1", "10.0.1.10", "red-open"), s.addMachine(t, 1, "red-1", "10.0.1.11", "red-open"), s.addMachine(t, 1, "red-2", "10.0.2.10", "red-open")
	own, switched, routed := local.openEndpoint(t, local.ip, 5000), near.openEndpoint(t, near.ip, 5000), far.openEndpoint(t, far.ip, 5000)
	measureCosts := func() []packetCost {
		return []packetCost{s.measurePacketCost(t, own, switched), s.measurePacketCost(t, own, routed), s.measurePacketCost(t, routed, own)}
	}
	expected := measureCosts()
	t.Logf("switched, routed and received: %+v", expected)
	require.Equal(t, 2, expected[0].passCount)

	s.addDualStackTenant(t)
	network, router := newDualStackNetwork(1, nil), newDualStackRouter()
	network.Metadata, network.MetadataAddress = true, metadataAddress.String()
	router.Gateway = &holdfastv1.Gateway{Network: "public", Ips: []string{gatewayIP.String()}, Hypervisors: []string{"hv-0"}}
	local.port.Ips, local.port.SecurityGroups = append(local.port.Ips, "2001:db8:1::10"), append(local.port.SecurityGroups, "open6")
	s.applyIntent(t, intenttest.Put(network), intenttest.Put(router), intenttest.Put(local.port))
	require.Equal(t, expected, measureCosts())
}
