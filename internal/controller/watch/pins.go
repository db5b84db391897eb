package watch

import (
	"slices"
	"sync"
	"time"

	"github.com/nalora-cloud/holdfast/internal/intent"
)

const (
	// maxPinCount bounds the memory: a pin retains the pages of the intent that have been written since its version.
	maxPinCount = 4
	// maxCatchUpPinCount leaves each of those listings a second snapshot for the difference that its watch starts with.
	maxCatchUpPinCount = 2 * maxPinCount
	// pinTimeout releases a pin that nobody has used.
	pinTimeout = 2 * time.Minute
	// After evictionDelay without a page, the pin of an unfinished listing may be given to another one.
	evictionDelay = 10 * time.Second
)

// Pins keeps the snapshots of the listings in progress, so that their later pages and the
// watch that follows do not depend on the Feed's history. It is safe for concurrent use. See journal/paged-list.md.
type Pins struct {
	mutex sync.Mutex
	pins  []*Pin
}

// Pin is a snapshot that stays valid until each of its users has called Release.
type Pin struct {
	Snapshot *intent.Snapshot

	owner           *Pins
	releaseSnapshot func()
	// Pins.mutex guards the remaining fields. userCount includes Pins while it has the pin.
	userCount int
	usedAt    time.Time
	// isFinished says that its last user will need no further page.
	isFinished bool
	expiry     *time.Timer
}

// NewPin returns a pin with one user. It takes the results of intent.State.ShareSnapshot.
func (p *Pins) NewPin(snapshot *intent.Snapshot, release func()) *Pin {
	snapshot.DropRequests()
	return &Pin{Snapshot: snapshot, owner: p, releaseSnapshot: release, userCount: 1}
}

// Find adds a user to the pin of version, or returns nil.
func (p *Pins) Find(version uint64) *Pin {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	index := p.findIndex(version)
	if index < 0 {
		return nil
	}
	p.pins[index].userCount++
	return p.pins[index]
}

func (p *Pins) findIndex(version uint64) int {
	return slices.IndexFunc(p.pins, func(pin *Pin) bool { return pin.Snapshot.GetVersion() == version })
}

// Keep lets Find return the version of pin, unless all maxPinCount pins are in use. It reports whether it does.
func (pin *Pin) Keep() bool { return pin.keepWithin(maxPinCount) }

func (pin *Pin) keepWithin(limit int) bool {
	p := pin.owner
	var evicted []*Pin
	defer func() { // It follows the unlock.
		for _, released := range evicted {
			released.Release(true)
		}
	}()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if index := p.findIndex(pin.Snapshot.GetVersion()); index >= 0 {
		p.pins[index].recordUse(false)
		return true
	}
	if excess := len(p.pins) + 1 - limit; excess > 0 {
		idle := slices.DeleteFunc(slices.Clone(p.pins), func(candidate *Pin) bool {
			return candidate.userCount > 1 || !candidate.isFinished && time.Since(candidate.usedAt) < evictionDelay
		})
		if len(idle) < excess {
			return false
		}
		slices.SortFunc(idle, func(a, b *Pin) int { return a.usedAt.Compare(b.usedAt) })
		evicted = idle[:excess]
		for _, candidate := range evicted {
			p.remove(candidate)
		}
	}
	pin.userCount++
	pin.usedAt, pin.expiry, p.pins = time.Now(), time.AfterFunc(pinTimeout, pin.expire), append(p.pins, pin)
	return true
}

// remove reports whether p had pin, which the caller must then release for it.
func (p *Pins) remove(pin *Pin) bool {
	index := slices.Index(p.pins, pin)
	if index >= 0 {
		pin.expiry.Stop()
		p.pins, pin.expiry = slices.Delete(p.pins, index, index+1), nil
	}
	return index >= 0
}

// expire leaves a pin with a user to the timer that its Release starts.
func (pin *Pin) expire() {
	pin.owner.mutex.Lock()
	isRemoved := pin.userCount == 1 && pin.owner.remove(pin)
	pin.owner.mutex.Unlock()
	if isRemoved {
		pin.Release(true)
	}
}

func (pin *Pin) recordUse(isFinished bool) {
	pin.usedAt, pin.isFinished = time.Now(), isFinished
	if pin.expiry != nil {
		pin.expiry.Reset(pinTimeout)
	}
}

// Release ends one use. isFinished says that the user needs no further page. pin may be nil.
func (pin *Pin) Release(isFinished bool) {
	if pin == nil {
		return
	}
	pin.owner.mutex.Lock()
	pin.recordUse(isFinished)
	pin.userCount--
	isUnused := pin.userCount == 0
	pin.owner.mutex.Unlock()
	if isUnused {
		pin.releaseSnapshot()
	}
}

// Clear forgets all pins, because their versions may belong to another history.
func (p *Pins) Clear() {
	p.mutex.Lock()
	cleared := slices.Clone(p.pins)
	for _, pin := range cleared {
		p.remove(pin)
	}
	p.mutex.Unlock()
	for _, pin := range cleared {
		pin.Release(true)
	}
}
