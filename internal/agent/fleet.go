package agent

import (
	"os"
	"runtime/debug"
)

// ConfigureFleetRuntime tunes the garbage collector for a process with many
// agents, unless GOGC is set. Their tables are pointer-free, so a cycle is
// cheap, and the default would let the heap grow to twice their size.
func ConfigureFleetRuntime() {
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(30)
	}
}
