package cascade

import (
	"log/slog"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/nalora-cloud/holdfast/internal/consensus/schema"
)

const (
	// CatchUpTimeout replaces the failure timeout while the upstream reduces a backlog or reports a transfer.
	CatchUpTimeout = 250 * time.Millisecond
	// RefusalHoldDown is how long a non-voter avoids an upstream that refuses it.
	RefusalHoldDown = time.Second
	// After a timeout, a non-voter prefers the leader for retryInterval, and avoids that upstream for timeoutHoldDown.
	// It also avoids a member without a connection for retryInterval.
	retryInterval   = 250 * time.Millisecond
	timeoutHoldDown = 5 * time.Second
	// An upstream is also late if a backlog has grown over trendInterval, whatever it delivers or reports.
	trendInterval = time.Second
	// A non-voter that had no leader for reconnectTimeout avoids the leader for as long, while it connects to
	// the others. A returning site would otherwise catch up from the leader wherever that connects first.
	reconnectTimeout = 1200 * time.Millisecond

	never = time.Duration(math.MaxInt64)
)

// State is what a Downstream needs to know about its replica.
type State struct {
	Now time.Duration
	// Leader is empty if none is known.
	Leader                    string
	Term, MemberID            uint64
	CommitIndex, DurableIndex uint64
	// IsEnabled is false for a member that the leader must replicate to.
	IsEnabled bool
	// An upstream is late after Timeout, but not before EarliestTimeoutAt.
	Timeout, EarliestTimeoutAt time.Duration
}

// Downstream is a member's side of its subscription.
type Downstream struct {
	Logger *slog.Logger
	// Send returns false if there is no connection to the member called name.
	Send func(name string, subscription *schema.Subscription) bool
	// Stream identifies the current stream. It starts at a random value in each process.
	Stream uint64

	// upstream is empty until one is assigned. If it is the leader, Raft replicates.
	upstream string
	// subscribedTo and subscribedTerm are those of the last renewal.
	subscribedTo   string
	subscribedTerm uint64
	hasStreamGap   bool
	// The upstream waits for a renewal that shows awaitedIndex as durable.
	awaitedIndex uint64

	// confirmedIndex is the highest commit index that a leader has confirmed.
	// expectedIndex was confirmed at expectedAt, and is replaced once it is committed here.
	confirmedIndex, expectedIndex uint64
	expectedAt                    time.Duration
	// confirmedTerm is the last term whose leader has confirmed a read.
	confirmedTerm uint64
	// progressAt is the start of the subscription, or the last delivery of entries less than CatchUpTimeout late.
	progressAt time.Duration
	// upstreamWaitedAt is the last time that the upstream lacked the next entries itself.
	upstreamWaitedAt time.Duration
	// minBacklog is the least number of missing entries since expectedIndex was sampled.
	minBacklog uint64
	// trendBacklog was sampled at trendAt. It is 0 if the replica was not behind then.
	trendBacklog     uint64
	trendAt          time.Duration
	isBacklogGrowing bool
	// catchUpUntil extends the timeout. Until busyUntil, the upstream is also kept against an assignment.
	catchUpUntil, busyUntil time.Duration

	avoidedUntil   map[string]time.Duration
	timeoutCount   uint32
	fallbackEndsAt time.Duration
	// disconnectionCount is the number of upstreams in a row to which there was no connection.
	disconnectionCount uint32
	// leaderSeenAt is 0 until there has been a leader.
	leaderSeenAt time.Duration
	needsReport  bool
}

// GetUpstream returns the member that this one subscribes to, or "".
func (d *Downstream) GetUpstream() string { return d.subscribedTo }

// GetLag returns for how long the replica has lacked an entry that a leader confirmed as committed.
func (d *Downstream) GetLag(now time.Duration, commitIndex uint64) time.Duration {
	if commitIndex >= d.expectedIndex {
		return 0
	}
	return now - d.expectedAt
}

// IsBusy reports whether the upstream has announced a checkpoint or a large entry.
func (d *Downstream) IsBusy(now time.Duration) bool { return now < d.busyUntil }

// ConfirmIndex records a commit index that the leader has confirmed.
func (d *Downstream) ConfirmIndex(index uint64) { d.confirmedIndex = max(d.confirmedIndex, index) }

// ConfirmTerm records that the leader of term has confirmed a read, and so has committed an entry of term.
// No member can serve before that, and timeouts would only make this one avoid them all.
func (d *Downstream) ConfirmTerm(now time.Duration, term uint64) {
	if term != d.confirmedTerm {
		d.confirmedTerm, d.progressAt = term, now
	}
}

// Assign sets the upstream. It is ignored during a transfer, which a move would repeat; the leader sends it again.
func (d *Downstream) Assign(now time.Duration, upstream string) {
	if !d.IsBusy(now) {
		d.upstream = upstream
	}
}

// FillRequest adds the input of Plan to a read request.
func (d *Downstream) FillRequest(s State, request *schema.ReadRequest) {
	request.CommitIndex, request.ConfirmedIndex = s.CommitIndex, d.confirmedIndex
	if !s.IsEnabled {
		return
	}
	maps.DeleteFunc(d.avoidedUntil, func(_ string, until time.Duration) bool { return s.Now >= until })
	request.HasUpstream = d.upstream != s.Leader
	request.Downstream = &schema.DownstreamStatus{Upstream: d.upstream, AvoidedUpstreams: slices.Sorted(maps.Keys(d.avoidedUntil))}
	if s.Now < d.fallbackEndsAt {
		request.Downstream.TimeoutCount = max(1, d.timeoutCount)
	}
}

// Advance runs the timeout and renews the subscription. It returns its next
// deadline, and whether the leader needs a read request at once.
func (d *Downstream) Advance(s State, isTick bool) (deadline time.Duration, needsReport bool) {
	if s.CommitIndex >= d.expectedIndex {
		d.expectedIndex, d.expectedAt, d.minBacklog = d.confirmedIndex, s.Now, math.MaxUint64
	}
	if !s.IsEnabled && d.upstream != "" {
		d.upstream, d.needsReport = "", true
	}
	if s.Leader != "" {
		if s.IsEnabled && (d.leaderSeenAt == 0 || s.Now-d.leaderSeenAt > reconnectTimeout) {
			d.avoid(s.Leader, s.Now+reconnectTimeout)
		}
		d.leaderSeenAt = s.Now
	}
	d.followAssignment(s)
	// A late upstream is kept until the leader has assigned another. It may only have lost a message.
	isLate := s.Now >= d.getDeadline(s) || d.isBacklogGrowing
	d.isBacklogGrowing = false
	if isLate {
		d.Logger.Warn("upstream is late", "upstream", d.upstream, "commit_index", s.CommitIndex, "expected_index", d.expectedIndex)
		// The fault may lie further up. Avoiding a whole subtree for it would leave few upstreams.
		if d.upstreamWaitedAt <= max(d.expectedAt, d.progressAt) || d.GetLag(s.Now, s.CommitIndex) > CatchUpTimeout {
			d.avoid(d.upstream, s.Now+timeoutHoldDown)
		}
		d.timeoutCount, d.needsReport = d.timeoutCount+1, true
		d.fallbackEndsAt, d.catchUpUntil = s.Now+retryInterval, s.Now+CatchUpTimeout
	}
	if restarts := isLate || (isTick && d.hasStreamGap); restarts || isTick || (d.awaitedIndex > 0 && s.DurableIndex >= d.awaitedIndex) {
		d.renewSubscription(s, restarts)
	}
	needsReport, d.needsReport = d.needsReport, false
	return d.getDeadline(s), needsReport
}

// followAssignment moves the subscription when the upstream or the leader has changed.
func (d *Downstream) followAssignment(s State) {
	target := d.upstream
	if s.Leader == "" || target == s.Leader {
		target = ""
	}
	if target == d.subscribedTo && (target == "" || s.Term == d.subscribedTerm) {
		return
	}
	if d.subscribedTo != "" && d.subscribedTo != target {
		d.Send(d.subscribedTo, &schema.Subscription{})
	}
	d.subscribedTo, d.subscribedTerm = target, s.Term
	d.progressAt, d.catchUpUntil, d.busyUntil, d.minBacklog = s.Now, 0, 0, math.MaxUint64
	d.trendBacklog, d.trendAt, d.isBacklogGrowing = 0, s.Now, false
	d.renewSubscription(s, true)
}

func (d *Downstream) renewSubscription(s State, restartsStream bool) {
	if restartsStream {
		d.Stream++
		d.hasStreamGap, d.awaitedIndex = false, 0
	} else if s.DurableIndex >= d.awaitedIndex {
		d.awaitedIndex = 0
	}
	subscription := &schema.Subscription{Term: s.Term, MemberId: s.MemberID, Stream: d.Stream, CommitIndex: s.CommitIndex, DurableIndex: s.DurableIndex}
	if d.subscribedTo != "" && !d.Send(d.subscribedTo, subscription) {
		d.ReportDisconnected(s.Now, d.subscribedTo)
	}
}

// getDeadline returns when the upstream must have delivered expectedIndex.
func (d *Downstream) getDeadline(s State) time.Duration {
	if d.subscribedTo == "" || s.CommitIndex >= d.expectedIndex || s.Term != d.confirmedTerm {
		return never
	}
	return max(max(d.expectedAt, d.progressAt)+s.Timeout, d.catchUpUntil, d.busyUntil, s.EarliestTimeoutAt)
}

func (d *Downstream) avoid(name string, until time.Duration) {
	if d.avoidedUntil == nil {
		d.avoidedUntil = map[string]time.Duration{}
	}
	d.avoidedUntil[name], d.busyUntil, d.needsReport = max(d.avoidedUntil[name], until), 0, true
}

// ReportDisconnected reports that there is no connection to the member called name.
func (d *Downstream) ReportDisconnected(now time.Duration, name string) {
	if name == d.subscribedTo {
		d.avoid(name, now+retryInterval)
		d.upstream = ""
		if d.disconnectionCount++; d.disconnectionCount >= FanOut {
			d.timeoutCount, d.fallbackEndsAt = max(d.timeoutCount, d.disconnectionCount), now+retryInterval
		}
	}
}

// ReceiveStatus handles the answer of the member called name to a renewal.
func (d *Downstream) ReceiveStatus(now time.Duration, name string, status *schema.SubscriptionStatus) {
	switch {
	case name != d.subscribedTo:
	case status.IsRefused:
		d.avoid(name, now+RefusalHoldDown)
		d.upstream = ""
	case status.IsWaiting:
		d.upstreamWaitedAt = now
	default:
		d.busyUntil, d.minBacklog = now+CatchUpTimeout, math.MaxUint64
	}
}

// ReportGap reports entries from the member called name that do not follow the commit index.
func (d *Downstream) ReportGap(name string) {
	d.hasStreamGap = d.hasStreamGap || name == d.subscribedTo
}

// ReportDelivery reports that the member called name has raised the commit index. hasMore is set if its own is higher.
func (d *Downstream) ReportDelivery(now time.Duration, name string, commitIndex uint64, hasMore bool) {
	if name != d.subscribedTo {
		return
	}
	if hasMore {
		d.awaitedIndex = commitIndex
	}
	d.timeoutCount, d.disconnectionCount = 0, 0
	// A queue on the upstream's link is no reason to add to another's. But one whose link
	// is slower than the log grows falls behind without reducing the backlog, and times out.
	backlog, isRecent := d.confirmedIndex-min(d.confirmedIndex, commitIndex), d.GetLag(now, commitIndex) < CatchUpTimeout
	if (hasMore || !isRecent) && backlog < d.minBacklog {
		d.catchUpUntil, d.minBacklog = now+CatchUpTimeout, backlog
	} else if isRecent {
		d.progressAt = now
	}
	switch {
	case backlog == 0:
		d.trendBacklog = 0
	case !isRecent && now-d.trendAt >= trendInterval:
		d.isBacklogGrowing = d.trendBacklog > 0 && backlog > d.trendBacklog
		d.trendBacklog, d.trendAt = backlog, now
	}
}
