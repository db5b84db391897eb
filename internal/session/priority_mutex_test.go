package session

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPriorityCallerPassesTheQueueAndStarvesNoWaiter(t *testing.T) {
	const waiterCount, roundCount = 200, 50
	var mutex priorityMutex
	var waiters sync.WaitGroup
	acquisitionCount, isStopped := 0, false
	for range waiterCount {
		waiters.Go(func() {
			for isDone := false; !isDone; {
				mutex.Lock()
				time.Sleep(100 * time.Microsecond)
				acquisitionCount, isDone = acquisitionCount+1, isStopped
				mutex.Unlock()
			}
		})
	}
	time.Sleep(10 * time.Millisecond)
	mutex.LockWithPriority()
	firstCount := acquisitionCount
	for range roundCount {
		time.Sleep(2 * time.Millisecond)
		mutex.Unlock()
		mutex.LockWithPriority()
	}
	passedCount := acquisitionCount - firstCount
	isStopped = true
	mutex.Unlock()
	waiters.Wait()
	// A sync.Mutex lets up to waiterCount pass in each round.
	require.Less(t, passedCount, roundCount*waiterCount/10)
	require.Positive(t, passedCount)
}
