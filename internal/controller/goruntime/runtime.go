// Package goruntime adapts the Go runtime to a controller process.
package goruntime

import (
	"context"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"github.com/nalora-cloud/holdfast/internal/hugepage"
	"github.com/nalora-cloud/holdfast/internal/wait"
)

const (
	// heapGoalBytes leaves room for stacks, the log store and socket buffers within 1 GiB.
	heapGoalBytes = 640 << 20
	minGCPercent  = 50
	maxGCPercent  = 400
	gcInterval    = 250 * time.Millisecond
)

// Configure prepares the Go runtime of a controller process. Call it once, early.
func Configure() {
	const heapAdvice = 12 << 30 // The heap at ten times the reference size.
	hugepage.AdviseHeap(heapAdvice)
	// A controller keeps about two cores busy. On a larger host, more threads only
	// add wake-ups, and let each collection occupy every core. See journal/fan-out.md.
	const maxThreadCount = 8
	if os.Getenv("GOMAXPROCS") == "" && runtime.GOMAXPROCS(0) > maxThreadCount {
		runtime.GOMAXPROCS(maxThreadCount)
	}
}

// TuneGarbageCollector trades spare memory for fewer collections until ctx
// ends. It sets no memory limit, because an intent that outgrows a limit would
// make the collector run continuously; see journal/controller-gc.md. GOGC or
// GOMEMLIMIT in the environment turns it off.
func TuneGarbageCollector(ctx context.Context) {
	if os.Getenv("GOGC") != "" || os.Getenv("GOMEMLIMIT") != "" {
		return
	}
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/heap/goal:bytes"}}
	currentPercent, populatedGoal := 0, uint64(0)
	for wait.Sleep(ctx, gcInterval) == nil {
		metrics.Read(samples)
		// SetGCPercent stops the world, so it is called only for a change.
		if percent := computeGCPercent(samples[0].Value.Uint64()); percent != currentPercent {
			debug.SetGCPercent(percent)
			currentPercent = percent
			continue
		}
		// While a checkpoint is written, the apply loop of a large intent allocates
		// faster than a virtual machine supplies new pages. See journal/scaling.md.
		if goal := samples[1].Value.Uint64(); samples[0].Value.Uint64() > heapGoalBytes && goal != populatedGoal {
			hugepage.PopulateHeap(int(goal + goal/16)) // The goal leaves out the unused parts of spans.
			populatedGoal = goal
		}
	}
}

// computeGCPercent returns the multiple of 10 that starts the next collection nearest below heapGoalBytes.
func computeGCPercent(liveBytes uint64) int {
	percent := int(100*heapGoalBytes/max(liveBytes, 1<<20)) - 100
	return min(max(percent/10*10, minGCPercent), maxGCPercent)
}
