package egress

import (
	"bytes"
	"context"
	"io"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// sendAll takes the turns for size bytes, on a new path of l.
func sendAll(t *testing.T, l *link, size int) time.Duration {
	t.Helper()
	start := time.Now()
	l.runTransfer(t.Context(), size)
	return time.Since(start)
}

func TestSmallTransfersOvertakeALargeOneWithinABound(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const largeSize, smallSize, smallCount = 64 * SliceSize, 2 * SliceSize, 40
		l := newLink(t.Context(), newLinkConfig(), smallCount, smallSize)
		l.measure(time.Second, nil)
		overtakenSize := sendAll(t, l, largeSize).Seconds()*l.getSpareRate() - largeSize
		require.Greater(t, overtakenSize, float64(largeSize))
		require.Less(t, overtakenSize, float64(2*largeSize*overtakingFactor))
	})
}

func TestEqualTransfersRunAFewAtATime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const transferCount, size = 100, 10 * SliceSize
		l, durations := newLink(t.Context(), newLinkConfig(), 0, 0), make(chan time.Duration)
		for range transferCount {
			go func() { durations <- sendAll(t, l, size) }()
		}
		first, last := <-durations, time.Duration(0)
		for range transferCount - 1 {
			last = <-durations
		}
		require.InEpsilon(t, transferCount*size, l.getSpareRate()*last.Seconds(), 0.05)
		require.Less(t, first, last/5)
	})
}

func TestPatchOfAFailoverDoesNotWait(t *testing.T) {
	runOnLink(t, "beside snapshots", newLinkConfig(), func(t *testing.T, l *link) {
		l.measure(time.Second, nil)
		for range 100 {
			require.Zero(t, sendAll(t, l, minSliceSize))
		}
	})
}

func TestCheckpointFillsTheLinkAndIsNotStarvedBySnapshots(t *testing.T) {
	for transferCount, minShare := range map[int]float64{0: 0.9, 400: 0.15} {
		synctest.Test(t, func(t *testing.T) {
			l, data := newLink(t.Context(), newLinkConfig(), transferCount, 100<<10), make([]byte, 32<<20)
			socket, start := &modelSocket{link: l, roundTrip: l.roundTrips[0]}, time.Now()
			_, err := l.scheduler.NewWriter(t.Context(), socketWriter{socket}, socket).Write(data)
			require.NoError(t, err)
			require.Greater(t, float64(len(data))/time.Since(start).Seconds(), minShare*l.getSpareRate())
		})
	}
}

func TestWriterToADeadPeerGetsTheErrorOfItsConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newLink(t.Context(), newLinkConfig(), 400, 100<<10)
		ctx, cancel := context.WithTimeout(t.Context(), 2*maxStallDuration)
		defer cancel()
		reader, connection := io.Pipe()
		go func() { _, _ = io.Copy(io.Discard, reader) }()
		time.AfterFunc(time.Second, func() { reader.CloseWithError(syscall.ETIMEDOUT) })
		socket := &modelSocket{link: l, isDead: true}
		_, err := l.scheduler.NewWriter(ctx, io.MultiWriter(connection, socketWriter{socket}), socket).Write(make([]byte, 1<<20))
		require.ErrorIs(t, err, syscall.ETIMEDOUT)
	})
}

func TestCanceledWriterLeavesTheQueue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, data := newLink(t.Context(), newLinkConfig(), 0, 0), bytes.Repeat([]byte("abc"), 1<<20)
		s := l.scheduler
		ctx, cancel := context.WithTimeout(t.Context(), 20*time.Millisecond)
		defer cancel()
		var destination bytes.Buffer
		socket := &modelSocket{link: l, isDead: true}
		count, err := s.NewWriter(ctx, io.MultiWriter(&destination, socketWriter{socket}), socket).Write(data)
		require.ErrorIs(t, err, context.DeadlineExceeded)
		require.Zero(t, s.GetStatistics().WaitingCount)
		require.Greater(t, s.GetProgress(), uint64(1))
		_, err = s.NewWriter(t.Context(), &destination, nil).Write(data[count:])
		require.NoError(t, err)
		require.Equal(t, data, destination.Bytes())
	})
}

func TestShortTransferReservesItsSizeOnlyInItsFirstTurn(t *testing.T) {
	runOnLink(t, "beside snapshots", newLinkConfig(), func(t *testing.T, l *link) {
		const size = minSliceSize + 1
		l.measure(time.Second, nil)
		transfer := l.scheduler.NewTransfer(&modelSocket{link: l, roundTrip: l.roundTrips[0]}, size, 1)
		require.NoError(t, transfer.WaitForTurn(t.Context()))
		require.Equal(t, size, transfer.GetSliceSize())
		transfer.EndTurn(0)
		// The content may have grown during the wait.
		require.NoError(t, transfer.WaitForTurn(t.Context()))
		require.Greater(t, transfer.GetSliceSize(), size)
		transfer.EndTurn(0)
	})
}

func TestSilentReceiversDelayNoOtherAndStillGetTheirTurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const deadCount, size = 2000, 2 * SliceSize
		l := newLink(t.Context(), newLinkConfig(), 0, 0)
		silenceStart := time.Now().Add(500 * time.Millisecond)
		var turnCount atomic.Int64
		for range deadCount {
			socket := &modelSocket{link: l, roundTrip: l.roundTrips[0], isDead: true}
			transfer := l.scheduler.NewTransfer(socket, size, 1)
			transfer.IsReceiverSilent = func(now time.Time) bool { return now.After(silenceStart) }
			go func() {
				if transfer.WaitForTurn(t.Context()) == nil {
					socket.write(transfer.GetSliceSize())
					transfer.EndTurn(transfer.GetSliceSize())
					turnCount.Add(1)
				}
			}()
		}
		synctest.Wait()
		require.Less(t, sendAll(t, l, size), time.Second)
		require.Zero(t, l.scheduler.GetStatistics().WaitingCount)
		time.Sleep(time.Minute)
		require.EqualValues(t, deadCount, turnCount.Load())
	})
}

// Behind an MTU black hole an agent still probes, so nothing marks it before its turn.
func TestReceiversBehindABlackHoleDelayNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const deadCount, size = 2000, 2 * SliceSize
		l := newLink(t.Context(), newLinkConfig(), 0, 0)
		for range deadCount {
			socket := &modelSocket{link: l, roundTrip: l.roundTrips[0], isDead: true}
			transfer := l.scheduler.NewTransfer(socket, size, 1)
			go func() {
				if transfer.WaitForTurn(t.Context()) == nil {
					socket.write(transfer.GetSliceSize())
					transfer.EndTurn(transfer.GetSliceSize())
				}
			}()
		}
		synctest.Wait()
		duration := sendAll(t, l, size)
		time.Sleep(time.Minute)
		require.Less(t, duration, 5*time.Second, "the healthy receiver was late")
	})
}
