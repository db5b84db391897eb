package agent

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/flow"
	"github.com/nalora-cloud/holdfast/internal/pipeline"
	"github.com/nalora-cloud/holdfast/internal/pki"
	"github.com/nalora-cloud/holdfast/internal/protocol"
	"github.com/nalora-cloud/holdfast/internal/reconcile"
	"github.com/nalora-cloud/holdfast/internal/vswitch/memory"
)

// frameSource plays a master whose view has one network.
type frameSource struct {
	// isWide replaces every second entry by an IPv6 route.
	isWide  bool
	records map[uint64]entry.Record
	version uint64
	// clusterSuffix distinguishes the incarnations.
	clusterSuffix string
}

var testPartition = entry.NewPartitionID(entry.PartitionNetwork, 1)

func (f *frameSource) encodeChange() (frames []byte, summary entry.Summary) {
	f.version++
	var encoder entry.Encoder
	for index := range uint64(3) {
		put := entry.MACLocation{MAC: entry.MAC(2<<40 + (f.version+index)%8), TunnelIP: entry.IP(f.version)}.Encode()
		key := put.Key
		if f.isWide && key%2 == 0 {
			put = entry.IPv6Route{Destination: entry.IPv6Prefix{IP: entry.IPv6{Low: key}, Length: 128}, Network: 1, NextHop: entry.IPv6{High: f.version}}.Encode()
		}
		encoder.Put(testPartition, []entry.Entry{put})
		f.records[key] = entry.Record{Partition: testPartition, Entry: put}
	}
	for _, record := range f.records {
		summary.Add(entry.NewSeed("cluster" + f.clusterSuffix).Summarize(record))
	}
	return appendAllBlocks(nil, encoder.Finish()), summary
}

// encodeSnapshot returns a patch in a new epoch.
func (f *frameSource) encodeSnapshot() []byte {
	blocks, summary := f.encodeChange()
	begin := &protocol.SnapshotBegin{Cluster: "cluster" + f.clusterSuffix, Hypervisor: "hv-0", Epoch: f.version}
	return protocol.AppendSnapshotEnd(append(protocol.AppendMessage(nil, begin), blocks...), begin, f.version, 0, summary)
}

func (f *frameSource) encodeDelta() []byte {
	blocks, summary := f.encodeChange()
	return protocol.AppendDelta(blocks, f.version-1, f.version, 0, summary)
}

func (f *frameSource) listRecords() []entry.Record { return slices.Collect(maps.Values(f.records)) }

func receiveFrames(target *table, frames []byte) error {
	reader := protocol.NewReader(bytes.NewReader(frames), protocol.MaxControllerFrameSize)
	for frame, err := reader.ReadFrame(); err == nil; frame, err = reader.ReadFrame() {
		if _, err := target.receive(frame); err != nil {
			return err
		}
	}
	return nil
}

func openTestTable(t *testing.T, directory string) *table {
	opened, err := newTable(memory.New(), directory, nil, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	t.Cleanup(opened.retained.close)
	return opened
}

func TestEveryPrefixOfTheRetainedFileLoadsAVersionThatWasVerified(t *testing.T) {
	source, directory := &frameSource{records: map[uint64]entry.Record{}}, t.TempDir()
	saving, path := openTestTable(t, directory), filepath.Join(directory, retainedFileName)
	recordsByVersion, versionsBySize := map[uint64][]entry.Record{}, map[int]uint64{}
	var previousInfo os.FileInfo
	for step := range 16 {
		encode := source.encodeDelta
		if step%4 == 0 {
			saving.detach()
			encode = source.encodeSnapshot
		}
		require.NoError(t, receiveFrames(saving, encode()))
		info, err := os.Stat(path)
		require.NoError(t, err)
		if !os.SameFile(info, previousInfo) {
			clear(versionsBySize) // The file was replaced as a whole.
		}
		previousInfo = info
		recordsByVersion[source.version], versionsBySize[int(info.Size())] = source.listRecords(), source.version

		// The session ends with a delta that is cut short, or that fails its digest.
		other := &frameSource{records: map[uint64]entry.Record{}, version: source.version}
		switch step {
		case 3:
			blocks, _ := other.encodeChange()
			require.NoError(t, receiveFrames(saving, blocks))
		case 7:
			require.ErrorIs(t, receiveFrames(saving, other.encodeDelta()), reconcile.ErrIncomplete)
		}
	}
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	var savedVersion uint64
	for size := range len(content) + 1 {
		require.NoError(t, os.WriteFile(path, content[:size], 0o600))
		loaded, err := StartInputLoader(directory).finishLoading(new(resumption))
		require.NoError(t, err, "size %d", size)
		savedVersion = max(savedVersion, versionsBySize[size])
		require.GreaterOrEqual(t, loaded.GetFence().Version, savedVersion, "size %d", size)
		require.ElementsMatch(t, recordsByVersion[loaded.GetFence().Version], slices.Collect(loaded.All()), "size %d", size)
	}

	// A restarted agent appends nothing to a torn tail.
	require.NoError(t, os.WriteFile(path, append(content, byte(protocol.TypeBlocks), 0, 0), 0o600))
	restarted := openTestTable(t, directory)
	require.NoError(t, receiveFrames(restarted, slices.Concat(source.encodeSnapshot(), source.encodeDelta())))
	require.ElementsMatch(t, source.listRecords(), slices.Collect(openTestTable(t, directory).input.All()))
}

func TestRetainedFileEqualsTheInputAfterEveryStep(t *testing.T) {
	for seed := range uint64(20) {
		random, directory := rand.New(rand.NewPCG(seed, 0)), t.TempDir()
		source := &frameSource{records: map[uint64]entry.Record{}, isWide: seed%2 == 0}
		saving := openTestTable(t, directory)
		require.NoError(t, receiveFrames(saving, source.encodeSnapshot()))
		for step := range 40 {
			action := []string{"delta", "failover", "adoption", "reclaim within a delta", "restart"}[random.IntN(5)]
			switch action {
			case "delta":
				require.NoError(t, receiveFrames(saving, source.encodeDelta()))
			case "failover":
				saving.detach()
				require.NoError(t, receiveFrames(saving, source.encodeSnapshot()))
			case "adoption":
				saving.detach()
				source = &frameSource{records: map[uint64]entry.Record{}, isWide: source.isWide, clusterSuffix: fmt.Sprint(step), version: random.Uint64N(50)}
				saving.prepareSnapshot(&protocol.SnapshotBegin{Cluster: "cluster" + source.clusterSuffix, Hypervisor: "hv-0", Epoch: source.version + 1})
				require.NoError(t, receiveFrames(saving, source.encodeSnapshot()))
				_, err := saving.adopt(1)
				require.NoError(t, err)
			case "reclaim within a delta":
				blocks, summary := source.encodeChange()
				require.NoError(t, receiveFrames(saving, blocks))
				saving.retainWholeInput()
				require.NoError(t, receiveFrames(saving, protocol.AppendDelta(nil, source.version-1, source.version, 0, summary)))
			case "restart":
				saving.retained.close()
				saving = openTestTable(t, directory)
				require.NoError(t, receiveFrames(saving, source.encodeSnapshot()))
			}
			loaded, err := StartInputLoader(directory).finishLoading(new(resumption))
			require.NoError(t, err, "seed %d, step %d: %s", seed, step, action)
			require.Equal(t, saving.input.GetFence(), loaded.GetFence(), "seed %d, step %d: %s", seed, step, action)
			require.ElementsMatch(t, source.listRecords(), slices.Collect(loaded.All()), "seed %d, step %d: %s", seed, step, action)
		}
	}
}

func TestSnapshotsThatDependOnEarlierFramesAreRetained(t *testing.T) {
	source, directory := &frameSource{records: map[uint64]entry.Record{}}, t.TempDir()
	saving := openTestTable(t, directory)
	receiveSnapshot := func(encoder *entry.Encoder, summary entry.Summary) {
		begin := &protocol.SnapshotBegin{Cluster: "cluster", Hypervisor: "hv-0", Epoch: source.version}
		frames := appendAllBlocks(protocol.AppendMessage(nil, begin), encoder.Finish())
		require.NoError(t, receiveFrames(saving, protocol.AppendSnapshotEnd(frames, begin, source.version, 0, summary)))
		require.ElementsMatch(t, source.listRecords(), slices.Collect(openTestTable(t, directory).input.All()))
	}

	// The first and a later snapshot each keep what an interrupted session had staged.
	var summary entry.Summary
	for range 2 {
		var blocks []byte
		blocks, summary = source.encodeChange()
		begin := &protocol.SnapshotBegin{Cluster: "cluster", Hypervisor: "hv-0", Epoch: source.version}
		require.NoError(t, receiveFrames(saving, append(protocol.AppendMessage(nil, begin), blocks...)))
		saving.detach()
		var encoder entry.Encoder
		encoder.Keep(testPartition)
		receiveSnapshot(&encoder, summary)
		saving.detach()
	}

	// A fingerprint depends on the seed of the sketch request.
	const seed = entry.Seed(7)
	saving.answerSketchRequest(&protocol.SketchRequest{Seed: uint64(seed)})
	stale := source.listRecords()[0]
	delete(source.records, stale.Key)
	summary.Subtract(entry.NewSeed("cluster").Summarize(stale))
	source.version++
	var encoder entry.Encoder
	encoder.DeleteFingerprints(testPartition, []uint64{seed.Fingerprint(stale.Entry)})
	receiveSnapshot(&encoder, summary)
}

// A rewrite of 300,000 entries would delay the first change by 40 ms.
func TestFirstSnapshotAfterARestartIsAppended(t *testing.T) {
	for _, isWide := range []bool{false, true} {
		source, directory := &frameSource{isWide: isWide, records: map[uint64]entry.Record{}}, t.TempDir()
		frames, path := source.encodeSnapshot(), filepath.Join(directory, retainedFileName)
		for range 8 {
			frames = append(frames, source.encodeDelta()...)
		}
		require.NoError(t, receiveFrames(openTestTable(t, directory), frames))
		before, err := os.Stat(path)
		require.NoError(t, err)
		require.NoError(t, receiveFrames(openTestTable(t, directory), source.encodeSnapshot()))

		// The answer to a sketch deletes an entry, and its frames cannot be replayed.
		for _, stale := range source.listRecords()[:5] {
			const seed = entry.Seed(7)
			restarted := openTestTable(t, directory)
			restarted.answerSketchRequest(&protocol.SketchRequest{Seed: uint64(seed)})
			summary := restarted.input.GetSummary()
			summary.Subtract(entry.NewSeed("cluster").Summarize(stale))
			maps.DeleteFunc(source.records, func(_ uint64, record entry.Record) bool { return record == stale })
			source.version++
			var encoder entry.Encoder
			encoder.DeleteFingerprints(testPartition, []uint64{seed.Fingerprint(stale.Entry)})
			begin := &protocol.SnapshotBegin{Cluster: "cluster", Hypervisor: "hv-0", Epoch: source.version}
			frames = appendAllBlocks(protocol.AppendMessage(nil, begin), encoder.Finish())
			require.NoError(t, receiveFrames(restarted, protocol.AppendSnapshotEnd(frames, begin, source.version, 0, summary)))
		}
		after, err := os.Stat(path)
		require.NoError(t, err)
		require.True(t, os.SameFile(before, after))
		require.ElementsMatch(t, source.listRecords(), slices.Collect(openTestTable(t, directory).input.All()))
	}
}

// The previous agent can still run when the loader starts.
func TestLoaderSeesLaterChangesOfTheRetainedFile(t *testing.T) {
	for _, isReplaced := range []bool{false, true} {
		source, directory := &frameSource{records: map[uint64]entry.Record{}}, t.TempDir()
		previous := openTestTable(t, directory)
		require.NoError(t, receiveFrames(previous, source.encodeSnapshot()))
		loader := StartInputLoader(directory)
		<-loader.isStarted
		if isReplaced {
			previous.retained.close()
		}
		require.NoError(t, receiveFrames(previous, source.encodeDelta()))
		loaded, err := loader.finishLoading(new(resumption))
		require.NoError(t, err)
		require.ElementsMatch(t, source.listRecords(), slices.Collect(loaded.All()))
	}
}

func TestRetainedFileOfEachReleaseLoadsAndIsContinued(t *testing.T) {
	for _, release := range []string{"263e271", "abd0186"} {
		directory := t.TempDir()
		require.NoError(t, os.CopyFS(directory, os.DirFS(filepath.Join("../testbed/upgradetest/testdata", release, "agent"))))
		upgraded := openTestTable(t, directory)
		fence, summary := upgraded.input.GetFence(), upgraded.input.GetSummary()
		require.NotZero(t, summary.Count, release)
		frames := encodeInput(upgraded.input)
		require.NoError(t, receiveFrames(upgraded, protocol.AppendDelta(frames, fence.Version, fence.Version+1, fence.History, summary)), release)
		restarted := openTestTable(t, directory)
		require.Equal(t, summary, restarted.input.GetSummary(), release)
		require.Equal(t, fence.Version+1, restarted.input.GetFence().Version, release)
	}
}

// The path reaches from the read of a delta and a heartbeat, through the selector and the retained file, to the switch.
func TestDeltaPathAllocatesNothing(t *testing.T) {
	if info, _ := debug.ReadBuildInfo(); slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"}) {
		t.Skip("the race detector makes sync.Pool drop items")
	}
	authority, err := pki.NewAuthority()
	require.NoError(t, err)
	credentials, err := authority.Issue(pki.Identity{Role: pki.RoleAgent, Name: "hv-0"})
	require.NoError(t, err)
	a, err := New(Config{
		Hypervisor: "hv-0", Credentials: credentials, Controllers: []Controller{{Address: "127.0.0.1:1"}},
		Switch: memory.New(), RuntimeDirectory: t.TempDir(), StateDirectory: t.TempDir(), Logger: slog.New(slog.DiscardHandler),
	})
	require.NoError(t, err)
	defer a.table.retained.close()
	var received bytes.Buffer
	l := &link{agent: a, contact: &contact{candidate: a.selector.candidates[0]}, reader: protocol.NewReader(&received, protocol.MaxControllerFrameSize)}
	a.lifetime, a.startTime, a.timer, a.session = context.Background(), time.Now(), time.NewTimer(time.Hour), newSession(l, false)
	l.session.Store(a.session)
	close(a.session.started)
	a.session.isStarting = false
	a.selector.transport = idleTransport{}
	a.selector.advanceClock(0)
	a.selector.startSession(l.contact)

	source := &frameSource{records: map[uint64]entry.Record{}}
	received.Write(source.encodeSnapshot())
	require.NoError(t, l.readFrames())
	a.session.background.Wait()
	const runCount = 500
	var reads [][]byte
	for range 2 * (runCount + 1) {
		reads = append(reads, protocol.AppendMessage(source.encodeDelta(), &protocol.Status{Nonce: 1, DetectsFailures: true, Receipt: make([]byte, 40)}))
	}
	require.Zero(t, testing.AllocsPerRun(runCount, func() {
		// Two deltas make the writer sum them.
		for _, frames := range reads[:2] {
			received.Write(frames)
			if err := l.readFrames(); err != nil {
				t.Fatal(err)
			}
		}
		reads = reads[2:]
		a.table.flush(false)
	}))
	require.Equal(t, source.version, a.GetStatus().Switch.Fence.Version)
	require.Equal(t, source.version, openTestTable(t, a.config.RuntimeDirectory).input.GetFence().Version)
}

type idleTransport struct{}

func (idleTransport) dial(*contact)                                {}
func (idleTransport) sendProbe(*contact, *protocol.Probe)          {}
func (idleTransport) startSession(*contact, *protocol.Probe, bool) {}
func (idleTransport) closeContact(*contact, error)                 {}

func TestRetainedInputOfALaterFeatureVersionIsIgnored(t *testing.T) {
	source, directory := &frameSource{records: map[uint64]entry.Record{}}, t.TempDir()
	frames := source.encodeSnapshot()
	for version, isLoaded := range map[uint32]bool{protocol.SupportedFeatureVersion: true, protocol.SupportedFeatureVersion + 1: false} {
		marker := protocol.AppendMessage(nil, &protocol.Hello{SupportedFeatureVersion: version})
		require.NoError(t, os.WriteFile(filepath.Join(directory, retainedFileName), append(marker, frames...), 0o600))
		require.Equal(t, isLoaded, openTestTable(t, directory).input.GetFence().IsPinned(), "feature version %d", version)
	}
}

func TestWideEntriesReachTheSwitchFromFramesAndFromTheRetainedFile(t *testing.T) {
	source, directory := &frameSource{records: map[uint64]entry.Record{}, isWide: true}, t.TempDir()
	requireTable := func(opened *table) {
		opened.flush(false)
		flows, err := opened.target.ListFlows()
		require.NoError(t, err)
		require.Equal(t, flow.FormatTable(pipeline.New().Compile(slices.Values(source.listRecords()))), flows)
		require.Contains(t, strings.Join(flows, "\n"), "ipv6_dst=")
	}
	saving := openTestTable(t, directory)
	require.NoError(t, receiveFrames(saving, source.encodeSnapshot()))
	for deltaCount := range 12 {
		for range deltaCount {
			require.NoError(t, receiveFrames(saving, source.encodeDelta()))
		}
		requireTable(saving)
		requireTable(openTestTable(t, directory))
	}
	saving.retainWholeInput()
	requireTable(openTestTable(t, directory))
}
