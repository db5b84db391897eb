package ovs

import (
	"testing"
	"time"

	"github.com/ovn-org/libovsdb/ovsdb"
	"github.com/stretchr/testify/require"
)

func TestMaxRevalidatorIsRaisedOnlyForSlowRevalidations(t *testing.T) {
	var guard evictionGuard
	now, root := time.Now(), &rootRow{OtherConfig: map[string]string{}}
	plan := func(delay, duration time.Duration) ovsdb.Mutator {
		now = now.Add(delay)
		if changes := guard.planSetting(now, root, duration); changes != nil {
			return changes[0].operations[0].Mutations[0].Mutator
		}
		return ""
	}
	require.Empty(t, plan(0, slowRevalidation-1))
	require.Equal(t, ovsdb.MutateOperationInsert, plan(0, slowRevalidation))
	root.OtherConfig[maxRevalidatorKey] = raisedMaxRevalidator
	require.Empty(t, plan(time.Hour, slowRevalidation/2))
	require.Empty(t, plan(restoreDelay-1, 0))
	require.Equal(t, ovsdb.MutateOperationDelete, plan(1, 0))
	root.OtherConfig[maxRevalidatorKey] = "500"
	require.Empty(t, plan(0, time.Second))
	require.Empty(t, plan(time.Hour, 0))
}
