package vswitch

import "github.com/nalora-cloud/holdfast/internal/flow"

// MinBackgroundCount is the number of entries or flows from which a table is read back between other writes. A smaller one takes less than 100 ms.
const MinBackgroundCount = 10000

// BackgroundReader is a Switch that can read its table back while Apply continues.
type BackgroundReader interface {
	// CanResume reports, without I/O, whether an earlier agent has left the table complete at the fence of GetState and with bindings.
	CanResume(bindings Bindings) bool
	// StartReadBack returns nil unless the table probably differs from desired only by the next batch and by foreign
	// flows. The caller must then call Apply with that batch. It must not modify desired, which the ReadBack keeps.
	StartReadBack(desired []flow.Flow) ReadBack
}

// ReadBack is one comparison of the table with the desired one. It leaves out each flow that Apply has written since its start.
type ReadBack interface {
	// Compare reads the table in parts, between which other calls of the Switch proceed.
	Compare() (Difference, error)
	// Repair follows Compare, and writes the difference that remains. isComplete
	// is false if the table needs Synchronize. It must not be concurrent with Apply.
	Repair() (difference Difference, isComplete bool, err error)
	// Close follows the last call.
	Close()
}
