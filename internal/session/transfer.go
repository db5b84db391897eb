package session

import (
	"sync"

	"github.com/nalora-cloud/holdfast/internal/protocol"
	"github.com/nalora-cloud/holdfast/internal/view"
)

// gate limits how many transfers use the CPU at once, so that a snapshot storm
// leaves cores to Raft and to the other sessions. A waiting agent still
// receives heartbeats.
type gate chan struct{}

func (g gate) enter() { g <- struct{}{} }
func (g gate) leave() { <-g }

var transferBuffers = sync.Pool{New: func() any { return new([]byte) }}

// sendSnapshot sends c's snapshot. Changes queue up behind it.
func (h *Hub) sendSnapshot(c *connection, subscribed <-chan struct{}) {
	h.estimateSnapshotSize(c, subscribed)
	h.transferGate.enter()
	defer h.transferGate.leave()
	if content := h.takeSnapshot(c); content != nil {
		h.transfer(c, content)
		h.startDatagrams(c)
	}
}

func (h *Hub) sendLargeDelta(c *connection, baseVersion uint64, changes view.Changes) {
	h.transferGate.enter()
	defer h.transferGate.leave()
	h.transfer(c, &transferContent{chunks: c.compactChanges(changes).Chunks, last: protocol.AppendDelta(nil, baseVersion, changes.Version, h.getHistoryID(changes.Version), changes.Summary)})
}

// transfer sends content, and then returns c
// to its sender. The caller has entered the gate, which transfer leaves while
// it waits for a slow agent.
func (h *Hub) transfer(c *connection, content *transferContent) {
	buffer := transferBuffers.Get().(*[]byte)
	defer transferBuffers.Put(buffer)
	size := 0
	for done := false; !done; {
		*buffer, done = content.appendNext((*buffer)[:0])
		if !c.write(*buffer) {
			return
		}
		size += len(*buffer)
		if c.transport.isCongested() && !done {
			h.transferGate.leave()
			c.transport.waitUntilDrained()
			h.transferGate.enter()
		}
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.statistics.BytesSent += uint64(size)
	c.transferring = false
	c.scheduleUrgently()
}
