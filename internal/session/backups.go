package session

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/nalora-cloud/holdfast/internal/protocol"
	"github.com/nalora-cloud/holdfast/internal/view"
	"github.com/nalora-cloud/holdfast/internal/wait"
)

// This file makes a standby connection the backup of its agent's epoch. See journal/two-sources.md.

const (
	// bindingInterval separates two subscriptions of backups, each of which holds Server.mutex for about 0.1 ms.
	bindingInterval = time.Millisecond
	// maxContinuationSize bounds the bytes that a Hello copies from the history, under Server.mutex.
	maxContinuationSize = 256 << 10
)

// binding is the passive subscription of a backup. It outlives an epoch, because a
// subscription is costly. Server.mutex guards its fields other than the atomic ones.
type binding struct {
	connection *connection
	// request is the agent's last.
	request atomic.Pointer[bindingRequest]
	// currentEpoch is the hypervisor's at the published version or a later one. It is 0 until the binding has a subscriber.
	currentEpoch atomic.Uint64
	// agentVersion is a version that the agent has reached.
	agentVersion atomic.Uint64

	subscriber *view.Subscriber
	// index is the position in backupState.bindings.
	index int
	// The backup leaves the changes up to skippedVersion to the master, and has sent those up to sentVersion.
	skippedVersion, sentVersion uint64
}

// bindingRequest is immutable. firstBackup is nil if the binding is the first.
type bindingRequest struct {
	epoch               uint64
	master, firstBackup *backedUpMaster
}

// getRequest returns nil unless b serves the current epoch. Its result may be outdated if the caller does not hold Server.mutex.
func (b *binding) getRequest() *bindingRequest {
	if b == nil {
		return nil
	}
	if request := b.request.Load(); request.epoch == b.currentEpoch.Load() {
		return request
	}
	return nil
}

// updateBinding precedes the answer to each probe of a standby connection. It takes Server.mutex only to end a binding, or for a wait.
func (c *connection) updateBinding(probe *protocol.Probe) {
	srv, b := c.server, c.binding.Load()
	if probe.ReportsSwitch {
		srv.mutex.Run(func() {
			c.probe = probe
			c.releaseWaiters()
		})
	}
	request := &bindingRequest{probe.BackupEpoch, srv.backups.findMaster(probe.Master), srv.backups.findMaster(probe.FirstBackup)}
	switch {
	case request.epoch == 0 || !srv.offersBackup():
		if b != nil {
			srv.mutex.Run(c.endBinding)
		}
		return
	case request.master == nil:
		return
	case b == nil:
		b = &binding{connection: c}
		b.request.Store(request)
		c.binding.Store(b)
		defer srv.backups.queueBinding(b)
	}
	b.request.Store(request)
	b.agentVersion.Store(max(request.epoch, b.agentVersion.Load()))
	if probe.SwitchHistory != 0 {
		b.agentVersion.Store(max(probe.SwitchVersion, b.agentVersion.Load()))
	}
}

func (s *backupState) queueBinding(b *binding) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.unsubscribed = append(s.unsubscribed, b)
	wait.Signal(s.bindingSignal)
}

// subscribeBindings runs until ctx ends.
func (srv *Server) subscribeBindings(ctx context.Context) {
	s := &srv.backups
	for wait.SleepUntilSignal(ctx, time.Hour, s.bindingSignal) {
		s.mutex.Lock()
		bindings := s.unsubscribed
		s.unsubscribed = nil
		s.mutex.Unlock()
		for _, b := range bindings {
			if b.connection.ctx.Err() == nil && b.subscribe() && wait.Sleep(ctx, bindingInterval) != nil {
				return
			}
		}
	}
}

// subscribe returns false if b has ended.
func (b *binding) subscribe() bool {
	c, srv, s := b.connection, b.connection.server, &b.connection.server.backups
	srv.subscriptionMutex.Lock()
	srv.mutex.Lock()
	isOpen := c.state == stateStandby && c.binding.Load() == b
	if isOpen {
		b.subscriber, b.skippedVersion, b.sentVersion = srv.store.SubscribePassively(c.hypervisor), srv.store.GetVersion(), srv.store.GetVersion()
		b.index, s.bindings, s.byHypervisor[c.hypervisor] = len(s.bindings), append(s.bindings, b), append(s.byHypervisor[c.hypervisor], b)
	}
	srv.mutex.Unlock()
	srv.subscriptionMutex.Unlock()
	if isOpen {
		// The replica executes an entry before it publishes it. Each epoch is therefore visible now, or its publication sets it.
		b.raiseEpoch(srv.config.Backup.GetEpoch(c.hypervisor))
		c.pushStandbyStatus()
	}
	return isOpen
}

func (b *binding) raiseEpoch(epoch uint64) {
	for current := b.currentEpoch.Load(); current < epoch && !b.currentEpoch.CompareAndSwap(current, epoch); {
		current = b.currentEpoch.Load()
	}
}

// recordBindingEpoch precedes the publication of the entry that grants epoch, so
// no backup sends a version of a later epoch than its own. The caller holds Server.mutex.
func (srv *Server) recordBindingEpoch(hypervisor string, epoch uint64) {
	for _, b := range srv.backups.byHypervisor[hypervisor] {
		b.raiseEpoch(epoch)
	}
}

// detachBinding ends c's binding, and returns its subscriber if it has one. The caller holds Server.mutex.
func (c *connection) detachBinding() (subscriber *view.Subscriber) {
	b, s := c.binding.Swap(nil), &c.server.backups
	if b == nil || b.subscriber == nil {
		return nil
	}
	lastIndex := len(s.bindings) - 1
	s.bindings[b.index], s.bindings[lastIndex].index = s.bindings[lastIndex], b.index
	s.bindings = slices.Delete(s.bindings, lastIndex, lastIndex+1)
	s.byHypervisor[c.hypervisor] = slices.DeleteFunc(s.byHypervisor[c.hypervisor], func(other *binding) bool { return other == b })
	if len(s.byHypervisor[c.hypervisor]) == 0 {
		delete(s.byHypervisor, c.hypervisor)
	}
	subscriber, b.subscriber = b.subscriber, nil
	return subscriber
}

// endBinding requires Server.mutex.
func (c *connection) endBinding() { c.server.unsubscribe(c.detachBinding()) }

// continueBinding ends c's binding. If hello asks for a continuation, and the binding knows every change that the
// agent lacks, it returns true and gives c the subscriber, so that nobody traverses the view. The caller holds Server.mutex.
func (c *connection) continueBinding(hello *protocol.Hello) bool {
	srv, b := c.server, c.binding.Load()
	c.probe, c.probedVersion = &protocol.Probe{}, 0 // The session reports anew.
	if b == nil || b.subscriber == nil || hello.ContinuedHistory == 0 || hello.ContinuedHistory != uint64(srv.getHistoryID(hello.SwitchVersion)) ||
		!srv.store.Activate(b.subscriber, hello.SwitchVersion, maxContinuationSize, c.recordChange) {
		c.endBinding()
		return false
	}
	c.subscriber = c.detachBinding()
	srv.statistics.BackupsContinued++
	return true
}
