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
	findUnexplained := func() []string {
		unexplained, _ := log.FindUnexplained([]string{"earlier", "later"}, 0, math.MaxUint64)
		return slices.Sorted(maps.Keys(unexplained))
	}
	log.Reset(10, slices.Values([]string{"earlier"}))
	log.ConfirmVersion(9, []string{"earlier"})
	require.Equal(t, []string{"earlier"}, findUnexplained())
	log.ConfirmVersion(10, []string{"earlier"})
	require.Empty(t, findUnexplained())

	log.Append(11, &Update{RemovedRoots: []Root{{Hypervisor: "later", Partition: 1}}})
	require.Equal(t, []string{"later"}, findUnexplained(), "its switch may still have the deleted root")
	log.ConfirmVersion(11, []string{"later"})

	log.Append(12, &Update{Removals: make([]Removal, removalSegmentLength*maxRemovalSegments)})
	require.Empty(t, findUnexplained())
	log.Append(13, &Update{Removals: make([]Removal, 1)})
	require.Equal(t, []string{"earlier", "later"}, findUnexplained())
	log.ConfirmVersion(12, []string{"later"})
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
