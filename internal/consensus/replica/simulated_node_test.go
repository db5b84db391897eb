package replica

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sort"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/nalora-cloud/holdfast/internal/consensus/health"
	"github.com/nalora-cloud/holdfast/internal/consensus/recovery"
	"github.com/nalora-cloud/holdfast/internal/consensus/schema"
)

const (
	simulatedCheckpointInterval    = 40
	simulatedEntriesPerLoad        = 8
	packetOverhead, fullPacketSize = 150, 1500
)

// simulatedDisk is immutable, so assigning it makes a copy.
type simulatedDisk struct {
	state      *schema.DiskState
	membership *schema.Membership
	// entries holds (state.CompactedIndex, state.LastIndex].
	entries []*raftpb.Entry
}

func (d simulatedDisk) withWrite(write *Write) simulatedDisk {
	firstWritten := write.State.LastIndex + 1 - uint64(len(write.Entries))
	findIndex := func(index uint64) int {
		return sort.Search(len(d.entries), func(i int) bool { return d.entries[i].GetIndex() >= index })
	}
	d.entries = d.entries[:findIndex(firstWritten)]
	d.entries = d.entries[findIndex(write.State.CompactedIndex+1):]
	if count := len(d.entries); count < cap(d.entries) && d.entries[:count+1][count] != nil {
		d.entries = slices.Clip(d.entries) // Another copy of the disk uses that capacity.
	}
	d.state, d.entries = write.State, append(d.entries, write.Entries...)
	checkInvariant(uint64(len(d.entries)) == d.state.LastIndex-d.state.CompactedIndex, "%d stored entries do not match %v", len(d.entries), d.state)
	if write.Membership != nil {
		d.membership = write.Membership
	}
	return d
}

func (d simulatedDisk) readEntries(low, high uint64) ([]*raftpb.Entry, error) {
	offset := d.state.CompactedIndex + 1
	if low < offset {
		return nil, fmt.Errorf("log entry %d is missing", low)
	}
	return slices.Clone(d.entries[low-offset : high-offset]), nil
}

// simulatedNode is one machine. It implements Host.
type simulatedNode struct {
	*simulation
	name                          string
	disk, savedDisk, foundingDisk simulatedDisk
	record                        *Record
	seeds                         []string
	// isDamaged is set from the loss of data until the cluster no longer depends on it.
	isDamaged  bool
	startCount int
	// isForked exempts the node from the comparison with the history.
	isForked bool
	// extraSyncDuration makes this node's disk slow.
	extraSyncDuration time.Duration
	// linkRate, unless 0, is the bytes per second that the node sends through one FIFO queue.
	linkRate float64

	process
}

// process is what a crash discards.
type process struct {
	replica               *Replica
	startedAt, timerAt    time.Duration
	isPaused              bool
	pausedInputs          []func()
	pendingWrites         []*Write
	isSyncing             bool
	lastSyncEndsAt        time.Duration
	applyStalledUntil     time.Duration
	diskStalledUntil      time.Duration
	appliedIndex          uint64
	lastCheckpointAtIndex uint64
	unfinishedCount       int
	blockingReadCount     int
	linkFreeAt            time.Duration
}

func (n *simulatedNode) start() {
	if n.replica != nil {
		return
	}
	n.rule.alterStart(n)
	disk := Disk{State: n.disk.state.CloneVT(), Membership: n.disk.membership, Log: NewLog(n.disk.state)}
	for _, entry := range n.disk.entries {
		disk.Log.Append(entry)
	}
	disk.Log.cache, disk.Log.cacheBytes = nil, 0 // Exercises ReadEntries and Load.
	n.startedAt = n.now
	n.startCount++
	n.replica = New(Config{
		Name: n.name, Host: n, Logger: n.logger.With("node", n.name), DisableFastElection: n.disableFastElection,
		Random: rand.New(rand.NewPCG(n.random.Uint64(), 0)),
		Seeds:  n.seeds, FailureTimeout: n.failureTimeout, ResumeOnReceipts: n.resumesOnReceipts || n.hasStaleReceipts,
		IsFeatureVersion5: func() bool { return !n.isBelowFeatureVersion5 },
	}, disk, n.record)
	if n.getVerdicts != nil {
		n.replica.overrideSuspects = func() []health.Suspect { return n.getVerdicts(n) }
	}
	n.replica.sharesSyncs = n.alwaysSharesSyncs
	if n.hasStaleReceipts {
		n.replica.recovery.discoveryEndsAt = 0
		n.replica.recovery.agentVersionState = agentVersionState{recovery.AgentVersions{ExpectedCount: 1, PresentedCount: 1}, never}
	}
	n.runStep(func() {})
	n.connect()
}

func (n *simulatedNode) connect() {
	for _, other := range n.nodes {
		if other != n && other.replica != nil {
			n.transmit(n, other, func() { other.replica.ReportConnected(n.name) })
			n.transmit(other, n, func() { n.replica.ReportConnected(other.name) })
		}
	}
}

// crash ends the process. Writes in flight may be durable without being recorded.
func (n *simulatedNode) crash(closesConnections bool) {
	if n.replica == nil {
		return
	}
	for _, write := range n.pendingWrites[:n.random.IntN(len(n.pendingWrites)+1)] {
		n.disk = n.disk.withWrite(write)
	}
	n.process = process{}
	for _, other := range n.nodes {
		if other != n && closesConnections {
			n.transmit(n, other, func() { other.replica.ReportDisconnected(n.name) })
		}
	}
}

// pause stops the process for duration. It then runs its timers before it reads its inputs.
func (n *simulatedNode) pause(duration time.Duration) {
	if n.replica == nil || n.isPaused {
		return
	}
	n.isPaused = true
	paused := n.replica
	n.schedule(duration, func() {
		if n.replica != paused {
			return
		}
		inputs := n.pausedInputs
		n.isPaused, n.pausedInputs = false, nil
		n.runStep(func() {})
		for _, input := range inputs {
			n.runStep(input)
		}
	})
}

func (n *simulatedNode) runStep(input func()) {
	if n.replica == nil {
		return
	}
	if n.isPaused {
		n.pausedInputs = append(n.pausedInputs, input)
		return
	}
	n.replica.SetTime(n.now - n.startedAt)
	input()
	if timerAt := n.startedAt + n.replica.Flush(); n.timerAt <= n.now || timerAt < n.timerAt {
		timerAt = max(timerAt, n.now+time.Microsecond)
		n.timerAt = timerAt
		n.schedule(timerAt-n.now, func() {
			if n.timerAt == timerAt {
				n.runStep(func() {})
			}
		})
	}
}

// scheduleStep runs input after delay, unless the process has ended by then.
func (n *simulatedNode) scheduleStep(delay time.Duration, input func()) {
	startCount := n.startCount
	n.schedule(delay, func() {
		if n.startCount == startCount {
			n.runStep(input)
		}
	})
}

func (n *simulatedNode) Send(name string, message schema.Message) bool {
	err := message.Validate()
	checkInvariant(err == nil, "%s sent an invalid message: %v", n.name, err)
	to := n.findNode(name)
	if (to.replica == nil && n.replica.getPeer(name).isDisconnected) || n.getLink(n, to).hasNoConnection {
		return false
	}
	if n.onSend != nil {
		n.onSend(n, to, message)
	}
	hasCluster := n.replica.state.ClusterId != ""
	transmit := n.transmit
	if message.IsHealthProbe() {
		transmit = n.transmitProbe
	}
	if n.getLink(n, to).dropsLargePackets && (message.IsBulk() || message.Control.GetPaddedProbe() != nil) {
		return true
	}
	n.enqueue(message, func() {
		transmit(n, to, func() {
			if (hasCluster && to.replica.state.ClusterId != "") || message.Control.GetProbe() != nil || message.Control.GetReport() != nil {
				to.replica.Receive(n.name, n.rule.alterMessage(n, to, message))
			}
		})
	})
	return true
}

func (n *simulatedNode) SendCheckpoint(name string, message *raftpb.Message) {
	to := n.findNode(name)
	if n.onSend != nil {
		n.onSend(n, to, schema.Message{Raft: message})
	}
	isSent := n.transmit(n, to, func() { to.replica.Receive(n.name, schema.Message{Raft: message}) })
	n.scheduleStep(20*time.Millisecond, func() { n.replica.ReportCheckpointSent(message.GetTo(), isSent) })
}

func (n *simulatedNode) Write(write *Write) {
	n.pendingWrites = append(n.pendingWrites, write)
	if !n.overlapsSyncs {
		n.startSync()
		return
	}
	n.lastSyncEndsAt = max(n.lastSyncEndsAt, n.now+n.drawSyncDuration())
	n.scheduleStep(n.lastSyncEndsAt-n.now, func() {
		n.storeWrites(1)
		n.replica.CompleteWrite()
	})
}

func (n *simulatedNode) drawSyncDuration() time.Duration {
	return max(0, n.diskStalledUntil-n.now) + n.addJitter(n.syncDuration+n.extraSyncDuration)
}

// storeWrites makes the first writeCount pending writes durable and recorded.
func (n *simulatedNode) storeWrites(writeCount int) {
	for _, write := range n.pendingWrites[:writeCount] {
		n.disk = n.disk.withWrite(write)
	}
	if record, isRecorded := NewRecord(n.disk.state); isRecorded {
		n.record = &record
	}
	n.pendingWrites = n.pendingWrites[writeCount:]
}

func (n *simulatedNode) startSync() {
	writeCount := len(n.pendingWrites)
	if n.isSyncing || writeCount == 0 {
		return
	}
	n.isSyncing = true
	n.scheduleStep(n.drawSyncDuration(), func() {
		n.storeWrites(writeCount)
		n.isSyncing = false
		n.startSync()
		for range writeCount {
			n.replica.CompleteWrite()
		}
	})
}

func (n *simulatedNode) Apply(task Task) {
	n.scheduleStep(max(0, n.applyStalledUntil-n.now)+20*time.Microsecond, func() {
		if task.RestoreIndex != 0 {
			n.appliedIndex, n.lastCheckpointAtIndex = task.RestoreIndex, task.RestoreIndex
		}
		for _, entry := range task.Entries {
			n.applyEntry(entry)
		}
		for _, proposal := range task.Proposals {
			proposal.Finish(nil, nil)
		}
		n.replica.CompleteTask()
		if index := n.appliedIndex; index >= n.lastCheckpointAtIndex+n.checkpointInterval {
			n.lastCheckpointAtIndex = index
			term := n.history[index].term
			n.scheduleStep(n.drawDuration(50*time.Millisecond), func() { n.replica.RecordCheckpoint(index, term) })
		}
	})
}

func (n *simulatedNode) applyEntry(entry *raftpb.Entry) {
	index, applied := entry.GetIndex(), appliedEntry{entry.GetTerm(), string(entry.Data)}
	checkInvariant(index == n.appliedIndex+1, "%s applied entry %d after entry %d", n.name, index, n.appliedIndex)
	n.appliedIndex = index
	if n.isForked {
		return
	}
	if committed, exists := n.history[index]; exists {
		checkInvariant(committed == applied, "committed entry %d of term %d is lost: %s applied one of term %d", index, committed.term, n.name, applied.term)
		return
	}
	n.history[index], n.highestIndex = applied, max(n.highestIndex, index)
	if command := schema.MustDecodeEntry(entry).Command; command != nil {
		previousIndex, exists := n.commandIndexes[string(command)]
		checkInvariant(!exists, "command %s is applied at index %d, and was refused (0) or applied at %d", command, index, previousIndex)
		n.commandIndexes[string(command)] = index
	}
}

func (n *simulatedNode) ReadEntries(low, high, _ uint64) ([]*raftpb.Entry, error) {
	n.blockingReadCount++
	return n.disk.readEntries(low, high)
}

func (n *simulatedNode) Load(load *Load) {
	n.scheduleStep(max(0, n.diskStalledUntil-n.now)+n.syncDuration, func() {
		load.Entries, load.Err = n.disk.readEntries(load.Low, min(load.High, load.Low+n.maxEntriesPerLoad))
		size := uint64(0)
		for i, entry := range load.Entries {
			if size += uint64(len(entry.Data)); i > 0 && size > load.MaxBytes {
				load.Entries = load.Entries[:i]
				break
			}
		}
		n.replica.CompleteLoad(load)
	})
}

// enqueue runs send once the node's link has carried message, after everything before it.
func (n *simulatedNode) enqueue(message schema.Message, send func()) {
	if n.linkRate == 0 {
		send()
		return
	}
	size := packetOverhead + message.GetPayloadSize()
	if message.Control.GetPaddedProbe() != nil {
		size = fullPacketSize
	}
	n.linkFreeAt = max(n.linkFreeAt, n.now) + time.Duration(float64(size)/n.linkRate*float64(time.Second))
	n.schedule(n.linkFreeAt-n.now, send)
}

func (n *simulatedNode) TakeSegmentCounts(string) health.SegmentCounts { return health.SegmentCounts{} }

func (n *simulatedNode) GetCPUTime() time.Duration { return 0 }

func (n *simulatedNode) SetMembership(string, *schema.Membership) {}

func (n *simulatedNode) SetPendingMembers([]*schema.Member) {}

func (n *simulatedNode) GetWallTime() time.Time { return time.Unix(0, int64(n.now)) }

// isHealthy reports whether the node is a proven member under its final ID.
func (n *simulatedNode) isHealthy() bool {
	if n.replica == nil {
		return false
	}
	status := n.replica.GetStatus()
	return status.IsProven && !status.IsJoining && status.Leader != "" && !status.Membership.IsJoint()
}
