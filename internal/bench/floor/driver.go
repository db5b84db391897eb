package floor

import (
	"context"
	"math"
	"net"
	"net/netip"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/nalora-cloud/holdfast/internal/bench/history"
	"github.com/nalora-cloud/holdfast/internal/platform/precisetimer"
	"github.com/nalora-cloud/holdfast/internal/wait"
)

// pingInterval is the number of probes from one ping to the next.
const pingInterval = 10

// Probe is one measurement.
type Probe struct {
	Scheduled history.Time
	// Arrivals is parallel to Config.Receivers, on the driver's clock. An element is 0 if the driver learned of no arrival.
	Arrivals []history.Time
}

// receiverRecord is what the driver knows of one receiver.
type receiverRecord struct {
	// arrivals is indexed by the sequence number less 1, on the receiver's clock.
	arrivals []history.Time
	// clockOffset comes from the ping with the shortest round trip.
	clockOffset, roundTrip time.Duration
}

// RunDriver sends a probe from socket every interval, until ctx ends, and returns all of them.
func RunDriver(ctx context.Context, config Config, socket *net.UDPConn, interval time.Duration) (probes []Probe, err error) {
	e := &endpoint{Config: config, socket: socket}
	records := make([]receiverRecord, len(config.Receivers))
	for index := range records {
		records[index].roundTrip = math.MaxInt64
	}
	var sentCount atomic.Int64
	var group errgroup.Group
	group.Go(func() error {
		return e.receiveMessages(ctx, func(received message, _ netip.AddrPort) {
			if int(received.Index) < len(records) {
				records[received.Index].recordMessage(received, sentCount.Load())
			}
		})
	})
	e.sendPings()
	for scheduled := history.Now().Add(interval); sleepUntil(ctx, scheduled); scheduled = scheduled.Add(interval) {
		probes = append(probes, Probe{Scheduled: scheduled, Arrivals: make([]history.Time, len(records))})
		e.sendMessage(message{Kind: kindProposal, Sequence: sentCount.Add(1)}, config.Voters...)
		if len(probes)%pingInterval == 0 {
			e.sendPings()
		}
	}
	err = group.Wait()
	for receiverIndex, record := range records {
		for index, arrived := range record.arrivals {
			probes[index].Arrivals[receiverIndex] = arrived.Add(record.clockOffset)
		}
	}
	return probes, err
}

func (e *endpoint) sendPings() {
	for _, address := range e.Receivers {
		e.sendMessage(message{Kind: kindPing, Sequence: int64(history.Now())}, address)
	}
}

// sleepUntil returns false if ctx has ended.
func sleepUntil(ctx context.Context, instant history.Time) bool {
	if wait.Sleep(ctx, instant.Sub(history.Now())-precisetimer.RuntimeTimerError) != nil {
		return false
	}
	precisetimer.Sleep(instant.Sub(history.Now()))
	return ctx.Err() == nil
}

func (r *receiverRecord) recordMessage(received message, sentCount int64) {
	switch received.Kind {
	case kindPong:
		sent := history.Time(received.Sequence)
		if roundTrip := history.Now().Sub(sent); roundTrip < r.roundTrip {
			r.roundTrip, r.clockOffset = roundTrip, sent.Add(roundTrip/2).Sub(received.Time)
		}
	case kindArrived:
		for int64(len(r.arrivals)) < min(received.Sequence, sentCount) {
			r.arrivals = append(r.arrivals, received.Time)
		}
	}
}
