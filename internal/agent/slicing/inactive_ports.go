package slicing

import (
	"maps"
	"slices"

	"github.com/nalora-cloud/holdfast/internal/entry"
)

// inactivePort is a new port or gateway.
type inactivePort struct {
	// records has those for which getActivatedSlot returns its slot.
	records  []entry.Record
	closures []*closure
}

func (p *inactivePort) isWaiting() bool {
	return slices.ContainsFunc(p.closures, func(reached *closure) bool { return len(reached.awaited) > 0 })
}

// getActivatedSlot returns the slot of the port that passes no packet without the flows of record, or 0.
// Every port has one primary record, and a gateway with an IPv6 address has another.
func getActivatedSlot(record entry.Record) (slot uint16, isPrimary bool) {
	switch record.Kind() {
	case entry.KindPortNetwork:
		return record.PortNetwork().Slot, true
	case entry.KindLocalGateway:
		return record.LocalGateway().Slot, true
	case entry.KindIPv6LocalGateway:
		return record.IPv6LocalGateway().Slot, false
	}
	return 0, false
}

// openAwaitedViews opens one view for each inactive port that needs many of the records in counts, and deletes those from counts.
// It counts a partition once for each closure of the port that has it, so its work is linear in the ports and the edges.
func (s *Scheduler) openAwaitedViews(next *Write, counts map[entry.PartitionID]int) {
	containing := map[entry.PartitionID][]*closure{}
	for _, reached := range s.closures {
		for _, id := range reached.partitions {
			if count, found := counts[id]; found {
				containing[id], reached.recordCount = append(containing[id], reached), reached.recordCount+count
			}
		}
	}
	for _, port := range s.inactive {
		recordCount := 0
		for _, reached := range port.closures {
			recordCount += reached.recordCount
		}
		if !s.isLarge(recordCount) {
			continue
		}
		taken := map[entry.PartitionID]int{}
		for _, reached := range port.closures {
			for index := 0; reached.recordCount > 0; index++ {
				if id := reached.partitions[index]; counts[id] > 0 {
					taken[id] = counts[id]
					delete(counts, id)
					for _, other := range containing[id] {
						other.recordCount -= taken[id]
					}
				}
			}
		}
		s.openView(next, taken)
	}
}

// findAwaitedViews sets closure.awaited and pendingView.isAwaited.
func (s *Scheduler) findAwaitedViews() {
	lastWaiter := map[*pendingView]*closure{}
	for _, reached := range s.closures {
		for _, id := range reached.partitions {
			if view := s.byPartition[id]; view != nil && lastWaiter[view] != reached {
				lastWaiter[view], reached.awaited = reached, append(reached.awaited, view)
			}
		}
		reached.partitions = nil
	}
	for _, view := range s.views {
		view.isAwaited = lastWaiter[view] != nil
	}
}

// activatePorts adds to next the ports that wait for no view.
func (s *Scheduler) activatePorts(next *Write) {
	s.inactiveSlots = nil
	s.closures = slices.DeleteFunc(s.closures, func(reached *closure) bool { return len(reached.awaited) == 0 })
	s.inactive = slices.DeleteFunc(s.inactive, func(port *inactivePort) bool {
		if !port.isWaiting() {
			next.Added = append(next.Added, port.records...)
			return true
		}
		for _, record := range port.records {
			if slot, isPrimary := getActivatedSlot(record); isPrimary {
				s.inactiveSlots = append(s.inactiveSlots, slot)
			}
		}
		return false
	})
}

// takeNewPorts returns the activating records of each port that the switch lacks, by slot, and removes those from next.
func (s *Scheduler) takeNewPorts(next *Write) map[uint16][]entry.Record {
	withheld, isNew, isReplaced := map[entry.Record]bool{}, map[uint16]bool{}, map[uint16]bool{}
	// A gateway that only changes its slot keeps most of its flows.
	hadGateway := map[uint32]bool{}
	for _, port := range s.inactive {
		for _, record := range port.records {
			withheld[record] = true
		}
	}
	next.Removed = slices.DeleteFunc(next.Removed, func(record entry.Record) bool {
		slot, isPrimary := getActivatedSlot(record)
		if slot != 0 && withheld[record] {
			delete(withheld, record)
			return true
		}
		if isPrimary {
			isReplaced[slot] = true
		}
		if record.Kind() == entry.KindLocalGateway {
			hadGateway[record.LocalGateway().Router] = true
		}
		return false
	})
	for _, records := range [...][]entry.Record{slices.Collect(maps.Keys(withheld)), next.Added} {
		for _, record := range records {
			if slot, isPrimary := getActivatedSlot(record); isPrimary && !isReplaced[slot] {
				isNew[slot] = record.Kind() != entry.KindLocalGateway || !hadGateway[record.LocalGateway().Router]
			}
		}
	}
	next.Added = slices.DeleteFunc(next.Added, func(record entry.Record) bool {
		if slot, _ := getActivatedSlot(record); slot != 0 && isNew[slot] {
			withheld[record] = true
			return true
		}
		return false
	})
	newPorts := map[uint16][]entry.Record{}
	for record := range withheld {
		slot, _ := getActivatedSlot(record)
		newPorts[slot] = append(newPorts[slot], record)
	}
	return newPorts
}
