package session

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/phasetrace"
	"github.com/nalora-cloud/holdfast/internal/protocol"
	"github.com/nalora-cloud/holdfast/internal/session/backup"
	"github.com/nalora-cloud/holdfast/internal/view"
)

// This file makes a standby connection the backup of its agent's epoch. See journal/two-sources.md.

// maxEarlierHistoryCount bounds the history IDs in one delta of a backup. Each election adds two.
const maxEarlierHistoryCount = 64

// binding is the subscription of a backup. It outlives an epoch, because a
// subscription is costly. Server.mutex guards its fields other than the atomic ones.
type binding struct {
	connection *connection
	// request is the agent's last, or nil once its epoch is superseded.
	request atomic.Pointer[bindingRequest]
	// isVerified means that the epoch was current after request was set, so it is until request changes.
	isVerified atomic.Bool
	// agentVersion is a version that the agent has reached.
	agentVersion atomic.Uint64

	// master is that of the last request.
	master     *backedUpMaster
	subscriber *view.Subscriber
	queue      backup.Queue
	// changedVersion has last changed the view. queue lacks changes up to skippedVersion, and those up to sentVersion have been sent.
	changedVersion, skippedVersion, sentVersion uint64
	// isUncollected means that the binding is in backupState.uncollected.
	isUncollected bool
}

// bindingRequest is immutable. firstBackup is nil if the binding is the first.
type bindingRequest struct {
	epoch               uint64
	master, firstBackup *backedUpMaster
}

// getRequest returns nil unless b serves an epoch. Its result may be outdated if the caller does not hold Server.mutex.
func (b *binding) getRequest() *bindingRequest {
	if b == nil || !b.isVerified.Load() {
		return nil
	}
	return b.request.Load()
}

// updateBinding follows the answer to each probe of a standby connection. It takes no lock unless the agent's request has changed.
func (c *connection) updateBinding(probe *protocol.Probe) {
	srv, b := c.server, c.binding.Load()
	if probe.ReportsSwitch {
		srv.mutex.Run(func() {
			c.probe = probe
			c.releaseWaiters()
		})
	}
	if b != nil && (probe.BackupEpoch == 0 || !srv.offersBackup()) {
		srv.mutex.Run(c.endBinding)
	}
	request := &bindingRequest{probe.BackupEpoch, srv.backups.findMaster(probe.Master), srv.backups.findMaster(probe.FirstBackup)}
	if request.epoch == 0 || request.master == nil || !srv.offersBackup() {
		return
	}
	isCurrent := func() bool { return srv.config.Backup.GetEpoch(c.hypervisor) == request.epoch }
	if current := b.getRequest(); (current == nil || *current != *request) && isCurrent() {
		b = c.setBindingRequest(request)
		// The replica executes an entry before it publishes it. A later epoch is therefore visible now, or its publication clears the request.
		if b != nil && isCurrent() {
			b.isVerified.Store(true)
			c.pushStandbyStatus()
		}
	}
	if b != nil && probe.SwitchHistory != 0 {
		b.agentVersion.Store(max(probe.SwitchVersion, b.agentVersion.Load()))
	}
}

// setBindingRequest subscribes c unless it has a binding. It returns nil if c has ended.
func (c *connection) setBindingRequest(request *bindingRequest) *binding {
	srv := c.server
	srv.subscriptionMutex.Lock()
	defer srv.subscriptionMutex.Unlock()
	srv.mutex.Lock()
	defer srv.mutex.Unlock()
	if c.state != stateStandby {
		return nil
	}
	b := c.binding.Load()
	if b == nil {
		b = &binding{connection: c, master: request.master, skippedVersion: srv.store.GetVersion()}
		b.subscriber = srv.store.SubscribeChanges(c.hypervisor, b.recordChange)
		b.queue.Reset(backup.Position{Version: b.skippedVersion, Summary: b.subscriber.DiscardChanges()})
		srv.backups.byHypervisor[c.hypervisor] = append(srv.backups.byHypervisor[c.hypervisor], b)
		c.binding.Store(b)
	}
	delete(b.master.bindings, b)
	b.master, request.master.bindings[b] = request.master, struct{}{}
	b.isVerified.Store(false)
	b.request.Store(request)
	b.agentVersion.Store(max(request.epoch, b.agentVersion.Load()))
	return b
}

// detachBinding ends c's binding, if it has one, and returns its subscriber. The caller holds Server.mutex.
func (c *connection) detachBinding() (subscriber *view.Subscriber) {
	b, byHypervisor := c.binding.Swap(nil), c.server.backups.byHypervisor
	if b == nil {
		return nil
	}
	delete(b.master.bindings, b)
	byHypervisor[c.hypervisor] = slices.DeleteFunc(byHypervisor[c.hypervisor], func(other *binding) bool { return other == b })
	if len(byHypervisor[c.hypervisor]) == 0 {
		delete(byHypervisor, c.hypervisor)
	}
	subscriber, b.subscriber = b.subscriber, nil
	subscriber.SetNotify(func() {})
	return subscriber
}

// endBinding requires Server.mutex.
func (c *connection) endBinding() { c.server.unsubscribe(c.detachBinding()) }

// stopSupersededBindings precedes the publication of the entry that grants epoch, so
// no backup sends a version of a later epoch than its own. The caller holds Server.mutex.
func (srv *Server) stopSupersededBindings(hypervisor string, epoch uint64) {
	for _, b := range srv.backups.byHypervisor[hypervisor] {
		if request := b.request.Load(); request != nil && request.epoch < epoch {
			b.request.Store(nil)
		}
	}
}

// continueBinding gives c's session the subscriber of its binding, if that has every change that
// the agent lacks. The snapshot then needs no traversal of the view. The caller holds Server.mutex.
func (c *connection) continueBinding(hello *protocol.Hello) {
	b := c.binding.Load()
	c.probe, c.probedVersion = &protocol.Probe{}, 0 // The session reports anew.
	if b == nil || hello.SwitchHistory == 0 ||
		hello.SwitchHistory != uint64(c.server.getHistoryID(hello.SwitchVersion)) || !b.queue.Covers(hello.SwitchVersion, hello.DigestLow) {
		c.endBinding()
		return
	}
	c.continuation = []entry.Chunk{b.queue.GetBlocksAfter(hello.SwitchVersion)}
	c.subscriber = c.detachBinding()
	c.subscriber.SetNotify(c.recordChange)
	c.server.statistics.BackupsContinued++
}

// recordChange is called by the store for each change of the view.
func (b *binding) recordChange() {
	srv := b.connection.server
	version := srv.store.GetVersion()
	if version == b.changedVersion {
		return
	}
	b.changedVersion = version
	if b.master.isReplaced && b.isActive() {
		srv.sender.changed = append(srv.sender.changed, b.connection)
	}
	if !b.isUncollected {
		b.isUncollected, srv.backups.uncollected = true, append(srv.backups.uncollected, b)
	}
}

// collectChanges moves the subscriber's changes to the queue, and trims that. The caller holds Server.mutex.
func (b *binding) collectChanges(now time.Time) {
	srv := b.connection.server
	b.queue.Trim(b.master.trimmedVersion)
	if !b.subscriber.HasChanges() {
		return
	}
	// A large change to many views would cost each backup as much as the masters, so only a few are kept.
	size := b.subscriber.GetQueuedSize()
	if b.queue.GetSize()+size > backup.MaxQueueSize || size > view.MaxSmallQueueSize && !srv.backups.largeBudget.AllowN(now, size) {
		b.skippedVersion = b.changedVersion
		b.queue.Reset(backup.Position{Version: srv.store.GetVersion(), Summary: b.subscriber.DiscardChanges()})
		return
	}
	changes := srv.store.TakeChanges(b.subscriber, srv.backups.chunks[:0])
	b.queue.Append(changes.Chunks, backup.Position{Version: changes.Version, Summary: changes.Summary})
	clear(changes.Chunks)
	srv.backups.chunks = changes.Chunks
}

// isActive reports whether the controllers that precede the backup are late. The caller holds Server.mutex.
func (b *binding) isActive() bool {
	request := b.getRequest()
	return request != nil && b.master.isReplaced && (request.firstBackup == nil || !request.firstBackup.isInTime)
}

// isDue reports whether the agent lacks a change, or a wait its report, and the backup can send it. The caller holds Server.mutex.
func (b *binding) isDue() bool {
	c := b.connection
	return b.isActive() && b.skippedVersion <= b.master.SentVersion &&
		(b.changedVersion > max(b.master.SentVersion, b.sentVersion) || c.needsProbe(c.server.store.GetVersion()))
}

// appendBackupDelta appends what c's agent lacks because its master is late. It repeats the master's
// last changes, which may have been lost, or encoded and never sent.
func (r *round) appendBackupDelta(c *connection, now time.Time, hasBudget bool) (hasChanges bool) {
	srv, b := r.server, c.binding.Load()
	if b == nil || !b.isDue() {
		return false
	}
	if !hasBudget {
		c.schedule()
		return false
	}
	b.collectChanges(now)
	end, history := backup.Position{Version: srv.store.GetVersion(), Summary: b.queue.GetEnd().Summary}, srv.config.GetHistory()
	earlierHistories := protocol.ListEarlierHistories(history, b.agentVersion.Load(), end.Version)
	if !b.isDue() || len(earlierHistories) > maxEarlierHistoryCount {
		return false
	}
	requestsProbe := c.needsProbe(end.Version)
	if requestsProbe {
		c.probedVersion = end.Version
	}
	r.frames = protocol.AppendMessage(r.frames, &protocol.BackupDelta{
		RequestsProbe: requestsProbe,
		ClusterHash:   protocol.HashClusterID(srv.clusterID), Epoch: b.getRequest().epoch, Blocks: b.queue.GetBlocksAfter(b.sentVersion),
		Delta: &protocol.Delta{
			Version: end.Version, History: uint64(history.GetID(end.Version)), EarlierHistories: earlierHistories,
			EntryCount: end.Summary.Count, DigestHigh: end.Summary.DigestHigh, DigestLow: end.Summary.DigestLow,
		},
	})
	b.sentVersion = end.Version
	phasetrace.RecordSwitch(phasetrace.Encoded, c.hypervisor, end.Version)
	return true
}
