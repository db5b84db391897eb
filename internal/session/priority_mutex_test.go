package session

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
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

func TestRunExcludesOtherHoldersAndReturnsAfterItsFunction(t *testing.T) {
	const callerCount, callCount = 50, 200
	var mutex priorityMutex
	var callers sync.WaitGroup
	totalCount := 0
	for range callerCount {
		callers.Go(func() {
			ownCount := 0
			for index := range callCount {
				mutex.Run(func() { totalCount, ownCount = totalCount+1, ownCount+1 })
				assert.Equal(t, index+1, ownCount)
				mutex.LockWithPriority()
				totalCount++
				mutex.Unlock()
			}
		})
	}
	callers.Wait()
	require.Equal(t, 2*callerCount*callCount, totalCount)
}

func TestLongBatchLetsAPriorityCallerIn(t *testing.T) {
	const callerCount = 200
	var mutex priorityMutex
	var callers sync.WaitGroup
	finishedCount := 0
	mutex.LockWithPriority()
	for range callerCount {
		callers.Go(func() { mutex.Run(func() { time.Sleep(maxBatchDuration); finishedCount++ }) })
	}
	require.Eventually(t, func() bool {
		mutex.queueMutex.Lock()
		defer mutex.queueMutex.Unlock()
		return len(mutex.queue) == callerCount
	}, time.Minute, time.Millisecond)
	for finishedCount == 0 {
		mutex.Unlock()
		mutex.LockWithPriority()
	}
	assert.Less(t, finishedCount, callerCount)
	mutex.Unlock()
	callers.Wait()
}
