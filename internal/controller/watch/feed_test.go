package watch_test

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/controller/watch"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/intent/intenttest"
)

// resourceSet maps kind/id to the deterministic encoding of a resource.
type resourceSet map[string]string

func (s resourceSet) put(resource *holdfastv1.Resource) {
	kind, id := intent.IdentifyPut(resource)
	encoded, _ := proto.MarshalOptions{Deterministic: true}.Marshal(resource)
	s[kind.String()+"/"+id] = string(encoded)
}

type fixture struct {
	*testing.T
	state *intent.State
	feed  *watch.Feed
}

func newFixture(t *testing.T, featureVersion uint32, retainedBytes int) fixture {
	state := intent.NewStateAt(featureVersion)
	state.SetCommandDecoder(func(encoded []byte) (*intent.Command, error) {
		command := new(intent.Command)
		return command, command.UnmarshalVT(encoded)
	})
	return fixture{t, state, watch.NewFeed(retainedBytes)}
}

func (f fixture) apply(request *holdfastv1.ApplyRequest) {
	f.applyCommand(intent.NewTransactionCommand(request))
}

func (f fixture) applyCommand(command *intent.Command) intent.Outcome {
	outcome := f.state.Apply(f.state.GetVersion()+1, time.Time{}, command)
	f.feed.Append(f.state.GetVersion(), slices.Clone(outcome.Changes))
	return outcome
}

// applyUpload executes request speculatively, and reports whether its commit has used that.
func (f fixture) applyUpload(request *holdfastv1.ApplyRequest) bool {
	encoded, err := intent.NewTransactionCommand(request).MarshalVT()
	require.NoError(f, err)
	uploadIndex := f.applyCommand(intent.NewUploadSliceCommand(intent.SplitUpload(encoded)[0])).Result.Version
	speculation := f.state.BeginSpeculation(uploadIndex)
	speculation.Run(nil)
	f.state.FinishSpeculation(speculation)
	return f.applyCommand(intent.NewCommitUploadCommand(uploadIndex, nil)).Speculated != nil
}

func (f fixture) listAt(version uint64, filter intent.Filter, pageSize int) resourceSet {
	listed, count := resourceSet{}, 0
	for token := ""; ; {
		page, nextToken, err := f.feed.List(f.state.Peek(), version, filter, token, pageSize)
		require.NoError(f, err)
		require.LessOrEqual(f, len(page), pageSize)
		for _, resource := range page {
			listed.put(resource)
		}
		count, token = count+len(page), nextToken
		if token == "" {
			require.Len(f, listed, count, "a resource is on two pages")
			return listed
		}
	}
}

// readAll returns the responses of watcher up to the last Append.
func (f fixture) readAll(watcher *watch.Watcher) (transactions []*holdfastv1.WatchedTransaction) {
	for version := f.feed.Flush(); watcher.GetVersion() < version; {
		encoded, _, err := watcher.Read()
		require.NoError(f, err)
		require.Less(f, len(encoded), 128<<10)
		var response holdfastv1.WatchResponse
		require.NoError(f, proto.Unmarshal(encoded, &response))
		transactions = append(transactions, response.Transactions...)
	}
	return transactions
}

// drawFilter returns a filter that some current resource probably matches.
func (f fixture) drawFilter(random *rand.Rand) intent.Filter {
	all, _, err := f.state.Peek().List(intent.Filter{}, "", 0)
	require.NoError(f, err)
	filters := []intent.Filter{{}, {Kind: intent.KindPort}}
	for _, resource := range all {
		kind, id := intent.IdentifyPut(resource)
		filters = append(filters, intent.Filter{Kind: kind, ID: id}, intent.Filter{Labels: resource.GetLabels()},
			intent.Filter{Tenant: resource.GetNetwork().GetTenant(), Hypervisor: resource.GetHypervisor().GetId()},
			intent.Filter{Network: resource.GetNetwork().GetId(), SecurityGroup: resource.GetSecurityGroup().GetId()})
	}
	return filters[random.IntN(len(filters))]
}

func TestWatchAndEarlierListsEqualTheStates(t *testing.T) {
	actions, hasSpeculated := map[string]bool{}, false
	for seed := range uint64(60) {
		featureVersion := intent.SupportedFeatureVersion - uint32(seed%3/2)
		f, generator, random := newFixture(t, featureVersion, watch.DefaultRetainedBytes), intenttest.NewGenerator(seed), rand.New(rand.NewPCG(seed, 1))
		for range 60 {
			f.apply(generator.GenerateRequest())
		}
		if seed%2 == 0 {
			f.feed.Reset(f.state.Peek())
		}
		filter, firstVersion := f.drawFilter(random), f.state.GetVersion()
		expected := map[uint64]resourceSet{firstVersion: f.listAt(firstVersion, filter, 1000)}
		for range 150 {
			switch request := generator.GenerateRequest(); random.IntN(10) {
			case 0:
				expected[f.state.GetVersion()+1] = expected[f.state.GetVersion()] // The slice changes nothing.
				hasSpeculated = f.applyUpload(request) || hasSpeculated
			case 1:
				f.applyCommand(intent.NewRaiseCommand(intent.SupportedFeatureVersion))
				fallthrough
			default:
				expected[f.state.GetVersion()] = f.listAt(f.state.GetVersion(), filter, 1000)
				f.apply(request)
			}
			expected[f.state.GetVersion()] = f.listAt(f.state.GetVersion(), filter, 1000)
			if random.IntN(20) == 0 {
				f.feed.Flush()
			}
			if random.IntN(30) == 0 {
				f.readAll(f.feed.NewWatcher(f.state.GetVersion()-1, filter))
			}
		}
		// Readers export the segments in any order.
		for range random.IntN(8) {
			_, _, err := f.feed.NewWatcher(firstVersion+random.Uint64N(f.state.GetVersion()-firstVersion), filter).Read()
			require.NoError(t, err)
		}
		mirror, transactions := maps.Clone(expected[firstVersion]), f.readAll(f.feed.NewWatcher(firstVersion, filter))
		for version := firstVersion + 1; version <= f.state.GetVersion(); version++ {
			if len(transactions) > 0 && transactions[0].Version == version {
				for _, change := range transactions[0].Changes {
					_, exists := mirror[change.Kind+"/"+change.Id]
					require.Equal(t, change.Action != "create" && change.Action != "enter", exists, "seed %d: %v", seed, change)
					actions[change.Action] = true
					delete(mirror, change.Kind+"/"+change.Id)
					if change.Resource != nil {
						mirror.put(change.Resource)
					}
				}
				transactions = transactions[1:]
			}
			require.Equal(t, expected[version], mirror, "seed %d: watch of %+v at version %d", seed, filter, version)
			if version%10 == 0 {
				require.Equal(t, expected[version], f.listAt(version, filter, 1+random.IntN(5)), "seed %d: list of %+v at version %d", seed, filter, version)
			}
		}
		require.Empty(t, transactions)
	}
	require.True(t, hasSpeculated)
	require.Len(t, actions, 5, "the generator must cause every action")
}

func TestLargeTransactionSpansResponses(t *testing.T) {
	f := newFixture(t, intent.SupportedFeatureVersion, watch.DefaultRetainedBytes)
	f.apply(intenttest.NewRequest(intenttest.PutHypervisors(5000)...))
	parts, ids := f.readAll(f.feed.NewWatcher(0, intent.Filter{})), map[string]bool{}
	require.Greater(t, len(parts), 1)
	for index, part := range parts {
		require.Equal(t, index < len(parts)-1, part.IsIncomplete)
		for _, change := range part.Changes {
			require.False(t, ids[change.Id])
			ids[change.Id] = true
		}
	}
	require.Len(t, ids, 5000)
}

func TestCompactedVersionIsAnError(t *testing.T) {
	f, generator := newFixture(t, intent.SupportedFeatureVersion, 16<<10), intenttest.NewGenerator(1)
	whole := newFixture(t, intent.SupportedFeatureVersion, watch.DefaultRetainedBytes)
	slowWatcher := f.feed.NewWatcher(0, intent.Filter{})
	for range 200 {
		request := generator.GenerateValidRequest()
		f.apply(request)
		whole.apply(request)
		f.feed.Flush()
	}
	var compacted *watch.CompactedError
	_, _, err := slowWatcher.Read()
	require.ErrorAs(t, err, &compacted)
	retained := f.readAll(f.feed.NewWatcher(compacted.OldestVersion, intent.Filter{}))
	require.NotEmpty(t, retained)
	// The names have followed the compacted changes.
	all := whole.readAll(whole.feed.NewWatcher(compacted.OldestVersion, intent.Filter{}))
	require.True(t, proto.Equal(&holdfastv1.WatchResponse{Transactions: all}, &holdfastv1.WatchResponse{Transactions: retained}))
	_, _, err = f.feed.List(f.state.Peek(), compacted.OldestVersion-1, intent.Filter{}, "", 0)
	require.ErrorAs(t, err, &compacted)

	// The changes before a checkpoint are unknown.
	watcher := f.feed.NewWatcher(f.state.GetVersion(), intent.Filter{})
	intenttest.Apply(f.state, generator.GenerateValidRequest())
	f.feed.Reset(f.state.Peek())
	f.feed.Flush()
	_, _, err = watcher.Read()
	require.ErrorAs(t, err, &compacted)
}

// BenchmarkFeed reports the cost of one changed port on the apply loop, beside it, and for its first reader.
func BenchmarkFeed(b *testing.B) {
	state, tenant := intent.NewState(), intenttest.Tenant{Name: "t", GroupCount: 1, IPsPerPort: 1, HypervisorCount: 100}
	intenttest.Apply(state, intenttest.NewRequest(slices.Concat(intenttest.PutHypervisors(100), tenant.PutTargets())...))
	feed := watch.NewFeed(watch.DefaultRetainedBytes)
	feed.Reset(state.Peek())
	changes := intenttest.Apply(state, intenttest.NewRequest(tenant.PutPorts(0, 50)...)).Changes
	require.Len(b, changes, 50)
	version, durations := state.GetVersion(), map[string]time.Duration{}
	measure := func(stage string, run func()) {
		start := time.Now()
		run()
		durations[stage] += time.Since(start)
	}
	watcher := feed.NewWatcher(version, intent.Filter{ID: "absent"})
	for b.Loop() {
		measure("append", func() {
			for index := range changes {
				version++
				feed.Append(version, changes[index:index+1])
			}
		})
		measure("store", func() { feed.Flush() })
		measure("export", func() { _, _, _ = watcher.Read() })
	}
	require.Equal(b, version, watcher.GetVersion())
	for stage, duration := range durations {
		b.ReportMetric(float64(duration.Nanoseconds())/float64(len(changes)*b.N), stage+"-ns/change")
	}
}
