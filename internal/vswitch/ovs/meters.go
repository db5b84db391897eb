package ovs

import (
	"maps"
	"slices"

	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/flow"
)

// listForeignMeters returns the sorted IDs in the agent's range whose meters have another configuration than the agent's.
func (l *link) listForeignMeters() ([]uint32, error) {
	meters, err := l.ListMeters()
	maps.DeleteFunc(meters, func(meter flow.Meter, isCorrect bool) bool {
		return isCorrect || meter.ID > entry.MaxSlot+flow.SharedMeterCount
	})
	var numbers []uint32
	for meter := range meters {
		numbers = append(numbers, meter.ID)
	}
	slices.Sort(numbers)
	return numbers, err
}
