package pipeline_test

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/flow"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/intent/intenttest"
	"github.com/nalora-cloud/holdfast/internal/pipeline"
	"github.com/nalora-cloud/holdfast/internal/view"
	"github.com/nalora-cloud/holdfast/internal/vswitch"
	"github.com/nalora-cloud/holdfast/internal/vswitch/memory"
)

const (
	historyCount  = 10
	historyLength = 300
)

// generateViews returns each hypervisor's view after each transaction of a random history, in which the feature version rises.
func generateViews(t *testing.T, seed uint64) map[string][][]entry.Record {
	generator, state := intenttest.NewGeneratorAt(seed, intent.FeatureVersion1), intent.NewStateAt(intent.FeatureVersion1)
	views := map[string][][]entry.Record{}
	for index := range historyLength {
		if version := map[int]uint32{historyLength / 4: intent.FeatureVersion2, historyLength / 3: intent.FeatureVersion3, historyLength / 2: intent.FeatureVersion4, historyLength * 3 / 4: intent.FeatureVersion5,
			historyLength * 7 / 8: intent.FeatureVersion6}[index]; version != 0 {
			state.Apply(state.GetVersion()+1, time.Time{}, generator.RaiseFeatureVersion(version))
		}
		require.Nil(t, intenttest.Apply(state, generator.GenerateValidRequest()).Result.Error)
		if index == historyLength-1 {
			require.Nil(t, intenttest.Apply(state, intenttest.NewAliasRequest()).Result.Error)
			require.Nil(t, intenttest.Apply(state, intenttest.NewMixedRouterRequest()).Result.Error)
			intenttest.Apply(state, intenttest.NewIPv6Request()) // It needs feature version 5.
		}
		snapshot := state.Snapshot()
		for _, hypervisor := range intenttest.ListHypervisors() {
			views[hypervisor] = append(views[hypervisor], view.Compute(snapshot, hypervisor))
		}
	}
	return views
}

// subtractSet returns the elements of from that are not in other.
func subtractSet[T comparable](from, other []T) []T {
	excluded := make(map[T]bool, len(other))
	for _, element := range other {
		excluded[element] = true
	}
	return slices.DeleteFunc(slices.Clone(from), func(element T) bool { return excluded[element] })
}

func getKeys(flows []flow.Flow) (keys []flow.Key) {
	for _, current := range flows {
		keys = append(keys, current.Key)
	}
	return keys
}

// follower maintains a switch with Diff alone, and checks each batch against Compile.
type follower struct {
	compiler *pipeline.Pipeline
	device   *memory.Switch
	records  []entry.Record
}

func newFollower(t *testing.T, bindings vswitch.Bindings) *follower {
	f := &follower{compiler: pipeline.New(), device: memory.New()}
	f.compiler.SetBindings(bindings)
	require.NoError(t, f.device.Apply(&vswitch.Batch{Puts: f.compiler.Compile(slices.Values(f.records))}))
	return f
}

func (f *follower) moveToView(t *testing.T, records []entry.Record) {
	previous, _ := f.device.CopyFlows()
	removed, added := subtractSet(f.records, records), subtractSet(records, f.records)
	var batch vswitch.Batch
	f.compiler.Diff(removed, added, &batch)
	expected := f.compiler.Compile(slices.Values(records))
	f.records = records
	if slices.ContainsFunc(slices.Concat(removed, added), pipeline.NeedsCompile) {
		batch = vswitch.Batch{Puts: subtractSet(expected, previous), Deletes: subtractSet(getKeys(previous), getKeys(expected))}
	}

	require.ElementsMatch(t, subtractSet(expected, previous), batch.Puts)
	require.ElementsMatch(t, subtractSet(getKeys(previous), getKeys(expected)), batch.Deletes)
	require.NoError(t, f.device.Apply(&batch))
	digest, state := f.device.GetDigest()
	require.Len(t, expected, int(state.FlowCount), "two entries produce one flow key")
	require.Equal(t, flow.ComputeDigest(expected), digest)
}

func TestIncrementalEqualsFromScratch(t *testing.T) {
	var modifyCount uint64
	for seed := range uint64(historyCount) {
		for _, history := range generateViews(t, seed) {
			f := newFollower(t, nil)
			for _, records := range history {
				if !slices.Equal(records, f.records) {
					f.moveToView(t, records)
				}
			}
			modifyCount += f.device.GetState().Writes.Modifies
		}
	}
	require.Positive(t, modifyCount, "the histories never changed a flow's actions")
}

// TestDiffBetweenUnrelatedViews covers what a sweep after a long outage or after
// adopt can contain: numbers that now belong to other resources.
func TestDiffBetweenUnrelatedViews(t *testing.T) {
	var views [][]entry.Record
	bindings := vswitch.Bindings{}
	for seed := range uint64(3) {
		histories := generateViews(t, seed)
		for _, hypervisor := range intenttest.ListHypervisors() {
			views = append(views, histories[hypervisor]...)
		}
	}
	for _, record := range slices.Concat(views...) {
		if name := record.PortName().Name; record.Kind() == entry.KindPortName && name.Low%4 != 0 && bindings[name] == 0 {
			bindings[name] = uint32(len(bindings) + 1)
		}
	}
	random := rand.New(rand.NewPCG(1, 1))
	for _, f := range []*follower{newFollower(t, nil), newFollower(t, bindings)} {
		for range 300 {
			f.moveToView(t, views[random.IntN(len(views))])
		}
	}
}

// TestKeyIdentifiesMatch checks both directions: one key has one match, and one match has one key.
// One text also has one value, or an agent would write a flow that its switch already has.
func TestKeyIdentifiesMatch(t *testing.T) {
	seen, kinds := map[flow.Flow]bool{}, map[entry.Kind]bool{}
	keys, isKnownText := map[string]flow.Key{}, map[string]bool{}
	getMatch := func(current flow.Flow) string {
		match, _, _ := strings.Cut(current.String(), " actions=")
		return match
	}
	for seed := range uint64(historyCount) {
		for _, history := range generateViews(t, seed) {
			records := slices.Concat(history...)
			for _, record := range records {
				kinds[record.Kind()] = true
			}
			withoutOptions := slices.DeleteFunc(slices.Clone(records), pipeline.NeedsCompile)
			for _, current := range slices.Concat(pipeline.New().Compile(slices.Values(records)), pipeline.New().Compile(slices.Values(withoutOptions))) {
				if seen[current] {
					continue
				}
				match := getMatch(current)
				require.Equal(t, match, getMatch(flow.Flow{Key: current.Key}))
				if key, found := keys[match]; found {
					require.Equal(t, key, current.Key, "keys of %s", match)
				}
				text := current.String()
				if isKnownText[text] {
					t.Errorf("two values have the text %s", text)
				}
				seen[current], keys[match], isKnownText[text] = true, current.Key, true
			}
		}
	}
	require.Len(t, kinds, entry.KindCount, "entry kinds in the histories")
}

// TestDiffOfLongLists has lists on both sides of the length at which Diff sorts.
// Each view gives each interface to one of two routers, so that flows also
// move between partitions unchanged.
func TestDiffOfLongLists(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	f := newFollower(t, nil)
	for range 30 {
		var records []entry.Record
		for _, index := range random.Perm(400)[:random.IntN(400)] {
			attachment := entry.RouterInterface{Network: uint32(index + 1), MAC: entry.MAC(random.IntN(2))}
			records = append(records, newRecords(entry.PartitionRouter, 1+random.Uint32N(2), attachment)...)
		}
		f.moveToView(t, records)
	}
}
