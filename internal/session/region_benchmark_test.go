package session

import (
	"bytes"
	"context"
	"flag"
	"fmt"
	"net/netip"
	"runtime"
	"runtime/pprof"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/bench/workload"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/intent/intenttest"
	"github.com/nalora-cloud/holdfast/internal/loghistory"
	"github.com/nalora-cloud/holdfast/internal/platform/hugepage"
	"github.com/nalora-cloud/holdfast/internal/protocol"
	"github.com/nalora-cloud/holdfast/internal/transport/datagram"
	"github.com/nalora-cloud/holdfast/internal/transport/lossrepair"
	"github.com/nalora-cloud/holdfast/internal/view"
)

var (
	masterCount    = flag.Int("masters", 15, "the number of masters among which BenchmarkRegionMaster divides the agents")
	linkPacketRate = flag.Int("link-packet-rate", 200_000, "the packets per second that the link of BenchmarkRegionMaster carries")
)

// masterLoad is the change stream of a workload, as the apply loop publishes it.
type masterLoad struct {
	*workload.Workload
	initial     *intent.Snapshot
	hypervisors []string
	// publications[i] is the effect of Changes[i], and has the version i + 2.
	publications []Publication
}

func newMasterLoad(t testing.TB, profileName string, duration time.Duration) *masterLoad {
	profile, err := workload.ParseProfile(profileName)
	require.NoError(t, err)
	load, state := &masterLoad{Workload: workload.Generate(workload.Options{Profile: profile, Seed: 1, Duration: duration, Services: true})}, intent.NewState()
	execute := func(operations []*holdfastv1.Operation) intent.Outcome {
		return intenttest.Apply(state, intenttest.NewRequest(operations...))
	}
	for operations := range slices.Chunk(load.Initial, 10_000) {
		execute(operations)
	}
	load.initial, load.hypervisors, load.Initial = state.Snapshot(), load.ListHypervisors(), nil
	for index, change := range load.Changes {
		outcome, update := execute(change.Operations), &view.Update{}
		view.DeriveUpdate(outcome.Changes, update)
		load.publications = append(load.publications, Publication{Version: uint64(index + 2), Tenant: outcome.Cost.Tenant, Update: update})
		load.Changes[index].Operations = nil
	}
	return load
}

// masterFixture is one master with its sessions and its backups' subscriptions. Its agents
// only read the versions of the deltas, behind a link with one queue and a fixed packet rate.
type masterFixture struct {
	server     *Server
	load       *masterLoad
	packetRate int
	start      time.Time

	mutex sync.Mutex
	// linkFreeAt is the time at which the link's queue is empty.
	linkFreeAt time.Time
	seconds    []masterSecond
}

// masterSecond describes one second of the load.
type masterSecond struct {
	packetCount, byteCount int
	// delays has, for each delta to an agent of a large tenant, the time from the first change after its base version to its arrival.
	delays                      []time.Duration
	publishDuration, publishLag time.Duration
	cpuTime                     time.Duration
}

// newMasterFixture returns a master of one in masterCount hypervisors, which is a backup of twice as many.
func newMasterFixture(t testing.TB, load *masterLoad, masterCount, packetRate int) *masterFixture {
	f := &masterFixture{server: newTestServer(), load: load, packetRate: packetRate, seconds: make([]masterSecond, 600)}
	f.server.config.GetHistory = func() *loghistory.Table { return &loghistory.Table{} }
	f.server.SetPlacement([]protocol.Controller{{Weight: 1}})
	f.server.SetSuspects(nil, true)
	f.server.Reset(1, view.DeriveState(load.initial))
	for index, hypervisor := range load.hypervisors {
		switch index % masterCount {
		case 0:
			f.addSession(t, index, hypervisor)
		case 1, 2:
			f.server.store.SubscribePassively(hypervisor)
		}
	}
	return f
}

func (f *masterFixture) addSession(t testing.TB, index int, hypervisor string) {
	srv := f.server
	c := &connection{server: srv, ctx: t.Context(), hypervisor: hypervisor, state: stateStreaming, sentVersion: 1, transport: &queuedConn{}, probe: &protocol.Probe{AcceptsRareHeartbeats: true}}
	c.path = srv.paths.AddSession(netip.AddrFrom4([4]byte{10, 0, byte(index >> 8), byte(index)}))
	c.repair = lossrepair.Wrap(c.transport)
	c.subscriber = srv.store.Subscribe(hypervisor, view.NewInventory(nil, nil, true), c.recordChange)
	srv.store.TakeChanges(c.subscriber, nil)
	// The link model stands in for the samples of a connection.
	c.nextSample = time.Now().Add(time.Hour)
	var source bytes.Reader
	reader, messageCount := protocol.NewReader(&source, protocol.MaxControllerFrameSize), index
	c.stream = datagram.NewSender(datagram.Secrets{}, netip.Addr{}, netip.Addr{}, func(frames []byte) bool {
		source.Reset(frames)
		now := time.Now()
		arrival := f.transmit(now, len(frames))
		for frame, err := reader.ReadFrame(); err == nil; frame, err = reader.ReadFrame() {
			if frame.Type == protocol.TypeDelta {
				f.recordDelta(t, frame.Payload, arrival)
			}
		}
		const messagesPerSample, baseRoundTrip = 10, 2 * time.Millisecond
		if messageCount++; messageCount%messagesPerSample == 0 {
			roundTrip := arrival.Sub(now) + baseRoundTrip
			time.AfterFunc(roundTrip, func() { c.addFeedback(time.Now(), roundTrip, 0) })
		}
		return true
	})
	srv.sessions[hypervisor], srv.sender.connections = c, append(srv.sender.connections, c)
}

// getSecond requires f.mutex.
func (f *masterFixture) getSecond(at time.Time) *masterSecond {
	return &f.seconds[at.Sub(f.start)/time.Second]
}

// transmit returns the time at which the link has carried a message of size bytes.
func (f *masterFixture) transmit(now time.Time, size int) time.Time {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	second := f.getSecond(now)
	second.packetCount, second.byteCount = second.packetCount+countPackets(size), second.byteCount+size
	f.linkFreeAt = now.Add(max(0, f.linkFreeAt.Sub(now)) + time.Duration(countPackets(size))*time.Second/time.Duration(f.packetRate))
	return f.linkFreeAt
}

func (f *masterFixture) recordDelta(t testing.TB, payload []byte, arrival time.Time) {
	const minLargeViewSize = 100_000
	var delta protocol.Delta
	if err := delta.UnmarshalVT(payload); err != nil {
		t.Error(err)
	}
	if delta.EntryCount < minLargeViewSize || delta.Version == delta.BaseVersion {
		return
	}
	scheduledAt := f.start.Add(f.load.Changes[delta.BaseVersion-1].At)
	f.mutex.Lock()
	defer f.mutex.Unlock()
	second := f.getSecond(scheduledAt)
	second.delays = append(second.delays, arrival.Sub(scheduledAt))
}

func getCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// run publishes each change at its time, and returns when the sender has had drainDuration more.
func (f *masterFixture) run(ctx context.Context, drainDuration time.Duration) {
	const maxBatchSize = 448
	var writers sync.WaitGroup
	defer writers.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	f.start = time.Now()
	writers.Go(func() { f.server.sender.run(ctx) })
	for first, cpuTime := 0, getCPUTime(); first < len(f.load.Changes); {
		time.Sleep(max(time.Until(f.start.Add(f.load.Changes[first].At)), 0))
		now, end := time.Now(), first
		for end < min(len(f.load.Changes), first+maxBatchSize) && f.load.Changes[end].At <= now.Sub(f.start) {
			end++
		}
		f.server.Publish(f.load.publications[first:end]...)
		duration, previousCPUTime := time.Since(now), cpuTime
		f.server.RecordBatch(duration)
		cpuTime = getCPUTime()
		f.mutex.Lock()
		second := f.getSecond(now)
		second.publishDuration, second.cpuTime = second.publishDuration+duration, second.cpuTime+cpuTime-previousCPUTime
		second.publishLag = max(second.publishLag, time.Since(f.start)-f.load.Changes[first].At)
		f.mutex.Unlock()
		first = end
	}
	time.Sleep(drainDuration)
}

// BenchmarkRegionMaster runs one master of the profile region in real time, through the burst and the start of the launch.
func BenchmarkRegionMaster(b *testing.B) {
	const duration = 22 * time.Second
	hugepage.AdviseHeap(24 << 30)
	load := newMasterLoad(b, "region", duration)
	f := newMasterFixture(b, load, *masterCount, *linkPacketRate)
	runtime.GC()
	pprof.Do(b.Context(), pprof.Labels("phase", "load"), func(ctx context.Context) { f.run(ctx, 2*time.Second) })
	f.mutex.Lock()
	defer f.mutex.Unlock()
	fmt.Println("second  packets  Mbit/s  delay p50     p99  in Publish  its lag  cores")
	for index, second := range f.seconds[:duration/time.Second] {
		fmt.Printf("%6d %8d %7d %10d %7d %11d %8d %6.2f\n", index, second.packetCount, second.byteCount/125_000, computePercentile(second.delays, 50).Milliseconds(),
			computePercentile(second.delays, 99).Milliseconds(), second.publishDuration.Milliseconds(), second.publishLag.Milliseconds(), second.cpuTime.Seconds())
	}
}
