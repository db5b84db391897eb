package intent_test

import (
	"fmt"
	"math"
	"runtime"
	"runtime/debug"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/intent/intenttest"
)

type operationList = []*holdfastv1.Operation

func formatAddress(first, offset int) string { return entry.IP(first<<24 + offset).String() }
func formatIndexedMAC(index int) string      { return entry.MAC(2<<40 + index).String() }

// newLargeNetwork returns a network with 10.0.N.0/24 for each N, whose DNS servers are in 11.0.0.0/8.
func newLargeNetwork(id string, routeCount int) *holdfastv1.Network {
	network := &holdfastv1.Network{Id: id, Tenant: "owner", Shared: true}
	for index := range intent.MaxCIDRsPerNetwork {
		subnet := &holdfastv1.Subnet{Cidr: formatAddress(10, index<<8) + "/24", Dhcp: &holdfastv1.DHCP{}}
		for position := range intent.MaxDNSServers {
			subnet.Dhcp.DnsServers = append(subnet.Dhcp.DnsServers, formatAddress(11, index<<8+position+1))
		}
		for position := range routeCount {
			subnet.Dhcp.Routes = append(subnet.Dhcp.Routes, &holdfastv1.Route{Destination: formatAddress(20+position, 0) + "/8", NextHop: formatAddress(10, index<<8+200+position)})
		}
		network.Cidrs, network.Subnets = append(network.Cidrs, subnet.Cidr), append(network.Subnets, subnet)
	}
	return network
}

// formatLargeNetworkIP returns an address of newLargeNetwork that is no next hop.
func formatLargeNetworkIP(index int) string { return formatAddress(10, index%256<<8+1+index/256) }

func putSmallNetworks(count, cidrCount int, modify func(*holdfastv1.Network)) operationList {
	return intenttest.Repeat(count, func(index int) any {
		network := &holdfastv1.Network{Id: fmt.Sprint("small-", index), Tenant: "owner", Shared: true}
		for position := range cidrCount {
			network.Cidrs = append(network.Cidrs, formatAddress(12+position, index<<8)+"/24")
		}
		modify(network)
		return network
	})
}

// putRouter attaches the network large, and those of putSmallNetworks. gateway may be nil.
func putRouter(largeCount, smallCount, routeCount int, gateway *holdfastv1.Gateway) operationList {
	router := &holdfastv1.Router{Id: "router", Tenant: "owner", Gateway: gateway}
	for index := range largeCount {
		router.Interfaces = append(router.Interfaces, &holdfastv1.RouterInterface{Network: "large", Ip: formatLargeNetworkIP(index), Mac: formatIndexedMAC(1 << 20)})
	}
	for index := range smallCount {
		router.Interfaces = append(router.Interfaces, &holdfastv1.RouterInterface{Network: fmt.Sprint("small-", index), Ip: formatAddress(12, index<<8+1), Mac: formatIndexedMAC(1 << 20)})
	}
	for index := range routeCount {
		router.Routes = append(router.Routes, &holdfastv1.Route{Destination: formatAddress(30, index) + "/32", NextHop: formatAddress(12, 2)})
	}
	return putAll(router)
}

func putAll(resources ...any) operationList {
	return intenttest.Repeat(len(resources), func(index int) any { return resources[index] })
}

func putPorts(count int, build func(index int, port *holdfastv1.Port)) operationList {
	return intenttest.Repeat(count, func(index int) any {
		port := &holdfastv1.Port{Id: fmt.Sprint("port-", index), Network: "large", Mac: formatIndexedMAC(index)}
		build(index, port)
		return port
	})
}

// costlyRequest is valid, and makes a check of many elements need one large resource or one long scan.
type costlyRequest struct {
	setup, operations operationList
	// needsVersion6 says that earlier feature versions reject it for its work.
	needsVersion6 bool
}

func listCostlyRequests() map[string]costlyRequest {
	keep := func(*holdfastv1.Network) {}
	base := putAll(intenttest.PutHypervisors(1)[0], newLargeNetwork("large", intent.MaxDHCPRoutes),
		&holdfastv1.Network{Id: "public", Tenant: "operator", Cidrs: []string{"198.18.0.0/15"}, Provider: &holdfastv1.Provider{PhysicalNetwork: "public"}})
	gateway := &holdfastv1.Gateway{Network: "public", Ips: []string{"198.18.0.1"}, Hypervisors: []string{"hv-0"}}
	routedGateway := gateway.CloneVT()
	routedGateway.SnatDisabled = true
	inSmallNetworks := func(index int, port *holdfastv1.Port) {
		port.Tenant, port.Network, port.Ips = "guest", fmt.Sprint("small-", index), []string{formatAddress(12, index<<8+10)}
	}
	inLargeNetwork := func(index int, port *holdfastv1.Port) { port.Ips = []string{formatLargeNetworkIP(index)} }
	asGuest := func(index int, port *holdfastv1.Port) { inLargeNetwork(index, port); port.Tenant = "guest" }
	putFloatingIPs := func(count int) operationList {
		return intenttest.Repeat(count, func(index int) any {
			return &holdfastv1.FloatingIP{Id: fmt.Sprint("ip-", index), Network: "public", Ip: formatAddress(198, 18<<16+2+index), Port: fmt.Sprint("port-", index)}
		})
	}
	withDNS := func(network *holdfastv1.Network) { network.Dhcp = &holdfastv1.DHCP{DnsServers: []string{"192.0.2.53"}} }
	trusting := newLargeNetwork("large", intent.MaxDHCPRoutes)
	trusting.TrustedTenants = []string{"guest"}
	// The ports of small-0 get their slots in the opposite order of their MACs, by which a new tenant rewrites them.
	fillHypervisor := func(count int) operationList {
		return slices.Concat(base, putSmallNetworks(2, 1, keep), putPorts(count, func(index int, port *holdfastv1.Port) {
			port.Network, port.Hypervisor, port.Mac = fmt.Sprint("small-", min(1, index/2000)), "hv-0", formatIndexedMAC(count-index)
		}))
	}
	newTenant := putSmallNetworks(1, 1, func(network *holdfastv1.Network) { network.Tenant = "next" })
	var widePairs, hostPairs []*holdfastv1.AddressPair
	for index := range intent.MaxAddressPairs {
		widePairs = append(widePairs, &holdfastv1.AddressPair{Cidr: "12.0.0.0/18", Mac: formatIndexedMAC(1<<20 + index)})
		hostPairs = append(hostPairs, &holdfastv1.AddressPair{Cidr: formatLargeNetworkIP(index) + "/32"})
	}
	holders := slices.Concat(base, putPorts(301, func(index int, port *holdfastv1.Port) {
		if inLargeNetwork(index, port); index > 0 {
			port.Ips, port.AllowedAddressPairs = nil, hostPairs
		}
	}))
	return map[string]costlyRequest{
		"ports in the shared networks of a router with a large network": {
			setup: slices.Concat(base, putSmallNetworks(8, 1, keep), putRouter(2048, 8, 0, nil)), operations: putPorts(8, inSmallNetworks),
		},
		"ports in the shared networks of a router with many routes": {
			setup: slices.Concat(base, putSmallNetworks(500, 1, keep), putRouter(0, 500, 4000, nil)), operations: putPorts(500, inSmallNetworks), needsVersion6: true,
		},
		"foreign ports in a large network":     {setup: base, operations: putPorts(1000, asGuest)},
		"floating IPs of ports in one":         {setup: slices.Concat(base, putPorts(1000, inLargeNetwork)), operations: putFloatingIPs(1000)},
		"a router with many interfaces in one": {setup: base, operations: putRouter(intent.MaxInterfacesPerRouter, 0, 0, gateway)},
		"a large network with trusted next hops": {setup: slices.Concat(base, putAll(trusting), putPorts(256, func(index int, port *holdfastv1.Port) {
			port.Tenant, port.Ips = "guest", []string{formatAddress(10, index<<8+200)}
		})), operations: putAll(trusting)},
		"an MTU and a CIDR for the networks of a gateway": {
			setup:      slices.Concat(base, putSmallNetworks(1000, 1, keep), putRouter(0, 1000, intent.MaxRoutesPerRouter, gateway)),
			operations: putSmallNetworks(1000, 2, func(network *holdfastv1.Network) { network.Mtu = 1400 }),
		},
		"a CIDR for the networks of a gateway without translation": {
			setup: slices.Concat(base, putSmallNetworks(500, 1, keep), putRouter(0, 500, 0, routedGateway)), operations: putSmallNetworks(500, 2, keep), needsVersion6: true,
		},
		"DNS servers for the networks of a router with many routes": {
			setup: slices.Concat(base, putSmallNetworks(200, 1, keep), putRouter(0, 200, intent.MaxRoutesPerRouter, nil)), operations: putSmallNetworks(200, 1, withDNS),
		},
		"DNS servers for the networks of a router with many CIDRs": {
			setup: slices.Concat(base, putSmallNetworks(1000, 1, keep), putRouter(0, 1000, 0, nil)), operations: putSmallNetworks(1000, 1, withDNS), needsVersion6: true,
		},
		"a new tenant on a full hypervisor": {setup: fillHypervisor(intent.MaxPortsPerHypervisor), operations: newTenant},
		"a new tenant with one free slot":   {setup: fillHypervisor(intent.MaxPortsPerHypervisor - 1), operations: newTenant},
		"a floating IP for many holders":    {setup: holders, operations: putFloatingIPs(1), needsVersion6: true},
		"the deletion of that floating IP":  {setup: slices.Concat(base, putPorts(1, inLargeNetwork), putFloatingIPs(1), holders[len(base)+1:]), operations: putAll(intenttest.Delete(intent.KindFloatingIP, "ip-0")), needsVersion6: true},
		"wide pairs over the addresses of a tenant": {
			setup: slices.Concat(putAll(&holdfastv1.Network{Id: "large", Tenant: "owner", Shared: true, Cidrs: []string{"12.0.0.0/16"}}),
				putPorts(4000, func(index int, port *holdfastv1.Port) { port.Ips = []string{formatAddress(12, 1+index)} })),
			operations: putAll(&holdfastv1.Port{Id: "worker", Network: "large", Mac: formatIndexedMAC(1 << 21), AllowedAddressPairs: widePairs}), needsVersion6: true,
		},
	}
}

// applyWithinBudgets splits operations as an import does.
func applyWithinBudgets(t *testing.T, state *intent.State, operations operationList) {
	for len(operations) > 0 {
		count := 0
		for work := 0; count < len(operations) && work < intent.BatchWork; count++ {
			work += intent.EstimateWork(operations[count])
		}
		require.Nil(t, intenttest.Apply(state, intenttest.NewRequest(operations[:count]...)).Result.Error)
		operations = operations[count:]
	}
}

// The test is not parallel, because it counts the allocations of the process. They include all that is decoded.
func TestReadsAndAllocationsStayInProportionToTheChargedWork(t *testing.T) {
	// Any transaction may decode one largest network, and scan the slots of one hypervisor.
	const readBytesPerWork, allocatedBytesPerWork, freeByteCount = 512, 2048, 4 << 20
	for name, test := range listCostlyRequests() {
		t.Run(name, func(t *testing.T) {
			state := intent.NewStateAt(intent.FeatureVersion5)
			applyWithinBudgets(t, state, test.setup)
			raised := state.Snapshot().Fork()
			raiseFeatureVersionTo(t, raised, intent.FeatureVersion6)
			for _, state := range []*intent.State{state, raised} {
				var before, after runtime.MemStats
				runtime.ReadMemStats(&before)
				rejection, work, readByteCount := state.MeasureTransaction(intenttest.NewRequest(test.operations...))
				runtime.ReadMemStats(&after)
				t.Logf("feature version %d: work %d, %d bytes read, %d allocated", state.Peek().GetFeatureVersion(), work, readByteCount, after.TotalAlloc-before.TotalAlloc)
				if test.needsVersion6 && state != raised {
					require.ErrorContains(t, rejection, intent.BudgetWork)
				} else {
					require.Nil(t, rejection)
				}
				require.Less(t, readByteCount, freeByteCount+readBytesPerWork*work)
				require.Less(t, int(after.TotalAlloc-before.TotalAlloc), freeByteCount+allocatedBytesPerWork*work)
			}
		})
	}
}

func TestLinkLocalPairsWithoutADerivedAddressReadNoPort(t *testing.T) {
	state, setup := intent.NewState(), putAll(&holdfastv1.Network{Id: "large", Tenant: "owner", Shared: true, Cidrs: []string{"2001:db8::/64"}})
	for index := range 2000 {
		setup = append(setup, putAll(&holdfastv1.Port{Id: fmt.Sprint("vm-", index), Network: "large", Mac: fmt.Sprintf("52:54:00:00:%02x:%02x", index/256, index%256)})...)
	}
	applyWithinBudgets(t, state, setup)
	port := &holdfastv1.Port{Id: "worker", Network: "large", Mac: formatIndexedMAC(1)}
	for index := range intent.MaxAddressPairs {
		port.AllowedAddressPairs = append(port.AllowedAddressPairs, &holdfastv1.AddressPair{Cidr: fmt.Sprintf("fe80::5054:0:%x00:0/104", index)})
	}
	rejection, _, readByteCount := state.MeasureTransaction(intenttest.NewRequest(putAll(port)...))
	require.Nil(t, rejection)
	require.Less(t, readByteCount, 1<<20)
}

// No meter counts a loop over a decoded resource, so the test compares CPU times. It is not parallel, because they are the process's.
func TestNextHopsAreListedOncePerTransaction(t *testing.T) {
	var ports operationList
	for index := range 250 {
		port := &holdfastv1.Port{Id: fmt.Sprint("vm-", index), Tenant: "guest", Network: "large", Mac: formatIndexedMAC(index + 1)}
		for subnet := range 64 {
			port.Ips = append(port.Ips, fmt.Sprintf("10.%d.1.%d", subnet, index))
		}
		ports = append(ports, putAll(port)...)
	}
	readCPUTime := func() time.Duration {
		var usage syscall.Rusage
		require.NoError(t, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
		return time.Duration(usage.Utime.Nano())
	}
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	measurePorts := func(routeCount int) time.Duration {
		state, network := intent.NewState(), &holdfastv1.Network{Id: "large", Tenant: "owner", Shared: true}
		for subnet := range 256 {
			dhcp := &holdfastv1.DHCP{}
			for route := range routeCount {
				dhcp.Routes = append(dhcp.Routes, &holdfastv1.Route{Destination: fmt.Sprintf("192.168.%d.0/24", route), NextHop: fmt.Sprintf("10.%d.0.%d", subnet, 2+route)})
			}
			network.Cidrs = append(network.Cidrs, fmt.Sprintf("10.%d.0.0/16", subnet))
			network.Subnets = append(network.Subnets, &holdfastv1.Subnet{Cidr: network.Cidrs[subnet], Dhcp: dhcp})
		}
		applyWithinBudgets(t, state, putAll(network))
		shortest := time.Hour
		for range 5 {
			start := readCPUTime()
			for range 3 {
				_, err := state.Snapshot().DryRun(intenttest.NewRequest(ports...))
				require.NoError(t, err)
			}
			shortest = min(shortest, readCPUTime()-start)
		}
		return shortest
	}
	withRoutes, withoutRoutes := measurePorts(24), measurePorts(0)
	t.Logf("%v with routes, %v without", withRoutes, withoutRoutes)
	require.Less(t, withRoutes, 4*withoutRoutes)
}

// The test is not parallel, because it modifies a kind.
func TestScanWithoutAChargeEndsAtTheBudget(t *testing.T) {
	state, tenant := intent.NewState(), intenttest.Tenant{Name: "t", HypervisorCount: 1, GroupCount: 1}
	applyWithinBudgets(t, state, slices.Concat(intenttest.PutHypervisors(1), tenant.PutTargets(), tenant.PutPorts(0, 100)))
	state.OverrideBudget(intent.BudgetWork, 10_000)
	undo := intent.AddUnchargedScan(math.MaxInt)
	requireExhausted(t, state, intent.BudgetWork, intenttest.PutHypervisors(2)[1])
	undo()
	defer intent.AddUnchargedScan(100)()
	rejection, work, _ := state.MeasureTransaction(intenttest.NewRequest(intenttest.PutHypervisors(2)[1]))
	require.Nil(t, rejection)
	require.Greater(t, work, 1000)
}

func TestUsersOfASharedGroupAreNotChargedForEachOther(t *testing.T) {
	putUser := func(name string, portCount int) operationList {
		tenant := intenttest.Tenant{Name: name, HypervisorCount: 20, GroupCount: 1, IPsPerPort: 1}
		rule := &holdfastv1.SecurityRule{Id: name + "-monitored", SecurityGroup: name + "-group-0", Direction: "ingress", RemoteGroup: "monitoring"}
		return slices.Concat(tenant.PutTargets(), putAll(rule), tenant.PutPorts(0, portCount))
	}
	operator := intenttest.Tenant{Name: "operator", HypervisorCount: 1, GroupCount: 1, IPsPerPort: 1}
	member := operator.PutPorts(0, 1)
	member[0].GetPut().GetPort().SecurityGroups = []string{"monitoring"}
	requests := []operationList{putUser("small", 1), intenttest.Tenant{Name: "small", HypervisorCount: 2, GroupCount: 1}.PutPorts(1, 1), member}
	measureWork := func(otherPortCount int) (works []int) {
		state := intent.NewState()
		applyWithinBudgets(t, state, slices.Concat(intenttest.PutHypervisors(20), operator.PutTargets(),
			putAll(&holdfastv1.SecurityGroup{Id: "monitoring", Tenant: "operator", Shared: true}), putUser("large", otherPortCount)))
		for _, operations := range requests {
			rejection, work, _ := state.MeasureTransaction(intenttest.NewRequest(operations...))
			require.Nil(t, rejection)
			works = append(works, work)
		}
		return works
	}
	require.Equal(t, measureWork(1), measureWork(2000))
}

func TestRenewedSlotsAreThoseOfAScan(t *testing.T) {
	t.Parallel()
	test := listCostlyRequests()["a new tenant with one free slot"]
	state := intent.NewState()
	applyWithinBudgets(t, state, test.setup)
	outcome := intenttest.Apply(state, intenttest.NewRequest(test.operations...))
	freeSlot := uint16(intent.MaxPortsPerHypervisor)
	for _, change := range outcome.Changes[1:] {
		require.Equal(t, freeSlot, change.New.(*intent.Port).Slot)
		freeSlot = change.Old.(*intent.Port).Slot
	}
	require.Len(t, outcome.Changes, 2001)
}
