package replica

import (
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/nalora-cloud/holdfast/internal/consensus/schema"
)

const (
	// subscriptionLifetime ends a subscription that is not renewed.
	subscriptionLifetime = leaderSilenceTimeout
	// maxUpstreamLag is how long a follower may lack a confirmed entry before it refuses subscriptions.
	maxUpstreamLag = 2 * tickInterval
	// Entries that have left the cache are paced, so that the link has room for the current ones and for this
	// voter's acknowledgements: 33 MB/s per subscriber, twice what a state machine applies, and 100 MB/s in all.
	loadTimePerByte       = 30 * time.Nanosecond
	sharedLoadTimePerByte = 10 * time.Nanosecond
	// transferTimePerByte, which is 10 MB/s, is the time that a subscriber allows for a large entry.
	transferTimePerByte = 100 * time.Nanosecond
)

// subscriber is a follower's state for one non-voter that it replicates to.
type subscriber struct {
	peer *peer
	// request is the latest renewal, received at renewedAt.
	request   *schema.Subscription
	renewedAt time.Duration
	nextIndex uint64
	// inflights bounds what is sent and not yet durable at the subscriber.
	inflights  *tracker.Inflights
	nextSendAt time.Duration
	// Until busyUntil the subscriber is told to wait beyond its failure timeout.
	busyUntil time.Duration
}

// upstreamState is a follower's side of cascading replication.
type upstreamState struct {
	// checkpointReceiver is the subscriber that is being sent the checkpoint at sentCheckpointIndex.
	// There is one at a time, so that transfers do not fill the link.
	checkpointReceiver                        *peer
	checkpointReceiverID, sentCheckpointIndex uint64
	// refusesCheckpointsUntil follows a failed transfer, so that its subscriber tries another upstream.
	refusesCheckpointsUntil time.Duration
}

// canServeSubscribers requires a committed entry of the current term: only then is this
// log known to be a prefix of the leader's, and not one that has diverged from it.
func (r *Replica) canServeSubscribers() bool {
	return r.raft != nil && r.role == raft.StateFollower && r.leader != nil && r.committedTerm == r.term &&
		r.log.compactedIndex >= r.state.CompactedIndex
}

func (r *Replica) receiveSubscription(from *peer, request *schema.Subscription) {
	if request.Term == 0 || !from.isMember || from.isVoter {
		from.subscriber = nil
		return
	}
	s := from.subscriber
	if s == nil || s.request.Stream != request.Stream {
		s = &subscriber{peer: from, inflights: tracker.NewInflights(maxInflightMessages, maxInflightBytes)}
		if request.CommitIndex+1 < r.log.getFirstCachedIndex() {
			s.busyUntil = r.now + tickInterval // The first Load may wait for others.
		}
	}
	from.subscriber, s.request, s.renewedAt = s, request, r.now
	s.nextIndex = max(s.nextIndex, request.CommitIndex+1)
	s.inflights.FreeLE(request.DurableIndex)

	needsCheckpoint := s.nextIndex <= r.log.compactedIndex
	isBehind := r.getReplicationLag() > maxUpstreamLag
	isRefused := r.raft == nil || isBehind || (needsCheckpoint && r.now < r.refusesCheckpointsUntil)
	if isRefused {
		from.subscriber = nil
	}
	if isRefused || r.now < s.busyUntil || (needsCheckpoint && (r.checkpointReceiver != nil || r.canServeSubscribers())) {
		r.sendControl(from, &schema.Control{Body: &schema.Control_SubscriptionStatus{SubscriptionStatus: &schema.SubscriptionStatus{IsRefused: isRefused}}})
	}
}

// serveSubscribers sends what is due to each subscriber, and returns its next deadline.
func (r *Replica) serveSubscribers() time.Duration {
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

func (r *Replica) serveSubscriber(s *subscriber) {
	switch {
	case s.request.Term != r.term || s.nextIndex > r.state.CommitIndex || s.inflights.Full() || s.peer == r.checkpointReceiver:
	case s.nextIndex <= r.log.compactedIndex:
		r.sendCascadedCheckpoint(s)
	case s.nextIndex > r.committedIndex:
		r.sendCascadedEntries(s, r.findUnsyncedEntries(s.nextIndex))
	case s.nextIndex >= r.log.getFirstCachedIndex():
		entries, _ := r.readEntries(s.nextIndex, r.committedIndex+1, maxAppendBytes) // The cache has them.
		if s.nextIndex+uint64(len(entries)) > r.committedIndex {
			entries = append(entries, r.findUnsyncedEntries(r.committedIndex+1)...)
		}
		r.sendCascadedEntries(s, entries)
	case !s.peer.isLoading:
		s.peer.isLoading = true
		r.Host.Load(&Load{Low: s.nextIndex, High: r.committedIndex + 1, MaxBytes: maxAppendBytes, peer: s.peer})
	}
}

// sendLoadedEntries passes the result of load to its subscriber, if that still needs it.
func (r *Replica) sendLoadedEntries(load *Load) {
	if s := load.peer.subscriber; s != nil && s.nextIndex == load.Low && s.request.Term == r.term && !s.inflights.Full() && r.canServeSubscribers() {
		timePerByte := max(loadTimePerByte, time.Duration(r.countLoadingSubscribers())*sharedLoadTimePerByte)
		size := r.sendCascadedEntries(s, load.Entries)
		s.nextSendAt = r.now + time.Duration(min(size, maxAppendBytes))*timePerByte
	}
}

func (r *Replica) countLoadingSubscribers() (count int) {
	for _, p := range r.peers {
		if s := p.subscriber; s != nil && s.nextIndex > r.log.compactedIndex && s.nextIndex < r.log.getFirstCachedIndex() {
			count++
		}
	}
	return count
}

// sendCascadedEntries sends a prefix of entries, which are committed and start at s.nextIndex, and returns its size.
func (r *Replica) sendCascadedEntries(s *subscriber, entries []*raftpb.Entry) (size int) {
	count := 0
	for count < len(entries) && (count == 0 || size+len(entries[count].Data) <= maxAppendBytes) {
		size += len(entries[count].Data)
		count++
	}
	if count == 0 {
		return 0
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
		s.busyUntil = max(s.busyUntil, r.now+time.Duration(max(0, size-maxAppendBytes))*transferTimePerByte)
	}
	return size
}

func (r *Replica) sendCascadedCheckpoint(s *subscriber) {
	if r.checkpointReceiver != nil || r.now < r.refusesCheckpointsUntil {
		return
	}
	message := r.buildCascadedMessage(s, raftpb.MsgSnap)
	message.Snapshot, _ = raftStorage{r}.Snapshot() // It always returns nil.
	r.checkpointReceiver, r.checkpointReceiverID, r.sentCheckpointIndex = s.peer, message.GetTo(), message.Snapshot.Metadata.GetIndex()
	r.checkpointSendCount++
	r.Host.SendCheckpoint(s.peer.name, message)
}

// finishCascadedCheckpoint handles the end of the transfer to checkpointReceiver.
func (r *Replica) finishCascadedCheckpoint(succeeded bool) {
	if s := r.checkpointReceiver.subscriber; s != nil && succeeded {
		s.nextIndex = max(s.nextIndex, r.sentCheckpointIndex+1)
	} else if !succeeded {
		r.refusesCheckpointsUntil = r.now + refusalHoldDown
	}
	r.checkpointReceiver = nil
}

func (r *Replica) buildCascadedMessage(s *subscriber, messageType raftpb.MessageType) *raftpb.Message {
	return &raftpb.Message{
		Type: messageType.Enum(), From: new(r.leader.id), To: new(s.request.MemberId), Term: new(r.term), Context: schema.CascadedContext,
	}
}
