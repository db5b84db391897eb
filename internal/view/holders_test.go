package view

import (
	"maps"
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/intent"
)

func TestRemovalLogExplainsOnlySwitchesThatHaveReachedIt(t *testing.T) {
	var log RemovalLog
	confirmed := map[string]uint64{"earlier": 0, "later": 0}
	findUnexplained := func() []string {
		unexplained, _ := log.FindUnexplained(confirmed, 0, math.MaxUint64)
		for hypervisor := range unexplained {
			require.Less(t, confirmed[hypervisor], log.GetHighestHorizon())
		}
		return slices.Sorted(maps.Keys(unexplained))
	}
	log.Reset(10, slices.Values([]string{"earlier"}))
	confirmed["earlier"] = 9
	require.Equal(t, []string{"earlier"}, findUnexplained())
	confirmed["earlier"] = 10
	require.Empty(t, findUnexplained())

	log.Append(11, &Update{RemovedRoots: []Root{{Hypervisor: "later", Partition: 1}}})
	require.Equal(t, []string{"later"}, findUnexplained(), "its switch may still have the deleted root")
	confirmed["later"] = 11

	log.Append(12, &Update{Removals: make([]Removal, removalSegmentLength*maxRemovalSegments)})
	require.Empty(t, findUnexplained())
	log.Append(13, &Update{Removals: make([]Removal, 1)})
	require.Equal(t, []string{"earlier", "later"}, findUnexplained())
	confirmed["later"] = 12
	require.Equal(t, []string{"earlier"}, findUnexplained())
}

func TestDeletionsOutlastTheRemovals(t *testing.T) {
	var log RemovalLog
	deleteGroup := func(version uint64, id string, count int) {
		group := &intent.SecurityGroup{}
		group.GetMetadata().ID = id
		log.RecordDeletions(version, slices.Repeat([]intent.Change{{Old: group}}, count))
	}
	findDeletion := func(id string) uint64 {
		return log.FindEarlierDeletion(map[ResourceKey]bool{NewResourceKey(intent.KindSecurityGroup, id): true})
	}
	deleteGroup(3, "first", 1)
	deleteGroup(5, "second", 1)
	require.Zero(t, findDeletion("first"), "the removals have this deletion")
	log.Append(6, &Update{Removals: make([]Removal, removalSegmentLength*maxRemovalSegments+1)})
	require.Equal(t, []uint64{3, 5, 0}, []uint64{findDeletion("first"), findDeletion("second"), findDeletion("other")})

	deleteGroup(7, "third", maxDeletionCount-1)
	require.Len(t, log.ExportDeletions().Keys, maxDeletionCount)
	require.Equal(t, []uint64{3, 5, 3}, []uint64{findDeletion("first"), findDeletion("second"), findDeletion("other")})
}

func TestFindRemovalsReadsEverySegmentThatHasAResource(t *testing.T) {
	var log RemovalLog
	removals := make([]Removal, 3*removalSegmentLength+5)
	for index := range removals {
		removals[index] = Removal{ResourceKey(index%5000+1) << 4, ResourceKey(index)}
	}
	log.Append(1, &Update{Removals: removals})
	for first := 0; first < 5000; first += 7 {
		var expected []Removal
		for index := first; index < len(removals); index += 5000 {
			expected = append(expected, removals[index])
		}
		require.Equal(t, expected, log.FindRemovals(map[ResourceKey]bool{removals[first].Resource: true, resourceKeyFlag | 1: true}))
	}
}
