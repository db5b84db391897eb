package session

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/nalora-cloud/holdfast/internal/phasetrace"
	"github.com/nalora-cloud/holdfast/internal/protocol"
	"github.com/nalora-cloud/holdfast/internal/view"
	"github.com/nalora-cloud/holdfast/internal/wait"
)

const (
	maxAcquireBatchSize  = 1000
	acquireBatchInterval = time.Millisecond
	acquireTimeout       = time.Second
	laggingRetryDelay    = 25 * time.Millisecond
	acquireRetryDelay    = 2 * time.Millisecond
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
func (srv *Server) handleHello(c *connection, hello *protocol.Hello, inventory *view.Inventory) error {
	if !hello.IsResumed {
		inventory.Version = hello.SwitchVersion
	}
	if c.state != stateStandby {
		return fmt.Errorf("received a Hello in state %d", c.state)
	}
	if refusal := srv.checkHello(c, hello); refusal != nil {
		c.refuse(refusal)
		return nil
	}
	c.release, c.acceptsDatagrams, c.tunnelIP = getRelease(hello), hello.AcceptsDatagrams, hello.TunnelIp
	c.physicalNetworks = getPhysicalNetworks(hello)
	if c.isOutdated() {
		c.refuseOutdated()
		return nil
	}
	delete(srv.outdated, c.hypervisor)
	if c.isContinuation = c.continueBinding(hello); !c.isContinuation && hello.ContinuedHistory != 0 {
		c.queueFrames(protocol.AppendMessage(nil, &protocol.Refusal{Reason: protocol.Refusal_REASON_NO_CONTINUATION}))
		return nil
	}
	c.state, c.inventory, c.acquireNonce = stateAcquiring, inventory, rand.Uint64()|1
	if hello.FollowsMismatch {
		srv.recordSnapshotFallback(c, "the agent rejected a snapshot or delta that did not match its digest")
	}
	c.lastStatus, c.switchVersion = time.Now(), hello.SwitchVersion
	c.previousEpoch = hello.ExpectedEpoch
	phasetrace.RecordSwitch(phasetrace.HelloReceived, c.hypervisor, 0)
	srv.acquiring[c.acquireNonce] = c
	srv.acquireQueue = append(srv.acquireQueue, Acquire{c.hypervisor, hello.ExpectedEpoch, c.acquireNonce})
	wait.Signal(srv.acquireSignal)
	// The view is traversed while the Acquire commits, which after a leader's crash takes an election.
	srv.queueSubscription(c)
	return nil
}

func (srv *Server) checkHello(c *connection, hello *protocol.Hello) *protocol.Refusal {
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
	if srv.stopping.Load() {
		return &protocol.Refusal{Reason: protocol.Refusal_REASON_UNAVAILABLE, Detail: "the controller is stopping"}
	}
	if srv.store == nil || srv.isLagging() && !hello.LastResort && !srv.sharesSaturation() {
		return &protocol.Refusal{Reason: protocol.Refusal_REASON_UNAVAILABLE, Detail: "the controller's replica is not current"}
	}
	return srv.admitSession(hello)
}

func (srv *Server) isLagging() bool {
	staleness, _ := srv.config.GetReplicaLag()
	return protocol.IsLagging(staleness)
}

// proposeAcquires commits the queued requests. Those that arrive during one commit form the next batch,
// but wait only for acquireBatchInterval: after a leader's crash, the first batch is one request that awaits the election.
func (srv *Server) proposeAcquires(ctx context.Context) {
	var batches sync.WaitGroup
	defer batches.Wait()
	for {
		select {
		case <-srv.acquireSignal:
		case <-ctx.Done():
			return
		}
		for batch := range slices.Chunk(srv.takeOpenAcquires(), maxAcquireBatchSize) {
			if !srv.config.Tuning.DisableAcquireBatching {
				finished := make(chan struct{})
				batches.Go(func() {
					defer close(finished)
					srv.proposeBatch(ctx, batch)
				})
				wait.IsClosedWithin(finished, acquireBatchInterval)
				continue
			}
			for single := range slices.Chunk(batch, 1) {
				batches.Go(func() { srv.proposeBatch(ctx, single) })
			}
		}
	}
}

// takeOpenAcquires empties the queue. It leaves out abandoned requests.
func (srv *Server) takeOpenAcquires() []Acquire {
	srv.mutex.Lock()
	defer srv.mutex.Unlock()
	queue := srv.acquireQueue
	srv.acquireQueue = nil
	return slices.DeleteFunc(queue, func(request Acquire) bool { return srv.acquiring[request.Nonce] == nil })
}

func (srv *Server) proposeBatch(ctx context.Context, batch []Acquire) {
	ctx, cancel := context.WithTimeout(ctx, acquireTimeout)
	defer cancel()
	if srv.config.ProposeAcquire(ctx, batch) == nil {
		return
	}
	if srv.isLagging() {
		time.Sleep(laggingRetryDelay)
	}
	time.Sleep(acquireRetryDelay)
	srv.mutex.Lock()
	defer srv.mutex.Unlock()
	srv.acquireQueue = append(srv.acquireQueue, batch...)
	wait.Signal(srv.acquireSignal)
}

// applyAcquisition is the only way into a session. The controller has then
// applied the entry that granted the epoch, so its snapshot cannot be older.
func (srv *Server) applyAcquisition(acquisition Acquisition) {
	if acquisition.Granted {
		srv.recordBindingEpoch(acquisition.Hypervisor, acquisition.Epoch)
		srv.epochs[acquisition.Hypervisor] = srv.epochs[acquisition.Hypervisor].recordEpoch(acquisition.Epoch, time.Now())
	}
	if previous := srv.sessions[acquisition.Hypervisor]; previous != nil && acquisition.Granted {
		previous.end(&protocol.Refusal{
			Reason: protocol.Refusal_REASON_SUPERSEDED,
			Epoch:  acquisition.Epoch,
			Detail: fmt.Sprintf("controller %q acquired epoch %d", acquisition.Controller, acquisition.Epoch),
		})
	}
	c := srv.acquiring[acquisition.Nonce]
	if c == nil || c.hypervisor != acquisition.Hypervisor || acquisition.Controller != srv.config.Name {
		return
	}
	if !acquisition.Granted {
		c.refuse(&protocol.Refusal{Reason: protocol.Refusal_REASON_EPOCH, Epoch: acquisition.Epoch})
		return
	}
	delete(srv.acquiring, c.acquireNonce)
	c.state, c.epoch, c.transferring = stateSnapshot, acquisition.Epoch, true
	srv.sessions[c.hypervisor] = c
	srv.sessionCount.Store(int64(len(srv.sessions)))
	c.markChanged()
	phasetrace.RecordSwitch(phasetrace.Granted, c.hypervisor, 0)
	srv.statistics.SessionsStarted++
	c.awaitsSnapshot = true
	c.startPath()
	if c.subscriber != nil {
		c.scheduleUrgently()
	}
}
