package session

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/nalora-cloud/holdfast/internal/protocol"
	"github.com/nalora-cloud/holdfast/internal/view"
	"github.com/nalora-cloud/holdfast/internal/wait"
)

const (
	maxAcquireBatchSize = 1000
	acquireTimeout      = time.Second
	laggingRetryDelay   = 25 * time.Millisecond
	acquireRetryDelay   = 2 * time.Millisecond
)

// Acquire asks for a new epoch of Hypervisor, if ExpectedEpoch is still its current one.
type Acquire struct {
	Hypervisor    string
	ExpectedEpoch uint64
	// Nonce identifies the Hello, and makes a repeated proposal idempotent.
	Nonce uint64
}

// Acquisition is the applied outcome of any controller's Acquire.
type Acquisition struct {
	Hypervisor string
	Controller string
	Nonce      uint64
	Granted    bool
	// Epoch is the hypervisor's current epoch: the new one if Granted.
	Epoch uint64
}

// handleHello queues an Acquire for c, or refuses at once and proposes nothing. The caller holds mutex.
func (h *Hub) handleHello(c *connection, hello *protocol.Hello, inventory *view.Inventory) error {
	if !hello.IsResumed {
		inventory.Version = hello.SwitchVersion
	}
	if c.state != stateStandby {
		return fmt.Errorf("received a Hello in state %d", c.state)
	}
	if refusal := h.checkHello(c, hello); refusal != nil {
		c.refuse(refusal)
		return nil
	}
	c.release, c.acceptsDatagrams = getRelease(hello), hello.AcceptsDatagrams
	if c.isOutdated() {
		c.refuseOutdated()
		return nil
	}
	delete(h.outdated, c.hypervisor)
	c.state, c.inventory, c.acquireNonce = stateAcquiring, inventory, rand.Uint64()|1
	if hello.FollowsMismatch {
		h.recordSnapshotFallback(c, "the agent rejected a snapshot or delta that did not match its digest")
	}
	c.lastStatus, c.switchVersion = time.Now(), hello.SwitchVersion
	c.previousEpoch = hello.ExpectedEpoch
	h.acquiring[c.acquireNonce] = c
	h.acquireQueue = append(h.acquireQueue, Acquire{c.hypervisor, hello.ExpectedEpoch, c.acquireNonce})
	wait.Signal(h.acquireSignal)
	// The view is traversed while the Acquire commits, which after a leader's crash takes an election.
	h.queueSubscription(c)
	return nil
}

func (h *Hub) checkHello(c *connection, hello *protocol.Hello) *protocol.Refusal {
	if _, isSupported := hello.NegotiateVersion(); !isSupported {
		return &protocol.Refusal{
			Reason: protocol.Refusal_REASON_INVALID,
			Detail: fmt.Sprintf("protocol version %d is not supported, expected %d to %d", hello.ProtocolVersion, protocol.MinVersion, protocol.Version),
		}
	}
	if hello.Hypervisor != c.hypervisor {
		return &protocol.Refusal{
			Reason: protocol.Refusal_REASON_INVALID,
			Detail: fmt.Sprintf("the certificate of %q does not admit hypervisor %q", c.hypervisor, hello.Hypervisor),
		}
	}
	if h.stopping.Load() {
		return &protocol.Refusal{Reason: protocol.Refusal_REASON_UNAVAILABLE, Detail: "the controller is stopping"}
	}
	if h.store == nil || h.isLagging() && !hello.LastResort {
		return &protocol.Refusal{Reason: protocol.Refusal_REASON_UNAVAILABLE, Detail: "the controller's replica is not current"}
	}
	return h.admitSession(hello)
}

func (h *Hub) isLagging() bool {
	staleness, _ := h.config.GetReplicaLag()
	return protocol.IsLagging(staleness)
}

// proposeAcquires commits the queued requests. Those that arrive during one
// commit form the next batch.
func (h *Hub) proposeAcquires(ctx context.Context) {
	for {
		select {
		case <-h.acquireSignal:
		case <-ctx.Done():
			return
		}
		for batch := range slices.Chunk(h.takeOpenAcquires(), maxAcquireBatchSize) {
			if !h.config.Tuning.DisableAcquireBatching {
				h.proposeBatch(ctx, batch)
				continue
			}
			for single := range slices.Chunk(batch, 1) {
				go h.proposeBatch(ctx, single)
			}
		}
	}
}

// takeOpenAcquires empties the queue. It leaves out abandoned requests.
func (h *Hub) takeOpenAcquires() []Acquire {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	queue := h.acquireQueue
	h.acquireQueue = nil
	return slices.DeleteFunc(queue, func(request Acquire) bool { return h.acquiring[request.Nonce] == nil })
}

func (h *Hub) proposeBatch(ctx context.Context, batch []Acquire) {
	ctx, cancel := context.WithTimeout(ctx, acquireTimeout)
	defer cancel()
	if h.config.ProposeAcquire(ctx, batch) == nil {
		return
	}
	if h.isLagging() {
		time.Sleep(laggingRetryDelay)
	}
	time.Sleep(acquireRetryDelay)
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.acquireQueue = append(h.acquireQueue, batch...)
	wait.Signal(h.acquireSignal)
}

// applyAcquisition is the only way into a session. The controller has then
// applied the entry that granted the epoch, so its snapshot cannot be older.
func (h *Hub) applyAcquisition(acquisition Acquisition) {
	if acquisition.Granted {
		h.epochs[acquisition.Hypervisor] = h.epochs[acquisition.Hypervisor].recordEpoch(acquisition.Epoch, time.Now())
	}
	if previous := h.sessions[acquisition.Hypervisor]; previous != nil && acquisition.Granted {
		previous.end(&protocol.Refusal{
			Reason: protocol.Refusal_REASON_SUPERSEDED,
			Epoch:  acquisition.Epoch,
			Detail: fmt.Sprintf("controller %q acquired epoch %d", acquisition.Controller, acquisition.Epoch),
		})
	}
	c := h.acquiring[acquisition.Nonce]
	if c == nil || c.hypervisor != acquisition.Hypervisor || acquisition.Controller != h.config.Name {
		return
	}
	if !acquisition.Granted {
		c.refuse(&protocol.Refusal{Reason: protocol.Refusal_REASON_EPOCH, Epoch: acquisition.Epoch})
		return
	}
	delete(h.acquiring, c.acquireNonce)
	c.state, c.epoch, c.transferring = stateSnapshot, acquisition.Epoch, true
	h.sessions[c.hypervisor] = c
	h.statistics.SessionsStarted++
	go h.sendSnapshot(c, c.subscribed)
}
