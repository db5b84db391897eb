package workload

import (
	"cmp"
	"slices"
	"time"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
)

const (
	defaultLaunchPortCount = 20_000
	defaultBulkRate        = 1000
	// MaxBulkPortCount fits the addresses of a large tenant's networks.
	MaxBulkPortCount        = 250_000
	largeTenantNetworkCount = 4
	// churnAbsentCount ports are absent at a time, so that a creation need not wait for the deletion that frees its address.
	churnAbsentCount = 100
)

// addLargeTenant adds the tenant of BulkChurn or BulkLaunch, and its changes.
func (g *generator) addLargeTenant(result *Workload, options Options) {
	isLaunch, defaultSize := options.BulkLoad == BulkLaunch, bulkPortCount
	if isLaunch {
		defaultSize = defaultLaunchPortCount
	}
	size, rate := cmp.Or(options.BulkPortCount, defaultSize), cmp.Or(options.BulkRate, defaultBulkRate)
	owner := g.newTenant("bulk0", size, largeTenantNetworkCount)
	initial, changeCount := owner.appendInitial(nil), int(options.Duration.Seconds()*float64(rate))
	generateChange := g.newChurn(&owner, size, min(churnAbsentCount, size))
	if isLaunch {
		initial = slices.DeleteFunc(initial, func(operation *holdfastv1.Operation) bool { return operation.GetPut().GetPort() != nil })
		changeCount = min(changeCount, size)
		generateChange = func(number int) (*holdfastv1.Operation, int) { return owner.newPortPut(number), number }
	}
	result.Initial = append(result.Initial, initial...)
	for number := range changeCount {
		operation, portIndex := generateChange(number)
		result.Changes = append(result.Changes, Change{
			// Half an interval keeps these changes apart from the others, which start at 0.
			At:         (2*time.Duration(number) + 1) * time.Second / time.Duration(2*rate),
			Operations: []*holdfastv1.Operation{operation}, OrderingKey: owner.formatID("port", portIndex), Bulk: true,
		})
	}
	sortChanges(result.Changes)
}

// newChurn returns a function that deletes owner's ports in turn, and replaces each with a new one on a random hypervisor.
func (g *generator) newChurn(owner *tenant, size, absentCount int) func(int) (operation *holdfastv1.Operation, portIndex int) {
	deletedCount, createdCount := 0, 0
	return func(int) (*holdfastv1.Operation, int) {
		if deletedCount-createdCount < absentCount {
			index := deletedCount % size
			deletedCount++
			owner.ports[index].hypervisor = noIndex
			return newDelete("port", owner.getPortID(index)), index
		}
		index := createdCount % size
		createdCount++
		owner.ports[index] = g.newPort()
		return owner.newPortPut(index), index
	}
}
