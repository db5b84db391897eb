package ovscluster

import (
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/intent/intenttest"
	"github.com/nalora-cloud/holdfast/internal/testbed/clustertest"
)

func TestConnectionsKeepTheirDirectionWhenPortSecurityIsEnabled(t *testing.T) {
	clustertest.RunInParallel(t)
	testConnectionsKeepTheirDirectionWhenPortSecurityIsEnabled(t)
}

func testConnectionsKeepTheirDirectionWhenPortSecurityIsEnabled(t *testing.T) {
	s := newSite(t)
	s.applyIntent(t, append(newTenant("red"), newGroup("red", "client", &holdfastv1.SecurityRule{Direction: "egress"})...)...)
	peer, former := s.addMachine(t, 1, "red-1", "10.0.1.11", "red-open"), s.addMachine(t, 0, "red-2", "10.0.2.12", "red-open")
	guest := s.addMachine(t, 0, "red-1", "10.0.1.10")
	guest.port.PortSecurityDisabled = true
	s.applyIntent(t, intenttest.Put(guest.port))
	peerEnd, formerEnd := peer.openEndpoint(t, peer.ip, 5000), former.openEndpoint(t, former.ip, 5000)
	acceptingEnd, openingEnd := guest.openEndpoint(t, guest.ip, 5000), guest.openEndpoint(t, guest.ip, 5001)
	peerEnd.requireExchange(t, acceptingEnd)
	openingEnd.requireExchange(t, peerEnd)
	openingEnd.requireExchange(t, formerEnd)
	inbound, outbound := peer.requireConnection(t, guest, 80), guest.requireConnection(t, peer, 80)
	s.recreatePort(t, former, "red-open")

	guest.port.PortSecurityDisabled, guest.port.SecurityGroups = false, []string{"client"}
	s.applyIntent(t, intenttest.Put(guest.port))
	s.hosts[0].MustRun(t, "ovs-appctl revalidator/purge")
	require.False(t, acceptingEnd.canReach(t, peerEnd, silenceDuration), "the inbound connection continues")
	require.True(t, peerEnd.canReach(t, openingEnd, deliveryTimeout), "the download has stalled")
	require.False(t, formerEnd.canReach(t, openingEnd, silenceDuration), "the new owner has inherited the connection")
	require.Error(t, exchangeData(inbound, 1, silenceDuration))
	require.NoError(t, exchangeData(outbound, 1<<16, deliveryTimeout))

	// Conntrack refuses the copies above the limit, and so none of the packets.
	guest.port.PortSecurityDisabled, guest.port.SecurityGroups = true, nil
	s.applyIntent(t, intenttest.Put(guest.port))
	zone := regexp.MustCompile(`src=10.0.1.11,dst=10.0.1.10,sport=5000,dport=5001\),zone=(\d+)`).FindStringSubmatch(s.hosts[0].MustRun(t, "ovs-appctl dpctl/dump-conntrack"))
	require.NotNil(t, zone)
	s.hosts[0].MustRun(t, "ovs-appctl dpctl/ct-set-limits zone=%s,limit=1", zone[1])
	for port := range uint16(5) {
		guest.openEndpoint(t, guest.ip, 6000+port).requireExchange(t, peerEnd)
	}
}
