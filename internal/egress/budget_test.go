package egress

import (
	"container/heap"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const (
	modelSessionCount = 800
	// A session's deltas are deltaPayloadRate bytes per second, in one packet per deltaInterval at most.
	deltaPayloadRate = 4500
	deltaInterval    = 18 * time.Millisecond
	deltaOverhead    = 130
	headerSize       = 100
)

// link is a drop-tail queue in front of a bit-rate and a packet-rate limit.
type link struct {
	megabits, packetRate float64
	buffer, roundTrip    time.Duration
	lossRatio            float64
	// maxStall bounds a delay of all samples that changes every 30 ms, as on a host that lacks CPU time.
	maxStall time.Duration
	// slowShare of the agents answer 20 ms late.
	slowShare float64
	// extraDelay is added to all samples.
	extraDelay time.Duration
}

func (l link) getServiceTime(size int) time.Duration {
	return time.Duration(max(float64(size)*8/l.megabits/1e6, 1/l.packetRate) * float64(time.Second))
}

// getSpareRate returns the payload bytes per second that are left beside the steady deltas.
func (l link) getSpareRate() float64 {
	deltaSize := deltaOverhead + int(deltaPayloadRate*deltaInterval.Seconds())
	usedShare := modelSessionCount * float64(l.getServiceTime(deltaSize)) / float64(deltaInterval)
	return (1 - usedShare) * segmentSize / l.getServiceTime(segmentSize+headerSize).Seconds()
}

// report is a sample, or a loss if roundTrip is 0.
type report struct {
	arrival   time.Time
	roundTrip time.Duration
}

type reportQueue []report

func (q reportQueue) Len() int           { return len(q) }
func (q reportQueue) Less(a, b int) bool { return q[a].arrival.Before(q[b].arrival) }
func (q reportQueue) Swap(a, b int)      { q[a], q[b] = q[b], q[a] }
func (q *reportQueue) Push(item any)     { *q = append(*q, item.(report)) }
func (q *reportQueue) Pop() any {
	last := (*q)[len(*q)-1]
	*q = (*q)[:len(*q)-1]
	return last
}

// model is a controller that sends deltas, and bulk without end, over a link.
type model struct {
	link
	budget         *Budget
	random         *rand.Rand
	now, busyUntil time.Time
	stall          time.Duration
	reports        reportQueue
	// lastDeltas has the time of each session's last delta, oldest first.
	lastDeltas []time.Time
}

type outcome struct {
	// bulkRate is in delivered payload bytes per second, and dropRatio excludes random loss.
	bulkRate, dropRatio                      float64
	medianQueueDelay, p99QueueDelay          time.Duration
	maxQueueDelay, p99DeltaGap               time.Duration
	sentCount, dropCount, redundantStepCount int
}

func newModel(l link, seed uint64) *model {
	m := &model{link: l, budget: NewBudget(), random: rand.New(rand.NewPCG(seed, 0)), now: time.Unix(1e9, 0)}
	for index := range modelSessionCount {
		m.lastDeltas = append(m.lastDeltas, m.now.Add(deltaInterval*time.Duration(index-modelSessionCount)/modelSessionCount))
	}
	return m
}

func (m *model) sendPacket(size int, isSampled bool, result *outcome) (isDelivered bool) {
	queueDelay := max(0, m.busyUntil.Sub(m.now))
	result.sentCount++
	if queueDelay > m.buffer {
		result.dropCount++
	} else {
		m.busyUntil, isDelivered = m.now.Add(queueDelay+m.getServiceTime(size)), m.random.Float64() >= m.lossRatio
	}
	roundTrip := queueDelay + m.roundTrip + m.stall + m.extraDelay + time.Duration(m.random.Int64N(int64(time.Millisecond)))
	if m.random.Float64() < m.slowShare {
		roundTrip += 20 * time.Millisecond
	}
	if !isDelivered { // The session's next packet reveals the loss.
		heap.Push(&m.reports, report{arrival: m.now.Add(roundTrip + time.Duration(m.random.Int64N(int64(deltaInterval))))})
	} else if isSampled {
		heap.Push(&m.reports, report{m.now.Add(roundTrip), roundTrip})
	}
	return isDelivered
}

func (m *model) deliverReports() {
	for len(m.reports) > 0 && !m.reports[0].arrival.After(m.now) {
		if next := heap.Pop(&m.reports).(report); next.roundTrip == 0 {
			m.budget.AddLoss(1)
		} else {
			m.budget.AddSample(m.now, Sample{next.roundTrip, m.roundTrip})
		}
	}
}

func (m *model) run(duration time.Duration, hasBulk bool) (result outcome) {
	const step, sampleInterval = time.Millisecond, 500 * time.Millisecond
	var queueDelays, deltaGaps []time.Duration
	for range duration / step {
		m.now = m.now.Add(step)
		if m.now.UnixMilli()%30 == 0 {
			m.stall = time.Duration(m.random.Float64() * float64(m.maxStall))
		}
		m.deliverReports()
		m.budget.SetSessionCount(modelSessionCount)
		queueDelays = append(queueDelays, max(0, m.busyUntil.Sub(m.now)))
		for count := 0; count < 64 && m.now.Sub(m.lastDeltas[0]) >= deltaInterval && m.budget.GetWaitTime(m.now, ClassDelta) <= 0; count++ {
			gap := m.now.Sub(m.lastDeltas[0])
			size := deltaOverhead + int(deltaPayloadRate*gap.Seconds())
			m.lastDeltas, deltaGaps = append(m.lastDeltas[1:], m.now), append(deltaGaps, gap)
			m.budget.Charge(m.now, ClassDelta, size-headerSize, 1)
			m.sendPacket(size, m.random.Float64() < float64(gap)/float64(sampleInterval), &result)
		}
		for count := 0; count < 32 && hasBulk && m.budget.GetWaitTime(m.now, ClassBulk) <= 0; count++ {
			m.budget.Charge(m.now, ClassBulk, SliceSize, CountPackets(SliceSize))
			for index := range CountPackets(SliceSize) {
				if m.sendPacket(segmentSize+headerSize, index == 0, &result) {
					result.bulkRate += segmentSize / duration.Seconds()
				}
			}
		}
		if m.budget.ShouldSendRedundancy(m.now) {
			result.redundantStepCount++
		}
	}
	slices.Sort(queueDelays)
	slices.Sort(deltaGaps)
	result.medianQueueDelay, result.p99QueueDelay, result.maxQueueDelay = queueDelays[len(queueDelays)/2], queueDelays[len(queueDelays)*99/100], slices.Max(queueDelays)
	result.p99DeltaGap, result.dropRatio = deltaGaps[len(deltaGaps)*99/100], float64(result.dropCount)/float64(result.sentCount)
	return result
}

func drawLink(random *rand.Rand) link {
	drawLogarithmic := func(low, high float64) float64 { return low * math.Pow(high/low, random.Float64()) }
	l := link{
		megabits: drawLogarithmic(150, 4000), packetRate: 1e7,
		buffer:    time.Duration(drawLogarithmic(5, 1000) * float64(time.Millisecond)),
		roundTrip: time.Duration(drawLogarithmic(0.1, 30) * float64(time.Millisecond)),
		lossRatio: []float64{0, 0, 0.005, 0.02}[random.IntN(4)], slowShare: 0.2 * random.Float64(),
		maxStall: time.Duration(random.IntN(2)) * 4 * time.Millisecond,
	}
	if random.IntN(3) == 0 {
		l.packetRate = drawLogarithmic(60_000, 200_000)
	}
	return l
}

func TestBulkTakesTheSpareCapacityAndKeepsTheQueueShort(t *testing.T) {
	for seed := range uint64(24) {
		l := drawLink(rand.New(rand.NewPCG(seed, 1)))
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			m := newModel(l, seed)
			m.run(time.Second, false)
			start, steady := m.run(time.Second, true), m.run(2*time.Second, true)
			t.Logf("link %+v\nstart %+v\nsteady %+v", l, start, steady)
			// The model sends a millisecond's packets at once, which a short buffer cannot take on a fast link.
			if l.buffer > 2*targetDelay {
				require.Greater(t, steady.bulkRate, l.getSpareRate()/1.5)
				require.Less(t, steady.dropRatio, 0.01)
			}
			require.Greater(t, start.bulkRate, l.getSpareRate()/3)
			require.LessOrEqual(t, steady.medianQueueDelay, targetDelay)
			require.Less(t, steady.p99QueueDelay, 4*targetDelay+l.roundTrip)
			require.Less(t, start.maxQueueDelay, 60*time.Millisecond)
			require.Less(t, steady.p99DeltaGap, 3*deltaInterval, "deltas do not wait for bulk")
		})
	}
}

func TestDeltasAreCoalescedOnALinkThatIsTooSlow(t *testing.T) {
	for _, l := range []link{{megabits: 1e4, packetRate: 15_000}, {megabits: 1e4, packetRate: 30_000}, {megabits: 65, packetRate: 1e7}} {
		// The model sends a slice at once, unlike TCP, so the buffer must hold one.
		for _, l.buffer = range []time.Duration{12 * time.Millisecond, time.Second} {
			for _, hasBulk := range []bool{false, true} {
				l.roundTrip = time.Millisecond
				m := newModel(l, 1)
				m.run(4*time.Second, hasBulk)
				steady := m.run(5*time.Second, hasBulk)
				t.Logf("link %+v\nsteady %+v", l, steady)
				require.Less(t, steady.p99QueueDelay, 25*time.Millisecond)
				require.Less(t, steady.dropRatio, 0.06)
				require.Less(t, steady.p99DeltaGap, 250*time.Millisecond)
				require.Equal(t, hasBulk, steady.bulkRate > 500e3, "neither class starves")
			}
		}
	}
}

func TestRatesFollowAChangeOfTheLink(t *testing.T) {
	m := newModel(link{megabits: 3000, packetRate: 1e7, buffer: time.Second, roundTrip: time.Millisecond}, 1)
	m.run(time.Second, true)
	m.megabits = 300
	m.run(4*time.Second, true)
	slower := m.run(2*time.Second, true)
	require.Less(t, slower.p99QueueDelay, 20*time.Millisecond)
	require.Greater(t, slower.bulkRate, m.getSpareRate()/1.5)

	// No decrease ends this delay, and the samples' minimum does not contain it.
	m.extraDelay = 40 * time.Millisecond
	m.run(5*time.Second, true)
	longer := m.run(2*time.Second, true)
	require.Equal(t, deltaInterval, longer.p99DeltaGap)
	require.Greater(t, longer.bulkRate, m.getSpareRate()/3)
}

func TestRedundancyFollowsOnlyRandomLoss(t *testing.T) {
	m := newModel(link{megabits: 400, packetRate: 1e7, buffer: 15 * time.Millisecond, roundTrip: time.Millisecond}, 1)
	require.Zero(t, m.run(2*time.Second, true).redundantStepCount)
	m.lossRatio = 0.005
	m.run(200*time.Millisecond, false)
	lossy := m.run(time.Second, false)
	require.Equal(t, 1000, lossy.redundantStepCount)
	require.Equal(t, deltaInterval, lossy.p99DeltaGap)
	m.packetRate = 20_000
	m.run(time.Second, false)
	require.Zero(t, m.run(time.Second, false).redundantStepCount, "the link is full")
}
