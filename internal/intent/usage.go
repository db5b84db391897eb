package intent

import (
	"cmp"
	"iter"
	"maps"
	"runtime"
	"slices"
	"sync"
)

// Usage is what the resources of one tenant add up to.
type Usage struct {
	Resources int
	// Entries is the sum of countEntries. It bounds the tenant's share of any view.
	Entries int
	Ports   int
	// Memberships is the sum of the ports' groups. Each is an entry that only its port's hypervisor has.
	Memberships int
	// Migrations counts the ports that are on two hypervisors.
	Migrations int
	// GatewayCandidates is the sum of the gateways' hypervisors.
	GatewayCandidates int
	// Shares counts the resources for which isSharing holds, and the interfaces of other tenants' routers in its networks.
	Shares int
}

// getLimitedEntries returns the entries that QuotaEntries and BudgetHypervisorEntries
// count. From FeatureVersion3 they are those that one port can bring to a switch.
func (u Usage) getLimitedEntries(featureVersion uint32) int {
	if featureVersion <= FeatureVersion2 {
		return u.Entries
	}
	return u.Entries - u.Memberships
}

func getUsage(resource Resource) Usage {
	usage := Usage{Resources: 1, Entries: resource.countEntries()}
	if port, isPort := resource.(*Port); isPort {
		usage.Ports, usage.Memberships, usage.Migrations = 1, len(port.Groups), port.countMigrations()
	}
	usage.GatewayCandidates = len(getGateway(resource).ListCandidates())
	if isSharing(resource) {
		usage.Shares = 1
	}
	return usage
}

// scanHostUsage iterates over what form adds to the usage of the other tenants whose networks or groups it is in.
func scanHostUsage(form Resource) iter.Seq2[uint32, Usage] {
	return func(yield func(uint32, Usage) bool) {
		for host := range scanAttachedTenants(form) {
			if !yield(host, Usage{Shares: 1}) {
				return
			}
		}
		port, isPort := form.(*Port)
		if !isPort || port.IsForeign() && !yield(port.NetworkTenant, port.getHostUsage()) {
			return
		}
		for _, group := range port.Groups {
			if group.IsShared() && group.SharingTenant != port.Tenant && !yield(group.SharingTenant, Usage{Entries: port.countMemberEntries()}) {
				return
			}
		}
	}
}

// add returns u + factor * other.
func (u Usage) add(other Usage, factor int) Usage {
	return Usage{
		u.Resources + factor*other.Resources, u.Entries + factor*other.Entries, u.Ports + factor*other.Ports,
		u.Memberships + factor*other.Memberships, u.Migrations + factor*other.Migrations, u.GatewayCandidates + factor*other.GatewayCandidates,
		u.Shares + factor*other.Shares,
	}
}

// writeUsage has a fixed width, so that an update overwrites the value in its page.
func (e *encoder) writeUsage(usage Usage) {
	e.writeFixed(uint32(usage.Resources))
	e.writeFixed(uint32(usage.Ports))
	e.writeFixed64(uint64(usage.Entries))
	e.writeFixed(uint32(usage.Memberships))
	e.writeFixed(uint32(usage.Migrations))
	e.writeFixed(uint32(usage.GatewayCandidates))
	e.writeFixed(uint32(usage.Shares))
}

func decodeUsage(stored []byte) Usage {
	d := decoder{remaining: stored}
	return Usage{Resources: int(d.readFixed()), Ports: int(d.readFixed()), Entries: int(d.readFixedWidth(8)), Memberships: int(d.readFixed()), Migrations: int(d.readFixed()), GatewayCandidates: int(d.readFixed()), Shares: int(d.readFixed())}
}

func (s *Snapshot) getTenantUsage(tenant uint32) Usage {
	stored, _ := s.tables[tableUsage].Get(newScopeKey(tenant))
	return decodeUsage(stored)
}

// GetUsage returns the usage of the tenant called name.
func (s *Snapshot) GetUsage(name string) Usage {
	number, _ := s.getTenant(name)
	return s.getTenantUsage(number)
}

// scanUsage iterates over the tenant numbers and their usage.
func (s *Snapshot) scanUsage() iter.Seq2[uint32, Usage] {
	return func(yield func(uint32, Usage) bool) {
		for key, stored := range s.tables[tableUsage].Ascend(nil) {
			d := decoder{remaining: key}
			if !yield(d.readFixed(), decodeUsage(stored)) {
				return
			}
		}
	}
}

// usagePageLength is the number of consecutive tenant numbers in a page of usageSums.
const usagePageLength = 64

// usageSums has the Usage of each tenant number. Unlike a map of the tenants, that of the pages fits the CPU cache.
type usageSums map[uint32]*[usagePageLength]Usage

func (u usageSums) addUsage(tenant uint32, usage Usage) {
	page := u[tenant/usagePageLength]
	if page == nil {
		page = new([usagePageLength]Usage)
		u[tenant/usagePageLength] = page
	}
	page[tenant%usagePageLength] = page[tenant%usagePageLength].add(usage, 1)
}

// scanTenants iterates in ascending order over the tenants that have some usage.
func (u usageSums) scanTenants() iter.Seq2[uint32, Usage] {
	return func(yield func(uint32, Usage) bool) {
		for _, pageNumber := range slices.Sorted(maps.Keys(u)) {
			for index, usage := range u[pageNumber] {
				if usage != (Usage{}) && !yield(pageNumber*usagePageLength+uint32(index), usage) {
					return
				}
			}
		}
	}
}

// addResources takes stored resources of kind.
func (u usageSums) addResources(kind Kind, items iter.Seq2[[]byte, []byte]) {
	resource, d := newResource(kind), new(decoder)
	for _, stored := range items {
		d.readResource(resource, "", stored)
		u.addUsage(resource.GetMetadata().Tenant, getUsage(resource))
		for host, usage := range scanHostUsage(resource) {
			u.addUsage(host, usage)
		}
	}
}

// rebuildUsage fills tableUsage from the resources.
func (s *Snapshot) rebuildUsage() {
	sums := make([]usageSums, runtime.GOMAXPROCS(0))
	for index := range sums {
		sums[index] = usageSums{}
	}
	for _, kind := range ListKinds() {
		if !kind.hasTenant() {
			continue
		}
		var scans sync.WaitGroup
		for index, items := range s.tables[kind.getTable()].AscendParts(len(sums)) {
			scans.Go(func() { sums[index].addResources(kind, items) })
		}
		scans.Wait()
	}
	for _, part := range sums[1:] {
		for tenant, usage := range part.scanTenants() {
			sums[0].addUsage(tenant, usage)
		}
	}
	var value encoder
	for tenant, usage := range sums[0].scanTenants() {
		value.reset().writeUsage(usage)
		s.tables[tableUsage].Put(newScopeKey(tenant), value.buffer)
	}
}

// tenantChange is the effect of a transaction on one tenant.
type tenantChange struct {
	tenant        uint32
	before, after Usage
	// resourceCount is the number of its changed resources.
	resourceCount int
	// changedEntries is the sum of countEntries for the old and new forms.
	changedEntries int
	// movedPorts counts the old and new forms of bound ports whose dependencies differ.
	movedPorts int
	// changesDependencies says that a router or rule changes what a hypervisor's ports reach.
	changesDependencies bool
}

// collectTenantChanges sets t.tenantChanges from t.changes, in order of first occurrence.
func (t *transaction) collectTenantChanges() {
	if t.tenantIndexes == nil || len(t.tenantChanges) > maxReusedSize {
		t.tenantIndexes = map[uint32]int{}
	}
	clear(t.tenantIndexes)
	t.tenantChanges = t.tenantChanges[:0]
	for _, change := range t.changes {
		changesDependencies := t.changesDependencies(change)
		t.addTenantChange(change.Old, -1, changesDependencies)
		t.addTenantChange(change.New, 1, changesDependencies)
		if form := cmp.Or(change.New, change.Old); form.GetKind().hasTenant() {
			t.tenantChanges[t.tenantIndexes[form.GetMetadata().Tenant]].resourceCount++
			if host := getHostTenant(form); host != 0 {
				t.tenantChanges[t.tenantIndexes[host]].resourceCount++
			}
		}
	}
}

func (t *transaction) addTenantChange(form Resource, factor int, changesDependencies bool) {
	if form == nil || !form.GetKind().hasTenant() {
		return
	}
	t.addUsageChange(form.GetMetadata().Tenant, form, getUsage(form), factor, changesDependencies)
	for host, usage := range scanHostUsage(form) {
		t.addUsageChange(host, form, usage, factor, changesDependencies)
	}
}

func (t *transaction) addUsageChange(tenant uint32, form Resource, usage Usage, factor int, changesDependencies bool) {
	index, found := t.tenantIndexes[tenant]
	if !found {
		index, t.tenantIndexes[tenant] = len(t.tenantChanges), len(t.tenantChanges)
		before := t.getTenantUsage(tenant)
		t.tenantChanges = append(t.tenantChanges, tenantChange{tenant: tenant, before: before, after: before})
	}
	total := &t.tenantChanges[index]
	total.after = total.after.add(usage, factor)
	total.changedEntries += usage.Entries + migrationEntryCount*usage.Migrations
	if port, isPort := form.(*Port); !isPort {
		total.changesDependencies = total.changesDependencies || changesDependencies
	} else if changesDependencies && port.Hypervisor != 0 {
		total.movedPorts += 1 + usage.Migrations
	}
}

func (t *transaction) storeUsage() {
	for i := range t.tenantChanges {
		switch change := &t.tenantChanges[i]; change.after {
		case change.before:
		case Usage{}:
			t.deleteKey(tableUsage, newScopeKey(change.tenant))
		default:
			t.value.reset().writeUsage(change.after)
			t.putKey(tableUsage, newScopeKey(change.tenant), t.value.buffer)
		}
	}
}
