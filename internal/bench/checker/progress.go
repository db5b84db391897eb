package checker

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nalora-cloud/holdfast/internal/wait"
)

// progressInterval is longer than the whole check of a small run, which then logs nothing.
const progressInterval = 5 * time.Second

// progress counts the finished items of the phase that Check is in.
type progress struct {
	name       string
	totalCount int
	doneCount  atomic.Int64
}

// startPhase makes a phase of totalCount items the one that logProgress reports.
func (c *checker) startPhase(name string, totalCount int) *progress {
	phase := &progress{name: name, totalCount: totalCount}
	c.phase.Store(phase)
	return phase
}

// startLogging logs the progress until stop is called.
func (c *checker) startLogging() (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var logging sync.WaitGroup
	logging.Go(func() { c.logProgress(ctx, progressInterval) })
	return func() { cancel(); logging.Wait() }
}

// logProgress returns when ctx ends.
func (c *checker) logProgress(ctx context.Context, interval time.Duration) {
	for c.options.Logger != nil && wait.Sleep(ctx, interval) == nil {
		if phase := c.phase.Load(); phase != nil {
			c.options.Logger.Info("checking", "phase", phase.name, "done", fmt.Sprintf("%d/%d", phase.doneCount.Load(), phase.totalCount))
		}
	}
}
