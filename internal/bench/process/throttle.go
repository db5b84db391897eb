package process

import (
	"context"
	"fmt"
	"time"

	"golang.org/x/sys/unix"

	"github.com/nalora-cloud/holdfast/internal/wait"
)

// GetCPUTime returns the time for which all threads of the process have run.
func (p *Process) GetCPUTime() (time.Duration, error) {
	const schedulerClock = 2 // CPUCLOCK_SCHED, as clock_getcpuclockid uses it.
	var elapsed unix.Timespec
	if err := unix.ClockGettime(int32(^p.GetPID()<<3|schedulerClock), &elapsed); err != nil {
		return 0, fmt.Errorf("read the CPU time of process %d: %w", p.GetPID(), err)
	}
	return time.Duration(elapsed.Nano()), nil
}

// Throttle limits the process to an average of cores until ctx ends. It stops the
// process whenever that is ahead of its share, so it needs neither root nor a cgroup.
func (p *Process) Throttle(ctx context.Context, cores float64) error {
	const runInterval = 500 * time.Microsecond
	defer p.Resume()
	start := time.Now()
	initial, err := p.GetCPUTime()
	for used := initial; err == nil && ctx.Err() == nil; used, err = p.GetCPUTime() {
		if excess := time.Duration(float64(used-initial)/cores) - time.Since(start); excess > 0 {
			p.StartPause()
			_ = wait.Sleep(ctx, excess)
			p.Resume()
		}
		time.Sleep(runInterval)
	}
	return err
}
