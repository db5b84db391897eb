package session

import (
	"sync"

	"github.com/nalora-cloud/holdfast/internal/entry"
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
	// A second call of subscribe would queue behind all later Hellos, and hold the gate meanwhile.
	if subscribed != nil {
		<-subscribed
	}
	h.transferGate.enter()
	defer h.transferGate.leave()
	begin, snapshot := h.takeSnapshot(c)
	if begin != nil {
		h.transfer(c, protocol.AppendMessage(nil, begin), snapshot.Chunks,
			protocol.AppendSnapshotEnd(nil, begin, snapshot.Version, h.getHistoryID(snapshot.Version), snapshot.Summary))
		h.startDatagrams(c)
	}
}

// takeSnapshot returns the view at the current version, which is at least c's
// epoch, or a nil message if the session has ended.
func (h *Hub) takeSnapshot(c *connection) (*protocol.SnapshotBegin, view.Changes) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for c.state == stateSnapshot && (c.subscriber == nil || c.subscriber.HasOverflowed()) {
		c.releaseSubscriber()
		h.mutex.Unlock()
		h.subscribe(c)
		h.mutex.Lock()
	}
	if c.state != stateSnapshot {
		return nil, view.Changes{}
	}
	snapshot := h.store.TakeChanges(c.subscriber, nil)
	c.state, c.sentVersion, c.inventory = stateStreaming, snapshot.Version, nil
	h.statistics.SnapshotBytes += uint64(snapshot.Size)
	return &protocol.SnapshotBegin{Cluster: h.clusterID, Hypervisor: c.hypervisor, Epoch: c.epoch, BaseHistory: uint64(h.getHistoryID(c.switchVersion))}, snapshot
}

// subscribe gives c a subscriber if it has an open or granted Hello and no subscriber.
func (h *Hub) subscribe(c *connection) {
	h.subscriptionMutex.Lock()
	defer h.subscriptionMutex.Unlock()
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.subscribeLocked(c)
}

// subscribeLocked is subscribe for a caller that holds subscriptionMutex and mutex.
func (h *Hub) subscribeLocked(c *connection) {
	if (c.state == stateAcquiring || c.state == stateSnapshot) && c.subscriber == nil {
		c.subscriber = h.store.Subscribe(c.hypervisor, c.inventory, c.schedule)
		if c.inventory.HasMissedPatch() {
			h.recordSnapshotFallback(c, "the history lacks a change of a version that it should cover")
		}
	}
}

// recordSnapshotFallback reports a snapshot that a defect makes longer than
// necessary. The result is still right, so nothing else would show it before
// a failover at peak load does. The caller holds Hub.mutex.
func (h *Hub) recordSnapshotFallback(c *connection, reason string) {
	h.statistics.SnapshotFallbacks++
	// Powers of two keep a whole fleet's fallbacks from flooding the log.
	if count := h.statistics.SnapshotFallbacks; count&(count-1) == 0 {
		h.config.Logger.Warn("sending whole partitions instead of patches", "hypervisor", c.hypervisor, "reason", reason, "count", count)
	}
}

// releaseSubscriber unsubscribes c in the background. The caller holds Hub.mutex.
func (c *connection) releaseSubscriber() {
	h, store, subscriber := c.hub, c.hub.store, c.subscriber
	if c.subscriber = nil; subscriber == nil {
		return
	}
	go func() {
		h.subscriptionMutex.Lock()
		defer h.subscriptionMutex.Unlock()
		h.mutex.Lock()
		defer h.mutex.Unlock()
		store.Unsubscribe(subscriber)
	}()
}

func (h *Hub) sendLargeDelta(c *connection, baseVersion uint64, changes view.Changes) {
	h.transferGate.enter()
	defer h.transferGate.leave()
	h.transfer(c, nil, changes.Chunks, protocol.AppendDelta(nil, baseVersion, changes.Version, h.getHistoryID(changes.Version), changes.Summary))
}

// transfer sends chunks between the frames first and last, and then returns c
// to its sender. The caller has entered the gate, which transfer leaves while
// it waits for a slow agent.
func (h *Hub) transfer(c *connection, first []byte, chunks []entry.Chunk, last []byte) {
	buffer := transferBuffers.Get().(*[]byte)
	defer transferBuffers.Put(buffer)
	size := 0
	for done := false; !done; first = nil {
		*buffer, chunks = protocol.AppendBlocks(append((*buffer)[:0], first...), chunks)
		if done = len(chunks) == 0; done {
			*buffer = append(*buffer, last...)
		}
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
