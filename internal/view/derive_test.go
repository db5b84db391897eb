package view_test

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"sync"
	"testing"
	"time"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/intent/intenttest"
	"github.com/nalora-cloud/holdfast/internal/view"
	"github.com/stretchr/testify/require"
)

func requireComputedView(t *testing.T, expected, actual []entry.Record) {
	t.Helper()
	slices.SortFunc(actual, func(a, b entry.Record) int {
		return cmp.Or(cmp.Compare(a.Partition, b.Partition), a.CompareKey(b.Entry))
	})
	if !slices.Equal(expected, actual) {
		require.Equal(t, expected, actual)
	}
}

func TestDerivedUpdatesEqualCompute(t *testing.T) {
	t.Parallel()
	var allKinds sync.Map
	t.Cleanup(func() {
		require.Len(t, maps.Collect(allKinds.Range), entry.KindCount, "the histories produce every entry kind")
	})
	for seed := range uint64(16) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			generator, state := intenttest.NewGeneratorAt(seed, intent.FeatureVersion1), intent.NewStateAt(intent.FeatureVersion1)
			// previousWhole was built from the previous state, and shows that its counts and parents support the next update.
			incremental, previousWhole := view.NewStore(1, 0, nil), view.NewStore(1, 0, nil)
			var update view.Update
			kinds := map[entry.Kind]bool{}
			previousViews := map[string][]entry.Record{}
			for index := range uint64(600) {
				switch index {
				case 30 * seed:
					require.NotContains(t, kinds, entry.KindHost)
					view.DeriveUpdate(state.Apply(state.GetVersion()+1, time.Time{}, intent.NewRaiseCommand(intent.FeatureVersion2)).Changes, &update)
				case 31*seed + 20:
					view.DeriveUpdate(state.Apply(state.GetVersion()+1, time.Time{}, generator.RaiseFeatureVersion(intent.FeatureVersion3)).Changes, &update)
				case 32*seed + 100:
					view.DeriveUpdate(state.Apply(state.GetVersion()+1, time.Time{}, generator.RaiseFeatureVersion(intent.FeatureVersion4)).Changes, &update)
				case 12*seed + 401:
					if state.Snapshot().GetFeatureVersion() != intent.FeatureVersion4 {
						continue
					}
					view.DeriveUpdate(state.Apply(state.GetVersion()+1, time.Time{}, generator.RaiseFeatureVersion(intent.FeatureVersion5)).Changes, &update)
				case 7*seed + 490:
					if state.Snapshot().GetFeatureVersion() != intent.FeatureVersion5 {
						continue
					}
					view.DeriveUpdate(state.Apply(state.GetVersion()+1, time.Time{}, generator.RaiseFeatureVersion(intent.FeatureVersion6)).Changes, &update)
				case 597:
					view.DeriveUpdate(intenttest.Apply(state, intenttest.NewMixedRouterRequest()).Changes, &update)
				case 598:
					view.DeriveUpdate(intenttest.Apply(state, intenttest.NewIPv6Request()).Changes, &update)
				case 599:
					view.DeriveUpdate(intenttest.Apply(state, intenttest.NewAliasRequest()).Changes, &update)
				default:
					view.DeriveUpdate(intenttest.Apply(state, generator.GenerateRequest()).Changes, &update)
				}
				incremental.Apply(state.GetVersion(), &update)
				previousWhole.Apply(state.GetVersion(), &update)
				snapshot := state.Snapshot()
				whole := view.NewStore(1, state.GetVersion(), view.DeriveState(snapshot))
				affected, known := incremental.GetAffectedHypervisors(state.GetVersion())
				require.True(t, known)
				affectedInWhole, _ := previousWhole.GetAffectedHypervisors(state.GetVersion())
				require.ElementsMatch(t, affected, affectedInWhole)
				for _, hypervisor := range intenttest.ListHypervisors() {
					expected := view.Compute(snapshot, hypervisor)
					requireComputedView(t, expected, incremental.GetRecords(hypervisor))
					requireComputedView(t, expected, whole.GetRecords(hypervisor))
					requireComputedView(t, expected, previousWhole.GetRecords(hypervisor))
					if !slices.Equal(previousViews[hypervisor], expected) {
						require.Contains(t, affected, hypervisor)
					}
					previousViews[hypervisor] = expected
					for _, record := range expected {
						kinds[record.Kind()] = true
					}
				}
				previousWhole = whole
			}
			for kind := range kinds {
				allKinds.Store(kind, true)
			}
		})
	}
}

// newRoutedState has a local port on hv-0 in network 1, which is routed to network 2 but not to network 3.
func newRoutedState(t *testing.T) *intent.State {
	state := intent.NewStateAt(intent.FeatureVersion1)
	outcome := intenttest.Apply(state, intenttest.NewRequest(
		intenttest.Put(&holdfastv1.Hypervisor{Id: "hv-0", TunnelIp: "192.0.2.1"}),
		intenttest.Put(&holdfastv1.Hypervisor{Id: "hv-1", TunnelIp: "192.0.2.2"}),
		intenttest.Put(&holdfastv1.Network{Id: "web", Tenant: "t", Cidrs: []string{"10.0.1.0/24"}}),
		intenttest.Put(&holdfastv1.Network{Id: "db", Tenant: "t", Cidrs: []string{"10.0.2.0/24"}}),
		intenttest.Put(&holdfastv1.Network{Id: "isolated", Tenant: "t", Cidrs: []string{"10.0.3.0/24"}}),
		intenttest.Put(&holdfastv1.SecurityGroup{Id: "web", Tenant: "t"}),
		intenttest.Put(&holdfastv1.SecurityGroup{Id: "db", Tenant: "t"}),
		intenttest.Put(&holdfastv1.SecurityRule{Id: "out", SecurityGroup: "web", Direction: "egress", RemoteGroup: "db"}),
		intenttest.Put(&holdfastv1.SecurityRule{Id: "in", SecurityGroup: "db", Direction: "ingress", RemoteGroup: "web"}),
		intenttest.Put(&holdfastv1.Router{
			Id: "r", Tenant: "t", Routes: []*holdfastv1.Route{{Destination: "0.0.0.0/0", NextHop: "10.0.2.9"}},
			Interfaces: []*holdfastv1.RouterInterface{
				{Network: "web", Ip: "10.0.1.1", Mac: "02:00:00:00:01:01"}, {Network: "db", Ip: "10.0.2.1", Mac: "02:00:00:00:02:01"},
			},
		}),
		putWebPort("hv-0"),
		intenttest.Put(&holdfastv1.Port{Id: "unbound", Network: "db", Mac: "02:00:00:00:02:05", Ips: []string{"10.0.2.5"}, SecurityGroups: []string{"db"}}),
		intenttest.Put(&holdfastv1.Port{Id: "unrelated", Network: "isolated", Mac: "02:00:00:00:03:05", Ips: []string{"10.0.3.5"}, Hypervisor: "hv-1"}),
	))
	require.Nil(t, outcome.Result.Error)
	return state
}

func putWebPort(hypervisor string) *holdfastv1.Operation {
	return intenttest.Put(&holdfastv1.Port{
		Id: "web", Network: "web", Mac: "02:00:00:00:01:05", Ips: []string{"10.0.1.5"}, Hypervisor: hypervisor, SecurityGroups: []string{"web"},
	})
}

func TestComputeReturnsTheDocumentedView(t *testing.T) {
	var expected []entry.Record
	add := func(kind entry.PartitionKind, number uint32, entries ...interface{ Encode() entry.Entry }) {
		for _, added := range entries {
			expected = append(expected, entry.Record{Partition: entry.NewPartitionID(kind, number), Entry: added.Encode()})
		}
	}
	add(entry.PartitionLocalPorts, 1,
		entry.PortName{Slot: 1, Name: entry.HashPortName("web")}, entry.PortNetwork{Slot: 1, Network: 1, Tenant: 1},
		entry.PortMAC{Slot: 1, Network: 1, MAC: 0x020000000105}, entry.PortIP{Slot: 1, IP: 0x0a000105, MAC: 0x020000000105},
		entry.PortGroup{Slot: 1, Group: 1})
	add(entry.PartitionNetwork, 1, entry.MACLocation{MAC: 0x020000000105, TunnelIP: 0xc0000201},
		entry.Neighbor{IP: 0x0a000105, MAC: 0x020000000105}, entry.Neighbor{IP: 0x0a000101, MAC: 0x020000000101})
	add(entry.PartitionNetwork, 2, entry.Neighbor{IP: 0x0a000205, MAC: 0x020000000205}, entry.Neighbor{IP: 0x0a000201, MAC: 0x020000000201})
	add(entry.PartitionRouter, 1,
		entry.RouterInterface{Network: 1, MAC: 0x020000000101}, entry.RouterInterface{Network: 2, MAC: 0x020000000201},
		entry.Route{Destination: entry.Prefix{IP: 0x0a000100, Length: 24}, Connected: true, Network: 1},
		entry.Route{Destination: entry.Prefix{IP: 0x0a000200, Length: 24}, Connected: true, Network: 2},
		entry.Route{Network: 2, NextHop: 0x0a000209})
	add(entry.PartitionRules, 1, entry.Rule{Egress: true, RemoteGroup: 2, RemoteGroupIndex: 2})
	add(entry.PartitionDestinations, 2, entry.Conjunction{Tenant: 1, GroupIndex: 2}, entry.Member{IP: 0x0a000205, Tenant: 1, GroupIndex: 2})

	state := newRoutedState(t)
	require.ElementsMatch(t, expected, view.Compute(state.Snapshot(), "hv-0"))
	require.Empty(t, view.Compute(state.Snapshot(), "unregistered"))

	state.Apply(state.GetVersion()+1, time.Time{}, intent.NewRaiseCommand(intent.FeatureVersion2))
	owners := map[entry.IP]entry.Owner{0x0a000105: entry.ComputeOwner("web", 0, 1, 1), 0x0a000205: entry.ComputeOwner("unbound", 0, 2, 1)}
	for index, record := range expected {
		if neighbor := record.Neighbor(); record.Kind() == entry.KindNeighbor {
			neighbor.Owner = owners[neighbor.IP]
			expected[index].Entry = neighbor.Encode()
		}
	}
	add(entry.PartitionLocalPorts, 1, entry.Host{TunnelIP: 0xc0000201}, entry.PortZone{Slot: 1})
	add(entry.PartitionTunnelPeers, 1,
		entry.TunnelPeers{Prefix: entry.Prefix{IP: 0xc0000201, Length: 32}}, entry.TunnelPeers{Prefix: entry.Prefix{IP: 0xc0000202, Length: 32}})
	add(entry.PartitionRouter, 1, entry.DomainNetwork{Network: 1}, entry.DomainNetwork{Network: 2},
		entry.DomainPrefix{Prefix: entry.Prefix{IP: 0x0a000100, Length: 24}, Network: 1},
		entry.DomainPrefix{Prefix: entry.Prefix{IP: 0x0a000200, Length: 24}, Network: 2})
	require.ElementsMatch(t, expected, view.Compute(state.Snapshot(), "hv-0"))
	require.Empty(t, view.Compute(state.Snapshot(), "unregistered"))
}

func TestUpdateOmitsUnchangedEntries(t *testing.T) {
	state := newRoutedState(t)
	var update view.Update
	view.DeriveUpdate(intenttest.Apply(state, intenttest.NewRequest(putWebPort("hv-1"))).Changes, &update)
	require.Len(t, update.Added, 6, "five local entries and the MAC location")
	view.DeriveUpdate(intenttest.Apply(state, intenttest.NewRequest(putWebPort("hv-1"))).Changes, &update)
	require.Empty(t, slices.Concat(update.Removed, update.Added))
	require.Empty(t, slices.Concat(update.RemovedDependencies, update.AddedDependencies))
}

func TestRuleEntriesCoverExactlyThePortRange(t *testing.T) {
	state := newRoutedState(t)
	for _, test := range []struct{ portMin, portMax, entryCount uint32 }{
		{0, 0, 1}, {0, 65535, 1}, {0, 1, 1}, {22, 22, 1}, {65535, 65535, 1}, {1024, 65535, 6}, {1, 65534, 30}, {1000, 1999, 7},
	} {
		var update view.Update
		view.DeriveUpdate(intenttest.Apply(state, intenttest.NewRequest(intenttest.Put(&holdfastv1.SecurityRule{
			Id: fmt.Sprint(test), SecurityGroup: "web", Direction: "ingress", Protocol: "tcp", PortMin: test.portMin, PortMax: test.portMax,
		}))).Changes, &update)
		require.Len(t, update.Added, int(test.entryCount), "%+v", test)
		next := test.portMin
		for _, record := range update.Added {
			rule := record.Rule()
			require.EqualValues(t, next, rule.Port)
			next += 1 << (16 - rule.PortPrefixLength)
		}
		require.Equal(t, cmp.Or(test.portMax, 65535)+1, next)
	}
}
