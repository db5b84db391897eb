package session

import (
	"math/rand/v2"
	"time"

	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/protocol"
	"github.com/nalora-cloud/holdfast/internal/view"
)

// sketchTimeout is the time after which a snapshot does without the agent's sketches.
// It is below the time for which an agent waits without progress.
const sketchTimeout = time.Second

// reconcileSnapshot replaces whole partitions of c's snapshot by patches, where the history has
// none, in one round trip to the agent. c must be subscribed. A failover does not need it.
func (srv *Server) reconcileSnapshot(c *connection) {
	needsSketches, size := false, 0
	c.accessSnapshot(func() {
		needsSketches = srv.store.NeedsSketches(c.subscriber)
		size = c.subscriber.GetQueuedSize()
	})
	if !needsSketches {
		return
	}
	turns := srv.config.Egress.NewTransfer(c.transport.socket, size, snapshotWeight)
	if turns.WaitForTurn(c.ctx) != nil {
		return
	}
	reconciliation, requestSize := srv.requestSketches(c)
	turns.EndTurn(requestSize)
	if reconciliation == nil {
		return
	}
	select {
	case answer := <-c.sketchAnswers:
		if turns.WaitForTurn(c.ctx) != nil {
			return
		}
		defer turns.EndTurn(0)
		reconciliation.ComputePatches(answer)
		c.accessSnapshot(func() { srv.store.FinishReconciliation(c.subscriber, reconciliation) })
	case <-time.After(sketchTimeout):
	}
}

// requestSketches queues a request of requestSize bytes, or returns nil.
func (srv *Server) requestSketches(c *connection) (requested *view.Reconciliation, requestSize int) {
	var reconciliation *view.Reconciliation
	c.accessSnapshot(func() { reconciliation = srv.store.StartReconciliation(c.subscriber, entry.Seed(rand.Uint64())) })
	if reconciliation == nil {
		return nil, 0
	}
	request := reconciliation.NewRequest()
	if len(request.Partitions) == 0 {
		return nil, 0
	}
	frame := protocol.AppendMessage(nil, request)
	c.accessSnapshot(func() {
		requested, c.sketchAnswers = reconciliation, make(chan *protocol.Sketches, 1)
		srv.traffic.snapshotBytes.Add(uint64(len(frame)))
		c.queueFrames(frame)
	})
	return requested, len(frame)
}

// accessSnapshot calls access under Server.mutex, unless c's session has ended.
func (c *connection) accessSnapshot(access func()) {
	c.server.mutex.Run(func() {
		if c.state == stateSnapshot {
			access()
		}
	})
}

// handleSketches ignores an answer that is late or that was not requested.
func (c *connection) handleSketches(payload []byte) error {
	answer := &protocol.Sketches{}
	if err := answer.UnmarshalVT(payload); err != nil {
		return err
	}
	c.accessSnapshot(func() {
		select {
		case c.sketchAnswers <- answer:
		default:
		}
	})
	return nil
}
