//go:build unix

package consensus

import (
	"syscall"
	"time"
)

func (h host) GetCPUTime() time.Duration {
	if h.config.GetCPUTime != nil {
		return h.config.GetCPUTime()
	}
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
