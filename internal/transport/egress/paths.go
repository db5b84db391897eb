package egress

import (
	"math"
	"net/netip"
	"slices"
	"sync"
	"time"
)

const (
	// Losses are the controller's own if more than a quarter of the paths have them, or more than maxLocalPathCount, and at least two.
	sharedPathDivisor = 4
	maxLocalPathCount = 32
	// Even then, a path's losses are its own beyond outlierFactor times the others' per session, plus outlierLossCount.
	outlierFactor    = 4
	outlierLossCount = 4
	// lossTimeConstant is that of the exponential decay of the counts of losses.
	lossTimeConstant = time.Second
	// A path's own losses space its sessions' packets by intervalPerLoss for each loss per session and second. An
	// interval below minPathInterval, as from 1% of random loss at 100 packets a second, is dropped.
	intervalPerLoss = 2 * time.Millisecond
	minPathInterval = 3 * time.Millisecond
	maxPathInterval = MaxQueueTime / 2
	// expiryInterval is the least time between two searches for paths whose last loss has expired.
	expiryInterval = 100 * time.Millisecond
)

// PathTable attributes each loss either to the path to one host, or to the controller's link, which all
// paths share. It reads no clock. The zero value is ready for use. See journal/loss-per-path.md.
type PathTable struct {
	mutex        sync.Mutex
	paths        map[netip.Addr]*Path
	sessionCount int
	losses       decayingCount
	// lossyPaths has those with a loss within lossyDuration, as of lastExpiry.
	lossyPaths []*Path
	lastExpiry time.Time
}

// Path is the way to one IP address. PathTable.mutex guards it.
type Path struct {
	address      netip.Addr
	sessionCount int
	// ownLosses omits the losses that were attributed to the link.
	losses, ownLosses decayingCount
	// lastLoss is zero unless the path is in lossyPaths.
	lastLoss time.Time
}

// PathState is how a path's sessions are served.
type PathState struct {
	// IsLossy means that the path has lost a packet recently.
	IsLossy bool
	// Interval is the least time between two deltas of a session.
	Interval time.Duration
}

type decayingCount struct {
	count     float64
	updatedAt time.Time
}

// add returns the count at now.
func (d *decayingCount) add(now time.Time, count int) float64 {
	if elapsed := now.Sub(d.updatedAt); elapsed > 0 {
		d.count, d.updatedAt = d.count*math.Exp(-elapsed.Seconds()/lossTimeConstant.Seconds()), now
	}
	d.count += float64(count)
	return d.count
}

// AddSession returns the path of a new session. The caller passes it to RemoveSession once.
func (t *PathTable) AddSession(address netip.Addr) *Path {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.paths == nil {
		t.paths = map[netip.Addr]*Path{}
	}
	path := t.paths[address]
	if path == nil {
		path = &Path{address: address}
		t.paths[address] = path
	}
	path.sessionCount++
	t.sessionCount++
	return path
}

// RemoveSession forgets path with its last session.
func (t *PathTable) RemoveSession(path *Path) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	path.sessionCount--
	t.sessionCount--
	if path.sessionCount == 0 {
		delete(t.paths, path.address)
	}
}

// AddFeedback records lostCount losses on path, which may be 0. It returns those that count for the link, and the path's state.
func (t *PathTable) AddFeedback(now time.Time, path *Path, lostCount int) (sharedLostCount int, state PathState) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if path.sessionCount == 0 || lostCount == 0 && path.lastLoss.IsZero() {
		return 0, state
	}
	if lostCount > 0 {
		if path.lastLoss.IsZero() {
			t.lossyPaths = append(t.lossyPaths, path)
		}
		path.lastLoss = now
		t.expirePaths(now)
		if t.isShared(path, path.losses.add(now, lostCount), t.losses.add(now, lostCount)) {
			sharedLostCount = lostCount
		}
	}
	state.IsLossy = now.Sub(path.lastLoss) < lossyDuration
	lossesPerSession := path.ownLosses.add(now, lostCount-sharedLostCount) / float64(path.sessionCount)
	if interval := lossesPerSession * float64(intervalPerLoss); interval >= float64(minPathInterval) {
		state.Interval = time.Duration(min(interval, float64(maxPathInterval)))
	}
	return sharedLostCount, state
}

func (t *PathTable) expirePaths(now time.Time) {
	if now.Sub(t.lastExpiry) < expiryInterval {
		return
	}
	t.lastExpiry, t.lossyPaths = now, slices.DeleteFunc(t.lossyPaths, func(path *Path) bool {
		if path.sessionCount == 0 || now.Sub(path.lastLoss) >= lossyDuration {
			path.lastLoss = time.Time{}
		}
		return path.lastLoss.IsZero()
	})
}

// isShared takes the recent losses of path, and those of all paths.
func (t *PathTable) isShared(path *Path, pathLosses, allLosses float64) bool {
	if len(t.paths) == 1 {
		return true
	}
	fairLosses := (allLosses - pathLosses) / float64(t.sessionCount-path.sessionCount) * float64(path.sessionCount)
	return len(t.lossyPaths) > max(1, min(len(t.paths)/sharedPathDivisor, maxLocalPathCount)) && pathLosses <= outlierFactor*fairLosses+outlierLossCount
}
