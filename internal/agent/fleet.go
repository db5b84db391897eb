package agent

import (
	"os"
	"runtime/debug"

	"github.com/nalora-cloud/holdfast/internal/platform/hugepage"
)

// ConfigureFleetRuntime tunes the Go runtime for a process with many agents.
// Their tables are pointer-free, so a collection is cheap, and the default
// GOGC would let the heap grow to twice their size.
func ConfigureFleetRuntime() {
	hugepage.AdviseHeap(16 << 30)
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(30)
	}
}
