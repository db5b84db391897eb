package ovscluster

import (
	"net/netip"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/bench/ovstest"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/intent/intenttest"
	"github.com/nalora-cloud/holdfast/internal/testbed/clustertest"
	"github.com/nalora-cloud/holdfast/internal/testbed/qemutest"
)

// countTranslations counts the entries of hv-0 that translate a source of m.
func (s *gatewaySite) countTranslations(t *testing.T, m *machine) (count int) {
	for line := range strings.Lines(s.hosts[0].MustRun(t, "ovs-appctl dpctl/dump-conntrack")) {
		if strings.Contains(line, "orig=(src="+m.ip.String()+",") && strings.Contains(line, "dst="+gatewayIP.String()+",") {
			count++
		}
	}
	return count
}

func TestTranslationsEndWithTheirOwners(t *testing.T) {
	clustertest.RunInParallel(t)
	testTranslationsEndWithTheirOwners(t)
}

func TestKernelTranslationsEndWithTheirOwners(t *testing.T) {
	t.Parallel()
	qemutest.Run(t, testTranslationsEndWithTheirOwners, clustertest.GetBinaryVariable(t))
}

// The guest has no port security, so only the gateway's entries decide.
func testTranslationsEndWithTheirOwners(t *testing.T) {
	s := newGatewaySite(t, 2)
	s.moveGateway(t, 0)
	guest, bystander := s.addMachine(t, 1, "red-1", "10.0.1.10"), s.addMachine(t, 1, "red-2", "10.0.2.10", "red-open")
	guest.port.PortSecurityDisabled = true
	s.applyIntent(t, intenttest.Put(guest.port))
	bystander.waitForPing(t, s.remote)
	server := s.outside.openEndpoint(t, remoteAddress, 5000)
	bystanderEnd := s.openTranslatedEndpoint(t, bystander, server)
	replacePort := func() []*holdfastv1.Operation {
		deletion := intenttest.Delete(intent.KindPort, guest.port.Id)
		guest.port.Id += "x"
		s.hosts[1].MustRun(t, "ovs-vsctl set Interface %s external_ids:iface-id=%s", guest.device, guest.port.Id)
		return []*holdfastv1.Operation{deletion, intenttest.Put(guest.port)}
	}
	for _, test := range []struct {
		name        string
		changeOwner func(t *testing.T)
	}{
		{"a port is deleted, and a later one gets its IP", func(t *testing.T) {
			for port := range uint16(40) {
				s.openUDPPair(t, guest, 6000+port, server.UDPConn)
			}
			operations := replacePort()
			s.applyIntent(t, operations[0])
			require.Zero(t, s.countTranslations(t, guest))
			s.applyIntent(t, operations[1])
		}},
		{"one transaction replaces it", func(t *testing.T) { s.applyIntent(t, replacePort()...) }},
		{"the gateway's agent is down meanwhile", func(t *testing.T) {
			s.Agents[0].Kill()
			version, err := s.Commit(s.ctx, replacePort()...)
			require.NoError(t, err)
			require.NoError(t, s.Agents[0].Start())
			require.NoError(t, s.WaitForVersion(s.ctx, version))
		}},
		{"its network leaves the router and returns", func(t *testing.T) {
			interfaces := s.router.Interfaces
			s.router.Interfaces = interfaces[1:]
			s.applyIntent(t, intenttest.Put(s.router))
			s.router.Interfaces = interfaces
			s.applyIntent(t, intenttest.Put(s.router))
		}},
	} {
		require.True(t, t.Run(test.name, func(t *testing.T) {
			guest.waitForPing(t, s.remote)
			guestEnd := s.openTranslatedEndpoint(t, guest, server)
			require.GreaterOrEqual(t, s.countTranslations(t, guest), 2)
			test.changeOwner(t)
			ovstest.WaitUntil(t, "the bystander gets replies", func() bool { return server.canReach(t, bystanderEnd, silenceDuration) })
			guest.waitForPing(t, &machine{ip: netip.MustParseAddr("10.0.1.1"), port: guest.port})
			require.False(t, server.canReach(t, guestEnd, silenceDuration), "the next owner gets the replies")
			require.Zero(t, s.countTranslations(t, guest))
		}))
	}
}

// In a large table, the write that deletes a port does not wait for the deletion of its translations.
func TestDeferredDeletionOfTranslationsSurvivesAnAgentCrash(t *testing.T) {
	clustertest.RunInParallel(t)
	s := newGatewaySite(t, 2)
	guest, bystander := s.addMachine(t, 1, "red-1", "10.0.1.10", "red-open"), s.addMachine(t, 1, "red-2", "10.0.2.10", "red-open")
	bystander.waitForPing(t, s.remote)
	server, sender, port := s.outside.openEndpoint(t, remoteAddress, 5000), bystander.openEndpoint(t, bystander.ip, 5001), uint16(10_000)
	ovstest.WaitUntil(t, "the table is large", func() bool {
		for range 200 {
			port++
			_, err := sender.WriteToUDPAddrPort(nil, netip.AddrPortFrom(remoteAddress, port))
			require.NoError(t, err)
		}
		entryCount, err := strconv.Atoi(strings.TrimSpace(s.hosts[0].MustRun(t, "ovs-appctl dpctl/ct-get-nconns")))
		return err == nil && entryCount > 11_000
	})
	bystanderEnd := s.openTranslatedEndpoint(t, bystander, server)
	guestEnd := s.openTranslatedEndpoint(t, guest, server)
	version, err := s.Commit(s.ctx, intenttest.Delete(intent.KindPort, guest.port.Id))
	require.NoError(t, err)
	require.NoError(t, s.WaitForVersion(s.ctx, version))
	s.Agents[0].Kill()
	require.NoError(t, s.Agents[0].Start())
	// The datagrams keep the entries from expiring.
	ovstest.WaitUntil(t, "the translations are deleted", func() bool {
		return !server.canReach(t, guestEnd, silenceDuration) && server.canReach(t, bystanderEnd, silenceDuration) && s.countTranslations(t, guest) == 0
	})
}
