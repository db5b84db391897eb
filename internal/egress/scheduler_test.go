package egress

import (
	"bytes"
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// sendAll takes the turns for size bytes.
func sendAll(t *testing.T, transfer *Transfer, size int) {
	t.Helper()
	for ; size > 0; size -= SliceSize {
		if err := transfer.WaitForTurn(t.Context()); err != nil {
			t.Error(err)
			return
		}
		transfer.EndTurn(min(size, SliceSize))
	}
}

func TestSmallTransfersOvertakeALargeOneWithinABound(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const largeSize, smallSize = 8 * SliceSize, 2 * SliceSize
		s := NewScheduler()
		s.Charge(time.Now(), ClassBulk, SliceSize*10, 0)
		large, finished := s.NewTransfer(largeSize, 1), make(chan struct{})
		var group sync.WaitGroup
		for range 2 {
			group.Go(func() {
				for {
					select {
					case <-finished:
						return
					default:
						sendAll(t, s.NewTransfer(smallSize, 1), smallSize)
					}
				}
			})
		}
		sendAll(t, large, largeSize)
		overtakenSize := int(s.sentBytes.Load()) - largeSize
		close(finished)
		group.Wait()
		require.Greater(t, overtakenSize, largeSize)
		require.LessOrEqual(t, overtakenSize, largeSize*overtakingFactor)
	})
}

func TestEqualTransfersRunOneAfterTheOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const transferCount, size = 10, 40 * SliceSize
		s, start := NewScheduler(), time.Now()
		durations := make(chan time.Duration)
		for index := range transferCount {
			transfer := s.NewTransfer(size+index, 1)
			go func() {
				sendAll(t, transfer, size)
				durations <- time.Since(start)
			}()
		}
		first, last := <-durations, time.Duration(0)
		for range transferCount - 1 {
			last = <-durations
		}
		require.InEpsilon(t, transferCount*(size+packetCost*CountPackets(size)), s.GetRate(ClassBulk)*last.Seconds(), 0.05)
		require.Less(t, first, last/5)
	})
}

func TestCanceledWriterLeavesTheQueue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, data := NewScheduler(), bytes.Repeat([]byte("abc"), 1<<20)
		ctx, cancel := context.WithTimeout(t.Context(), 20*time.Millisecond)
		defer cancel()
		var destination bytes.Buffer
		count, err := s.NewWriter(ctx, &destination, nil).Write(data)
		require.ErrorIs(t, err, context.DeadlineExceeded)
		require.Zero(t, s.GetWaitingCount())
		require.Greater(t, s.GetProgress(), uint64(1))
		_, err = s.NewWriter(t.Context(), &destination, nil).Write(data[count:])
		require.NoError(t, err)
		require.Equal(t, data, destination.Bytes())
	})
}
