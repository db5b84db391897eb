package agent

import (
	"os"
	"runtime/debug"
	"unsafe"

	"github.com/nalora-cloud/holdfast/internal/platform/hugepage"
	"github.com/nalora-cloud/holdfast/internal/platform/prefetch"
)

// ConfigureFleetRuntime tunes the Go runtime for a process with many agents.
// Their tables are pointer-free, so a collection is cheap, and the default
// GOGC would let the heap grow to twice their size.
func ConfigureFleetRuntime() {
	hugepage.AdviseHeap(16 << 30)
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(50)
	}
}

// AddToPrefetchList names what each delta uses. A fleet has a thousand agents, so a delta finds none of it cached.
func (a *Agent) AddToPrefetchList(list *prefetch.List) {
	t := a.table
	t.mutex.Lock()
	defer t.mutex.Unlock()
	list.AddObjects(t, t.input, unsafe.StringData(a.config.Hypervisor), t.writeLock, t.pipeline, t.target, a.selector, a.lifetime)
}
