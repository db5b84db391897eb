package load

import (
	"context"
	"slices"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/intent/intenttest"
)

type stateApplier struct{ *intent.State }

func (s stateApplier) Apply(_ context.Context, request *holdfastv1.ApplyRequest) (uint64, error) {
	result := intenttest.Apply(s.State, intenttest.NewRequest(request.Operations...)).Result
	if result.Error != nil {
		return 0, connect.NewError(connect.Code(result.Error.Code), result.Error)
	}
	return result.Version, nil
}

func TestImportSplitsATransactionAboveABudget(t *testing.T) {
	tenant, state := intenttest.Tenant{Name: "t", HypervisorCount: 1, GroupCount: 32, IPsPerPort: 256}, intent.NewState()
	// The tenant has more entries than the default quota of feature version 3.
	quota := &intent.QuotaSetting{Tenant: tenant.Name, Name: intent.QuotaEntries, Limit: new(uint64(1_000_000))}
	require.Nil(t, state.Apply(state.GetVersion()+1, time.Time{}, intent.NewSettingsCommand(&intent.SettingsChange{Quota: quota})).Result.Error)
	calls, err := NewGenerator(stateApplier{state}).Import(t.Context(), slices.Concat(intenttest.PutHypervisors(1), tenant.PutTargets(), tenant.PutPorts(0, 40)))
	require.NoError(t, err)
	require.Greater(t, len(calls), 1)
	require.Equal(t, 40, state.Peek().CountResources(intent.KindPort))
}
