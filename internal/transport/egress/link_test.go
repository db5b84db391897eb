package egress

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/nalora-cloud/holdfast/internal/wait"
)

const (
	segmentSize            = 1448
	delayedAcknowledgement = 40 * time.Millisecond
	retransmissionTimeout  = 200 * time.Millisecond
	// modelTurnCount is that of a controller with 8 threads, whatever the GOMAXPROCS of the test.
	modelTurnCount = 4
)

// linkConfig describes a FIFO queue in front of a link, and the paths behind it.
type linkConfig struct {
	// byteRate is the link's, of which traffic that does not yield uses usedShare.
	byteRate, usedShare float64
	// A transfer draws one of roundTrips. The kernel's minimum does not contain extraDelay.
	roundTrips []time.Duration
	extraDelay time.Duration
	lossRatio  float64
	// socketDelay defers the acknowledgement of all but the first two segments of a slice, as slow start does.
	socketDelay time.Duration
	// maxJitter bounds a delay of all acknowledgements that changes every 30 ms.
	maxJitter time.Duration
	// In every 400 ms, no acknowledgement arrives for stallDuration.
	stallDuration time.Duration
	// deadShare of the receivers acknowledge nothing.
	deadShare float64
	// slowShare of the receivers acknowledge their first segment after two seconds, and a turn takes up to maxTurnDuration.
	slowShare       float64
	maxTurnDuration time.Duration
}

func (c linkConfig) getSpareRate() float64 { return c.byteRate * (1 - c.usedShare) }

// link carries a Scheduler's transfers in the virtual time of synctest.
type link struct {
	scheduler *Scheduler

	mutex sync.Mutex
	linkConfig
	// receiverRandom is separate from lossRandom, so the sequence of receivers, and with it
	// the offered load, does not depend on how the goroutines' writes interleave.
	receiverRandom, lossRandom *rand.Rand
	queueSize                  float64
	lastWrite                  time.Time
	sentSize                   int
	queueDelays                []time.Duration
}

type linkOutcome struct {
	// utilization is the share of the spare rate that bulk has used.
	utilization                     float64
	medianQueueDelay, p99QueueDelay time.Duration
}

// newLink keeps transferCount transfers of transferSize bytes going until ctx ends.
func newLink(ctx context.Context, config linkConfig, transferCount, transferSize int) *link {
	l := &link{
		scheduler: NewScheduler(), linkConfig: config, lastWrite: time.Now(),
		receiverRandom: rand.New(rand.NewPCG(1, 2)), lossRandom: rand.New(rand.NewPCG(1, 2)),
	}
	l.scheduler.freeTurnCount = modelTurnCount
	for range transferCount {
		go func() {
			for ctx.Err() == nil {
				l.runTransfer(ctx, transferSize)
			}
		}()
	}
	return l
}

func (l *link) runTransfer(ctx context.Context, size int) {
	l.mutex.Lock()
	socket := &modelSocket{link: l, roundTrip: l.roundTrips[l.receiverRandom.IntN(len(l.roundTrips))], isDead: l.receiverRandom.Float64() < l.deadShare}
	maxTurnDuration, random := l.maxTurnDuration, rand.New(rand.NewPCG(l.receiverRandom.Uint64(), 0))
	if l.receiverRandom.Float64() < l.slowShare {
		socket.readDelay = 2 * time.Second
	}
	l.mutex.Unlock()
	if socket.isDead {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, time.Second)
		defer cancel()
	}
	transfer := l.scheduler.NewTransfer(socket, size, 1)
	for size > 0 && transfer.WaitForTurn(ctx) == nil {
		sliceSize := min(size, transfer.GetSliceSize())
		_ = wait.Sleep(ctx, time.Duration(random.Int64N(int64(maxTurnDuration/2+1))))
		socket.write(sliceSize)
		_ = wait.Sleep(ctx, time.Duration(random.Int64N(int64(maxTurnDuration/2+1))))
		transfer.EndTurn(sliceSize)
		size -= sliceSize
	}
}

// measure applies change, which may be nil, and observes the link for duration.
func (l *link) measure(duration time.Duration, change func(*linkConfig)) linkOutcome {
	l.mutex.Lock()
	if change != nil {
		change(&l.linkConfig)
	}
	l.sentSize, l.queueDelays = 0, []time.Duration{0}
	l.mutex.Unlock()
	time.Sleep(duration)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	slices.Sort(l.queueDelays)
	count := len(l.queueDelays)
	return linkOutcome{float64(l.sentSize) / duration.Seconds() / l.getSpareRate(), l.queueDelays[count/2], l.queueDelays[count*99/100]}
}

// sendSegment returns when the segment is acknowledged. The caller holds mutex.
func (l *link) sendSegment(size int, roundTrip time.Duration) time.Time {
	now := time.Now()
	l.queueSize, l.lastWrite = max(0, l.queueSize-now.Sub(l.lastWrite).Seconds()*l.getSpareRate())+float64(size), now
	queueDelay := time.Duration(l.queueSize / l.byteRate * float64(time.Second))
	jitter := rand.New(rand.NewPCG(uint64(now.UnixMilli()/30), 0)).Float64() * float64(l.maxJitter)
	arrival := now.Add(queueDelay + roundTrip + l.extraDelay + time.Duration(jitter))
	if stallEnd := arrival.Truncate(400 * time.Millisecond).Add(l.stallDuration); arrival.Before(stallEnd) {
		return stallEnd
	}
	return arrival
}

// modelSocket implements tcpinfo.Simulated.
type modelSocket struct {
	syscall.RawConn
	link      *link
	roundTrip time.Duration
	isDead    bool
	// readDelay defers the acknowledgement of the next segment.
	readDelay time.Duration

	segments         []modelSegment
	acknowledgedSize int
}

type modelSegment struct {
	size           int
	acknowledgedAt time.Time
}

func (*modelSocket) Control(func(uintptr)) error { return nil }

func (s *modelSocket) write(size int) {
	l := s.link
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.sentSize += size
	for index := 0; size > 0; index, size = index+1, size-segmentSize {
		segment := modelSegment{size: min(size, segmentSize)}
		segment.acknowledgedAt = l.sendSegment(segment.size, s.roundTrip+s.readDelay)
		s.readDelay = 0
		if index >= 2 {
			segment.acknowledgedAt = segment.acknowledgedAt.Add(l.socketDelay)
		}
		switch isLost := l.lossRandom.Float64() < l.lossRatio; {
		case isLost && size <= segmentSize:
			segment.acknowledgedAt = segment.acknowledgedAt.Add(retransmissionTimeout)
		case isLost:
			segment.acknowledgedAt = segment.acknowledgedAt.Add(time.Until(segment.acknowledgedAt))
		}
		s.segments = append(s.segments, segment)
	}
	l.queueDelays = append(l.queueDelays, time.Duration(l.queueSize/l.byteRate*float64(time.Second)))
}

type socketWriter struct{ socket *modelSocket }

func (w socketWriter) Write(data []byte) (int, error) {
	w.socket.write(len(data))
	return len(data), nil
}

func (s *modelSocket) GetTCPInfo() (*unix.TCPInfo, error) {
	s.link.mutex.Lock()
	defer s.link.mutex.Unlock()
	for ; len(s.segments) > 0 && !s.isDead; s.segments = s.segments[1:] {
		if age := time.Since(s.segments[0].acknowledgedAt); age < 0 || len(s.segments) == 1 && age < delayedAcknowledgement {
			break
		}
		s.acknowledgedSize += s.segments[0].size
	}
	roundTrip := uint32(s.roundTrip.Microseconds())
	return &unix.TCPInfo{Snd_mss: segmentSize, Unacked: uint32(len(s.segments)), Rtt: roundTrip, Min_rtt: roundTrip, Bytes_acked: uint64(s.acknowledgedSize)}, nil
}
