package session

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"

	"github.com/nalora-cloud/holdfast/internal/protocol"
)

// ErrNoSession reports that this controller is not the hypervisor's master, or no longer.
var ErrNoSession = errors.New("no session with the agent")

// Query sends query to the agent of hypervisor and waits for its reply. The
// agent's own failure is in the reply's Error field.
//
// An agent has one query at a time, so that queries cannot delay its deltas.
func (srv *Server) Query(ctx context.Context, hypervisor string, query *protocol.Query) (*protocol.Reply, error) {
	srv.mutex.Lock()
	c := srv.sessions[hypervisor]
	if c == nil {
		srv.mutex.Unlock()
		return nil, fmt.Errorf("%w of hypervisor %q", ErrNoSession, hypervisor)
	}
	isDuplicate := c.probe.DuplicateIdentity
	srv.mutex.Unlock()
	if isDuplicate { // The answer of either switch would pass for that of both.
		return &protocol.Reply{Error: "two agents use this hypervisor's identity", DuplicateIdentity: true}, nil
	}
	if err := c.querySlot.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	replies := make(chan *protocol.Reply, 1)
	// Only the reply or the session's end releases the slot: the agent keeps working for a caller that has left.
	c.sendQuery(query, func(reply *protocol.Reply) {
		c.querySlot.Release(1)
		replies <- reply
	})
	select {
	case reply := <-replies:
		if reply == nil {
			return nil, fmt.Errorf("%w of hypervisor %q", ErrNoSession, hypervisor)
		}
		return reply, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// sendQuery requires querySlot. finish is called once, with nil if the session ends first.
func (c *connection) sendQuery(query *protocol.Query, finish func(*protocol.Reply)) {
	c.server.mutex.Lock()
	defer c.server.mutex.Unlock()
	if c.state == stateEnded {
		finish(nil)
		return
	}
	query.Id = rand.Uint64()
	c.queryID, c.finishQuery = query.Id, finish
	c.queueFrames(protocol.AppendMessage(nil, query))
}

// endQuery finishes the open query, if there is one. The caller holds Server.mutex.
func (c *connection) endQuery(reply *protocol.Reply) {
	if finish := c.finishQuery; finish != nil {
		c.finishQuery = nil
		finish(reply)
	}
}

func (c *connection) handleReply(reply *protocol.Reply) {
	c.server.mutex.Lock()
	defer c.server.mutex.Unlock()
	if c.finishQuery != nil && reply.Id == c.queryID {
		c.probe.HoldReason = reply.HoldReason // An adoption shows at once, not with the next probe.
		c.endQuery(reply)
	}
}
