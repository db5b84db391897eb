package session

import (
	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/phasetrace"
	"github.com/nalora-cloud/holdfast/internal/protocol"
	"github.com/nalora-cloud/holdfast/internal/view"
)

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

// takeSnapshot returns the view at the current version, which is at least c's
// epoch, or nil if the session has ended. It is called when the transfer starts.
func (srv *Server) takeSnapshot(c *connection) *transferContent {
	var begin *protocol.SnapshotBegin
	var snapshot view.Changes
	var continuation []entry.Chunk
	c.accessSnapshot(func() {
		snapshot = srv.store.TakeChanges(c.subscriber, nil)
		c.state, c.sentVersion, c.inventory = stateStreaming, snapshot.Version, nil
		begin = &protocol.SnapshotBegin{Cluster: srv.clusterID, Hypervisor: c.hypervisor, Epoch: c.epoch, BaseHistory: uint64(srv.getHistoryID(c.switchVersion))}
		begin.IsContinuation, continuation, c.continuation = c.continuation != nil, c.continuation, nil
	})
	if begin == nil {
		return nil
	}
	phasetrace.RecordSwitch(phasetrace.Encoded, c.hypervisor, snapshot.Version)
	snapshot = c.compactChanges(snapshot)
	srv.traffic.snapshotBytes.Add(uint64(snapshot.Size + entry.GetSize(continuation)))
	return &transferContent{
		first: protocol.AppendMessage(nil, begin), chunks: append(continuation, snapshot.Chunks...),
		last: protocol.AppendSnapshotEnd(nil, begin, snapshot.Version, srv.getHistoryID(snapshot.Version), snapshot.Summary),
	}
}

// compactChanges returns changes in the shortest form that c's agent decodes.
// c has a session, so c.release is constant. The caller should not hold Server.mutex.
func (c *connection) compactChanges(changes view.Changes) view.Changes {
	return changes.Compact(c.release.ProtocolVersion >= protocol.Version3)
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

// releaseSubscriber unsubscribes c in the background. The caller holds Server.mutex.
func (c *connection) releaseSubscriber() {
	c.server.unsubscribe(c.subscriber)
	c.subscriber, c.continuation = nil, nil
}

// unsubscribe removes subscriber, unless it is nil, in the background. The caller holds Server.mutex.
func (srv *Server) unsubscribe(subscriber *view.Subscriber) {
	if subscriber == nil {
		return
	}
	store := srv.store
	go func() {
		srv.subscriptionMutex.Lock()
		defer srv.subscriptionMutex.Unlock()
		srv.mutex.Lock()
		defer srv.mutex.Unlock()
		store.Unsubscribe(subscriber)
	}()
}
