package session

import (
	"sync"
	"time"
)

// A batch lets the callers with priority in after half of its wait for the lock, within these
// bounds. With a fixed time, its share would shrink as theirs grows. See journal/region.md.
const minBatchDuration, maxBatchDuration = time.Millisecond, 4 * time.Millisecond

// priorityMutex lets the apply loop and the sender overtake the connections' goroutines, of which
// hundreds wait at once when a fleet returns. Each level admits one waiter to the next.
type priorityMutex struct {
	ordinary, held sync.Mutex

	queueMutex sync.Mutex
	// queue has the calls of Run that have not finished. A goroutine serves it while it is not empty.
	queue []queuedCall
}

type queuedCall struct {
	function func()
	done     chan struct{}
}

// Run calls function under the mutex, perhaps on another goroutine. Waiting calls share one acquisition,
// because passing the mutex to a sleeping goroutine takes far longer than most of them. See journal/handover.md.
func (m *priorityMutex) Run(function func()) {
	done := make(chan struct{})
	m.queueMutex.Lock()
	m.queue = append(m.queue, queuedCall{function, done})
	isFirst := len(m.queue) == 1
	m.queueMutex.Unlock()
	if isFirst {
		m.runBatch()
	}
	<-done
}

// LockForBatch is Lock, and returns the time until which the caller may go on with a batch of short operations.
func (m *priorityMutex) LockForBatch() (deadline time.Time) {
	start := time.Now()
	m.Lock()
	now := time.Now()
	return now.Add(min(max(now.Sub(start)/2, minBatchDuration), maxBatchDuration))
}

func (m *priorityMutex) runBatch() {
	deadline := m.LockForBatch()
	m.queueMutex.Lock()
	calls := m.queue
	m.queueMutex.Unlock()
	count := 0
	for ; count == 0 || count < len(calls) && time.Now().Before(deadline); count++ {
		calls[count].function()
	}
	m.Unlock()
	m.queueMutex.Lock()
	m.queue = m.queue[count:]
	if len(m.queue) > 0 {
		go m.runBatch()
	}
	m.queueMutex.Unlock()
	for _, call := range calls[:count] {
		close(call.done)
	}
	clear(calls[:count])
}

// Lock waits behind all other callers. Under load it admits only about 50 a second, so what each agent or API call does must use Run.
func (m *priorityMutex) Lock() {
	m.ordinary.Lock()
	defer m.ordinary.Unlock()
	m.LockWithPriority()
}

// LockWithPriority competes with at most one caller of Lock. It takes a free mutex even if others wait, and sync.Mutex
// bounds that by about a millisecond. A strict order would leave the mutex unused during each wake-up. See journal/lock-convoy.md.
func (m *priorityMutex) LockWithPriority() { m.held.Lock() }

func (m *priorityMutex) Unlock() { m.held.Unlock() }
