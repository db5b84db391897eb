package workload

import (
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/intent/intenttest"
)

func generateProfile(t testing.TB, name string, options Options) (*Workload, Profile) {
	t.Helper()
	var err error
	options.Profile, err = ParseProfile(name)
	if err != nil {
		t.Fatal(err)
	}
	return Generate(options), options.Profile
}

func applyOperations(t *testing.T, state *intent.State, operations []*holdfastv1.Operation) {
	t.Helper()
	for chunk := range slices.Chunk(operations, bulkPortCount) {
		if err := intenttest.Apply(state, intenttest.NewRequest(chunk...)).Result.GetError(); err != nil {
			t.Fatalf("transaction that starts with {%v}: %v", chunk[0], err)
		}
	}
}

func TestProfilesHaveExactCounts(t *testing.T) {
	for _, name := range []string{"small", "nalora-0.01x", "nalora", "nalora-1.25x"} {
		generated, profile := generateProfile(t, name, Options{Duration: time.Second})
		counted := Profile{Name: name, Hypervisors: len(generated.ListHypervisors()), Rate: len(generated.Changes)}
		for _, operation := range generated.Initial {
			if operation.GetPut().GetPort() != nil {
				counted.Ports++
			} else if operation.GetPut().GetNetwork() != nil {
				counted.Networks++
			}
		}
		if counted != profile {
			t.Errorf("generated %+v, expected %+v", counted, profile)
		}
	}
}

func TestParseProfileRejectsUnknownNames(t *testing.T) {
	for _, name := range []string{"", "large", "nalora-0x", "nalora-101x", "nalora--1x", "nalora-NaNx", "nalora-2", "region-1.5x"} {
		if profile, err := ParseProfile(name); err == nil {
			t.Errorf("ParseProfile(%q) returned %+v, expected an error", name, profile)
		}
	}
}

func TestValidateShapeAppliesFromNaloraUpward(t *testing.T) {
	if err := smallProfile.ValidateShape(1, 1, 1); err != nil {
		t.Error(err)
	}
	if err := naloraProfile.ValidateShape(30_000, 150, 2_000); err != nil {
		t.Error(err)
	}
	if naloraProfile.ValidateShape(29_999, 150, 2_000) == nil || naloraProfile.ValidateShape(30_000, 149, 2_000) == nil ||
		naloraProfile.ValidateShape(30_000, 150, 1_999) == nil {
		t.Error("a shape below a minimum was accepted")
	}
}

func TestSeedDeterminesWorkload(t *testing.T) {
	generateChanges := func(seed uint64) []Change {
		generated, _ := generateProfile(t, "small", Options{Seed: seed, Duration: time.Second})
		return generated.Changes
	}
	if !reflect.DeepEqual(generateChanges(1), generateChanges(1)) || reflect.DeepEqual(generateChanges(1), generateChanges(2)) {
		t.Error("expected equal changes for equal seeds only")
	}
}

// Only the order within an ordering key is kept, and the final intent must not depend on the rest.
func TestChangesCommuteAcrossOrderingKeys(t *testing.T) {
	generated, profile := generateProfile(t, "small", Options{Seed: 3, Rate: 2_000, Duration: 10 * time.Second, Fairness: true})
	chains := map[string][]Change{}
	var keys []string
	ordered, shuffled := intent.NewState(), intent.NewState()
	applyOperations(t, ordered, generated.Initial)
	applyOperations(t, shuffled, generated.Initial)
	for _, change := range generated.Changes {
		chains[change.OrderingKey], keys = append(chains[change.OrderingKey], change), append(keys, change.OrderingKey)
		applyOperations(t, ordered, change.Operations)
	}
	for key, chain := range chains {
		if len(chain) > len(keys)/100 {
			t.Errorf("ordering key %q serializes %d of %d changes", key, len(chain), len(keys))
		}
	}
	if bulk := chains["bulk"]; len(bulk) != 2 || len(bulk[0].Operations) != bulkPortCount {
		t.Errorf("got %d bulk transactions, expected 2 of %d operations", len(bulk), bulkPortCount)
	}
	rand.New(rand.NewPCG(1, 1)).Shuffle(len(keys), reflect.Swapper(keys))
	for _, key := range keys {
		applyOperations(t, shuffled, chains[key][0].Operations)
		chains[key] = chains[key][1:]
	}

	expected, actual := ordered.Snapshot(), shuffled.Snapshot()
	for _, kind := range intent.ListKinds() {
		if expected.CountResources(kind) != actual.CountResources(kind) {
			t.Fatalf("got %d of kind %s, expected %d", actual.CountResources(kind), kind, expected.CountResources(kind))
		}
		for resource := range expected.ScanResources(kind) {
			exported := expected.Export(resource)
			if other, _ := actual.Get(kind, resource.GetMetadata().ID); !reflect.DeepEqual(other.GetKind(), exported.GetKind()) {
				t.Fatalf("got {%v}, expected {%v}", other, exported)
			}
		}
	}
	if growth := expected.CountResources(intent.KindPort) - profile.Ports - bulkPortCount; growth < 0 || growth > profile.Networks {
		t.Errorf("the number of ports grew by %d, expected at most one for each tenant", growth)
	}
}

func TestEachBulkLoadIsValid(t *testing.T) {
	for load, expected := range map[BulkLoad][2]int{BulkBoth: {1, 10_000}, BulkTransaction: {1, 10_000}, BulkTenant: {1091, 1}} {
		generated, _ := generateProfile(t, "small", Options{Duration: 3 * time.Second, Fairness: true, BulkLoad: load})
		state := intent.NewState()
		applyOperations(t, state, generated.Initial)
		var actual [2]int
		for _, change := range generated.Changes {
			applyOperations(t, state, change.Operations)
			if change.Bulk {
				actual = [2]int{actual[0] + 1, len(change.Operations)}
			}
		}
		if actual != expected {
			t.Errorf("%s: got %d bulk changes of %d operations, expected %v", load, actual[0], actual[1], expected)
		}
	}
}
