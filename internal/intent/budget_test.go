package intent_test

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/intent/intenttest"
)

func setQuota(t testing.TB, state *intent.State, tenant, name string, limit uint64) {
	t.Helper()
	change := &intent.SettingsChange{Quota: &intent.QuotaSetting{Tenant: tenant, Name: name, Limit: &limit}}
	require.Nil(t, state.Apply(state.GetVersion()+1, time.Time{}, intent.NewSettingsCommand(change)).Result.Error)
}

func raiseFeatureVersion(t testing.TB, state *intent.State) {
	raiseFeatureVersionTo(t, state, intent.FeatureVersion2)
}

func raiseFeatureVersionTo(t testing.TB, state *intent.State, featureVersion uint32) {
	require.Nil(t, state.Apply(state.GetVersion()+1, time.Time{}, intent.NewRaiseCommand(featureVersion)).Result.Error)
}

// requireExhausted checks that a dry run, a trial and the transaction itself are refused alike, and change no resource.
func requireExhausted(t *testing.T, state *intent.State, message string, operations ...*holdfastv1.Operation) {
	t.Helper()
	request, before := intenttest.NewRequest(operations...), state.CountTableItems()
	_, dryRunError := state.Snapshot().DryRun(request)
	isViolation, preflightError := state.TryRequest(request, math.MaxInt)
	err := intenttest.Apply(state, request).Result.Error
	require.NotNil(t, err)
	require.ErrorContains(t, err, message)
	require.Equal(t, intent.Code_RESOURCE_EXHAUSTED, err.Code)
	require.EqualError(t, dryRunError, err.Error())
	require.EqualError(t, preflightError, err.Error())
	require.True(t, isViolation)
	require.Equal(t, before, state.CountTableItems())
	require.Equal(t, strings.HasPrefix(message, "transaction_"), strings.Contains(err.Reason, "split the transaction"))
}

func deletePorts(count int) []*holdfastv1.Operation {
	return intenttest.Repeat(count, func(index int) any { return intenttest.Delete(intent.KindPort, fmt.Sprint("t-port-", index)) })
}

func TestWorkBudgetCoversDerivedEntries(t *testing.T) {
	t.Parallel()
	tenant := intenttest.Tenant{Name: "t", HypervisorCount: 1, GroupCount: 32, IPsPerPort: 256}
	state := intent.NewState()
	setQuota(t, state, "t", intent.QuotaEntries, 990_000)
	applyInBatches(t, state, slices.Concat(intenttest.PutHypervisors(1), tenant.PutTargets()))
	requireExhausted(t, state, `transaction_work "78520500": exceeds the budget of 750000`, tenant.PutPorts(0, 1500)...)
	proposal, err := intent.CheckProposal(intenttest.NewRequest(tenant.PutPorts(0, 1500)...), state.Peek().GetSettings())
	require.NoError(t, err)
	require.True(t, proposal.ExceedsBudget)

	for batch := range slices.Chunk(tenant.PutPorts(0, 59), 10) {
		applyInBatches(t, state, batch)
	}
	requireExhausted(t, state, `tenant "t": would have 998528 entries, which exceeds its quota of 990000`, tenant.PutPorts(59, 1)...)

	// These requests are small, and the state makes them expensive.
	requireExhausted(t, state, intent.BudgetWork, deletePorts(59)...)
	requireExhausted(t, state, intent.BudgetWork, slices.Repeat(deletePorts(1), intent.MaxOperations)...)
	newTunnelIP := intenttest.Put(&holdfastv1.Hypervisor{Id: "hv-0", TunnelIp: "192.0.2.99"})
	requireExhausted(t, state, intent.BudgetWork, newTunnelIP)
	setQuota(t, state, "", intent.BudgetWork, 7_000_000)
	applyInBatches(t, state, []*holdfastv1.Operation{newTunnelIP})
}

func TestStatedLimitsFitTheDefaults(t *testing.T) {
	t.Parallel()
	t.Run("ports", func(t *testing.T) {
		t.Parallel()
		for _, size := range []struct {
			featureVersion        uint32
			portCount, groupCount int
		}{{intent.FeatureVersion2, 50_000, 2}, {intent.FeatureVersion3, 50_000, 2}, {intent.FeatureVersion3, 75_000, 1}} {
			tenant := intenttest.Tenant{Name: "t", HypervisorCount: 1000, GroupCount: size.groupCount, IPsPerPort: 1}
			state := intent.NewStateAt(size.featureVersion)
			applyInBatches(t, state, slices.Concat(intenttest.PutHypervisors(1000), tenant.PutTargets()))
			applyInBatches(t, state, tenant.PutPorts(0, size.portCount))
			applyInBatches(t, state, tenant.PutPorts(0, 10_000))
			applyInBatches(t, state, deletePorts(size.portCount))
		}
	})
	t.Run("operations", func(t *testing.T) {
		t.Parallel()
		tenant := intenttest.Tenant{Name: "t", HypervisorCount: 100, GroupCount: 1, IPsPerPort: 1}
		state := intent.NewState()
		applyInBatches(t, state, slices.Concat(intenttest.PutHypervisors(100), tenant.PutTargets()))
		for range 2 {
			require.Nil(t, intenttest.Apply(state, intenttest.NewRequest(tenant.PutPorts(0, intent.MaxOperations)...)).Result.Error)
		}
	})
	t.Run("routers", func(t *testing.T) {
		t.Parallel()
		state, batchWork := intent.NewState(), 0
		setQuota(t, state, "t", intent.QuotaEntries, 1_000_000) // Its default up to feature version 2.
		var batch []*holdfastv1.Operation
		for _, operation := range intenttest.PutRouters("t", 40, intent.MaxRoutesPerRouter) {
			work := intent.EstimateWork(operation)
			if batchWork+work > intent.BatchWork {
				applyInBatches(t, state, batch)
				batch, batchWork = nil, 0
			}
			batch, batchWork = append(batch, operation), batchWork+work
		}
		applyInBatches(t, state, batch)
		require.Equal(t, 40, state.Peek().CountResources(intent.KindRouter))
	})
}

func TestViewBudgetAdmitsOneRouterForTenThousandPorts(t *testing.T) {
	t.Parallel()
	const hypervisorCount, networkCount, portCount = 4000, 100, 10_000
	router := &holdfastv1.Router{Id: "r", Tenant: "t"}
	networks := intenttest.Repeat(networkCount, func(index int) any {
		router.Interfaces = append(router.Interfaces, &holdfastv1.RouterInterface{Network: fmt.Sprint("n", index), Ip: fmt.Sprintf("10.%d.0.1", index), Mac: "06:00:00:00:00:01"})
		return &holdfastv1.Network{Id: fmt.Sprint("n", index), Tenant: "t", Cidrs: []string{fmt.Sprintf("10.%d.0.0/16", index)}}
	})
	ports := intenttest.Repeat(portCount, func(index int) any {
		network, host := index%networkCount, index/networkCount
		return &holdfastv1.Port{
			Id: fmt.Sprint("p", index), Network: fmt.Sprint("n", network), Mac: fmt.Sprintf("02:00:00:00:00:%02x", host),
			Ips: []string{fmt.Sprintf("10.%d.1.%d", network, host), fmt.Sprintf("10.%d.2.%d", network, host)}, Hypervisor: fmt.Sprint("hv-", index%hypervisorCount),
		}
	})
	state := intent.NewStateAt(intent.FeatureVersion2)
	applyInBatches(t, state, slices.Concat(intenttest.PutHypervisors(hypervisorCount), networks, ports))
	requireExhausted(t, state, intent.BudgetViewChanges, intenttest.Put(router))
	raiseFeatureVersionTo(t, state, intent.FeatureVersion3)
	applyInBatches(t, state, []*holdfastv1.Operation{intenttest.Put(router)})
}

func TestRaiseLowersTheQuotaOnlyOfTenantsFarBelowIt(t *testing.T) {
	t.Parallel()
	state := intent.NewStateAt(intent.FeatureVersion2)
	// Each port has about 17,000 entries.
	large := intenttest.Tenant{Name: "large", HypervisorCount: 1, GroupCount: 32, IPsPerPort: 256}
	small := large
	small.Name = "small"
	applyInBatches(t, state, slices.Concat(intenttest.PutHypervisors(1), large.PutTargets(), small.PutTargets(), large.PutPorts(0, 10)))
	applyInBatches(t, state, small.PutPorts(0, 9))
	raiseFeatureVersionTo(t, state, intent.FeatureVersion3)
	applyInBatches(t, state, large.PutPorts(10, 10))
	applyInBatches(t, state, small.PutPorts(9, 9))
	requireExhausted(t, state, "exceeds its quota of 320000", small.PutPorts(18, 2)...)
}

func TestRaiseToFeatureVersion4LowersTheQuotaOfEveryTenant(t *testing.T) {
	t.Parallel()
	state := intent.NewStateAt(intent.FeatureVersion2)
	large := intenttest.Tenant{Name: "large", HypervisorCount: 1, GroupCount: 32, IPsPerPort: 256}
	applyInBatches(t, state, slices.Concat(intenttest.PutHypervisors(1), large.PutTargets(), large.PutPorts(0, 10)))
	applyInBatches(t, state, large.PutPorts(10, 10))
	raiseFeatureVersionTo(t, state, intent.FeatureVersion4)
	requireExhausted(t, state, "exceeds its quota of 320000", large.PutPorts(20, 1)...)
	applyInBatches(t, state, large.PutPorts(0, 1))
	applyInBatches(t, state, deletePorts(1))
}

func TestViewBudgetAdmitsEveryDeletion(t *testing.T) {
	t.Parallel()
	tenant := intenttest.Tenant{Name: "t", HypervisorCount: 100, GroupCount: 1, IPsPerPort: 1}
	state := intent.NewState()
	applyInBatches(t, state, slices.Concat(intenttest.PutHypervisors(200), tenant.PutTargets(), tenant.PutPorts(0, 1000)))
	applyValid(t, state, `
		network: {id: empty, tenant: t, cidrs: [192.168.0.0/24]}
		port: {id: alone, network: empty, mac: "02:00:00:00:00:01", hypervisor: hv-199}
		router: {id: r, tenant: t, interfaces: [{network: empty, ip: 192.168.0.1, mac: "06:00:00:00:00:01"}, {network: t-network, ip: 10.255.0.1, mac: "06:00:00:00:00:01"}]}`)
	setQuota(t, state, "", intent.BudgetViewChanges, 50_000)

	// One operation would add 1,000 members to 100 views.
	egress := parseRequest(t, "security_rule: {id: out, security_group: t-group-0, direction: egress, remote_group: t-group-0}")
	requireExhausted(t, state, `transaction_view_changes "103400": exceeds the budget of 50000`, egress.Operations...)
	// Each port would add the tenant's 3,000 entries to a view.
	spread := tenant
	spread.HypervisorCount = 200
	requireExhausted(t, state, intent.BudgetViewChanges, spread.PutPorts(100, 50)...)
	applyInBatches(t, state, spread.PutPorts(100, 5))
	requireExhausted(t, state, intent.BudgetViewChanges, deletePorts(500)...)
	applyInBatches(t, state, tenant.PutPorts(200, 800)) // It changes no view.

	setQuota(t, state, "", intent.BudgetViewChanges, 1)
	applyValid(t, state, `router: {id: r, tenant: t, interfaces: [{network: empty, ip: 192.168.0.1, mac: "06:00:00:00:00:01"}]}`)
	snapshot := state.Snapshot()
	for kind := intent.KindPort; kind >= intent.KindHypervisor; kind-- {
		for resource := range snapshot.ScanResources(kind) {
			applyInBatches(t, state, []*holdfastv1.Operation{intenttest.Delete(kind, resource.GetMetadata().ID)})
		}
	}
	require.Zero(t, state.Peek().GetUsage("t"))
}

func TestHypervisorBudgetSumsTenants(t *testing.T) {
	state := intent.NewState()
	applyInBatches(t, state, intenttest.PutHypervisors(4))
	var toOne, toEach []*holdfastv1.Operation
	for index := range 3 {
		tenant := intenttest.Tenant{Name: fmt.Sprint("t", index), HypervisorCount: 1, GroupCount: 1, IPsPerPort: 1}
		applyInBatches(t, state, slices.Concat(tenant.PutTargets(), tenant.PutPorts(0, 100)))
		toOne, toEach = append(toOne, tenant.PutPorts(100, 1)...), append(toEach, tenant.PutPorts(100, 1)...)
		toEach[index].GetPut().GetPort().Hypervisor = fmt.Sprint("hv-", index+1)
	}
	setQuota(t, state, "", intent.BudgetHypervisorEntries, 1000)
	requireExhausted(t, state, `transaction_hypervisor_entries "1230": exceeds the budget of 1000`, toOne...)
	applyInBatches(t, state, toEach)
}

func TestTenantAboveItsQuotaCanShrink(t *testing.T) {
	state := newBaseState(t)
	require.Equal(t, intent.Usage{Resources: 9, Entries: 37, Ports: 2, Memberships: 1}, state.Peek().GetUsage("acme"))
	setQuota(t, state, "", intent.QuotaResources, 3)
	state = restoreCopy(t, state)
	requireExhausted(t, state, `tenant "acme": would have 10 resources, which exceeds its quota of 3`, parseRequest(t, newPort+"}").Operations...)
	applyValid(t, state, "network: {id: third, tenant: other}")
	requireExhausted(t, state, `tenant "other"`, parseRequest(t, "network: {id: spare, tenant: other}").Operations...)

	applyValid(t, state, `port: {id: b, network: web, mac: "02:00:00:00:00:0b", ips: [10.0.0.11], hypervisor: hv-0}`)
	applyValid(t, state, newPort+"}\ndelete: {kind: port, id: b}")
	applyValid(t, state, "delete: {kind: port, id: a}")
	setQuota(t, state, "acme", intent.QuotaResources, 9)
	applyValid(t, state, "network: {id: added, tenant: acme}")
	require.Equal(t, []string{"acme", "other"}, state.Peek().ListNotableTenants())
}

func TestUsageEqualsItsRecomputation(t *testing.T) {
	t.Parallel()
	runSeeds(t, func(t *testing.T, generator *intenttest.Generator) {
		state := intent.NewState()
		for range stepCount {
			intenttest.Apply(state, generator.GenerateRequest())
			restored := restoreCopy(t, state)
			require.Equal(t, restored.CountTableItems(), state.CountTableItems())
			for _, tenant := range []string{"tenant-0", "tenant-1", "tenant-2"} {
				require.Equal(t, restored.Peek().GetUsage(tenant), state.Peek().GetUsage(tenant))
			}
		}
	})
}

func TestFeatureVersion1OnlyRefusesInPreflightChecks(t *testing.T) {
	t.Parallel()
	tenant := intenttest.Tenant{Name: "t", HypervisorCount: 1, GroupCount: 32, IPsPerPort: 256}
	state := intent.NewStateAt(intent.FeatureVersion1)
	applyInBatches(t, state, slices.Concat(intenttest.PutHypervisors(1), tenant.PutTargets()))
	request, checkpoint := intenttest.NewRequest(tenant.PutPorts(0, 100)...), writeCheckpoint(t, state.Snapshot())
	_, err := state.Snapshot().DryRun(request)
	require.ErrorContains(t, err, "exceeds the budget")
	_, err = state.TryRequest(request, 1000)
	require.ErrorIs(t, err, intent.ErrPreflightTooLarge)
	_, err = state.TryRequest(intenttest.NewRequest(tenant.PutPorts(0, 1)...), math.MaxInt)
	require.NoError(t, err)
	require.Equal(t, checkpoint, writeCheckpoint(t, state.Snapshot()))

	applyInBatches(t, state, request.Operations)
	raiseFeatureVersion(t, state)
	requireExhausted(t, state, "exceeds its quota", tenant.PutPorts(100, 1)...)
	applyInBatches(t, state, deletePorts(1))
}
