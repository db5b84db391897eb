package session

import (
	"sync"
	"time"

	"github.com/nalora-cloud/holdfast/internal/protocol"
)

// holdDown measures for how long the controller has run without lagging or failing. A
// stall or an election that moves no agent away does not restart it.
type holdDown struct {
	mutex                  sync.Mutex
	lastSample, lastLagged time.Time
}

// observe takes one sample. A gap between samples means that the process was paused, or has just started.
func (d *holdDown) observe(now time.Time, staleness time.Duration, isFailing bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if isFailing || protocol.IsLagging(max(staleness, now.Sub(d.lastSample))) {
		d.lastLagged = now
	}
	d.lastSample = now
}

func (d *holdDown) getStableDuration(now time.Time) time.Duration {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if protocol.IsLagging(now.Sub(d.lastSample)) {
		return 0
	}
	return now.Sub(d.lastLagged)
}
