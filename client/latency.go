package client

import (
	"sync/atomic"
	"time"
)

const (
	// The send interval of a busy stream is this fraction of the mean latency, so
	// that messages grow as the cluster or the client slows down.
	sendsPerLatency = 4
	// A busy leader reads only about 1,500 messages a second from all streams. See journal/ten-times-nalora.md.
	maximumSendInterval = 12 * time.Millisecond
	// maximumLatencySample limits the effect of a fault on the mean.
	maximumLatencySample = maximumHedgeDelay / 4
)

// latencyEstimator is an exponentially weighted mean of attempt latencies.
// Concurrent updates may lose a sample, which is harmless.
type latencyEstimator struct{ mean, latestStart atomic.Int64 }

// addSample ignores an attempt that a much later one has overtaken. It waited in
// its tenant's queue, and must not lengthen the send interval of other tenants.
func (l *latencyEstimator) addSample(start, end time.Duration) {
	latency, latestStart := end-start, time.Duration(l.latestStart.Load())
	if start < latestStart-minimumHedgeDelay {
		return
	}
	l.latestStart.Store(int64(max(start, latestStart)))
	mean := l.mean.Load()
	l.mean.Store(mean + (int64(min(latency, maximumLatencySample))-mean)/32)
}

func (l *latencyEstimator) getHedgeDelay() time.Duration {
	return min(max(4*time.Duration(l.mean.Load()), minimumHedgeDelay), maximumHedgeDelay)
}

func (l *latencyEstimator) getSendInterval() time.Duration {
	return min(time.Duration(l.mean.Load())/sendsPerLatency, maximumSendInterval)
}
