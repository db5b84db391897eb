package backup

import (
	"slices"
	"sync"
	"time"
)

const (
	// MaxReportInterval is the period of an idle master's reports.
	MaxReportInterval = 250 * time.Millisecond
	// A master that has not reported for reportTimeout has no backup: UDP may be blocked, and every delta would be sent twice.
	reportTimeout = 2 * time.Second
	// aliveTimeout is below the default failure timeout, so it delays no verdict on a master that has stopped.
	// advanceTimeout covers a sender whose link has just overflowed.
	aliveTimeout, advanceTimeout = 50 * time.Millisecond, 200 * time.Millisecond

	// MinThreshold and MaxThreshold bound the lag at which a silent master is late.
	MinThreshold = 5 * time.Millisecond
	MaxThreshold = 50 * time.Millisecond
	// A master's usual lag is the lagQuantile of its lags before each report. A sample changes it by at most lagStep.
	lagQuantile, lagStep = 0.9, 0.02
	// Its usual silence is the silenceQuantile of the times without a report in which it has lagged. The catch-up adds none of those.
	silenceQuantile, silenceStep = 0.995, 0.1
	// The threshold is lagFactor times the usual lag or silence. A higher lagQuantile would follow the catch-up after each stall.
	lagFactor = 1.5
	// A master that still reports is late only at busyMargin above the threshold. It is probably about to send, and short of CPU time.
	busyMargin = 10 * time.Millisecond
)

// Master is what a backup knows about another controller.
type Master struct {
	// mutex guards report, reportedAt and advancedAt, which arrive on another goroutine.
	mutex                  sync.Mutex
	report                 uint64
	reportedAt, advancedAt time.Time

	// Update sets these fields. SentVersion is that of the last report, and Lag the age of the version after it.
	SentVersion            uint64
	Lag, silentLag         time.Duration
	usualLag, usualSilence time.Duration
	IsLate                 bool
}

// RecordReport may be called from any goroutine. It ignores a report that a later one has overtaken.
func (m *Master) RecordReport(sentVersion uint64, now time.Time) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if sentVersion > m.report {
		m.advancedAt = now
	}
	if sentVersion >= m.report {
		m.report, m.reportedAt = sentVersion, now
	}
}

// IsReporting may be called from any goroutine.
func (m *Master) IsReporting(now time.Time) bool { return m.GetSilence(now) < reportTimeout }

// GetSilence returns the age of the last report. It may be called from any goroutine.
func (m *Master) GetSilence(now time.Time) time.Duration {
	_, silence := m.getReport(now)
	return silence
}

// IsAdvancing reports whether a report has just arrived, and one with a new version recently. It may be called from any goroutine.
func (m *Master) IsAdvancing(now time.Time) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return now.Sub(m.reportedAt) < aliveTimeout && now.Sub(m.advancedAt) < advanceTimeout
}

func (m *Master) getReport(now time.Time) (sentVersion uint64, silence time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.report, now.Sub(m.reportedAt)
}

// Update compares the last report with timeline. It returns whether m may become late without a further version.
func (m *Master) Update(timeline *Timeline, threshold time.Duration, now time.Time) (isPending bool) {
	sentVersion, silence := m.getReport(now)
	isReporting := silence < reportTimeout
	if sentVersion != m.SentVersion { // A stall is one sample, however long it is.
		m.usualLag = updateQuantile(m.usualLag, m.Lag, lagQuantile, lagStep)
		m.usualSilence = updateQuantile(m.usualSilence, m.silentLag, silenceQuantile, silenceStep)
	}
	m.SentVersion, m.Lag = sentVersion, timeline.GetLag(sentVersion, now)
	m.silentLag = min(m.Lag, silence)
	m.IsLate = isReporting && (m.silentLag > threshold || m.Lag > threshold+busyMargin)
	return isReporting && sentVersion < timeline.GetLastVersion()
}

// updateQuantile changes estimate by at most the share step.
func updateQuantile(estimate, sample time.Duration, quantile, step float64) time.Duration {
	factor := 1 - step*(1-quantile)
	if sample > estimate {
		factor = 1 + step*quantile
	}
	return min(max(time.Duration(float64(estimate)*factor), MinThreshold/2), MaxThreshold)
}

// ComputeThreshold follows the lower median of the usual lags, so that a minority of slow masters cannot raise it.
func ComputeThreshold(masters []*Master, now time.Time) time.Duration {
	lags := make([]time.Duration, 0, 64)
	for _, m := range masters {
		if m.IsReporting(now) {
			lags = append(lags, max(m.usualLag, m.usualSilence))
		}
	}
	if len(lags) == 0 {
		return MinThreshold
	}
	slices.Sort(lags)
	return min(max(time.Duration(lagFactor*float64(lags[(len(lags)-1)/2])), MinThreshold), MaxThreshold)
}
