package view_test

import (
	"fmt"
	"runtime"
	"slices"
	"sort"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/bench/workload"
	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/intent/intenttest"
	"github.com/nalora-cloud/holdfast/internal/view"
)

// worstCase is a transaction that is cut to the longest prefix that the default limits admit.
type worstCase struct {
	name              string
	setup, operations []*holdfastv1.Operation
}

func listDeletions(kind intent.Kind, format string, count int) []*holdfastv1.Operation {
	return intenttest.Repeat(count, func(index int) any { return intenttest.Delete(kind, fmt.Sprintf(format, index)) })
}

// newRoutedTenant returns 4,000 networks with one port each, and their router.
func newRoutedTenant(hypervisorCount int) (setup []*holdfastv1.Operation, router *holdfastv1.Router) {
	router = &holdfastv1.Router{Id: "x-router", Tenant: "x"}
	for index := range 4000 {
		id, base := fmt.Sprint("x-", index), entry.IP(10<<24+index<<8)
		setup = append(setup, intenttest.Put(&holdfastv1.Network{Id: id, Tenant: "x", Cidrs: []string{base.String() + "/24"}}),
			intenttest.Put(&holdfastv1.Port{Id: id, Network: id, Mac: "02:00:00:00:00:01", Hypervisor: fmt.Sprint("hv-", index%hypervisorCount)}))
		router.Interfaces = append(router.Interfaces, &holdfastv1.RouterInterface{Network: id, Ip: (base + 1).String(), Mac: "06:00:00:00:00:01"})
	}
	return setup, router
}

func listWorstCases() []worstCase {
	newTenant := func(hypervisorCount, groupCount, ipCount int) intenttest.Tenant {
		return intenttest.Tenant{Name: "x", HypervisorCount: hypervisorCount, GroupCount: groupCount, IPsPerPort: ipCount}
	}
	heavy, wide, narrow, dense := newTenant(1, 32, 256), newTenant(4000, 1, 1), newTenant(1, 1, 1), newTenant(1, 1, 256)
	longNames := newTenant(4, 32, 0)
	longNames.Name = strings.Repeat("x", 240)
	moved := newTenant(3999, 1, 1)
	routedSetup, router := newRoutedTenant(400)
	// Such a router can be built in steps, and its deletion is exempt from the budget of view changes.
	spreadSetup, _ := newRoutedTenant(4000)
	for count := 100; count <= len(router.Interfaces); count += 50 {
		spreadSetup = append(spreadSetup, intenttest.Put(&holdfastv1.Router{Id: router.Id, Tenant: "x", Interfaces: router.Interfaces[:count]}))
	}
	largeTenant := slices.Concat(wide.PutTargets(), wide.PutPorts(0, 50_000))
	rules := intenttest.Repeat(intent.MaxOperations, func(index int) any {
		return &holdfastv1.SecurityRule{Id: fmt.Sprint("x-", index), SecurityGroup: "x-group-0", Direction: "ingress", Protocol: "tcp",
			PortMin: 1, PortMax: 65534, RemoteCidr: entry.IP(11<<24+index).String() + "/32"}
	})
	return []worstCase{
		{"ports of 256 IPs and 32 groups", heavy.PutTargets(), heavy.PutPorts(0, 100)},
		{"deletion of those", slices.Concat(heavy.PutTargets(), heavy.PutPorts(0, 59)), listDeletions(intent.KindPort, "x-port-%d", 59)},
		{"ports of 256 IPs", dense.PutTargets(), dense.PutPorts(0, 1000)},
		{"32 groups and long names", longNames.PutTargets(), longNames.PutPorts(0, 3000)},
		{"routers of 16,384 routes", nil, intenttest.PutRouters("x", 45, intent.MaxRoutesPerRouter)},
		{"rules of 30 blocks", slices.Concat(narrow.PutTargets(), narrow.PutPorts(0, 1)), rules},
		{"new tunnel IP", slices.Concat(narrow.PutTargets(), narrow.PutPorts(0, 19_000)),
			[]*holdfastv1.Operation{intenttest.Put(&holdfastv1.Hypervisor{Id: "hv-0", TunnelIp: "192.0.2.1"})}},
		{"first port of a full tenant", slices.Concat(dense.PutTargets(), dense.PutPorts(0, 1290)), newTenant(2, 1, 1).PutPorts(1_000_001, 1)},
		{"new ports on all hypervisors", wide.PutTargets(), wide.PutPorts(0, intent.MaxOperations)},
		{"migrations among 50,000 ports", largeTenant, moved.PutPorts(4000, intent.MaxOperations)},
		{"deletion of the rule of 50,000", largeTenant, []*holdfastv1.Operation{intenttest.Delete(intent.KindSecurityRule, "x-self")}},
		{"router of 4,000 networks", routedSetup, []*holdfastv1.Operation{intenttest.Put(router)}},
		{"deletion of one on all hypervisors", spreadSetup, []*holdfastv1.Operation{intenttest.Delete(intent.KindRouter, router.Id)}},
	}
}

// BenchmarkWorstTransactions prints what the most expensive admitted transactions
// cost a controller at nalora that masters a fifth of the hypervisors. Run it with -benchtime 1x.
func BenchmarkWorstTransactions(b *testing.B) {
	profile, err := workload.ParseProfile("nalora")
	require.NoError(b, err)
	base := intent.NewState()
	applyAll := func(state *intent.State, operations []*holdfastv1.Operation) {
		for batchSize := 1000; len(operations) > 0; {
			batch := operations[:min(batchSize, len(operations))]
			if err := intenttest.Apply(state, intenttest.NewRequest(batch...)).Result.Error; err == nil {
				operations = operations[len(batch):]
			} else {
				require.True(b, len(batch) > 1 && err.Code == intent.Code_RESOURCE_EXHAUSTED, err.Error())
				batchSize = len(batch) / 2
			}
		}
	}
	applyAll(base, workload.Generate(workload.Options{Profile: profile, Seed: 1}).Initial)
	for _, worst := range listWorstCases() {
		state := base.Snapshot().Fork()
		applyAll(state, worst.setup)
		snapshot := state.Snapshot()
		var refusal error
		count := sort.Search(len(worst.operations), func(last int) bool {
			_, err := snapshot.DryRun(intenttest.NewRequest(worst.operations[:last+1]...))
			if err != nil {
				refusal = err
			}
			return err != nil
		})
		if count == 0 {
			fmt.Printf("%-36s %v\n", worst.name, refusal)
			continue
		}
		store := view.NewStore(entry.NewSeed("cluster"), state.GetVersion(), view.DeriveState(snapshot))
		var subscribers []*view.Subscriber
		for index := 1; index < profile.Hypervisors; index += 5 {
			subscriber := store.Subscribe(workload.FormatHypervisor(index), &view.Inventory{}, func() {})
			store.TakeChanges(subscriber, nil)
			subscribers = append(subscribers, subscriber)
		}
		var before, after runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&before)
		startedAt := time.Now()
		changes := intenttest.Apply(state, intenttest.NewRequest(worst.operations[:count]...)).Changes
		executedAt := time.Now()
		var update view.Update
		view.DeriveUpdate(changes, &update)
		store.Apply(state.GetVersion(), &update)
		publishDuration, queuedBytes := time.Since(executedAt), 0
		runtime.ReadMemStats(&after)
		for _, subscriber := range subscribers {
			queuedBytes += store.TakeChanges(subscriber, nil).Size
		}
		fmt.Printf("%-36s %5d operations, execute %4d ms, publish %4d ms, allocate %4d MiB, send %4d MiB\n", worst.name, count,
			executedAt.Sub(startedAt).Milliseconds(), publishDuration.Milliseconds(), (after.TotalAlloc-before.TotalAlloc)>>20, queuedBytes>>20)
	}
}
