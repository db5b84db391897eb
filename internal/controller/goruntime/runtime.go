// Package goruntime adapts the Go runtime to a controller process.
package goruntime

import (
	"context"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"github.com/KimMachineGun/automemlimit/memlimit"

	"github.com/nalora-cloud/holdfast/internal/platform/hugepage"
	"github.com/nalora-cloud/holdfast/internal/wait"
)

const (
	// heapGoalBytes leaves room for stacks, the log store and socket buffers within 1 GiB.
	heapGoalBytes = 680 << 20
	// largeHeapBytes is the live heap of about three times the reference size.
	largeHeapBytes = 1 << 30
	// maxLargeHeapFactor bounds the ratio of such a heap to its live part.
	maxLargeHeapFactor = 3
	minGCPercent       = 50
	maxGCPercent       = 400
	gcInterval         = 250 * time.Millisecond
)

// Configure prepares the Go runtime of a controller process. Call it once, early.
func Configure() {
	const hugePageHeapBytes = 12 << 30 // The heap at ten times the reference size.
	hugepage.AdviseHeap(hugePageHeapBytes)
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
	memoryBytes, _ := memlimit.FromSystem() // It is 0 after an error, which selects minGCPercent.
	if limit, err := memlimit.FromCgroup(); err == nil {
		memoryBytes = min(memoryBytes, limit)
	}
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/heap/allocs:bytes"}, {Name: "/gc/cycles/total:gc-cycles"}}
	var cycle collectionCycle
	var populator hugepage.Populator
	currentPercent, residentBytes := 0, 0
	for wait.Sleep(ctx, time.Until(time.Now().Truncate(gcInterval).Add(gcInterval))) == nil {
		now := time.Now()
		metrics.Read(samples)
		liveBytes, allocatedBytes := samples[0].Value.Uint64(), samples[1].Value.Uint64()
		if number := samples[2].Value.Uint64(); number != cycle.number {
			cycle = collectionCycle{number: number, endedAt: now, allocatedBytes: allocatedBytes}
			populator.Restart() // The heap's growth can hide a release.
		}
		// SetGCPercent stops the world, so it is called only for a change.
		percent := computeGCPercent(liveBytes, uint64(residentBytes))
		if percent != currentPercent {
			debug.SetGCPercent(percent)
			currentPercent = percent
		}
		if liveBytes <= largeHeapBytes {
			continue
		}
		if cycle.isDue(now, allocatedBytes, liveBytes*uint64(percent)/100) {
			runtime.GC()
			continue
		}
		// The apply loop of a large intent allocates faster than a virtual machine supplies new pages, so the heap gets
		// further headroom only once that is resident. Beyond the least headroom, this takes at most a tenth of a core.
		populator.Populate(int(liveBytes+liveBytes*minGCPercent/100), gcInterval/2)
		residentBytes = max(residentBytes, populator.Populate(int(min(liveBytes*maxLargeHeapFactor, memoryBytes/2)), gcInterval/10))
	}
}

// computeGCPercent returns the multiple of 10 that starts the next collection nearest below
// heapGoalBytes or, above largeHeapBytes, below residentBytes.
func computeGCPercent(liveBytes, residentBytes uint64) int {
	goal, maxPercent := uint64(heapGoalBytes), maxGCPercent
	if liveBytes > largeHeapBytes {
		goal, maxPercent = residentBytes, (maxLargeHeapFactor-1)*100
	}
	percent := int(100*goal/max(liveBytes, 1<<20)) - 100
	return min(max(percent/10*10, minGCPercent), maxPercent)
}

// collectionCycle describes the end of the last collection.
type collectionCycle struct {
	number  uint64
	endedAt time.Time
	// allocatedBytes counts from the start of the process.
	allocatedBytes uint64
}

// isDue selects the times at which all controllers collect a large heap together. That takes 100 ms
// or more, and a change waits for its slowest controller, so collections at different times add up.
//
// A time is a multiple of a power of two of gcInterval. It is selected if headroomBytes would not last
// until the next multiple of a higher power. The reserve of an eighth keeps the runtime from starting first.
func (c collectionCycle) isDue(now time.Time, allocatedBytes, headroomBytes uint64) bool {
	tick, elapsed := now.UnixNano()/int64(gcInterval), max(now.Sub(c.endedAt), gcInterval)
	remaining := time.Duration(tick&-tick) * gcInterval
	remaining += remaining / 4 // Otherwise a slightly higher rate would select one of the times between.
	return float64(allocatedBytes-c.allocatedBytes)*(1+remaining.Seconds()/elapsed.Seconds()) > float64(headroomBytes-headroomBytes/8)
}
