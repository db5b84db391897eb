package workload

import (
	"math"
	"slices"
	"strconv"
	"time"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/entry"
)

// Region is what the profile region adds to its small tenants.
type Region struct {
	// LargePortCounts has the initial size of each large tenant, in descending order.
	LargePortCounts [3]int
	// LargeRate is the number of changes per second of all large tenants.
	LargeRate int
	// BurstRate is the number of changes per second of all tenants during BurstPeriod.
	BurstRate int
}

// Period is a part of the load, in offsets from its start.
type Period struct {
	Name       string
	Start, End time.Duration
}

// Contains reports whether offset is at or after Start and before End.
func (p Period) Contains(offset time.Duration) bool { return offset >= p.Start && offset < p.End }

// The periods of the profile region. During launchPeriod, the launch takes all of Region.LargeRate.
var (
	quietPeriod  = Period{"quiet", 0, 5 * time.Second}
	burstPeriod  = Period{"burst", 5 * time.Second, 10 * time.Second}
	launchPeriod = Period{"launch", 15 * time.Second, 35 * time.Second}
)

// largeTenantPrefix starts the names of the large tenants, and so their ordering keys.
const largeTenantPrefix = "large"

// RegionLeadIn is the load of the profile region that precedes the first fault. It covers the burst and the launch.
const RegionLeadIn = 40 * time.Second

// IsRegion reports whether p is the profile region, at any scale.
func (p Profile) IsRegion() bool { return p.Region != Region{} }

// addRegion adds the large tenants to result, and returns the stream of their changes.
func (g *generator) addRegion(result *Workload, options Options) stream {
	region := options.Profile.Region
	var churns []func(int) (*holdfastv1.Operation, int)
	var cumulativeSizes []float64
	totalSize := 0
	for rank, size := range region.LargePortCounts {
		owner := new(g.newTenant(largeTenantPrefix+strconv.Itoa(rank), size, largeTenantNetworkCount))
		if options.Services {
			owner.isDualStack = rank == len(region.LargePortCounts)-1
			g.addGateway(owner)
		}
		result.Initial = owner.appendInitial(result.Initial)
		g.largeTenants, churns = append(g.largeTenants, owner), append(churns, g.newChurn(owner, size, max(1, size/500)))
		totalSize += size
		cumulativeSizes = append(cumulativeSizes, float64(totalSize))
	}
	result.Periods = append(result.Periods, quietPeriod, burstPeriod, launchPeriod)
	var launchTargets []int32
	var position float64
	return stream{
		// Half an interval keeps these changes apart from the others, which start at 0.
		getOffset: func(number int) time.Duration {
			return (2*time.Duration(number) + 1) * time.Second / time.Duration(2*region.LargeRate)
		},
		generate: func(at time.Duration) (*holdfastv1.Operation, string) {
			if owner := g.largeTenants[0]; launchPeriod.Contains(at) {
				if launchTargets == nil {
					launchTargets = g.listHypervisorsWithoutPorts(owner)
				}
				launched := g.newPort()
				if len(launchTargets) > 0 {
					launched.hypervisor = launchTargets[g.random.IntN(len(launchTargets))]
				}
				owner.ports = append(owner.ports, launched)
				return owner.newPortPut(len(owner.ports) - 1), owner.formatID("port", len(owner.ports)-1)
			}
			_, position = math.Modf(position + math.Phi)
			rank, _ := slices.BinarySearch(cumulativeSizes, position*float64(totalSize))
			operation, portIndex := churns[rank](0)
			return operation, g.largeTenants[rank].formatID("port", portIndex)
		},
	}
}

// addGateway gives a tenant's router a gateway, with one candidate in each zone.
func (g *generator) addGateway(owner *tenant) {
	const firstGatewayIP = 198<<24 | 19<<16 // The floating IPs have the lower half of the provider network.
	if owner.networkCount == 1 {
		return
	}
	owner.gateway = &holdfastv1.Gateway{Network: "public", Ips: []string{entry.IP(firstGatewayIP + g.gatewayCount).String()}}
	for offset := range ZoneCount {
		owner.gateway.Hypervisors = append(owner.gateway.Hypervisors, FormatHypervisor(g.gatewayCount%(g.hypervisorCount-ZoneCount+1)+offset))
	}
	g.gatewayCount++
	if owner.gatewayNumber = g.gatewayCount; owner.isDualStack {
		owner.gateway.Ips = append(owner.gateway.Ips, entry.IPv6{High: providerIPv6, Low: 1<<32 | uint64(g.gatewayCount)}.String())
	}
}

func (g *generator) listHypervisorsWithoutPorts(owner *tenant) []int32 {
	hasPort := make([]bool, g.hypervisorCount)
	for index, candidate := range owner.ports {
		if owner.hasPort(index) {
			hasPort[candidate.hypervisor] = true
		}
	}
	hypervisors := []int32{}
	for index := range hasPort {
		if !hasPort[index] {
			hypervisors = append(hypervisors, int32(index))
		}
	}
	return hypervisors
}

// computeBurstOffset returns the offset of change number, at rate outside burstPeriod and at burstRate within it.
func computeBurstOffset(number, rate, burstRate int) time.Duration {
	countBefore := rate * int(burstPeriod.Start/time.Second)
	countDuring := burstRate * int((burstPeriod.End-burstPeriod.Start)/time.Second)
	switch {
	case number < countBefore:
		return computeOffset(number, rate)
	case number < countBefore+countDuring:
		return burstPeriod.Start + computeOffset(number-countBefore, burstRate)
	}
	return burstPeriod.End + computeOffset(number-countBefore-countDuring, rate)
}
