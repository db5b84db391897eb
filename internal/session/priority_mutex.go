package session

import "sync"

// priorityMutex lets the apply loop and the sender overtake the connections' goroutines, of which
// hundreds wait at once when a fleet returns. Each level admits one waiter to the next.
type priorityMutex struct {
	ordinary, turn, held sync.Mutex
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
