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

// binding is the subscription of a backup. Server.mutex guards its fields other than the constant and atomic ones.
type binding struct {
	connection *connection
	master     *backedUpMaster
	epoch      uint64
	// isVerified means that epoch was current after the subscription, so it is until the binding ends.
	isVerified atomic.Bool
	// agentVersion is a version that the agent has reached.
	agentVersion atomic.Uint64

	subscriber *view.Subscriber
	queue      backup.Queue
	// changedVersion has last changed the view. queue lacks changes up to skippedVersion, and those up to sentVersion have been sent.
	changedVersion, skippedVersion, sentVersion uint64
	// isUncollected means that the binding is in backupState.uncollected.
	isUncollected bool
}

// updateBinding follows the answer to each probe of a standby connection. It takes no lock unless the agent's request has changed.
func (c *connection) updateBinding(probe *protocol.Probe) {
	srv, current := c.server, c.binding.Load()
	if current != nil && current.epoch == probe.BackupEpoch {
		if probe.SwitchHistory != 0 {
			current.agentVersion.Store(max(probe.SwitchVersion, current.agentVersion.Load()))
		}
		return
	}
	if current != nil {
		srv.mutex.Run(c.endBinding)
	}
	master := srv.backups.findMaster(probe.Master)
	isCurrent := func() bool { return srv.config.Backup.GetEpoch(c.hypervisor) == probe.BackupEpoch }
	if probe.BackupEpoch == 0 || master == nil || !srv.offersBackup() || !isCurrent() {
		return
	}
	b := &binding{connection: c, master: master, epoch: probe.BackupEpoch}
	b.agentVersion.Store(b.epoch)
	if probe.SwitchHistory != 0 {
		b.agentVersion.Store(max(b.epoch, probe.SwitchVersion))
	}
	srv.subscribeBinding(b)
	// The replica executes an entry before it publishes it. A later epoch is therefore visible now, or its publication ends the binding.
	if !isCurrent() {
		srv.mutex.Run(c.endBinding)
		return
	}
	b.isVerified.Store(true)
	c.pushStandbyStatus()
}

func (srv *Server) subscribeBinding(b *binding) {
	srv.subscriptionMutex.Lock()
	defer srv.subscriptionMutex.Unlock()
	srv.mutex.Lock()
	defer srv.mutex.Unlock()
	c := b.connection
	if c.state != stateStandby {
		return
	}
	b.subscriber = srv.store.SubscribeChanges(c.hypervisor, b.recordChange)
	b.skippedVersion = srv.store.GetVersion()
	b.queue.Reset(backup.Position{Version: b.skippedVersion, Summary: b.subscriber.DiscardChanges()})
	b.master.bindings[b] = struct{}{}
	srv.backups.byHypervisor[c.hypervisor] = append(srv.backups.byHypervisor[c.hypervisor], b)
	c.binding.Store(b)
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

// endSupersededBindings precedes the publication of the entry that grants epoch, so
// no backup holds a version of a later epoch than its own. The caller holds Server.mutex.
func (srv *Server) endSupersededBindings(hypervisor string, epoch uint64) {
	for _, b := range slices.Clone(srv.backups.byHypervisor[hypervisor]) {
		if b.epoch < epoch {
			b.connection.endBinding()
		}
	}
}

// continueBinding gives c's session the subscriber of its binding, if that has every change that
// the agent lacks. The snapshot then needs no traversal of the view. The caller holds Server.mutex.
func (c *connection) continueBinding(hello *protocol.Hello) {
	b := c.binding.Load()
	if b == nil || b.epoch != hello.ExpectedEpoch || hello.SwitchHistory == 0 ||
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
	if b.master.isReplaced {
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

// isDue reports whether the agent lacks a change that the backup can send. The caller holds Server.mutex.
func (b *binding) isDue() bool {
	m := b.master
	return m.isReplaced && b.changedVersion > max(m.SentVersion, b.sentVersion) && b.skippedVersion <= m.SentVersion && b.isVerified.Load()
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
	end, history := b.queue.GetEnd(), srv.config.GetHistory()
	earlierHistories := protocol.ListEarlierHistories(history, b.agentVersion.Load(), end.Version)
	if !b.isDue() || len(earlierHistories) > maxEarlierHistoryCount {
		return false
	}
	r.frames = protocol.AppendMessage(r.frames, &protocol.BackupDelta{
		ClusterHash: protocol.HashClusterID(srv.clusterID), Epoch: b.epoch, Blocks: b.queue.GetBlocksAfter(b.sentVersion),
		Delta: &protocol.Delta{
			Version: end.Version, History: uint64(history.GetID(end.Version)), EarlierHistories: earlierHistories,
			EntryCount: end.Summary.Count, DigestHigh: end.Summary.DigestHigh, DigestLow: end.Summary.DigestLow,
		},
	})
	b.sentVersion = end.Version
	phasetrace.RecordSwitch(phasetrace.Encoded, c.hypervisor, end.Version)
	return true
}
