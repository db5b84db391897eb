package view

import (
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestWithdrawalLogExplainsOnlySwitchesThatHaveReachedIt(t *testing.T) {
	var log WithdrawalLog
	findUnexplained := func() []string {
		unexplained, _ := log.FindUnexplained([]string{"earlier", "later"}, 0, false)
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

	log.Append(12, &Update{Withdrawals: make([]Withdrawal, withdrawalSegmentLength*maxWithdrawalSegments)})
	require.Empty(t, findUnexplained())
	log.Append(13, &Update{Withdrawals: make([]Withdrawal, 1)})
	require.Equal(t, []string{"earlier", "later"}, findUnexplained())
	log.ConfirmVersion(12, []string{"later"})
	require.Equal(t, []string{"earlier"}, findUnexplained())
}
