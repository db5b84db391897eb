package ovscluster

import (
	"errors"
	"net"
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
	"github.com/nalora-cloud/holdfast/internal/testbed/knownbug"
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
	server := s.outside.openEndpoint(t, remoteAddress, 5000)
	s.fillConntrackTable(t, bystander)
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

// fillConntrackTable opens over 11,000 connections from m.
func (s *gatewaySite) fillConntrackTable(t *testing.T, m *machine) {
	sender, port := m.openEndpoint(t, m.ip, 5001), uint16(10_000)
	ovstest.WaitUntil(t, "the table is large", func() bool {
		for range 200 {
			port++
			_, err := sender.WriteToUDPAddrPort(nil, netip.AddrPortFrom(remoteAddress, port))
			require.NoError(t, err)
		}
		entryCount, err := strconv.Atoi(strings.TrimSpace(s.hosts[0].MustRun(t, "ovs-appctl dpctl/ct-get-nconns")))
		return err == nil && entryCount > 11_000
	})
}

func TestTranslationOfAWidePairEndsInALargeTable(t *testing.T) {
	clustertest.RunInParallel(t)
	s := newGatewaySite(t, 2)
	former, bystander := s.addMachine(t, 1, "red-1", "10.0.1.10", "red-open"), s.addMachine(t, 1, "red-2", "10.0.2.10", "red-open")
	former.port.AllowedAddressPairs = []*holdfastv1.AddressPair{{Cidr: "10.0.1.64/28"}}
	s.applyIntent(t, intenttest.Put(former.port))
	bystander.waitForPing(t, s.remote)
	server := s.outside.openEndpoint(t, remoteAddress, 5000)
	s.fillConntrackTable(t, bystander)
	for _, address := range []string{"10.0.1.70", "10.0.1.71"} {
		former.MustRun(t, "ip address add %s/32 dev eth0", address)
		require.True(t, former.openEndpoint(t, netip.MustParseAddr(address), 5000).canReach(t, server, deliveryTimeout))
		require.Equal(t, 1, s.countTranslations(t, former.at(address)))
		if address == "10.0.1.71" {
			s.applyIntent(t, intenttest.Delete(intent.KindPort, former.port.Id))
		}
		require.Zero(t, s.countTranslations(t, s.addMachine(t, 1, "red-1", address, "red-open")), "the next port with %s", address)
	}
}

// replaceBusyNextHop changes the next hop of a route with 6,000 translated sources. It returns the number of commands that
// the holder's ovs-vswitchd has executed meanwhile, and whether another guest's connection through that gateway has survived.
func replaceBusyNextHop(t *testing.T) (commandCount int, hasSurvived bool) {
	clustertest.RunInParallel(t)
	s := newGatewaySite(t, 2)
	appliance, bystander := s.addMachine(t, 1, "red-1", "10.0.1.10", "red-open"), s.addMachine(t, 1, "red-2", "10.0.2.10", "red-open")
	appliance.port.AllowedAddressPairs = []*holdfastv1.AddressPair{{Cidr: "10.128.0.0/16"}}
	s.router.Routes = []*holdfastv1.Route{{Destination: "10.128.0.0/16", NextHop: "10.0.1.10"}}
	s.applyIntent(t, intenttest.Put(appliance.port), intenttest.Put(s.router))
	bystander.waitForPing(t, s.remote)
	server := s.outside.openEndpoint(t, remoteAddress, 5000)
	countEntries := func() int {
		return strings.Count(s.hosts[0].MustRun(t, "ovs-appctl dpctl/dump-conntrack"), "orig=(src=10.128.")
	}
	appliance.MustRun(t, "ip route add local 10.128.0.0/16 dev lo")
	s.outside.openEndpoint(t, remoteAddress, 5002) // A closed port would answer with errors.
	source, port := netip.MustParseAddr("10.128.0.0"), 10_000
	ovstest.WaitUntil(t, "the gateway has the translations", func() bool {
		require.NoError(t, appliance.Enter(func() error {
			for range 200 {
				source, port = source.Next(), port+1
				socket, err := net.DialUDP("udp4", &net.UDPAddr{IP: source.AsSlice(), Port: port}, &net.UDPAddr{IP: remoteAddress.AsSlice(), Port: 5002})
				if err == nil {
					_, err = socket.Write(nil)
					err = errors.Join(err, socket.Close())
				}
				if err != nil {
					return err
				}
			}
			return nil
		}))
		return countEntries() >= 6000
	})
	bystanderEnd := s.openTranslatedEndpoint(t, bystander, server)
	countCommands := func() int {
		count, err := strconv.Atoi(strings.TrimSpace(s.hosts[0].MustRun(t, "ovs-appctl coverage/read-counter unixctl_received")))
		require.NoError(t, err)
		return count
	}
	commandCount = -countCommands()
	s.router.Routes[0].NextHop = "10.0.2.10"
	s.applyIntent(t, intenttest.Put(s.router))
	commandCount += countCommands()
	require.Zero(t, countEntries())
	return commandCount, server.canReach(t, bystanderEnd, 4*silenceDuration)
}

func TestRouteChangeDeletesItsTranslationsWithBoundedWork(t *testing.T) {
	commandCount, _ := replaceBusyNextHop(t)
	require.Less(t, commandCount, 4000)
}

func TestBusyRouteChangeKeepsTheOtherTranslationsOfItsGateway(t *testing.T) {
	knownbug.ExpectFailure(t, "another guest's connection is cut", func(t *testing.T) {
		_, hasSurvived := replaceBusyNextHop(t)
		require.True(t, hasSurvived, "another guest's connection is cut")
	})
}
