package workload

import (
	"math/rand/v2"
	"strconv"
	"time"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
)

const (
	bulkPortCount = 10_000
	bulkInterval  = 5 * time.Second
)

// BulkLoad says how Options.Fairness divides and migrates its 10,000 ports.
type BulkLoad string

const (
	// BulkBoth migrates one tenant's ports in one transaction every 5 s. It is the default.
	BulkBoth BulkLoad = "both"
	// BulkTenant migrates one tenant's ports singly, as often as the profile's ports change.
	BulkTenant BulkLoad = "tenant"
	// BulkTransaction migrates the ports of 2,000 small tenants in one transaction every 5 s.
	BulkTransaction BulkLoad = "transaction"
	// BulkFlood migrates one tenant's ports singly, from 10,000 callers that never pause.
	BulkFlood BulkLoad = "flood"
	// BulkLargeFlood migrates 5,000 of one tenant's ports per transaction, from 16 callers that never pause.
	BulkLargeFlood BulkLoad = "large-flood"
	// BulkChurn deletes and creates single ports of one tenant, at Options.BulkRate.
	BulkChurn BulkLoad = "churn"
	// BulkLaunch creates the ports of one tenant singly, at Options.BulkRate. The tenant has none before.
	BulkLaunch BulkLoad = "launch"
	// BulkList and BulkBackup change nothing. The runner lists all resources, or takes backups, without a pause.
	BulkList   BulkLoad = "list"
	BulkBackup BulkLoad = "backup"
)

// BulkLoads lists the valid values.
var BulkLoads = []BulkLoad{BulkBoth, BulkTenant, BulkTransaction, BulkFlood, BulkLargeFlood, BulkChurn, BulkLaunch, BulkList, BulkBackup}

// IsSizable reports whether Options.BulkPortCount and Options.BulkRate apply to l.
func (l BulkLoad) IsSizable() bool { return l == BulkChurn || l == BulkLaunch }

// Flood is a closed loop, so its transactions are generated during the run. They commute with all Changes.
type Flood struct {
	CallerCount int

	operationCount, hypervisorCount int
	owner                           tenant
}

// GenerateOperations returns one transaction. It may be called concurrently.
func (f *Flood) GenerateOperations(random *rand.Rand) []*holdfastv1.Operation {
	operations, first := make([]*holdfastv1.Operation, f.operationCount), random.IntN(bulkPortCount)
	for index := range operations {
		operations[index] = f.owner.newPortPut((first + index) % bulkPortCount)
		operations[index].GetPut().GetPort().Hypervisor = FormatHypervisor(random.IntN(f.hypervisorCount))
	}
	return operations
}

func (g *generator) addBulkLoad(result *Workload, options Options, rate int) {
	tenantCount, networkCount := 1, 4
	if options.BulkLoad == BulkTransaction {
		tenantCount, networkCount = 2000, 1
	}
	tenants, size := make([]tenant, tenantCount), bulkPortCount/tenantCount
	for index := range tenants {
		tenants[index] = g.newTenant("bulk"+strconv.Itoa(index), size, networkCount)
		result.Initial = tenants[index].appendInitial(result.Initial)
	}
	switch options.BulkLoad {
	case BulkList, BulkBackup:
		return
	case BulkFlood:
		result.Flood = &Flood{CallerCount: bulkPortCount, operationCount: 1, owner: tenants[0], hypervisorCount: g.hypervisorCount}
		return
	case BulkLargeFlood:
		result.Flood = &Flood{CallerCount: 16, operationCount: bulkPortCount / 2, owner: tenants[0], hypervisorCount: g.hypervisorCount}
		return
	}
	migrate := func(index int) *holdfastv1.Operation {
		owner := &tenants[index/size]
		g.migratePort(&owner.ports[index%size])
		return owner.newPortPut(index % size)
	}
	interval := bulkInterval
	if options.BulkLoad == BulkTenant {
		interval = time.Second * time.Duration(options.Profile.Ports) / time.Duration(bulkPortCount*rate)
	}
	for at := interval / 2; at < options.Duration; at += interval {
		change := Change{At: at, OrderingKey: "bulk", Bulk: true}
		if options.BulkLoad == BulkTenant {
			index := g.random.IntN(bulkPortCount)
			change.Operations, change.OrderingKey = append(change.Operations, migrate(index)), tenants[0].formatID("port", index)
		} else {
			for index := range bulkPortCount {
				change.Operations = append(change.Operations, migrate(index))
			}
		}
		result.Changes = append(result.Changes, change)
	}
	sortChanges(result.Changes)
}
