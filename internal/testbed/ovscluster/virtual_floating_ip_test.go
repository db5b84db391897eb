package ovscluster

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/intent/intenttest"
	"github.com/nalora-cloud/holdfast/internal/testbed/clustertest"
)

func TestFloatingIPFollowsAVirtualIP(t *testing.T) {
	clustertest.RunInParallel(t)
	testFloatingIPFollowsAVirtualIP(t)
}

func testFloatingIPFollowsAVirtualIP(t *testing.T) {
	s := newProviderSite(t)
	servers := [...]*machine{s.addMachine(t, 0, "red-1", "10.0.1.10", "red-open"), s.addMachine(t, 1, "red-1", "10.0.1.11", "red-open"), s.addMachine(t, 1, "red-1", "10.0.1.12", "red-open")}
	direct := s.addMachine(t, 0, "public", "198.51.100.20", "red-open")
	reservation := &machine{port: newPort("red-1", virtualIP, "")}
	s.applyIntent(t, intenttest.Put(reservation.port))
	s.addPair(t, servers[0], virtualIP.String()+"/32", "")
	s.addPair(t, servers[1], virtualIP.String()+"/32", "")
	// The first holder never announces its address.
	servers[0].MustRun(t, "ip address add %s/24 dev eth0", virtualIP)
	floating := s.putFloatingIP(t, "198.51.100.10", reservation)
	s.addPair(t, servers[2], virtualIP.String()+"/32", "")
	s.outside.waitForHolder(t, floating.ip, servers[0])
	s.waitForCommand(t, 0, "2 of 2 switches match", "verify")
	s.requireCommand(t, 0, "from floating IP 198.51.100.10", "trace %s %s --source-ip %s", servers[1].port.Id, remoteAddress, virtualIP)

	for _, controller := range s.Controllers {
		controller.Kill()
	}
	for _, move := range [][2]int{{0, 1}, {1, 2}, {2, 0}} {
		former, holder := servers[move[0]], servers[move[1]]
		holder.takeAddress(t, virtualIP, former)
		s.outside.waitForHolder(t, floating.ip, holder)
		direct.waitForHolder(t, floating.ip, holder)
		outbound := *holder
		outbound.ip = virtualIP
		s.outside.requireFragmentedExchange(t, s.outside.ip, &outbound, floating.ip)
	}

	// Only the holder's hypervisor uses the address, also after the other's agent has restarted with an outdated holder.
	s.Agents[0].Kill()
	servers[1].takeAddress(t, virtualIP, servers[0])
	s.outside.waitForHolder(t, floating.ip, servers[1])
	countClaims := s.outside.countFramesFrom(t, slices.Concat([]byte{0x0e, 0x46}, floating.ip.AsSlice(), floating.ip.AsSlice()), "host0")
	require.NoError(t, s.Agents[0].Start())
	direct.waitForHolder(t, floating.ip, servers[1])
	for range 4 {
		time.Sleep(silenceDuration)
		s.outside.MustRun(t, "ip neighbor flush all")
		s.outside.waitForHolder(t, floating.ip, servers[1])
	}
	require.Zero(t, countClaims())

	s.restartControllers(t)
	s.applyIntent(t, intenttest.Put(&holdfastv1.FloatingIP{Id: "198.51.100.10", Network: "public", Ip: "198.51.100.10"}))
	require.False(t, s.outside.canPing(&machine{ip: netip.MustParseAddr("198.51.100.10")}, ""))
}
