package replica

import (
	"fmt"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/nalora-cloud/holdfast/internal/consensus/schema"
)

const (
	// The state machine gets each entry at its commit, unless it is this far behind. It can then take all waiting tasks at once.
	maxTasksInFlight     = 64
	maxTaskBytesInFlight = 4 * maxTaskBytes
	maxTaskBytes         = 256 << 10
	// backlogThreshold is the delay of the state machine that makes a member a poor leader.
	backlogThreshold = 250 * time.Millisecond
)

// Task is work for the state machine. One of RestoreIndex, PruneIndex and Entries is set.
type Task struct {
	// RestoreIndex names the checkpoint to load.
	RestoreIndex uint64
	// PruneIndex names the current checkpoint; older ones can be deleted.
	PruneIndex uint64
	Entries    []*raftpb.Entry
	// ByteCount sums the Data of Entries.
	ByteCount int
	// Proposals are this replica's proposals among Entries, in order.
	Proposals []*Proposal
	// HasBacklog says that committed entries wait long for the state machine.
	HasBacklog bool
}

// deliveryState decouples the state machine from Raft. Raft considers an entry
// applied as soon as it is committed, and the state machine reads the log at its
// own pace, so a slow state machine blocks neither an election nor a membership change.
type deliveryState struct {
	// committedIndex is committed and durable here; committedTerm is the term
	// of the last such entry seen by this process.
	committedIndex, committedTerm uint64
	deliveredIndex, appliedIndex  uint64
	tasksInFlight                 []taskInFlight
	taskBytesInFlight             int
	// backlogIndex was committed at backlogSince, and is replaced once it is applied.
	backlogIndex uint64
	backlogSince time.Duration
}

type taskInFlight struct {
	// endIndex is the applied index after the task.
	endIndex  uint64
	byteCount int
}

func (r *Replica) handleCommittedEntries(message *raftpb.Message) {
	wasInCurrentTerm := r.committedTerm == r.term
	changesMembership := false
	for _, entry := range message.Entries {
		r.committedIndex = entry.GetIndex()
		if entry.GetTerm() > r.committedTerm {
			r.committedTerm = entry.GetTerm()
			r.requeueSupersededProposals(r.committedTerm)
		}
		decoded := schema.MustDecodeEntry(entry)
		if decoded.Nonce == r.nonce {
			r.markProposalCommitted(decoded.Sequence, entry.GetIndex())
		}
		if decoded.Membership.GetIndex() > r.membership.GetIndex() {
			r.applyMembership(decoded.Membership)
			changesMembership = true
		}
	}
	r.deliverResponses(message.Responses)
	if changesMembership || !wasInCurrentTerm {
		r.refreshRole()
		r.reconcileMembership()
	}
}

// getBacklogAge returns how long a committed entry has been waiting for the state machine.
func (r *Replica) getBacklogAge() time.Duration { return r.now - r.backlogSince }

func (r *Replica) sampleBacklog() {
	if r.appliedIndex >= r.backlogIndex {
		r.backlogIndex, r.backlogSince = max(r.committedIndex, r.deliveredIndex), r.now
	}
}

func (r *Replica) submitTask(task Task) {
	for _, entry := range task.Entries {
		task.ByteCount += len(entry.Data)
	}
	r.tasksInFlight = append(r.tasksInFlight, taskInFlight{r.deliveredIndex, task.ByteCount})
	r.taskBytesInFlight += task.ByteCount
	r.Host.Apply(task)
}

func (r *Replica) restoreCheckpoint(index uint64) {
	r.deliveredIndex = index
	r.committedIndex = max(r.committedIndex, index)
	r.submitTask(Task{RestoreIndex: index})
}

func (r *Replica) deliverEntries() {
	// While a checkpoint is being installed, the entries before it may be gone.
	for r.deliveredIndex >= r.state.CompactedIndex && len(r.tasksInFlight) < maxTasksInFlight && (r.taskBytesInFlight < maxTaskBytesInFlight || len(r.tasksInFlight) == 1) {
		entries := r.takeNextEntries()
		if len(entries) == 0 {
			return
		}
		r.deliveredIndex += uint64(len(entries))
		r.submitTask(Task{Entries: entries, Proposals: r.takeCommittedProposals(r.deliveredIndex), HasBacklog: r.getBacklogAge() > backlogThreshold})
	}
}

func (r *Replica) takeNextEntries() []*raftpb.Entry {
	if r.deliveredIndex >= r.committedIndex {
		return r.takeUnsyncedEntries(r.deliveredIndex + 1)
	}
	entries, err := r.readEntries(r.deliveredIndex+1, r.committedIndex+1, maxTaskBytes)
	if err != nil {
		panic(fmt.Errorf("read committed entry %d: %w", r.deliveredIndex+1, err))
	}
	return entries
}

// CompleteTask reports that the oldest task in flight has finished.
func (r *Replica) CompleteTask() {
	task := r.tasksInFlight[0]
	r.appliedIndex, r.tasksInFlight = task.endIndex, r.tasksInFlight[1:]
	r.taskBytesInFlight -= task.byteCount
	r.completeReadRounds()
}
