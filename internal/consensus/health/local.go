package health

import (
	"time"

	"github.com/nalora-cloud/holdfast/internal/consensus/schema"
)

const (
	// maxSchedulingSample keeps one stall, however long, from looking like starvation.
	maxSchedulingSample = 25 * time.Millisecond
	// maxLossScorePerLink keeps the losses on one link from making this member appear lossy.
	maxLossScorePerLink = 4
)

// localState is what this member measures about itself, besides its report.
type localState struct {
	cpuTime time.Duration
	canVote bool
}

// measureSelf updates this member's own report. lateness is that of the current tick.
func (d *Detector) measureSelf(progress Progress, lateness time.Duration) {
	previous, elapsed, cpuTime := d.self.report, max(1, d.now-d.tickedAt), d.Host.GetCPUTime()
	report := &schema.HealthProbe{
		SyncDelay:       updateAverage(previous.SyncDelay, int64(max(0, progress.SyncDelay)), elapsed, averageTimeConstant),
		ApplyDelay:      updateAverage(previous.ApplyDelay, int64(progress.ApplyDelay), elapsed, averageTimeConstant),
		SchedulingDelay: updateAverage(previous.SchedulingDelay, int64(min(lateness, maxSchedulingSample)), min(elapsed, probeInterval+maxSchedulingSample), averageTimeConstant),
		IsTransferring:  progress.IsTransferring,
		Opinions:        previous.Opinions,
	}
	if d.tickCount > 0 {
		report.CpuCores = updateAverage(previous.CpuCores, float32(cpuTime-d.cpuTime)/float32(elapsed), elapsed, averageTimeConstant)
	}
	d.cpuTime, d.canVote = cpuTime, progress.CanVote

	linkCount := 0
	for _, m := range d.members {
		if !m.isVoter || m == d.self || m.report == nil {
			continue
		}
		if delay := int64(d.getLinkDelay(m)); linkCount == 0 || delay < report.LinkDelay {
			report.LinkDelay = delay
		}
		linkCount++
		if !m.isSuspected {
			report.LossScore += min(m.lossScore, maxLossScorePerLink)
		}
	}
	d.self.setReport(d.now, report)
}
