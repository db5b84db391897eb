package session

import (
	"sync"
	"time"
)

// maxBatchDuration is the time after which runBatch lets the callers with priority in.
const maxBatchDuration = time.Millisecond

// priorityMutex lets the apply loop and the sender overtake the connections' goroutines, of which
// hundreds wait at once when a fleet returns. Each level admits one waiter to the next.
type priorityMutex struct {
	ordinary, turn, held sync.Mutex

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

func (m *priorityMutex) runBatch() {
	m.Lock()
	m.queueMutex.Lock()
	calls := m.queue
	m.queueMutex.Unlock()
	count := 0
	for start := time.Now(); count == 0 || count < len(calls) && time.Since(start) < maxBatchDuration; count++ {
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

// Lock waits behind all other callers.
func (m *priorityMutex) Lock() {
	m.ordinary.Lock()
	defer m.ordinary.Unlock()
	m.LockWithPriority()
}

// LockWithPriority competes with at most one caller of Lock. It follows the caller that is next: sync.Mutex
// alone promises no order, so a holder that releases and acquires it again could starve the others.
func (m *priorityMutex) LockWithPriority() {
	m.turn.Lock()
	defer m.turn.Unlock()
	m.held.Lock()
}

func (m *priorityMutex) Unlock() { m.held.Unlock() }
