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
	// Until it has the large entry at busyIndex, or until busyUntil, the subscriber is told to wait beyond its failure timeout.
	busyIndex uint64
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
	// A subscriber that waits for the link stays. Another upstream is no less busy, and the leader must not become one.
	isQueued := r.isCatchUp(s.nextIndex) && !s.inflights.Full() && r.canServeSubscribers() && r.getWriteAge() < diskStallTimeout
	if isRefused || isQueued || (r.now < s.busyUntil && request.CommitIndex < s.busyIndex) || (needsCheckpoint && (r.checkpointReceiver != nil || r.canServeSubscribers())) {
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
	case !r.isCatchUp(s.nextIndex):
		entries, _ := r.readEntries(s.nextIndex, r.committedIndex+1, maxAppendBytes) // The cache has them.
		if s.nextIndex+uint64(len(entries)) > r.committedIndex {
			entries = append(entries, r.findUnsyncedEntries(r.committedIndex+1)...)
		}
		r.sendCascadedEntries(s, entries)
	case !s.peer.isLoading:
		r.startLoad(s.peer, &Load{Low: s.nextIndex, Urgency: UrgencyGaining})
	}
}

// sendLoadedEntries passes the result of load to its subscriber, if that still needs it.
func (r *Replica) sendLoadedEntries(load *Load) {
	if s := r.getPeer(load.Name).subscriber; s != nil && s.nextIndex == load.Low && s.request.Term == r.term && !s.inflights.Full() && r.canServeSubscribers() {
		r.sendCascadedEntries(s, load.Entries)
		s.nextSendAt = r.now // The host paces the loads.
	}
}

// sendCascadedEntries sends a prefix of entries, which are committed and start at s.nextIndex.
func (r *Replica) sendCascadedEntries(s *subscriber, entries []*raftpb.Entry) {
	count, size := 0, 0
	for count < len(entries) && (count == 0 || size+len(entries[count].Data) <= maxAppendBytes) {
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
