package session

import (
	"math/rand/v2"
	"time"

	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/phasetrace"
	"github.com/nalora-cloud/holdfast/internal/protocol"
	"github.com/nalora-cloud/holdfast/internal/transport/egress"
	"github.com/nalora-cloud/holdfast/internal/view"
)

// The setup of a datagram path takes as much CPU time as ten deltas. After a short snapshot, it waits for
// datagramStartDelay or twice that, and a controller starts datagramStartRate per second, so that no failover includes it.
const datagramStartDelay, datagramStartRate = 25 * time.Millisecond, 400

// transferContent is a snapshot or a large delta: the frames first, the blocks in chunks, and the frames last.
type transferContent struct {
	first, last []byte
	chunks      []entry.Chunk
}

// appendNext appends the next whole frames, about size bytes, and reports whether they are the last.
func (t *transferContent) appendNext(buffer []byte, size int) (frames []byte, isLast bool) {
	count := 0
	for ; count < len(t.chunks) && size > 0; count++ {
		size -= len(t.chunks[count])
	}
	buffer, rest := protocol.AppendBlocks(append(buffer, t.first...), t.chunks[:count])
	t.first, t.chunks = nil, t.chunks[count-len(rest):]
	if len(t.chunks) > 0 {
		return buffer, false
	}
	return append(buffer, t.last...), true
}

func (t *transferContent) getRemainingSize() (size uint64) {
	for _, chunk := range t.chunks {
		size += uint64(len(chunk))
	}
	return size
}

// startSnapshot appends the snapshot of c's new session if it is as short as a failover's, and otherwise starts its transfer.
// It leaves awaitsSnapshot set if the snapshot waits for the budget.
// A goroutine for each would wait four times for the lock, behind hundreds of others. The caller holds Server.mutex.
func (r *round) startSnapshot(c *connection) {
	srv := r.server
	// Under a heavy load, what an agent misses in a failover is as long as a delta, and shares the deltas' budget.
	isShort := c.subscriber.GetQueuedSize() <= egress.MaxShortTransferSize
	isPaced := !isShort && r.hasHeavyLoad.Load() && !c.subscriber.IsLarge()
	if isPaced && !r.pacer.HasBudget() {
		return
	}
	c.awaitsSnapshot = false
	if !isShort && !isPaced || srv.store.NeedsSketches(c.subscriber) {
		go srv.sendSnapshot(c)
		return
	}
	start := len(r.frames)
	content := c.encodeSnapshot(c.beginStreaming())
	for isLast := false; !isLast; {
		r.frames, isLast = content.appendNext(r.frames, egress.SliceSize)
	}
	srv.traffic.addMessage(causeSnapshot, len(r.frames)-start)
	if isPaced {
		r.pacer.AddPackets(countPackets(len(r.frames) - start))
	}
	c.transferring, c.hasPendingStatus = false, c.hasPendingStatus || c.hasReportedTransfer
	time.AfterFunc(datagramStartDelay+rand.N(datagramStartDelay)+srv.datagramLimiter.Reserve().Delay(), func() { srv.startDatagrams(c) })
}

// takeSnapshot returns the view at the current version, which is at least c's
// epoch, or nil if the session has ended. It is called when the transfer starts.
func (srv *Server) takeSnapshot(c *connection) *transferContent {
	srv.mutex.LockWithPriority() // The caller occupies one of a few turns.
	if c.state != stateSnapshot {
		srv.mutex.Unlock()
		return nil
	}
	taken := c.beginStreaming()
	srv.mutex.Unlock()
	return c.encodeSnapshot(taken)
}

// takenSnapshot is the content of a snapshot.
type takenSnapshot struct {
	begin   *protocol.SnapshotBegin
	changes view.Changes
}

// beginStreaming requires Server.mutex and stateSnapshot.
func (c *connection) beginStreaming() takenSnapshot {
	srv := c.server
	taken := takenSnapshot{changes: srv.store.TakeChanges(c.subscriber, nil), begin: &protocol.SnapshotBegin{
		Cluster: srv.clusterID, Hypervisor: c.hypervisor, Epoch: c.epoch, BaseHistory: uint64(srv.getHistoryID(c.switchVersion)), IsContinuation: c.isContinuation,
	}}
	c.state, c.sentVersion, c.inventory = stateStreaming, taken.changes.Version, nil
	c.nextSample = time.Now().Add(sampleInterval/2 + rand.N(sampleInterval))
	phasetrace.RecordSwitch(phasetrace.Encoded, c.hypervisor, c.sentVersion)
	return taken
}

func (c *connection) encodeSnapshot(taken takenSnapshot) *transferContent {
	srv, changes := c.server, taken.changes.Compact()
	srv.traffic.snapshotBytes.Add(uint64(changes.Size))
	return &transferContent{
		first: protocol.AppendMessage(nil, taken.begin), chunks: changes.Chunks,
		last: protocol.AppendSnapshotEnd(nil, taken.begin, changes.Version, srv.getHistoryID(changes.Version), changes.Summary),
	}
}

// recordSnapshotFallback reports a snapshot that a defect makes longer than
// necessary. The result is still right, so nothing else would show it before
// a failover at peak load does. The caller holds Server.mutex.
func (srv *Server) recordSnapshotFallback(c *connection, reason string) {
	srv.statistics.SnapshotFallbacks++
	// Powers of two keep a whole fleet's fallbacks from flooding the log.
	if count := srv.statistics.SnapshotFallbacks; count&(count-1) == 0 {
		srv.config.Logger.Warn("sending whole partitions instead of patches", "hypervisor", c.hypervisor, "reason", reason, "count", count)
	}
}
