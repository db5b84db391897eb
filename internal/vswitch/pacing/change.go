package pacing

import (
	"time"

	"github.com/nalora-cloud/holdfast/internal/flow"
	"github.com/nalora-cloud/holdfast/internal/vswitch"
)

// change is the addition, modification or deletion of one flow.
type change struct {
	// put is zero for a deletion, and previous for an addition.
	put, previous flow.Flow
	// rule is the expansion of previous, or else of put.
	rule       flow.Rule
	arrival    time.Time
	generation uint64
	isUrgent   bool
	// isUsed means that packets are known to depend on the change, and misses has some that have lacked it.
	isUsed bool
	misses []*vswitch.Miss
	// replayEnd is set once an addition has been written.
	replayEnd time.Time
	// usage is nil unless the change becomes urgent when a flow's counter shows a packet.
	usage *usageCheck
}

func newChange(arrival time.Time, put, previous flow.Flow) *change {
	created := &change{put: put, previous: previous, arrival: arrival}
	if created.isAddition() {
		created.rule = put.Expand()
	} else {
		created.rule = previous.Expand()
	}
	return created
}

func (c *change) isAddition() bool { return c.previous == flow.Flow{} }

func (c *change) isDeletion() bool { return c.put == flow.Flow{} }

// findMissTable returns the table that drops a packet which lacks a flow of table, if such a flow may wait.
func findMissTable(table flow.Table) (missTable flow.Table, found bool) {
	if table.HasRules() {
		return flow.TableGroups, true
	}
	return table, table == flow.TableNeighbors || table == flow.TableIPv6Neighbors || table == flow.TableRemoteSwitch
}

// classifyChanges decides what makes each of fresh urgent.
func (s *Scheduler) classifyChanges(fresh []*change) {
	var vacated map[flow.PortAddress]bool
	for _, current := range fresh {
		_, mayWait := findMissTable(current.rule.Table)
		conjunction, clause, isClause := current.rule.GetConjunctionLookup()
		address, hasAddress := current.rule.GetPortAddress()
		isLacked := current.isAddition() && s.takeRecentMisses(current)
		switch {
		case !mayWait, isLacked, s.changesOwnerUnnoticed(current):
			s.markUrgent(current)
		case current.isAddition():
			if !s.cache.IsReportingMisses() {
				s.markUrgent(current)
			}
		case isClause && clause == 1 && hasAddress:
			if vacated == nil {
				vacated = s.collectVacatedAddresses()
			}
			current.usage = &usageCheck{counter: vswitch.Counter{Rule: address.NewLookup()}, isRevocation: true, address: address, isSuspended: vacated[address]}
		case isClause:
			current.usage = &usageCheck{counter: vswitch.Counter{Rule: conjunction}, isRevocation: true}
		case current.rule.Table.HasRules() || !current.isDeletion():
			current.usage = &usageCheck{counter: vswitch.Counter{Rule: current.rule, IsExact: true}, isRevocation: current.rule.Table.HasRules()}
		}
		// What remains is the deletion of a remote port's address or location. Its own switch drops its packets.
	}
	for _, current := range fresh {
		if address, found := getNeighborAddress(current); found && !current.isDeletion() {
			s.resumeUsageChecks(address)
		}
	}
}

// changesOwnerUnnoticed reports whether a connection could be committed with the former owner of the address of
// current, and no miss would show that: the address passes to another port, or a physical network delivers its packets.
func (s *Scheduler) changesOwnerUnnoticed(current *change) bool {
	if _, isNeighbor := getNeighborAddress(current); !isNeighbor || current.isDeletion() {
		return false
	}
	network, _ := findMatchValue(current.rule, flow.RegisterNetwork)
	return !current.isAddition() || s.cache.IsProviderNetwork(network)
}

func getNeighborAddress(current *change) (address flow.PortAddress, found bool) {
	if current.rule.Table.HasRules() {
		return address, false
	}
	return current.rule.GetPortAddress()
}

// collectVacatedAddresses returns the addresses whose port is being deleted, and that no other port is getting.
func (s *Scheduler) collectVacatedAddresses() map[flow.PortAddress]bool {
	isVacated := map[flow.PortAddress]bool{}
	for _, current := range s.changes {
		if address, found := getNeighborAddress(current); found {
			wasVacated, isKnown := isVacated[address]
			isVacated[address] = current.isDeletion() && (wasVacated || !isKnown)
		}
	}
	return isVacated
}
