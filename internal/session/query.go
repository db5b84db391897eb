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
func (h *Hub) Query(ctx context.Context, hypervisor string, query *protocol.Query) (*protocol.Reply, error) {
	id, replies := rand.Uint64(), make(chan *protocol.Reply, 1)
	h.mutex.Lock()
	c := h.sessions[hypervisor]
	if c == nil {
		h.mutex.Unlock()
		return nil, fmt.Errorf("%w of hypervisor %q", ErrNoSession, hypervisor)
	}
	if c.queries == nil {
		c.queries = map[uint64]chan<- *protocol.Reply{}
	}
	c.queries[id] = replies
	c.queueFrames(protocol.AppendMessage(nil, &protocol.Query{Id: id, Kind: query.Kind, Nonce: query.Nonce}))
	h.mutex.Unlock()

	select {
	case reply, received := <-replies:
		if !received {
			return nil, fmt.Errorf("%w of hypervisor %q", ErrNoSession, hypervisor)
		}
		return reply, nil
	case <-ctx.Done():
		h.mutex.Lock()
		defer h.mutex.Unlock()
		delete(c.queries, id)
		return nil, ctx.Err()
	}
}

func (c *connection) handleReply(reply *protocol.Reply) {
	c.hub.mutex.Lock()
	defer c.hub.mutex.Unlock()
	if replies := c.queries[reply.Id]; replies != nil {
		delete(c.queries, reply.Id)
		c.probe.HoldReason = reply.HoldReason // An adoption shows at once, not with the next probe.
		replies <- reply
	}
}
