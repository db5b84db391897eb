package ovscluster

import (
	"flag"
	"fmt"
	"io"
	"net/http"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/nalora-cloud/holdfast/internal/bench/ovstest"
	"github.com/nalora-cloud/holdfast/internal/intent/intenttest"
	"github.com/nalora-cloud/holdfast/internal/testbed/clustertest"
	"github.com/nalora-cloud/holdfast/internal/testbed/qemutest"
)

var isFullSize = flag.Bool("full-size", false, "flood a conntrack table of the default size, beside 50,000 held connections and 1,000 new ones a second")

const limitMessage = "at its connection limit, so new connections are dropped"

func writeSysctl(name, value string) error { return os.WriteFile("/proc/sys/"+name, []byte(value), 0) }

// readAgentLog returns the log of hv-0.
func (s *site) readAgentLog(t *testing.T) string {
	log, err := os.ReadFile(filepath.Join(s.Topology.Directory, "hv-0.log"))
	require.NoError(t, err)
	return string(log)
}

// readMetrics returns the page of the master of hv-0.
func (s *site) readMetrics(t *testing.T) string {
	master, _ := s.findMaster(t)
	response, err := http.Get("http://" + master.MetricsAddress + "/metrics")
	require.NoError(t, err)
	defer response.Body.Close()
	metrics, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	return string(metrics)
}

// waitForMetric allows for a change of the master, which has the line only after the agent's next report.
func (s *site) waitForMetric(t *testing.T, line string) {
	t.Helper()
	ovstest.WaitUntil(t, "the master of hv-0 exports "+line, func() bool { return strings.Contains(s.readMetrics(t), "\n"+line+"\n") })
}

// setTableCapacity resizes the conntrack table of hv-0.
func (s *site) setTableCapacity(t *testing.T, capacity int) {
	if qemutest.IsGuest() { // The setting is the guest's.
		require.NoError(t, writeSysctl("net/netfilter/nf_conntrack_max", strconv.Itoa(capacity)))
		require.NoError(t, writeSysctl("net/netfilter/nf_conntrack_buckets", strconv.Itoa(capacity)))
		return
	}
	s.hosts[0].MustRun(t, "ovs-appctl dpctl/ct-set-maxconns %d", capacity)
}

// countTableEntries returns the number of all conntrack entries of hv-0.
func (s *site) countTableEntries(t *testing.T) int {
	output, err := s.hosts[0].Run("ovs-appctl", "dpctl/ct-get-nconns")
	if qemutest.IsGuest() {
		output, err = s.hosts[0].Namespace.Run("cat /proc/sys/net/netfilter/nf_conntrack_count")
	}
	require.NoError(t, err)
	count, err := strconv.Atoi(strings.TrimSpace(output))
	require.NoError(t, err)
	return count
}

func TestConnectionLimits(t *testing.T) {
	clustertest.RunInParallel(t)
	qemutest.RunOnBothDatapaths(t, testConnectionLimits, clustertest.GetBinaryVariable(t))
}

// The subtests build on each other. All clients are on hv-0.
func testConnectionLimits(t *testing.T) {
	const kernelCapacity, userspaceCapacity, bluePortCount = 262_144, 3_000_000, 33
	s := newSite(t)
	host, capacity := s.hosts[0], userspaceCapacity
	if qemutest.IsGuest() {
		capacity = kernelCapacity
		// Like any stateful firewall, this makes the host track its own packets.
		host.Namespace.MustRun(t, "nft add table inet firewall ; add chain inet firewall input { type filter hook input priority 0 ; } ; add rule inet firewall input ct state invalid drop")
	}
	s.setTableCapacity(t, kernelCapacity)
	operations := slices.Concat(newTenant("red"), newTenant("blue"), newTenant("green"))
	for index := range byte(bluePortCount - 1) {
		operations = append(operations, intenttest.Put(newPort("blue-1", netip.AddrFrom4([4]byte{10, 0, 1, 100 + index}), "hv-0")))
	}
	s.applyIntent(t, operations...)
	holder, holderPeer := s.addMachine(t, 0, "blue-1", "10.0.1.10", "blue-open"), s.addMachine(t, 1, "blue-1", "10.0.1.11", "blue-open")
	opener, openerPeer := s.addMachine(t, 0, "green-1", "10.0.1.20", "green-open"), s.addMachine(t, 1, "green-1", "10.0.1.21", "green-open")
	flooder, flooderPeer := s.addMachine(t, 0, "red-1", "10.0.1.30", "red-open"), s.addMachine(t, 0, "red-1", "10.0.1.31", "red-open")
	holder.waitForPing(t, holderPeer)
	held, short := newConnectionLoad(t, holder, holderPeer, false), newConnectionLoad(t, opener, openerPeer, true)
	holdConnections := func(count int) error {
		_, err := held.openConnections(1000, func(index int) bool { return index < count })
		return err
	}

	const initialCount = 1100 // The previous release admitted 1,024.
	t.Run("NoDropWhileTheTableHasRoom", func(t *testing.T) {
		require.NoError(t, holdConnections(initialCount))
		require.NotContains(t, s.readAgentLog(t), limitMessage)
		require.InDelta(t, initialCount, s.countTableEntries(t), 20, "one entry for each connection, and none for its tunnel packets")
		if qemutest.IsGuest() {
			require.NotRegexp(t, `limit=[1-9]`, host.MustRun(t, "ovs-appctl dpctl/ct-get-limits"), "a limit would slow each new connection")
		}
	})

	t.Run("Override", func(t *testing.T) {
		const limit = 5
		trace := "trace " + opener.port.Id + " " + openerPeer.port.Id
		host.MustRun(t, "ovs-vsctl set Interface %s external_ids:holdfast-connection-limit=%d", opener.device, limit)
		ovstest.WaitUntil(t, "the zone has the limit", func() bool {
			return strings.Contains(host.MustRun(t, "ovs-appctl dpctl/ct-get-limits"), fmt.Sprintf(",limit=%d,", limit))
		})
		for range limit {
			opener.requireConnection(t, openerPeer, 80)
		}
		opener.requireNoConnection(t, openerPeer, 80)
		s.waitForCommand(t, exitCheckFailed, limitMessage+": external_ids:holdfast-connection-limit is 5", "%s", trace)
		s.waitForMetric(t, "holdfast_connection_limited_ports 1")
		host.MustRun(t, "ovs-vsctl remove Interface %s external_ids holdfast-connection-limit", opener.device)
		opener.requireConnection(t, openerPeer, 80)
	})

	t.Run("Flood", func(t *testing.T) {
		heldCount, shortRate := 50_000, 1000
		if !*isFullSize {
			capacity, heldCount, shortRate = 6144, 1800, 50
		}
		s.setTableCapacity(t, capacity)
		start := time.Now()
		stopFlood := flooder.startFlood(t, flooderPeer)
		for !strings.Contains(s.readAgentLog(t), "port="+flooder.port.Id) || s.countTableEntries(t) < capacity*85/100 {
			require.NoError(t, s.ctx.Err(), "the flood has made %d entries", s.countTableEntries(t))
			time.Sleep(200 * time.Millisecond)
		}
		t.Logf("after %s, the flood is limited at %d of %d entries", time.Since(start), s.countTableEntries(t), capacity)
		s.waitForCommand(t, exitCheckFailed, limitMessage+": its tenant has used its share", "trace %s %s", flooder.port.Id, flooderPeer.port.Id)
		s.waitForCommand(t, 0, limitMessage, "status --agents")
		s.waitForCommand(t, 0, "delivered", "trace %s %s", holder.port.Id, holderPeer.port.Id)

		// The flood came first, and has left less room than these need.
		repeatedCount := holder.countRepeatedSYNs(t) + opener.countRepeatedSYNs(t)
		start = time.Now()
		var isDone atomic.Bool
		var group errgroup.Group
		var shortCount int
		group.Go(func() (err error) {
			shortCount, err = short.openConnections(shortRate, func(int) bool { return !isDone.Load() })
			return err
		})
		assert.NoError(t, holdConnections(heldCount-initialCount))
		if *isFullSize {
			time.Sleep(time.Until(start.Add(150 * time.Second))) // Longer than TIME_WAIT.
		}
		isDone.Store(true)
		require.NoError(t, group.Wait())
		repeatedCount = holder.countRepeatedSYNs(t) + opener.countRepeatedSYNs(t) - repeatedCount
		log := s.readAgentLog(t)
		t.Logf("%d held and %d short connections in %s, with %d repeated SYNs and %d evictions; the table has %d entries",
			heldCount, shortCount, time.Since(start), repeatedCount, strings.Count(log, "deleted connections"), s.countTableEntries(t))
		stopFlood()
		require.NotRegexp(t, `deleted connections.* port=(blue|green)`, log)
		require.GreaterOrEqual(t, strings.Count(host.MustRun(t, "ovs-appctl dpctl/dump-conntrack %s", s.findZone(t, holder)), "ESTABLISHED"), heldCount)
		if *isFullSize {
			require.Zero(t, repeatedCount)
		}
	})

	t.Run("StoppedAgentLeavesNoLimit", func(t *testing.T) {
		require.NoError(t, s.Agents[0].Stop(s.ctx, time.Minute))
		for line := range strings.Lines(host.MustRun(t, "ovs-appctl dpctl/ct-get-limits")) {
			require.Regexp(t, `limit=(0|2147483647)\b`, line)
		}
	})
}

// findZone returns "zone=N" for the port of m, which is on hv-0.
func (s *site) findZone(t *testing.T, m *machine) string {
	_, actions, _ := strings.Cut(s.hosts[0].MustRun(t, "ovs-ofctl -O OpenFlow14 dump-flows br-int table=0,in_port=%s", m.device), "set_field:")
	text, _, _ := strings.Cut(actions, "->reg0")
	zone, err := strconv.ParseUint(text, 0, 16)
	require.NoError(t, err)
	return fmt.Sprint("zone=", zone)
}
