package session

import (
	"math/rand/v2"
	"sync"
	"time"

	"github.com/nalora-cloud/holdfast/internal/phasetrace"
	"github.com/nalora-cloud/holdfast/internal/transport/egress"
	"github.com/nalora-cloud/holdfast/internal/transport/tcpinfo"
)

const (
	// snapshotWeight orders a long snapshot like a delta of that many times its size, so that present agents come before new ones.
	snapshotWeight = 16
	// sampleInterval is the mean time between two round-trip samples of a session on TCP.
	sampleInterval = time.Second
)

var transferBuffers = sync.Pool{New: func() any { return new([]byte) }}

// sendSnapshot sends c's snapshot as bulk. Changes queue up behind it.
func (srv *Server) sendSnapshot(c *connection) {
	srv.reconcileSnapshot(c)
	size, weight := 0, 1
	c.accessSnapshot(func() { size = c.subscriber.GetQueuedSize() })
	// A short one belongs to a present agent that has changed its master.
	if size >= egress.SliceSize {
		weight = snapshotWeight
	}
	if srv.transfer(c, causeSnapshot, size, weight, srv.takeSnapshot) {
		srv.startDatagrams(c)
	}
}

// takeLargeDelta returns all of c's queued changes, or nil if the session has ended.
func (srv *Server) takeLargeDelta(c *connection) *transferContent {
	srv.mutex.LockWithPriority() // The caller occupies one of a few turns.
	if c.state != stateStreaming {
		srv.mutex.Unlock()
		return nil
	}
	changes, baseVersion := srv.store.TakeChanges(c.subscriber, nil), c.sentVersion
	c.sentVersion = changes.Version
	srv.mutex.Unlock()
	phasetrace.RecordSwitch(phasetrace.Encoded, c.hypervisor, changes.Version)
	return &transferContent{chunks: changes.Compact().Chunks, last: c.appendDeltaFrame(nil, baseVersion, changes)}
}

// transfer sends about size bytes as bulk, returns c to the sender, and reports success.
// It calls take in its first turn, so that a wait costs no memory and sends nothing twice.
func (srv *Server) transfer(c *connection, reason cause, size, weight int, take func(*connection) *transferContent) bool {
	turns := srv.config.Egress.NewTransfer(c.transport.socket, size, weight)
	turns.IsReceiverSilent = c.isSilent
	c.remainingTransferSize.Store(uint64(size))
	var content *transferContent
	for isLast := false; !isLast; {
		c.transport.waitUntilDrained()
		c.hasTurn.Store(false)
		if content == nil {
			c.queuedSince.Store(new(time.Now()))
		}
		err := turns.WaitForTurn(c.ctx)
		if c.queuedSince.Store(nil); err != nil {
			return false
		}
		c.hasTurn.Store(true)
		if content == nil {
			content = take(c)
		}
		if content == nil {
			turns.EndTurn(0)
			return false
		}
		buffer := transferBuffers.Get().(*[]byte)
		*buffer, isLast = content.appendNext((*buffer)[:0], turns.GetSliceSize())
		isWritten := c.write(*buffer)
		c.remainingTransferSize.Store(content.getRemainingSize())
		srv.traffic.addMessage(reason, len(*buffer))
		srv.sender.pacer.ChargePackets(countPackets(len(*buffer)))
		turns.EndTurn(len(*buffer))
		transferBuffers.Put(buffer)
		if !isWritten {
			return false
		}
	}
	srv.mutex.Run(func() {
		// A Status ends the agent's wait for progress.
		c.transferring, c.hasPendingStatus = false, c.hasPendingStatus || c.hasReportedTransfer
		c.hasTurn.Store(false)
		c.scheduleUrgently()
	})
	return true
}

// startSample reports whether c's round trip is to be measured from now, by a probe.
// Datagrams have their own samples. This one includes the agent's write, so none is taken during a transfer, or before
// the datagram path has had time to start: a fleet that returns would look like a full link. The caller holds Server.mutex.
func (c *connection) startSample(now time.Time) bool {
	if c.state != stateStreaming || c.transferring || now.Before(c.nextSample) || !c.sampleStart.IsZero() || c.stream.IsActive() {
		return false
	}
	c.sampleStart, c.nextSample = now, now.Add(sampleInterval/2+rand.N(sampleInterval))
	return true
}

// finishSample is called for each probe. The caller holds Server.mutex.
func (c *connection) finishSample(now time.Time) {
	if c.sampleStart.IsZero() {
		return
	}
	previousCount := c.lostCount
	if info, err := tcpinfo.Get(c.transport.socket); err == nil {
		c.lostCount = max(previousCount, int(info.Total_retrans)-int(info.Dsack_dups))
	}
	c.addFeedback(now, now.Sub(c.sampleStart), c.lostCount-previousCount)
	c.sampleStart = time.Time{}
}
