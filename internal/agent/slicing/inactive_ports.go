package slicing

import (
	"fmt"
	"maps"
	"slices"

	"github.com/nalora-cloud/holdfast/internal/entry"
)

// portClass is the new ports that have the same network and groups, or one new gateway.
type portClass struct {
	// records has those for which getActivatedSlot returns their slots.
	records []entry.Record
	reached partitionSet
	awaited []*pendingView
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

func classifyPorts(newPorts map[uint16][]entry.Record, input *graph) (classes []*portClass) {
	byRoots := map[string]*portClass{}
	for _, slot := range slices.Sorted(maps.Keys(newPorts)) {
		slices.Sort(input.roots[slot])
		key := fmt.Sprint(input.roots[slot])
		if byRoots[key] == nil {
			byRoots[key] = &portClass{reached: input.addReached(partitionSet{}, slot)}
			classes = append(classes, byRoots[key])
		}
		byRoots[key].records = append(byRoots[key].records, newPorts[slot]...)
	}
	return classes
}

// activatePorts adds to next the ports that wait for no view.
func (s *Scheduler) activatePorts(next *Write) {
	s.inactiveSlots = nil
	s.inactive = slices.DeleteFunc(s.inactive, func(class *portClass) bool {
		if len(class.awaited) == 0 {
			next.Added = append(next.Added, class.records...)
			return true
		}
		for _, record := range class.records {
			if slot, isPrimary := getActivatedSlot(record); isPrimary {
				s.inactiveSlots = append(s.inactiveSlots, slot)
			}
		}
		return false
	})
	slices.Sort(s.inactiveSlots)
}

// takeNewPorts returns the activating records of each port that the switch lacks, by slot, and removes those from next.
func (s *Scheduler) takeNewPorts(next *Write) map[uint16][]entry.Record {
	withheld, isNew, isReplaced := map[entry.Record]bool{}, map[uint16]bool{}, map[uint16]bool{}
	// A gateway that only changes its slot keeps most of its flows.
	hadGateway := map[uint32]bool{}
	for _, class := range s.inactive {
		for _, record := range class.records {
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
