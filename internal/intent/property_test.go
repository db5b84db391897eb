package intent_test

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/intent/intenttest"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/timestamppb"
)

const (
	seedCount = 12
	stepCount = 600
)

func runSeeds(t *testing.T, test func(t *testing.T, generator *intenttest.Generator)) {
	for seed := range uint64(seedCount) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			test(t, intenttest.NewGenerator(seed))
		})
	}
}

func TestValidationEqualsModel(t *testing.T) {
	t.Parallel()
	runSeeds(t, func(t *testing.T, generator *intenttest.Generator) {
		state, expected, appliedCount := intent.NewState(), model{}, 0
		for range stepCount {
			request := generator.GenerateRequest()
			next := expected.applyRequest(request, state.GetVersion()+1)
			valid := intent.CheckRequest(request) == nil && next.isValid() && expected.keepsProviders(next)
			result := intenttest.Apply(state, request).Result
			require.Equal(t, valid, result.Error == nil, "%v: %v", request, result.Error)
			if valid {
				expected = next
				appliedCount++
			}
			actual := listAll(t, state.Snapshot(), intent.Filter{}, 1000)
			require.Len(t, actual, len(expected))
			for _, resource := range actual {
				require.True(t, resource.EqualVT(expected[getName(resource)]), "%v", resource)
			}
		}
		require.InDelta(t, 0.5, float64(appliedCount)/stepCount, 0.25, "the share of valid transactions")
	})
}

// A checkpoint contains every table, so equal checkpoints mean equal indexes and allocation cursors.
func TestRejectedAndDryRunTransactionsChangeNothing(t *testing.T) {
	runSeeds(t, func(t *testing.T, generator *intenttest.Generator) {
		state, withoutRejected := intent.NewState(), intent.NewState()
		for index := uint64(1); index < stepCount; index += 2 {
			request := generator.GenerateRequest()
			snapshot := state.Snapshot()
			checkpoint := writeCheckpoint(t, snapshot)
			changes, err := snapshot.DryRun(request)
			dryRun := &holdfastv1.ApplyRequest{RequestId: "id", Operations: request.Operations, DryRun: true}
			require.Empty(t, state.Apply(index, time.Time{}, intent.NewTransactionCommand(dryRun)).Changes)

			command := intent.NewTransactionCommand(request)
			outcome := state.Apply(index+1, time.Time{}, command)
			require.Len(t, outcome.Changes, len(changes))
			if outcome.Result.Error != nil {
				require.EqualError(t, err, outcome.Result.Error.Error())
				command = intent.NewAcquireCommand()
			} else {
				require.NoError(t, err)
			}
			withoutRejected.Apply(index+1, time.Time{}, command)
			require.Equal(t, writeCheckpoint(t, withoutRejected.Snapshot()), writeCheckpoint(t, state.Snapshot()))
			require.Equal(t, checkpoint, writeCheckpoint(t, snapshot), "the snapshot is immutable")
		}
	})
}

func TestDeletingEverythingEmptiesTheIndexes(t *testing.T) {
	runSeeds(t, func(t *testing.T, generator *intenttest.Generator) {
		state := intent.NewState()
		for range stepCount {
			intenttest.Apply(state, generator.GenerateRequest())
		}
		var operations []*holdfastv1.Operation
		for _, kind := range intent.ListKinds() {
			for resource := range state.Snapshot().ScanResources(kind) {
				operations = append(operations, intenttest.Delete(kind, resource.GetMetadata().ID))
			}
		}
		applyInBatches(t, state, operations)
		const allocationCursorCount = 5
		require.Equal(t, allocationCursorCount, state.CountTableItems())
	})
}

// A part reuses its resource, so a field that decoding does not reset would give a restored controller other views.
func TestScanOfPartsKeepsNoFieldOfAnEarlierResource(t *testing.T) {
	runSeeds(t, func(t *testing.T, generator *intenttest.Generator) {
		state := intent.NewState()
		for step := range stepCount {
			if intenttest.Apply(state, generator.GenerateRequest()); step%10 != 0 {
				continue
			}
			for _, kind := range intent.ListKinds() {
				expected := slices.Collect(state.Peek().ScanResources(kind))
				for _, part := range state.Peek().ScanResourceParts(kind, 1) {
					for resource := range part {
						require.Equal(t, expected[0], resource)
						expected = expected[1:]
					}
				}
				require.Empty(t, expected)
			}
		}
	})
}

// generateCommand mixes all command kinds, repeated request_ids and irregular times.
func generateCommand(generator *intenttest.Generator, index uint64) (time.Time, *intent.Command) {
	logTime := time.Unix(int64(1e9+4*index+index/150%2*1e6), 0)
	switch index % 20 {
	case 0:
		return logTime, nil
	case 1:
		return logTime, intent.NewAcquireCommand(&intent.Acquire{Hypervisor: fmt.Sprint("hv-", index%7), Controller: "c", Nonce: index})
	case 2:
		return logTime, intent.NewSettingsCommand(&intent.SettingsChange{
			Controllers:      []*intent.ControllerChange{{Name: fmt.Sprint("c", index%3), Weight: new(uint32(index))}},
			RevokeIdentities: []string{fmt.Sprint("agent/", index%9)},
		})
	}
	request := generator.GenerateRequest()
	request.RequestId, request.IssuedAt = fmt.Sprint(index-index%7/6), timestamppb.New(logTime)
	return logTime, intent.NewTransactionCommand(request)
}

func TestRestoredStateBehavesIdentically(t *testing.T) {
	runSeeds(t, func(t *testing.T, generator *intenttest.Generator) {
		state, restored := intent.NewState(), intent.NewState()
		for index := uint64(1); index <= stepCount; index++ {
			logTime, command := generateCommand(generator, index)
			require.Equal(t, state.Apply(index, logTime, command), restored.Apply(index, logTime, command))
			if index%13 == 0 {
				restored = restoreCopy(t, restored)
			}
		}
		require.Equal(t, writeCheckpoint(t, state.Snapshot()), writeCheckpoint(t, restored.Snapshot()))
	})
}

func TestSnapshotsAreReadWhileTheStateChanges(t *testing.T) {
	state, generator := intent.NewState(), intenttest.NewGenerator(1)
	var readers sync.WaitGroup
	for range 200 {
		request := generator.GenerateValidRequest()
		snapshot := state.Snapshot()
		for range 2 {
			readers.Go(func() {
				if _, err := snapshot.DryRun(request); err != nil {
					t.Error(err)
				}
			})
		}
		intenttest.Apply(state, request)
	}
	readers.Wait()
}

func matchesFilter(resources model, name string, filter intent.Filter) bool {
	resource := resources[name]
	kind, id, _ := strings.Cut(name, "/")
	networks := []string{resource.GetNetwork().GetId(), resource.GetPort().GetNetwork(), resource.GetFloatingIp().GetNetwork(), resource.GetRouter().GetGateway().GetNetwork()}
	for _, attachment := range resource.GetRouter().GetInterfaces() {
		networks = append(networks, attachment.Network)
	}
	groups := append([]string{resource.GetSecurityGroup().GetId(), resource.GetSecurityRule().GetSecurityGroup()}, resource.GetPort().GetSecurityGroups()...)
	matches := func(expected string, actual ...string) bool {
		return expected == "" || slices.Contains(actual, expected)
	}
	return strings.HasPrefix(id, filter.IDPrefix) && matches(filter.Kind.String(), kind) &&
		matches(filter.Tenant, resources.getTenant(name)) && matches(filter.Network, networks...) && matches(filter.SecurityGroup, groups...) &&
		matches(filter.Hypervisor, append([]string{resource.GetHypervisor().GetId(), resource.GetPort().GetHypervisor(), resource.GetPort().GetMigrationTarget()},
			resource.GetRouter().GetGateway().GetHypervisors()...)...)
}

func TestPagedListEqualsModel(t *testing.T) {
	runSeeds(t, func(t *testing.T, generator *intenttest.Generator) {
		state, resources := intent.NewState(), model{}
		for step := range 256 {
			request := generator.GenerateValidRequest()
			resources = resources.applyRequest(request, intenttest.Apply(state, request).Result.Version)
			choose := func(bit int, value string) string { return strings.Repeat(value, step>>bit&1) }
			filter := intent.Filter{
				Kind: intent.Kind(step % 7 * (step / 32 % 2)), IDPrefix: choose(4, "port-1"), Tenant: choose(0, "tenant-0"),
				Network: choose(1, "net-1"), Hypervisor: choose(2, "hv-1"), SecurityGroup: choose(3, "group-1"),
			}
			var expected, actual []string
			for name := range resources {
				if matchesFilter(resources, name, filter) {
					expected = append(expected, name)
				}
			}
			for _, resource := range listAll(t, state.Snapshot(), filter, 1+step%3) {
				actual = append(actual, getName(resource))
			}
			require.ElementsMatch(t, expected, actual, "%+v", filter)
		}
		_, _, err := state.Snapshot().List(intent.Filter{}, "subnet/x", 0)
		require.ErrorContains(t, err, `page_token "subnet/x"`)
	})
}
