package session

import (
	"fmt"
	"net/netip"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/loghistory"
	"github.com/nalora-cloud/holdfast/internal/protocol"
	"github.com/nalora-cloud/holdfast/internal/transport/datagram"
	"github.com/nalora-cloud/holdfast/internal/transport/egress"
	"github.com/nalora-cloud/holdfast/internal/transport/lossrepair"
	"github.com/nalora-cloud/holdfast/internal/view"
)

// The tenants of a senderFixture. Each has one network, whose number is the tenant's.
const (
	wideTenant   = 1 // On all sessions but the last.
	narrowTenant = 2 // On the last session.
	otherTenant  = 3 // On all sessions.

	fixtureSessionCount = 800
	lastSessionIndex    = fixtureSessionCount - 1
	// packetDuration is the virtual time that a write takes.
	packetDuration = 10 * time.Microsecond
)

// senderFixture is a server with streaming sessions and one writer, in virtual time.
type senderFixture struct {
	server  *Server
	version uint64

	mutex sync.Mutex
	// deltaTimes has the times of each session's deltas.
	deltaTimes [fixtureSessionCount][]time.Time
}

func newSenderFixture(t *testing.T) *senderFixture {
	f := &senderFixture{server: newTestServer(), version: 1}
	f.server.config.GetHistory = func() *loghistory.Table { return &loghistory.Table{} }
	f.server.SetPlacement([]protocol.Controller{{Weight: 1}})
	f.server.SetSuspects(nil, true)
	state := &view.Update{}
	for index := range fixtureSessionCount {
		root, tenant := entry.NewPartitionID(entry.PartitionLocalPorts, uint32(index+1)), uint32(wideTenant)
		if index == lastSessionIndex {
			tenant = narrowTenant
		}
		state.AddedRoots = append(state.AddedRoots, view.Root{Hypervisor: fmt.Sprint(index), Partition: root})
		for _, number := range []uint32{tenant, otherTenant} {
			state.AddedDependencies = append(state.AddedDependencies, view.Dependency{Parent: root, Child: entry.NewPartitionID(entry.PartitionNetwork, number)})
		}
	}
	f.server.Publish(Publication{Version: f.version, Update: state})
	for index := range fixtureSessionCount {
		f.addSession(index)
	}
	var writer sync.WaitGroup
	writer.Go(func() { f.server.sender.runWriter(t.Context()) })
	t.Cleanup(writer.Wait)
	time.Sleep(time.Second)
	return f
}

func (f *senderFixture) addSession(index int) {
	srv := f.server
	c := &connection{server: srv, hypervisor: fmt.Sprint(index), state: stateStreaming, transport: &queuedConn{}, probe: &protocol.Probe{AcceptsRareHeartbeats: true}}
	c.stream = datagram.NewSender(datagram.Secrets{}, netip.Addr{}, netip.Addr{}, func(frames []byte) bool {
		time.Sleep(packetDuration)
		f.mutex.Lock()
		defer f.mutex.Unlock()
		if protocol.FrameType(frames[0]) == protocol.TypeBlocks {
			f.deltaTimes[index] = append(f.deltaTimes[index], time.Now())
		}
		return true
	})
	c.repair = lossrepair.Wrap(c.transport)
	c.path = srv.paths.AddSession(netip.AddrFrom4([4]byte{10, 0, byte(index >> 8), byte(index)}))
	c.subscriber = srv.store.Subscribe(c.hypervisor, view.NewInventory(nil, nil, true), c.recordChange)
	srv.sessions[c.hypervisor], srv.sender.connections = c, append(srv.sender.connections, c)
}

// publishChange adds an entry to the network of tenant.
func (f *senderFixture) publishChange(tenant uint32) {
	f.version++
	record := entry.Record{Partition: entry.NewPartitionID(entry.PartitionNetwork, tenant), Entry: entry.Entry{Key: f.version, Value: entry.MixBits(f.version)}}
	f.server.Publish(Publication{Version: f.version, Tenant: tenant, Update: &view.Update{Added: []entry.Record{record}}})
}

// listDelays returns the times from start to the later deltas of the session at index.
func (f *senderFixture) listDelays(index int, start time.Time) (delays []time.Duration) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, sentAt := range f.deltaTimes[index] {
		if sentAt.After(start) {
			delays = append(delays, sentAt.Sub(start))
		}
	}
	return delays
}

// getCompletionTime returns the time from start until the last of the first sessionCount sessions has had a delta.
func (f *senderFixture) getCompletionTime(t *testing.T, sessionCount int, start time.Time) (completionTime time.Duration) {
	for index := range sessionCount {
		delays := f.listDelays(index, start)
		require.NotEmpty(t, delays, "session %d", index)
		completionTime = max(completionTime, delays[0])
	}
	return completionTime
}

func TestWideChangesOfALightTenantWaitOnlyForTheirWrites(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newSenderFixture(t)
		// These are 40,000 deltas a second.
		for range 50 {
			start := time.Now()
			f.publishChange(wideTenant)
			time.Sleep(20 * time.Millisecond)
			require.LessOrEqual(t, f.getCompletionTime(t, lastSessionIndex, start), (fixtureSessionCount+2*maxRoundSize)*packetDuration)
		}
	})
}

func TestNarrowChangeOvertakesAWideOneInProgress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newSenderFixture(t)
		f.publishChange(wideTenant)
		time.Sleep(time.Millisecond)
		start := time.Now()
		f.publishChange(narrowTenant)
		time.Sleep(20 * time.Millisecond)
		require.LessOrEqual(t, f.listDelays(lastSessionIndex, start)[0], (maxRoundSize+1)*packetDuration)
	})
}

func TestHeavyTenantSharesPacketsAndDelaysNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newSenderFixture(t)
		publishForASecond := func() {
			for range 1000 {
				time.Sleep(time.Millisecond)
				f.publishChange(wideTenant)
			}
		}
		publishForASecond()
		start := time.Now()
		publishForASecond()
		require.InDelta(t, float64(time.Second/egress.MaxTenantInterval), len(f.listDelays(0, start)), 3)
		require.Less(t, f.server.GetBacklogAge(), 10*time.Millisecond, "the interval is no backlog")

		start = time.Now()
		f.publishChange(otherTenant)
		time.Sleep(time.Second)
		require.LessOrEqual(t, f.getCompletionTime(t, fixtureSessionCount, start), (fixtureSessionCount+2*maxRoundSize)*packetDuration)

		start = time.Now()
		f.publishChange(wideTenant)
		time.Sleep(time.Second)
		require.Less(t, f.getCompletionTime(t, lastSessionIndex, start), 10*time.Millisecond, "the tenant is light again")
	})
}

func TestLastChangeOfAHeavyTenantIsSentAfterOneInterval(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newSenderFixture(t)
		for range 100 {
			f.publishChange(wideTenant)
		}
		time.Sleep(20 * time.Millisecond)
		start := time.Now()
		f.publishChange(wideTenant)
		time.Sleep(time.Second)
		require.InDelta(t, egress.MaxTenantInterval, f.getCompletionTime(t, lastSessionIndex, start), float64(10*time.Millisecond))
	})
}

func TestSendDelayShowsAWaitForTheLink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newSenderFixture(t)
		require.Zero(t, f.server.GetSendDelay())
		overloadLink(t, f.server, time.Second)
		start := time.Now()
		f.publishChange(wideTenant)
		time.Sleep(50 * time.Millisecond)
		require.InDelta(t, 50*time.Millisecond, f.server.GetSendDelay(), float64(tickInterval+egress.RoundInterval))
		time.Sleep(time.Second)
		require.Less(t, f.getCompletionTime(t, lastSessionIndex, start), egress.OverloadQueueTime+tickInterval)
		require.Zero(t, f.server.GetSendDelay())
	})
}

func TestLossesOfOneHostSpaceOnlyItsOwnDeltas(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const changeCount = 50
		f := newSenderFixture(t)
		starved, start := f.server.sessions["0"], time.Now()
		for range changeCount {
			for range 100 {
				starved.addFeedback(time.Now(), time.Millisecond, 2)
			}
			f.publishChange(wideTenant)
			time.Sleep(20 * time.Millisecond)
		}
		time.Sleep(time.Second)
		require.InDelta(t, changeCount/2, len(f.listDelays(0, start)), 2)
		require.Equal(t, f.version, f.server.ListSessions()[0].SentVersion)
		require.Len(t, f.listDelays(1, start), changeCount)
		_, isRedundant := f.server.packetLimiter.AddSent(time.Now(), 0)
		require.False(t, isRedundant)
		require.True(t, starved.isLossy.Load())
	})
}

func TestNewSessionGivesNoRoundTripSampleWhileItsAgentIsBusy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		srv := newSenderFixture(t).server
		c := &connection{server: srv, hypervisor: "0", state: stateSnapshot, transferring: true, stream: &datagram.Sender{}}
		srv.mutex.Run(func() {
			require.False(t, c.startSample(time.Now()))
			c.subscriber = srv.store.Subscribe(c.hypervisor, &view.Inventory{}, func() {})
			c.beginStreaming()
			c.transferring = false
			require.False(t, c.startSample(time.Now().Add(sampleInterval/4)))
			require.True(t, c.startSample(time.Now().Add(2*sampleInterval)), "it has stayed on TCP")
		})
	})
}

// Subscriber.IsLarge is an estimate, so a round can meet a delta that exceeds one frame.
func TestDeltaOfARoundHasAllChunks(t *testing.T) {
	const entryCount = 20_000
	f := &senderFixture{server: newTestServer(), version: 1}
	f.server.config.GetHistory = func() *loghistory.Table { return &loghistory.Table{} }
	root := entry.NewPartitionID(entry.PartitionLocalPorts, 1)
	f.server.Publish(Publication{Version: f.version, Update: &view.Update{
		AddedRoots:        []view.Root{{Hypervisor: "0", Partition: root}},
		AddedDependencies: []view.Dependency{{Parent: root, Child: entry.NewPartitionID(entry.PartitionNetwork, wideTenant)}},
	}})
	f.addSession(0)
	for range entryCount {
		f.publishChange(wideTenant)
	}
	r := &round{sender: f.server.sender}
	r.appendDelta(f.server.sessions["0"])
	require.Greater(t, entry.GetSize(r.chunks), 2*egress.SliceSize)
	require.Greater(t, len(r.frames), entry.GetSize(r.chunks))
}
