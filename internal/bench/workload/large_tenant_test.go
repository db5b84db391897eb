package workload

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/intent"
)

func TestLargeTenantChangesSinglePorts(t *testing.T) {
	plain, profile := generateProfile(t, "small", Options{Duration: 3 * time.Second})
	for name, test := range map[string]struct {
		options                                  Options
		changeCount, peakPortCount, endPortCount int
	}{
		"churn":                   {Options{BulkLoad: BulkChurn}, 3000, 10_000, 9900},
		"churn of a small tenant": {Options{BulkLoad: BulkChurn, BulkPortCount: 20, BulkRate: 100}, 300, 20, 0},
		"a launch that is cut":    {Options{BulkLoad: BulkLaunch}, 3000, 3000, 3000},
		"a launch that ends":      {Options{BulkLoad: BulkLaunch, BulkPortCount: 6000, BulkRate: 4000}, 6000, 6000, 6000},
	} {
		t.Run(name, func(t *testing.T) {
			test.options.Fairness, test.options.Duration = true, 3*time.Second
			generated, _ := generateProfile(t, profile.Name, test.options)
			state, ownership := intent.NewState(), new(Ownership)
			applyOperations(t, state, generated.Initial)
			ownership.Apply(generated.Initial)
			for _, change := range generated.Changes {
				applyOperations(t, state, change.Operations)
				require.Len(t, change.Operations, 1)
				require.Equal(t, change.Bulk, ownership.Apply(change.Operations).Name == "bulk0")
			}
			require.Equal(t, &TenantSize{"bulk0", test.peakPortCount, test.endPortCount}, ownership.tenants["bulk0"])
			for name, tenant := range ownership.tenants {
				require.Equal(t, name == "bulk0" && test.peakPortCount >= 6000, tenant.IsLarge(), name)
			}
			require.Len(t, generated.Changes, len(plain.Changes)+test.changeCount)
			require.Equal(t, plain.Changes, slices.DeleteFunc(generated.Changes, func(change Change) bool { return change.Bulk }))
		})
	}
}
