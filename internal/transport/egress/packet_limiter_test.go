package egress

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// bottleneck is a link with a drop-tail queue, which 800 sessions offer 40,000 packets per second.
type bottleneck struct {
	packetRate, queueLimit float64
	lossRatio              float64
	baseRoundTrip          time.Duration
	// lossProbability applies to each packet independently, whereas lossRatio has almost no variance.
	lossProbability float64
	// slowShare of the agents answer 30 ms late.
	slowShare float64
	// maxStall bounds a delay of all packets that changes every 30 ms, as on a host that lacks CPU time.
	maxStall, stall time.Duration
	// meanJitter is that of an exponential delay of each round trip, as on a starved host.
	meanJitter time.Duration
	// bulkDelay is the queue that a Scheduler has announced.
	bulkDelay time.Duration
	// waitingCount transfers get only the least window.
	waitingCount int
	// otherRate is the packets per second of handshakes and answers, which nothing limits.
	otherRate float64

	limiter     PacketLimiter
	now         time.Time
	queueLength float64
}

const offeredRate = 40_000

// run returns the packets per second that passed, the mean queueing delay and the share that the queue dropped.
func (b *bottleneck) run(duration time.Duration) (throughput float64, delay time.Duration, dropRatio float64) {
	random, stepCount := rand.New(rand.NewPCG(1, 2)), float64(duration/time.Millisecond)
	var sent, dropped, totalDelay, sentCount float64
	for range int(stepCount) {
		b.now = b.now.Add(time.Millisecond)
		b.limiter.SetLoad(800, Statistics{QueueDelay: b.bulkDelay, WaitingCount: b.waitingCount, Rate: minWindow / (b.queueLength/b.packetRate + 0.001)})
		rate, _ := b.limiter.AddSent(b.now, int(sentCount))
		sentCount = float64(int(min(rate, offeredRate)/1000 + random.Float64()))
		b.queueLength = max(0, b.queueLength+sentCount+(b.otherRate-b.packetRate)/1000)
		overflow := max(0, b.queueLength-b.queueLimit)
		b.queueLength -= overflow
		if b.otherRate > 0 {
			overflow *= sentCount / (sentCount + b.otherRate/1000)
		}
		for range int(overflow + sentCount*b.lossRatio + random.Float64()) {
			b.limiter.AddFeedback(b.now, 0, 1)
		}
		for range int(sentCount) {
			if b.lossProbability > 0 && random.Float64() < b.lossProbability {
				b.limiter.AddFeedback(b.now, 0, 1)
			}
		}
		if b.now.UnixMilli()%30 == 0 {
			b.stall = time.Duration(random.Float64() * float64(b.maxStall))
		}
		for range 2 {
			roundTrip := b.baseRoundTrip + b.stall + time.Duration((b.queueLength/b.packetRate+random.Float64()/1000)*float64(time.Second))
			if random.Float64() < b.slowShare {
				roundTrip += 30 * time.Millisecond
			}
			if b.meanJitter > 0 {
				roundTrip += time.Duration(random.ExpFloat64() * float64(b.meanJitter))
			}
			b.limiter.AddFeedback(b.now, roundTrip, 0)
		}
		sent, dropped, totalDelay = sent+sentCount, dropped+overflow, totalDelay+b.queueLength/b.packetRate
	}
	return (sent - dropped) / duration.Seconds(), time.Duration(totalDelay / stepCount * float64(time.Second)), dropped / sent
}

func newBottleneck() *bottleneck {
	b := &bottleneck{packetRate: 1e6, queueLimit: 500, baseRoundTrip: time.Millisecond, now: time.Unix(1e9, 0)}
	b.run(time.Second)
	return b
}

func TestLimitedLinkKeepsAShortQueue(t *testing.T) {
	for _, queueLimit := range []float64{20, 500, 5000} {
		for _, packetRate := range []float64{15_000, 30_000} {
			b := newBottleneck()
			b.packetRate, b.queueLimit = packetRate, queueLimit
			b.run(2 * time.Second)
			throughput, delay, dropRatio := b.run(time.Minute)
			require.Greater(t, throughput, 0.8*packetRate, "queue limit %v", queueLimit)
			require.Less(t, delay, 2*maxQueueingDelay, "queue limit %v", queueLimit)
			require.Less(t, dropRatio, 0.02, "queue limit %v", queueLimit)

			b.packetRate = 1e6
			b.run(4 * time.Second)
			require.Equal(t, 1.0, b.limiter.GetSlowdown())
		}
	}
}

func TestLinkBelowTheUsualFloorDoesNotCollapse(t *testing.T) {
	for _, queueLimit := range []float64{20, 500, 5000} {
		for _, packetRate := range []float64{4000, 6000, 9000} {
			b := newBottleneck()
			b.packetRate, b.queueLimit = packetRate, queueLimit
			b.run(5 * time.Second)
			throughput, delay, dropRatio := b.run(time.Minute)
			require.Greater(t, throughput, 0.8*packetRate, "queue limit %v", queueLimit)
			require.Less(t, delay, 2*targetDelay, "queue limit %v, rate %v", queueLimit, packetRate)
			require.Less(t, dropRatio, 0.05, "queue limit %v, rate %v", queueLimit, packetRate)

			b.packetRate = 1e6
			b.run(4 * time.Second)
			require.False(t, b.limiter.IsOverloaded())
		}
	}
}

func TestOtherTrafficThatFillsTheLinkDoesNotBecomeTheBaseline(t *testing.T) {
	b := newBottleneck()
	b.packetRate, b.otherRate = 20_000, 25_000
	b.run(100 * time.Millisecond)
	_, isFillingLink := b.limiter.GetRecentOverload(b.now)
	require.False(t, isFillingLink, "the start of an overload may be a fault of the link")
	b.run(900 * time.Millisecond)
	_, isFillingLink = b.limiter.GetRecentOverload(b.now)
	require.True(t, isFillingLink)
	throughput, _, _ := b.run(5 * time.Second)
	require.Less(t, throughput, 800/OverloadQueueTime.Seconds())

	b.otherRate = 0
	b.run(2 * time.Second)
	throughput, _, dropRatio := b.run(10 * time.Second)
	require.Greater(t, throughput, 0.8*b.packetRate)
	require.Less(t, dropRatio, 0.02)
}

func TestDeltasYieldToStarvedBulkTransfers(t *testing.T) {
	b := newBottleneck()
	b.packetRate, b.queueLimit, b.waitingCount, b.bulkDelay = 20_000, 5000, 100, maxDelay
	b.run(2 * time.Second)
	_, delay, _ := b.run(10 * time.Second)
	require.Less(t, delay, targetDelay/2, "the window grows only below its target")
}

func TestNoiseAfterAnOverloadDoesNotHoldTheLowestRate(t *testing.T) {
	for name, change := range map[string]func(*bottleneck){
		"stalls":                  func(b *bottleneck) { b.maxStall = 20 * time.Millisecond },
		"10% random loss":         func(b *bottleneck) { b.lossRatio = 0.1 },
		"a longer path":           func(b *bottleneck) { b.baseRoundTrip = 80 * time.Millisecond },
		"a longer path with loss": func(b *bottleneck) { b.baseRoundTrip, b.lossRatio = 80*time.Millisecond, 0.1 },
		"stalls with loss":        func(b *bottleneck) { b.maxStall, b.lossRatio = 20*time.Millisecond, 0.005 },
		"stalls with 5% loss":     func(b *bottleneck) { b.maxStall, b.lossRatio = 20*time.Millisecond, 0.05 },
	} {
		b := newBottleneck()
		b.packetRate = 5000
		b.run(2 * time.Second)
		require.True(t, b.limiter.IsOverloaded())
		b.packetRate = 1e6
		change(b)
		b.run(lossyDuration + 5*time.Second)
		throughput, _, _ := b.run(time.Minute)
		assert.Greater(t, throughput, 0.8*offeredRate, name)
	}
}

func TestIndependentLossesDuringStallsAreNoOverload(t *testing.T) {
	for _, lossProbability := range []float64{0.01, 0.02, 0.025, 0.03} {
		b := newBottleneck()
		b.maxStall, b.lossProbability = 20*time.Millisecond, lossProbability
		b.run(time.Minute)
		assert.Zero(t, b.limiter.lastOverload, "loss probability %v", lossProbability)
	}
}

func TestLongerPathIsNoQueueForLaterLossesOrTransfers(t *testing.T) {
	for name, change := range map[string]func(*bottleneck){
		"losses":    func(b *bottleneck) { b.lossRatio = 0.1 },
		"transfers": func(b *bottleneck) { b.waitingCount, b.bulkDelay = 5, targetDelay },
	} {
		b := newBottleneck()
		b.baseRoundTrip = 20 * time.Millisecond
		b.run(5 * time.Second)
		change(b)
		b.run(time.Second)
		assert.False(t, b.limiter.IsOverloaded(), name)
	}
}

func TestJitterDoesNotHoldTheLowestRate(t *testing.T) {
	for _, maxStall := range []time.Duration{4 * time.Millisecond, 8 * time.Millisecond, 20 * time.Millisecond} {
		b := newBottleneck()
		b.maxStall = maxStall
		b.run(5 * time.Second)
		throughput, _, _ := b.run(time.Minute)
		require.Greater(t, throughput, 0.8*offeredRate, "stalls of up to %s", maxStall)
	}
}

func TestOtherCausesDoNotLowerTheRate(t *testing.T) {
	for name, change := range map[string]func(*bottleneck){
		"0.5% random loss": func(b *bottleneck) { b.lossRatio = 0.005 },
		"10% random loss":  func(b *bottleneck) { b.lossRatio = 0.1 },
		"slow agents":      func(b *bottleneck) { b.slowShare = 0.5 },
		"a longer path":    func(b *bottleneck) { b.baseRoundTrip = 80 * time.Millisecond },
	} {
		b := newBottleneck()
		change(b)
		b.run(time.Second)
		throughput, _, _ := b.run(time.Minute)
		require.Greater(t, throughput, 0.97*offeredRate, name)
	}
}

func TestQueueOfBulkTransfersDoesNotLowerTheRate(t *testing.T) {
	b := newBottleneck()
	b.baseRoundTrip, b.bulkDelay = b.baseRoundTrip+targetDelay, 2*targetDelay
	throughput, _, _ := b.run(500 * time.Millisecond)
	require.Greater(t, throughput, 0.99*offeredRate)
}

func TestRedundancyFollowsOnlyRandomLoss(t *testing.T) {
	b := newBottleneck()
	runAndCheckRedundancy := func() bool {
		b.run(2 * time.Second)
		_, isRedundant := b.limiter.AddSent(b.now, 0)
		return isRedundant
	}
	require.False(t, runAndCheckRedundancy())
	b.lossRatio = 0.005
	require.True(t, runAndCheckRedundancy())
	b.baseRoundTrip, b.bulkDelay = b.baseRoundTrip+2*targetDelay, 3*targetDelay
	require.False(t, runAndCheckRedundancy(), "bulk transfers fill the link")
	b.baseRoundTrip, b.bulkDelay, b.packetRate = b.baseRoundTrip-2*targetDelay, 0, 20_000
	require.False(t, runAndCheckRedundancy(), "the link is full")
}

func TestQueueThatGrowsAtTheUsualFloorIsAnOverload(t *testing.T) {
	b := newBottleneck()
	b.packetRate, b.queueLimit = 5000, 1e6
	_, _, dropRatio := b.run(time.Second)
	require.Zero(t, dropRatio)
	require.True(t, b.limiter.IsOverloaded())
}

func TestLowestRateOmitsSessionsWhoseTransfersWait(t *testing.T) {
	b := newBottleneck()
	b.packetRate, b.otherRate, b.waitingCount = 20_000, 30_000, 400
	b.run(3 * time.Second)
	packetRate, _ := b.limiter.AddSent(b.now, 0)
	require.InDelta(t, 400/OverloadQueueTime.Seconds(), packetRate, 1)
}

func TestRateRecoversWithinASecondOfCongestion(t *testing.T) {
	b := newBottleneck()
	b.packetRate, b.queueLimit = 20_000, 1e6
	b.run(5 * time.Second)
	require.Greater(t, b.limiter.GetSlowdown(), 4.0)
	require.False(t, b.limiter.IsOverloaded())
	b.packetRate = 1e6
	b.run(time.Second)
	require.Equal(t, 1.0, b.limiter.GetSlowdown())
}

func TestNetworkIsLossFreeOnlyWhileSamplesShowNoLoss(t *testing.T) {
	var limiter PacketLimiter
	now := time.Now()
	addSamples := func(lostCount int) {
		for range 4 * minSampleCount {
			now = now.Add(time.Millisecond)
			limiter.AddFeedback(now, time.Millisecond, lostCount)
		}
	}
	require.False(t, limiter.IsLossFree(now), "without samples")
	addSamples(0)
	require.True(t, limiter.IsLossFree(now))
	require.False(t, limiter.IsLossFree(now.Add(time.Second)), "after the samples have ended")
	addSamples(1)
	addSamples(0)
	require.False(t, limiter.IsLossFree(now), "within lossyDuration of a loss")
}
