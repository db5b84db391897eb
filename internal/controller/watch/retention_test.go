package watch_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/controller/watch"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/intent/intenttest"
)

// An update keeps the old and the new form, and a cloud names everything by UUID.
func TestFeedRetainsAMinuteOfUpdatesAtThePeakRate(t *testing.T) {
	if testing.Short() {
		t.Skip("it applies 120,000 changes on one goroutine")
	}
	const changeCount, portCount = 60 * 2000, 200
	formatUUID := func(index int) string { return fmt.Sprintf("%08x-0000-4000-8000-000000000000", index) }
	state, feed, shared := intent.NewState(), watch.NewFeed(watch.DefaultRetainedBytes), formatUUID(0)
	applyOperations := func(operations ...*holdfastv1.Operation) {
		outcome := intenttest.Apply(state, intenttest.NewRequest(operations...))
		require.Nil(t, outcome.Result.Error)
		feed.Append(state.GetVersion(), slices.Clone(outcome.Changes))
	}
	applyOperations(intenttest.Put(&holdfastv1.Hypervisor{Id: shared, TunnelIp: "192.0.2.1"}), intenttest.Put(&holdfastv1.SecurityGroup{Id: shared, Tenant: shared}),
		intenttest.Put(&holdfastv1.Network{Id: shared, Tenant: shared, Cidrs: []string{"10.0.0.0/24"}}))
	firstVersion := state.GetVersion()
	for round := range changeCount / portCount {
		applyOperations(intenttest.Repeat(portCount, func(index int) any {
			return &holdfastv1.Port{
				Id: formatUUID(index), Network: shared, Hypervisor: shared, SecurityGroups: []string{shared},
				Mac: fmt.Sprintf("02:00:00:00:00:%02x", index), Ips: []string{fmt.Sprint("10.0.0.", index+1)},
				Labels: map[string]string{"owner": "compute", "instance": formatUUID(round)},
			}
		})...)
	}
	// The second read follows the compaction that the export of the first may cause.
	for range 2 {
		ids, err := feed.ListChangedIDs(intent.Filter{Kind: intent.KindPort}, firstVersion)
		require.NoError(t, err)
		require.Equal(t, changeCount, len(ids))
		applyOperations(intenttest.Put(&holdfastv1.SecurityGroup{Id: shared, Tenant: shared}))
	}
}
