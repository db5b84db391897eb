package controller

import (
	"context"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"time"
)

const (
	// heapGoalBytes leaves room for stacks, the log store and socket buffers within 1 GiB.
	heapGoalBytes = 640 << 20
	minGCPercent  = 50
	maxGCPercent  = 400
	gcInterval    = 250 * time.Millisecond
)

// TuneGarbageCollector trades spare memory for fewer collections until ctx
// ends. It sets no memory limit, because an intent that outgrows a limit would
// make the collector run continuously; see journal/controller-gc.md. GOGC or
// GOMEMLIMIT in the environment turns it off.
func TuneGarbageCollector(ctx context.Context) {
	if os.Getenv("GOGC") != "" || os.Getenv("GOMEMLIMIT") != "" {
		return
	}
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	currentPercent := 0
	runPeriodically(ctx, gcInterval, func(context.Context) {
		metrics.Read(samples)
		// SetGCPercent stops the world, so it is called only for a change.
		if percent := computeGCPercent(samples[0].Value.Uint64()); percent != currentPercent {
			debug.SetGCPercent(percent)
			currentPercent = percent
		}
	})
}

// computeGCPercent returns the multiple of 10 that starts the next collection nearest below heapGoalBytes.
func computeGCPercent(liveBytes uint64) int {
	percent := int(100*heapGoalBytes/max(liveBytes, 1<<20)) - 100
	return min(max(percent/10*10, minGCPercent), maxGCPercent)
}
