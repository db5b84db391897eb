package ovscluster

import (
	"bytes"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/bench/cluster"
	"github.com/nalora-cloud/holdfast/internal/bench/ovstest"
	"github.com/nalora-cloud/holdfast/internal/flow"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/intent/intenttest"
	"github.com/nalora-cloud/holdfast/internal/protocol"
	"github.com/nalora-cloud/holdfast/internal/testbed/clustertest"
	"github.com/nalora-cloud/holdfast/internal/testbed/qemutest"
	"github.com/nalora-cloud/holdfast/internal/vswitch/ovs/megaflow"
)

// fillerMegaflowCount makes the agent of hv-0 write a batch at most every 80 ms.
const fillerMegaflowCount = 2000

// sumNumbers adds up the first group of each match of pattern in the output of commandLine on hv-0.
func (s *site) sumNumbers(t *testing.T, commandLine, pattern string) (sum int) {
	for _, match := range regexp.MustCompile(pattern).FindAllStringSubmatch(s.hosts[0].MustRun(t, "%s", commandLine), -1) {
		number, err := strconv.Atoi(match[1])
		require.NoError(t, err)
		sum += number
	}
	return sum
}

func (s *site) countMegaflows(t *testing.T) int {
	return s.sumNumbers(t, "ovs-appctl upcall/show", `current (\d+)`)
}

// fillCache keeps the megaflows of another bridge in the datapath of hv-0 until the test ends.
func (s *site) fillCache(t *testing.T) {
	host, sender := s.hosts[0], ovstest.NewNamespace(t)
	// That is the default. Unless it is set, the agent raises it to 4 s after one slow round, and the tests wait for about 60 rounds.
	host.MustRun(t, "ovs-vsctl set Open_vSwitch . other_config:max-revalidator=500")
	sender.MustRun(t, "ip link add eth0 up arp off type veth peer name filler netns %s", host.Namespace.GetPath())
	sender.MustRun(t, "ip address add 10.0.0.1/8 dev eth0")
	host.Namespace.MustRun(t, "ip link set filler up")
	host.MustRun(t, "ovs-vsctl add-br br-fill -- set Bridge br-fill fail_mode=secure datapath_type=%s -- add-port br-fill filler", host.GetDatapathType())
	host.MustRun(t, "ovs-ofctl add-flow br-fill ip,actions=move:NXM_OF_IP_DST[]->NXM_NX_REG0[]")
	socket := (&machine{Namespace: sender}).listenUDP(t, netip.MustParseAddr("10.0.0.1"))
	go func() {
		for index := 0; t.Context().Err() == nil; index = (index + 1) % fillerMegaflowCount {
			_, _ = socket.WriteToUDPAddrPort([]byte{0}, netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, 1, byte(index >> 8), byte(index)}), 9))
			if index%20 == 0 {
				time.Sleep(20 * time.Millisecond)
			}
		}
	}()
	ovstest.WaitUntil(t, "the cache is large", func() bool { return s.countMegaflows(t) >= fillerMegaflowCount })
}

// readCounter returns a coverage counter of hv-0.
func (s *site) readCounter(t *testing.T, name string) int {
	time.Sleep(1100 * time.Millisecond) // A thread publishes its counters when it first polls after a second.
	s.waitForRevalidation(t)
	return s.sumNumbers(t, "ovs-appctl coverage/read-counter "+name, `(\d+)`)
}

// waitForCacheFlush returns the modifications of megaflows on hv-0, once its agent has emptied a defective cache after the last one.
// It must precede revalidator/pause on the userspace datapath, because that flush deadlocks ovs-vswitchd while the revalidators are paused.
func (s *site) waitForCacheFlush(t *testing.T) (modificationCount int) {
	host := s.hosts[0]
	modificationCount = s.readCounter(t, "dpif_flow_put")
	isDefective, err := megaflow.NewGuard(host.Directory, ovstest.Bridge).IsDatapathDefective()
	require.NoError(t, err)
	if !isDefective {
		return modificationCount
	}
	countPolls := func() int {
		log, err := os.ReadFile(filepath.Join(host.Directory, "ovs-vswitchd.log"))
		require.NoError(t, err)
		return bytes.Count(log, []byte("received request coverage/read-counter"))
	}
	host.MustRun(t, "ovs-appctl vlog/set unixctl:file:dbg")
	// The flush follows the first poll, and precedes the second.
	expectedCount := countPolls() + 2
	ovstest.WaitUntil(t, "the agent has polled the counter twice", func() bool { return countPolls() >= expectedCount })
	host.MustRun(t, "ovs-appctl vlog/set unixctl:file:info")
	return modificationCount
}

func (s *site) waitForRevalidation(t *testing.T) {
	for range 2 { // The first round may have started before the change.
		s.hosts[0].MustRun(t, "ovs-appctl revalidator/wait")
	}
}

// hasRetainedInput reports whether the runtime directory of the agent of hv-0 has a delta with version or a later one.
func (s *site) hasRetainedInput(t *testing.T, version uint64) bool {
	content, err := os.ReadFile(filepath.Join(s.Agents[0].RuntimeDirectory, "input.v1"))
	require.NoError(t, err)
	reader := protocol.NewReader(bytes.NewReader(content), protocol.MaxControllerFrameSize)
	for frame, err := reader.ReadFrame(); err == nil; frame, err = reader.ReadFrame() {
		var delta protocol.Delta
		if frame.Type == protocol.TypeDelta && delta.UnmarshalVT(frame.Payload) == nil && delta.Version >= version {
			return true
		}
	}
	return false
}

// waitForInput returns when the agent of hv-0 has received version, which its switch may still lack.
func (s *site) waitForInput(t *testing.T, version uint64) {
	ovstest.WaitUntil(t, "the agent has retained the change", func() bool { return s.hasRetainedInput(t, version) || s.getSwitch(t, 0).Version >= version })
}

// pacedSite has a large cache on hv-0, and a third hypervisor without a switch.
type pacedSite struct {
	*site
	unused *holdfastv1.Port
}

// newPacedSite takes a site with the tenant red.
func newPacedSite(t *testing.T, base *site) *pacedSite {
	s := &pacedSite{base, newPort("red-1", netip.MustParseAddr("10.0.1.200"), "hv-1")}
	s.apply(t, intenttest.Put(&holdfastv1.Hypervisor{Id: "hv-2", TunnelIp: getTunnelIP(2)}))
	s.fillCache(t)
	ovstest.WaitUntil(t, "a write has added the miss flows", func() bool {
		s.apply(t, s.moveUnusedPort())
		return s.hosts[0].MustRun(t, "ovs-ofctl --no-stats dump-flows br-int cookie=0x484d000000000000/-1") != ""
	})
	return s
}

func (s *pacedSite) apply(t *testing.T, operations ...*holdfastv1.Operation) {
	require.NoError(t, s.ApplyAndWait(s.ctx, operations...))
}

func (s *pacedSite) moveUnusedPort() *holdfastv1.Operation {
	s.unused.Hypervisor = map[string]string{"hv-1": "hv-2", "hv-2": "hv-1"}[s.unused.Hypervisor]
	return intenttest.Put(s.unused)
}

// countMisses returns the packets of the miss flows of hv-0. filter is empty or ends with a comma.
func (s *pacedSite) countMisses(t *testing.T, filter string) int {
	return s.sumNumbers(t, "ovs-ofctl dump-aggregate br-int "+filter+"cookie=0x484d000000000000/-1", `packet_count=(\d+)`)
}

// heldChange lets the packets from sender to receiver pass, which table drops after undo.
type heldChange struct {
	table            int
	undo, change     *holdfastv1.Operation
	sender, receiver *machine
}

// requireOnlyPacketArrives sends one packet while the agent of hv-0 holds the change.
func (s *pacedSite) requireOnlyPacketArrives(t *testing.T, held heldChange) {
	countMisses := func() int { return s.countMisses(t, fmt.Sprintf("table=%d,", held.table)) }
	s.apply(t, held.change)
	// An attempt can be too slow to find the change held.
	for attempt, isHeld := 0, false; !isHeld; attempt++ {
		require.Less(t, attempt, 20)
		s.apply(t, held.undo, s.moveUnusedPort())
		s.waitForRevalidation(t)
		s.hosts[1].MustRun(t, "ovs-appctl upcall/enable-megaflows") // Nothing there may drop the packet by an earlier table.
		missCount := countMisses()
		s.apply(t, s.moveUnusedPort())
		version, err := s.Commit(s.ctx, held.change)
		require.NoError(t, err)
		s.waitForInput(t, version)
		require.NoError(t, s.Agents[1].WaitForVersion(s.ctx, version))
		require.True(t, held.sender.canSendDatagram(t, held.sender.ip, held.receiver, deliveryTimeout))
		s.waitForRevalidation(t)
		isHeld = countMisses() > missCount
	}
	if held.table == 30 {
		s.apply(t, held.undo)
	}
}

// requireStreamFollows checks that a stream which admit lets pass follows each change without any revalidation. It ends with revoke.
func (s *pacedSite) requireStreamFollows(t *testing.T, source, destination *machine, revoke, admit *holdfastv1.Operation) {
	// After a modification the agent empties a defective cache, which would hide a stale megaflow.
	if !qemutest.IsGuest() {
		s.waitForRevalidation(t)
		before := s.waitForCacheFlush(t)
		defer func() { require.Equal(t, before, s.readCounter(t, "dpif_flow_put")) }()
	}
	sender, receiver := source.openEndpoint(t, source.ip, 6000), destination.openEndpoint(t, destination.ip, 6000)
	sender.keepSending(t, receiver)
	s.apply(t, admit)
	s.waitForRevalidation(t)
	require.True(t, sender.canReach(t, receiver, deliveryTimeout))
	for _, change := range []*holdfastv1.Operation{revoke, admit, revoke} {
		s.waitForRevalidation(t)
		s.hosts[0].MustRun(t, "ovs-appctl revalidator/pause")
		s.apply(t, change)
		isFollowed := false
		for deadline := time.Now().Add(deliveryTimeout); !isFollowed && time.Now().Before(deadline); {
			isFollowed = sender.canReach(t, receiver, silenceDuration) == (change == admit)
		}
		s.hosts[0].MustRun(t, "ovs-appctl revalidator/resume")
		require.True(t, isFollowed, "the stream has not followed %s", change)
	}
	s.waitForRevalidation(t)
}

// requireStreamReachesNewPort checks that without any revalidation, more packets arrive than the rate of a miss meter explains.
func (s *pacedSite) requireStreamReachesNewPort(t *testing.T, source *machine) {
	const expectedCount = 50
	arriving := s.addMachine(t, 0, "red-1", "10.0.1.12", "red-open")
	source.waitForPing(t, arriving)
	source.MustRun(t, "ip neighbor replace %s lladdr %s dev eth0 nud permanent", arriving.ip, arriving.port.Mac)
	s.Agents[1].Kill() // Its switch keeps sending to the port while that is deleted.
	<-s.Agents[1].Done()
	write := func(operation *holdfastv1.Operation) {
		version, err := s.Commit(s.ctx, operation)
		require.NoError(t, err)
		require.NoError(t, s.Agents[0].WaitForVersion(s.ctx, version))
	}
	countMeterDrops := func() int {
		return s.sumNumbers(t, fmt.Sprint("ovs-ofctl -O OpenFlow14 meter-stats br-int meter=", flow.TunnelMissMeter.ID), `0: packet_count:(\d+)`)
	}
	// The agent replays for a limited time, which a stall can use up.
	for udpPort, count := uint16(7000), 0; count < expectedCount; udpPort++ {
		require.Less(t, udpPort, uint16(7010), "only %d packets have arrived", count)
		write(intenttest.Delete(intent.KindPort, arriving.port.Id))
		s.waitForRevalidation(t)
		if !qemutest.IsGuest() {
			s.waitForCacheFlush(t)
		}
		sender, receiver := source.openEndpoint(t, source.ip, udpPort), arriving.openEndpoint(t, arriving.ip, udpPort)
		send := func(packetCount int) {
			for range packetCount {
				_, err := sender.WriteToUDPAddrPort(nil, receiver.address)
				require.NoError(t, err)
			}
		}
		dropCount := countMeterDrops()
		ovstest.WaitUntil(t, "the meter is empty", func() bool { send(100); return countMeterDrops() > dropCount })
		s.hosts[0].MustRun(t, "ovs-appctl revalidator/pause")
		write(intenttest.Put(arriving.port))
		send(2 * expectedCount)
		require.NoError(t, receiver.SetReadDeadline(time.Now().Add(silenceDuration)))
		count = 0
		for range expectedCount {
			if _, err := receiver.Read(make([]byte, 1)); err == nil {
				count++
			}
		}
		s.hosts[0].MustRun(t, "ovs-appctl revalidator/resume")
	}
	require.NoError(t, s.Agents[1].Start())
	s.apply(t, intenttest.Delete(intent.KindPort, arriving.port.Id))
}

func withChange(port *holdfastv1.Port, hypervisor string, groups ...string) *holdfastv1.Operation {
	changed := proto.CloneOf(port)
	changed.Hypervisor, changed.SecurityGroups = hypervisor, groups
	return intenttest.Put(changed)
}

func TestLargeCacheWithIPv6(t *testing.T) {
	clustertest.RunInParallel(t)
	base := newSite(t)
	base.addDualStackTenant(t)
	base.applyIntent(t, append(newGroup("red", "client"), newGroup("red", "server", &holdfastv1.SecurityRule{Direction: "egress", IpVersion: 6},
		&holdfastv1.SecurityRule{Direction: "ingress", IpVersion: 6, RemoteGroup: "client"})...)...)
	local, far := base.addIPv6Machine(t, 0, "red-1", "10.0.1.10", "server"), base.addIPv6Machine(t, 1, "red-2", "10.0.2.10", "open6")
	local.waitForPing(t, far)
	s := newPacedSite(t, base)
	s.requireOnlyPacketArrives(t, heldChange{30, intenttest.Put(far.port), withChange(far.port, "hv-1", "open6", "client"), far, local})
	s.requireOnlyPacketArrives(t, heldChange{76, intenttest.Delete(intent.KindPort, far.port.Id), intenttest.Put(far.port), local, far})
	t.Run("FirstConnectionOfAHeldPort", func(t *testing.T) { s.openHeldConnection(t, far.port, local, far, 7000, requireReply) })

	rule := &holdfastv1.SecurityRule{Id: "late", SecurityGroup: "server", Direction: "ingress", Protocol: "udp", IpVersion: 6}
	t.Run("CachedStreamFollowsARule", func(t *testing.T) {
		s.requireStreamFollows(t, far, local, intenttest.Delete(intent.KindSecurityRule, rule.Id), intenttest.Put(rule))
	})
	t.Run("AdmissionModifiesNoMegaflow", func(t *testing.T) {
		sender, receiver := far.openEndpoint(t, far.ip, 5001), local.openEndpoint(t, local.ip, 5001)
		sender.keepSending(t, receiver)
		before := s.readCounter(t, "dpif_flow_put")
		for _, change := range []*holdfastv1.Operation{intenttest.Put(rule), intenttest.Delete(intent.KindSecurityRule, rule.Id), withChange(far.port, "hv-1", "open6", "client")} {
			isAdmitted := change.GetDelete() != nil
			require.Equal(t, isAdmitted, sender.canReach(t, receiver, map[bool]time.Duration{true: deliveryTimeout, false: silenceDuration}[isAdmitted]))
			s.apply(t, change)
			s.waitForRevalidation(t)
		}
		require.True(t, sender.canReach(t, receiver, deliveryTimeout))
		require.Equal(t, before, s.readCounter(t, "dpif_flow_put"))
	})
}

func TestLargeCache(t *testing.T) {
	clustertest.RunInParallel(t)
	testLargeCache(t)
}

func testLargeCache(t *testing.T) {
	base := newSite(t)
	base.applyIntent(t, slices.Concat(newTenant("red"), newGroup("red", "client"),
		newGroup("red", "server", &holdfastv1.SecurityRule{Direction: "egress"}, &holdfastv1.SecurityRule{Direction: "ingress", RemoteGroup: "client"}))...)
	local := base.addMachine(t, 0, "red-1", "10.0.1.10", "server")
	near, far := base.addMachine(t, 1, "red-1", "10.0.1.11", "red-open"), base.addMachine(t, 1, "red-2", "10.0.2.10", "red-open")
	local.waitForPing(t, near)
	local.waitForPing(t, far)
	local.MustRun(t, "ip neighbor replace %s lladdr %s dev eth0 nud permanent", near.ip, near.port.Mac)
	s := newPacedSite(t, base)

	t.Run("UnusedChangesShareRevalidations", func(t *testing.T) {
		const changeCount, minBatchInterval = 60, 80 * time.Millisecond
		before, start := s.readCounter(t, "rev_flow_table"), time.Now()
		for index := range changeCount {
			_, err := s.Commit(s.ctx, intenttest.Put(newPort("red-2", netip.AddrFrom4([4]byte{10, 0, 2, byte(100 + index)}), "hv-1", "client")))
			require.NoError(t, err)
		}
		s.apply(t, s.moveUnusedPort())
		elapsed := time.Since(start)
		count := s.readCounter(t, "rev_flow_table") - before
		t.Logf("%d changes in %s caused %d revalidations", changeCount+1, elapsed, count)
		require.Positive(t, count)
		require.LessOrEqual(t, count, 2+int(elapsed/minBatchInterval+elapsed/time.Second))
	})

	rule := &holdfastv1.SecurityRule{Id: "late", SecurityGroup: "server", Direction: "ingress", Protocol: "udp"}
	for name, held := range map[string]heldChange{
		"Rule":     {30, intenttest.Delete(intent.KindSecurityRule, rule.Id), intenttest.Put(rule), near, local},
		"Member":   {30, intenttest.Put(far.port), withChange(far.port, "hv-1", "red-open", "client"), far, local},
		"Neighbor": {50, intenttest.Delete(intent.KindPort, far.port.Id), intenttest.Put(far.port), local, far},
		"Location": {65, withChange(near.port, "", "red-open"), intenttest.Put(near.port), local, near},
	} {
		t.Run("OnlyPacketGetsAHeld"+name, func(t *testing.T) { s.requireOnlyPacketArrives(t, held) })
	}

	t.Run("CachedStreamFollowsARule", func(t *testing.T) {
		s.requireStreamFollows(t, near, local, intenttest.Delete(intent.KindSecurityRule, rule.Id), intenttest.Put(rule))
	})

	t.Run("CachedStreamReachesANewLocalPort", func(t *testing.T) { s.requireStreamReachesNewPort(t, near) })

	// The rest concerns a defect of the userspace datapath, and would take minutes in a guest.
	if qemutest.IsGuest() {
		return
	}
	sender, receiver := local.openEndpoint(t, local.ip, 5000), near.openEndpoint(t, near.ip, 5000)
	sender.keepSending(t, receiver)
	// On a defective datapath, the agent empties the cache after any modification of a megaflow.
	t.Run("MigrationModifiesNoMegaflow", func(t *testing.T) {
		require.True(t, sender.canReach(t, receiver, deliveryTimeout))
		s.waitForRevalidation(t)
		before := s.readCounter(t, "dpif_flow_put")
		for _, move := range []struct {
			hypervisor, target string
			isReachable        bool
		}{{"hv-2", "", false}, {"hv-1", "", true}, {"hv-2", "", false}, {"hv-2", "hv-1", true}, {"hv-1", "", true}, {"hv-1", "hv-2", true}, {"hv-1", "", true}} {
			near.port.Hypervisor, near.port.MigrationTarget = move.hypervisor, move.target
			s.apply(t, intenttest.Put(near.port))
			s.waitForRevalidation(t)
			timeout := map[bool]time.Duration{true: deliveryTimeout, false: 100 * time.Millisecond}[move.isReachable]
			require.Equal(t, move.isReachable, sender.canReach(t, receiver, timeout), "%+v", move)
		}
		require.Equal(t, before, s.readCounter(t, "dpif_flow_put"))
	})

	t.Run("DepartureModifiesNoMegaflow", func(t *testing.T) {
		receiver.keepSending(t, sender)
		receiver.keepSending(t, local.openEndpoint(t, local.ip, 5001)) // No rule admits this stream.
		before := s.readCounter(t, "dpif_flow_put")
		migrating := newPort(local.port.Network, local.ip, "hv-0", "server")
		migrating.MigrationTarget = "hv-2"
		for _, steps := range [][]*holdfastv1.Operation{
			{intenttest.Put(migrating), withChange(local.port, "hv-2", "server"), intenttest.Put(local.port)},
			{intenttest.Delete(intent.KindPort, near.port.Id), intenttest.Put(near.port)},
		} {
			for _, step := range steps {
				s.apply(t, step)
				s.waitForRevalidation(t)
			}
			require.True(t, sender.canReach(t, receiver, deliveryTimeout))
			require.Equal(t, before, s.readCounter(t, "dpif_flow_put"))
		}
	})

	t.Run("RevokedStreamEnds", func(t *testing.T) {
		s.apply(t, intenttest.Delete(intent.KindSecurityRule, "server-0"))
		s.waitForRevalidation(t)
		require.False(t, sender.canReach(t, receiver, silenceDuration))
	})

	t.Run("RestartWritesNoFlow", func(t *testing.T) {
		monitor, err := s.hosts[0].StartMonitor()
		require.NoError(t, err)
		defer monitor.Close()
		s.Agents[0].Kill()
		<-s.Agents[0].Done()
		require.NoError(t, s.Agents[0].Start())
		s.waitForCommand(t, 0, "match", "verify hv-0")
		events, err := monitor.TakeEvents()
		require.NoError(t, err)
		require.Empty(t, events)
	})
}

// The connection is committed while the switch lacks the owner of the remote address. Only its opener's rules admit it.
func TestFirstConnectionOfAHeldPortKeepsItsDirection(t *testing.T) {
	clustertest.RunInParallel(t)
	testFirstConnectionOfAHeldPort(t)
}

// newHeldPortSite returns two machines of hv-0 that only accept or only open connections, and one of hv-1.
func newHeldPortSite(t *testing.T, base *site) (s *pacedSite, server, client, remote *machine) {
	base.applyIntent(t, slices.Concat(newTenant("red"), newGroup("red", "server", &holdfastv1.SecurityRule{Direction: "ingress"}),
		newGroup("red", "client", &holdfastv1.SecurityRule{Direction: "egress"}))...)
	server, client = base.addMachine(t, 0, "red-1", "10.0.1.10", "server"), base.addMachine(t, 0, "red-1", "10.0.1.12", "client")
	remote = base.addMachine(t, 1, "red-2", "10.0.2.11", "red-open")
	remote.waitForPing(t, server)
	client.waitForPing(t, remote)
	return newPacedSite(t, base), server, client, remote
}

func testFirstConnectionOfAHeldPort(t *testing.T) {
	s, server, client, remote := newHeldPortSite(t, newSite(t))
	for name, ends := range map[string][2]*machine{"Inbound": {remote, server}, "Outbound": {client, remote}} {
		t.Run(name, func(t *testing.T) { s.openHeldConnection(t, remote.port, ends[0], ends[1], 5000, requireReply) })
		if qemutest.IsGuest() {
			continue // The reply has shown that this datapath stores the owner too.
		}
		t.Run(name+"EndsWithItsOwner", func(t *testing.T) {
			s.openHeldConnection(t, remote.port, ends[0], ends[1], 6000, func(t *testing.T, opener, acceptor *endpoint) {
				s.recreatePort(t, remote, "red-open")
				require.False(t, acceptor.canReach(t, opener, silenceDuration), "the next port with the address has inherited the connection")
				opener.requireExchange(t, acceptor)
			})
		})
	}
}

// An agent of release 4 misreads a conntrack entry with a label.
func TestLargeCacheSetsNoLabelBeforeTheRaise(t *testing.T) {
	clustertest.RunInParallel(t)
	base := newSiteWithOptions(t, cluster.Options{FeatureVersion: intent.FeatureVersion4})
	base.startAgents(t)
	s, _, client, remote := newHeldPortSite(t, base)
	s.openHeldConnection(t, remote.port, client, remote, 5000, requireReply)
	s.apply(t, withChange(client.port, "hv-0", "client", "server")) // This selects all connections of its zone.
	s.waitForRevalidation(t)
	entries := s.hosts[0].MustRun(t, "ovs-appctl dpctl/dump-conntrack")
	require.Contains(t, entries, "sport=5000")
	require.NotContains(t, entries, "labels=")
}

func requireReply(t *testing.T, opener, acceptor *endpoint) {
	require.True(t, acceptor.canReach(t, opener, deliveryTimeout), "the reply has not arrived")
}

// openHeldConnection calls check after the first packet of each connection, until one has found port held. An attempt can be too slow for that.
func (s *pacedSite) openHeldConnection(t *testing.T, port *holdfastv1.Port, source, destination *machine, firstUDPPort uint16, check func(t *testing.T, opener, acceptor *endpoint)) {
	for udpPort, isHeld := firstUDPPort, false; !isHeld; udpPort++ {
		require.Less(t, udpPort, firstUDPPort+20, "no attempt has found the port held")
		opener, acceptor := source.openEndpoint(t, source.ip, udpPort), destination.openEndpoint(t, destination.ip, udpPort)
		isHeld = s.sendFirstPacket(t, port, opener, acceptor)
		check(t, opener, acceptor)
	}
}

// sendFirstPacket creates the port of hv-1 again, and sends one packet. It reports whether the agent of hv-0 still held that port's flows.
func (s *pacedSite) sendFirstPacket(t *testing.T, port *holdfastv1.Port, opener, acceptor *endpoint) (isHeld bool) {
	s.apply(t, intenttest.Delete(intent.KindPort, port.Id))
	s.waitForRevalidation(t)
	s.hosts[1].MustRun(t, "ovs-appctl upcall/enable-megaflows") // Nothing there may drop the packet by an earlier table.
	missCount := s.countMisses(t, "")
	s.apply(t, s.moveUnusedPort())
	version, err := s.Commit(s.ctx, intenttest.Put(port))
	require.NoError(t, err)
	s.waitForInput(t, version)
	require.NoError(t, s.Agents[1].WaitForVersion(s.ctx, version))
	_, err = opener.WriteToUDPAddrPort(nil, acceptor.address) // A second packet would repair the entry.
	require.NoError(t, err)
	require.NoError(t, acceptor.SetReadDeadline(time.Now().Add(deliveryTimeout)))
	_, err = acceptor.Read(make([]byte, 1))
	require.NoError(t, err)
	require.NoError(t, s.WaitForVersion(s.ctx, version))
	s.waitForRevalidation(t)
	return s.countMisses(t, "") > missCount
}
