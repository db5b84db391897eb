package workload

import (
	"strings"
	"time"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
)

// stream is one source of changes.
type stream struct {
	// getOffset returns the Change.At of the change with number. It is called once its predecessor is generated.
	getOffset func(number int) time.Duration
	// generate returns the next change, or a nil operation to skip it.
	generate func(at time.Duration) (operation *holdfastv1.Operation, orderingKey string)
}

func computeOffset(number, rate int) time.Duration {
	return time.Duration(number) * time.Second / time.Duration(rate)
}

// mergeStreams generates the changes before end in their order of time, because the streams change the same ports.
func (g *generator) mergeStreams(streams []stream, end time.Duration) (changes []Change) {
	numbers := make([]int, len(streams))
	for {
		next, at := -1, end
		for index, candidate := range streams {
			if offset := candidate.getOffset(numbers[index]); offset < at {
				next, at = index, offset
			}
		}
		if next < 0 {
			return changes
		}
		numbers[next]++
		g.now = at
		if operation, orderingKey := streams[next].generate(at); operation != nil {
			changes = append(changes, Change{At: at, Operations: []*holdfastv1.Operation{operation}, OrderingKey: orderingKey, IsOfLargeTenant: strings.HasPrefix(orderingKey, largeTenantPrefix)})
		}
	}
}
