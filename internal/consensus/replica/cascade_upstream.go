package replica

import (
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/nalora-cloud/holdfast/internal/consensus/cascade"
	"github.com/nalora-cloud/holdfast/internal/consensus/schema"
)

// subscriptionLifetime ends a subscription that is not renewed.
const subscriptionLifetime = leaderSilenceTimeout

// subscriber is an upstream's state for one non-voter that it replicates to.
type subscriber struct {
	peer *peer
	// request is the latest renewal, received at renewedAt.
	request   *schema.Subscription
	renewedAt time.Duration
	nextIndex uint64
	// inflights bounds what is sent and not yet durable at the subscriber.
	inflights  *tracker.Inflights
	nextSendAt time.Duration
	window     cascade.Window
	// Until it has the large entry at busyIndex, or until busyUntil, the subscriber is told to wait beyond its failure timeout.
	busyIndex uint64
	busyUntil time.Duration
}

// upstream serves a replica's log to its subscribers. It changes nothing that Raft reads.
type upstream struct {
	*Replica
	// checkpointReceiver is the subscriber that is being sent the checkpoint at sentCheckpointIndex.
	// There is one at a time, so that transfers do not fill the link.
	checkpointReceiver                        *peer
	checkpointReceiverID, sentCheckpointIndex uint64
	// refusesCheckpointsUntil follows a failed transfer, so that its subscriber tries another upstream.
	refusesCheckpointsUntil time.Duration
}

// canServeSubscribers requires a committed entry of the current term: only then is this
// log known to be a prefix of the leader's, and not one that has diverged from it.
func (r *upstream) canServeSubscribers() bool {
	return r.raft != nil && r.role == raft.StateFollower && r.leader != nil && r.committedTerm == r.term &&
		r.log.compactedIndex >= r.state.CompactedIndex
}

func (r *upstream) receiveSubscription(from *peer, request *schema.Subscription) {
	if request.Term == 0 || !from.isMember || from.isVoter {
		from.subscriber = nil
		return
	}
	s := from.subscriber
	if s == nil || s.request.Stream != request.Stream {
		s = &subscriber{peer: from, inflights: tracker.NewInflights(maxInflightMessages, maxInflightBytes)}
	}
	from.subscriber, s.request, s.renewedAt = s, request, r.now
	s.nextIndex = max(s.nextIndex, request.CommitIndex+1)
	s.inflights.FreeLE(request.DurableIndex)
	from.neededIndex = max(from.neededIndex, request.DurableIndex+1)

	needsCheckpoint := s.nextIndex <= r.log.compactedIndex
	isRefused := r.raft == nil || (needsCheckpoint && r.now < r.refusesCheckpointsUntil)
	if isRefused {
		from.subscriber = nil
	}
	isBusy := r.isBusyForSubscriber(s, needsCheckpoint)
	isWaiting := !isBusy && !r.self.isVoter && request.CommitIndex >= r.state.CommitIndex && r.downstream.GetLag(r.now, r.state.CommitIndex) > 0
	if isRefused || isBusy || isWaiting {
		status := &schema.SubscriptionStatus{IsRefused: isRefused, IsWaiting: isWaiting}
		r.sendControl(from, &schema.Control{Body: &schema.Control_SubscriptionStatus{SubscriptionStatus: status}})
	}
}

// isBusyForSubscriber reports whether s waits for something that another upstream would not deliver sooner.
func (r *upstream) isBusyForSubscriber(s *subscriber, needsCheckpoint bool) bool {
	if needsCheckpoint {
		return r.checkpointReceiver != nil || r.canServeSubscribers()
	}
	hasReceivedAll := s.request.CommitIndex+1 >= s.nextIndex
	awaitsOwnSync := hasReceivedAll && r.requiresLoad(s.nextIndex) && s.inflights.Count() > 0
	awaitsLargeEntry := r.now < s.busyUntil && s.request.CommitIndex < s.busyIndex
	// This member waits too. Only a voter's word is passed on, so that a transient cycle cannot sustain itself.
	awaitsUpstream := hasReceivedAll && s.nextIndex > r.state.CommitIndex && r.downstream.IsBusy(r.now) && r.getPeer(r.downstream.GetUpstream()).isVoter
	return awaitsOwnSync || awaitsLargeEntry || awaitsUpstream
}

// serveSubscribers sends what is due to each subscriber, and returns its next deadline.
func (r *upstream) serveSubscribers() time.Duration {
	wakeAt := never
	if !r.canServeSubscribers() {
		return wakeAt
	}
	for _, p := range r.peers {
		s := p.subscriber
		if s != nil && r.now-s.renewedAt > subscriptionLifetime {
			p.subscriber = nil
		} else if s != nil && r.now >= s.nextSendAt {
			r.serveSubscriber(s)
		}
		if s != nil && r.now < s.nextSendAt && s.nextIndex <= r.state.CommitIndex {
			wakeAt = min(wakeAt, s.nextSendAt)
		}
	}
	return wakeAt
}

func (r *upstream) serveSubscriber(s *subscriber) {
	switch {
	case s.request.Term != r.term || s.nextIndex > r.state.CommitIndex || s.inflights.Full() || s.peer == r.checkpointReceiver:
	case s.nextIndex <= r.log.compactedIndex:
		r.sendCascadedCheckpoint(s)
	case s.nextIndex > r.committedIndex || !r.requiresLoad(s.nextIndex):
		s.window = cascade.Window{}
		r.sendCascadedEntries(s, r.findRecentEntries(s.nextIndex), maxAppendBytes)
	case !s.peer.isLoading && s.inflights.Count() == 0:
		r.startLoad(s.peer, &Load{Low: s.nextIndex, MaxBytes: s.window.StartSlice(r.now, r.logBytes)})
	}
}

// findRecentEntries returns committed entries from index low on, from the cache and then from the writes in flight.
func (r *upstream) findRecentEntries(low uint64) (entries []*raftpb.Entry) {
	if low <= r.committedIndex {
		entries, _ = r.readEntries(low, r.committedIndex+1, maxAppendBytes) // The cache has them.
	}
	for low+uint64(len(entries)) > r.committedIndex {
		unsynced := r.findUnsyncedEntries(low + uint64(len(entries)))
		if len(unsynced) == 0 {
			break
		}
		entries = append(entries, unsynced...)
	}
	return entries
}

// sendLoadedEntries passes the result of load to its subscriber, if that still needs it.
func (r *upstream) sendLoadedEntries(load *Load) {
	if s := r.getPeer(load.Name).subscriber; s != nil && s.nextIndex == load.Low && s.request.Term == r.term && !s.inflights.Full() && r.canServeSubscribers() {
		r.sendCascadedEntries(s, load.Entries, load.MaxBytes)
		s.nextSendAt = r.now // The acknowledgements pace the loads.
	}
}

// sendCascadedEntries sends a prefix of entries, which are committed and start at s.nextIndex.
func (r *upstream) sendCascadedEntries(s *subscriber, entries []*raftpb.Entry, maxBytes uint64) {
	count, size := 0, 0
	for count < len(entries) && (count == 0 || uint64(size+len(entries[count].Data)) <= maxBytes) {
		size += len(entries[count].Data)
		count++
	}
	if count == 0 {
		return
	}
	// Every committed entry after committedIndex has the current term, as that one does.
	previousTerm := r.term
	if s.nextIndex <= r.committedIndex {
		previousTerm = r.log.getTerm(s.nextIndex - 1)
	}
	message := r.buildCascadedMessage(s, raftpb.MsgApp)
	message.Index, message.LogTerm, message.Commit = new(s.nextIndex-1), new(previousTerm), new(r.state.CommitIndex)
	message.Entries = entries[:count:count]
	r.transmit(s.peer, message)
	s.nextIndex += uint64(count)
	s.inflights.Add(s.nextIndex-1, uint64(size))
	// Aligned deadlines let one wake-up serve all subscribers.
	s.nextSendAt = (r.now + minLearnerAppendInterval).Truncate(minLearnerAppendInterval)
	if size >= largeMessageBytes {
		s.busyIndex, s.busyUntil = s.nextIndex-1, max(s.busyUntil, r.now)+r.getTransferTimeout(size)
	}
}

func (r *upstream) sendCascadedCheckpoint(s *subscriber) {
	if r.checkpointReceiver != nil || r.now < r.refusesCheckpointsUntil {
		return
	}
	message := r.buildCascadedMessage(s, raftpb.MsgSnap)
	message.Snapshot, _ = raftStorage{r.Replica}.Snapshot() // It always returns nil.
	r.checkpointReceiver, r.checkpointReceiverID, r.sentCheckpointIndex = s.peer, message.GetTo(), message.Snapshot.Metadata.GetIndex()
	r.sendCheckpoint(s.peer, message)
}

// finishCascadedCheckpoint handles the end of the transfer to checkpointReceiver.
func (r *upstream) finishCascadedCheckpoint(succeeded bool) {
	if s := r.checkpointReceiver.subscriber; s != nil && succeeded {
		s.nextIndex = max(s.nextIndex, r.sentCheckpointIndex+1)
	} else if !succeeded {
		r.refusesCheckpointsUntil = r.now + cascade.RefusalHoldDown
	}
	r.checkpointReceiver = nil
}

func (r *upstream) buildCascadedMessage(s *subscriber, messageType raftpb.MessageType) *raftpb.Message {
	return &raftpb.Message{
		Type: messageType.Enum(), From: new(r.leader.id), To: new(s.request.MemberId), Term: new(r.term), Context: schema.CascadedContext,
	}
}
