package conntrack

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

const capacity = 262_144

// runPass evicts, and then lets each zone grow towards its demand.
func runPass(usage *Usage, demands []int, minReserveFraction float64) (evictedCount int) {
	excess := usage.ComputeExcess(minReserveFraction)
	for index, zone := range usage.Zones {
		usage.Zones[index].Count -= excess[zone.Number]
		evictedCount += excess[zone.Number]
	}
	usage.Count -= evictedCount
	allowances := usage.ComputeAllowances()
	for index, zone := range usage.Zones {
		growth := min(allowances[zone.Number].Count, demands[index]-zone.Count, usage.GetFreeCount())
		usage.Zones[index].Count += growth
		usage.Count += growth
	}
	return evictedCount
}

// newUsage numbers the zones from 1.
func newUsage(tenants ...uint32) *Usage {
	usage := &Usage{Capacity: capacity}
	for index, tenant := range tenants {
		usage.Zones = append(usage.Zones, Zone{Number: uint16(index + 1), Tenant: tenant})
	}
	return usage
}

func TestOneTenantStopsAtEightNinthsAndLosesNothing(t *testing.T) {
	for _, portCount := range []int{1, 2, 33, 1000} {
		usage, demands := newUsage(make([]uint32, portCount)...), make([]int, portCount)
		demands[0] = capacity
		for range 100 {
			require.Zero(t, runPass(usage, demands, 0.75))
		}
		require.InDelta(t, capacity*8/9, usage.Count, 100, "%d ports", portCount)
		allowances := usage.ComputeAllowances()
		require.Zero(t, allowances[1].Count)
		if portCount > 1 {
			require.Positive(t, allowances[2].Count, "an idle port of the same tenant")
		}
	}
}

func TestHostDisplacesNoTenantBelowItsShare(t *testing.T) {
	usage := newUsage(1, 2, 3)
	usage.Zones[0].Count, usage.Zones[1].Count, usage.Count = 50_000, 10, capacity
	require.Empty(t, usage.ComputeExcess(0.75))
}

// Floods come first. Tenants that ask for less than the guaranteed fraction of an equal share must get all of it.
func TestLateTenantsGetTheirShare(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		floodCount, modestCount, fraction := 1+random.IntN(4), 1+random.IntN(6), []float64{0.5, 0.75}[seed%2]
		var tenants []uint32
		var floodDemands, allDemands []int
		for tenant := range floodCount + modestCount {
			portCount := 1 + random.IntN(40)
			for range portCount {
				floodDemand, demand := capacity, capacity
				if tenant >= floodCount {
					floodDemand, demand = 0, random.IntN(int(fraction*capacity)/(floodCount+modestCount+1)/portCount)
				}
				tenants, floodDemands, allDemands = append(tenants, uint32(tenant)), append(floodDemands, floodDemand), append(allDemands, demand)
			}
		}
		usage := newUsage(tenants...)
		for _, demands := range [][]int{floodDemands, allDemands} {
			for range 60 {
				runPass(usage, demands, fraction)
			}
		}
		for index, zone := range usage.Zones {
			if int(zone.Tenant) >= floodCount {
				require.Equal(t, allDemands[index], zone.Count, "seed %d, zone %d", seed, zone.Number)
			}
		}
		require.Positive(t, usage.GetFreeCount(), "seed %d", seed)
		require.Zero(t, runPass(usage, allDemands, fraction), "seed %d: a steady table loses nothing", seed)
	}
}
