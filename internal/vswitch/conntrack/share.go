// Package conntrack shares a conntrack table among tenants, like the dynamic
// thresholds of a shared packet buffer (Choudhury and Hahne, 1998): a tenant may
// grow while it holds less than a multiple of the free entries. So no tenant is
// limited while the table has room, and the largest tenant is limited first.
// journal/connection-limits.md compares the alternatives.
package conntrack

import (
	"maps"
	"slices"
)

// freeMultiple is the number of entries that a tenant may hold for each free
// one. One tenant alone stops at 8/9 of the table, and two at 16/17 together.
const freeMultiple = 8

// Zone is the conntrack zone of one port.
type Zone struct {
	Number uint16
	Tenant uint32
	// Count is the number of its entries.
	Count int
}

// Usage is the state of a table.
type Usage struct {
	// Count includes the entries outside Zones, such as the host's own.
	Count, Capacity int
	Zones           []Zone
}

// GetFreeCount returns the number of unused entries.
func (u Usage) GetFreeCount() int { return max(0, u.Capacity-u.Count) }

type tenantUsage struct {
	count int
	zones []Zone
}

func (u Usage) groupByTenant() map[uint32]tenantUsage {
	tenants := map[uint32]tenantUsage{}
	for _, zone := range u.Zones {
		tenant := tenants[zone.Tenant]
		tenants[zone.Tenant] = tenantUsage{tenant.count + zone.Count, append(tenant.zones, zone)}
	}
	return tenants
}

// Allowance is the room that one zone has.
type Allowance struct {
	// Count is the number of entries that the zone may add. At 0 it is at its limit.
	Count int
	// IsLarge means that the zone's tenant holds more entries than are free.
	IsLarge bool
}

// ComputeAllowances returns the allowance of each zone. A tenant that uses all
// of its zones' allowances at once does not fill the table.
func (u Usage) ComputeAllowances() map[uint16]Allowance {
	allowances, freeCount := make(map[uint16]Allowance, len(u.Zones)), u.GetFreeCount()
	for _, tenant := range u.groupByTenant() {
		// This solves tenant.count + growth = freeMultiple * (freeCount - growth).
		growth := max(0, freeMultiple*freeCount-tenant.count) / (freeMultiple + 1)
		for _, zone := range tenant.zones {
			// Half is divided equally, for a port that starts, and half by use, for one that is busy.
			count := (growth/len(tenant.zones) + growth*(zone.Count+1)/(tenant.count+len(tenant.zones))) / 2
			// An idle port keeps working while another port of its tenant floods.
			minimumCount := freeCount/(2*len(u.Zones)) - zone.Count
			allowances[zone.Number] = Allowance{Count: max(count, minimumCount), IsLarge: tenant.count > freeCount}
		}
	}
	return allowances
}

// ComputeExcess returns the number of entries by which each zone is above its
// max-min fair share. A limit cannot take those back from a tenant that came
// first, or that was faster than the limit. The result is empty while at least
// minReserveFraction of the entries that fair shares leave free are still free.
// A tenant can therefore always grow to that fraction of its share.
func (u Usage) ComputeExcess(minReserveFraction float64) map[uint16]int {
	tenants := u.groupByTenant()
	// The entries outside the zones count as one more tenant, so that they displace no more than a tenant could.
	counts := []int{u.Count}
	for tenant := range maps.Values(tenants) {
		counts[0] = max(0, counts[0]-tenant.count)
		counts = append(counts, tenant.count)
	}
	tenantShare := computeShare(counts, u.Capacity, 1.0/freeMultiple)
	excess := map[uint16]int{}
	if float64(u.GetFreeCount()) >= minReserveFraction*float64(tenantShare)/freeMultiple {
		return excess
	}
	for _, tenant := range tenants {
		if tenant.count <= tenantShare {
			continue
		}
		counts = counts[:0]
		for _, zone := range tenant.zones {
			counts = append(counts, zone.Count)
		}
		zoneShare := computeShare(counts, tenantShare, 0)
		for _, zone := range tenant.zones {
			if zone.Count > zoneShare {
				excess[zone.Number] = zone.Count - zoneShare
			}
		}
	}
	return excess
}

// computeShare returns the share for which the sum of min(count, share) over
// counts, plus reserveWeight * share, is total. It sorts counts.
func computeShare(counts []int, total int, reserveWeight float64) (share int) {
	slices.Sort(counts)
	for index, count := range counts {
		share = int(float64(total) / (float64(len(counts)-index) + reserveWeight))
		if count >= share {
			break
		}
		total -= count
	}
	return share
}
