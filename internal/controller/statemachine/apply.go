package statemachine

import (
	"fmt"
	"iter"
	"slices"
	"time"

	"github.com/nalora-cloud/holdfast/internal/consensus"
	"github.com/nalora-cloud/holdfast/internal/controller/admission"
	"github.com/nalora-cloud/holdfast/internal/controller/statecheck"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/phasetrace"
	"github.com/nalora-cloud/holdfast/internal/session"
	"github.com/nalora-cloud/holdfast/internal/view"
)

const (
	// maxGroupSize and maxGroupBytes bound how long Apply holds its own lock.
	maxGroupSize  = 16
	maxGroupBytes = 16 << 10
	// pipelineDepth is the number of groups that are between preparation and publication.
	pipelineDepth = 64
	// maxPublishedGroups bounds how long Apply holds the session server's lock.
	maxPublishedGroups = 28
)

// entryGroup carries consecutive entries through three stages: prepare, execute and publish.
type entryGroup struct {
	entries  []consensus.Entry
	prepared [maxGroupSize]intent.Prepared
	resolver intent.Resolver
	// decodeErr describes the entry after entries. It is never cleared, because it stops the controller.
	decodeErr error
	// observers is empty if the entries were executed before Attach.
	observers    Observers
	changes      [maxGroupSize][]intent.Change
	speculated   [maxGroupSize]*intent.Speculated
	publications [maxGroupSize]session.Publication
	updates      [maxGroupSize]view.Update
	// executions has a zero value for an entry that admission does not charge.
	executions [maxGroupSize]admission.Execution
	// finishBatch is set in the last group of a call of StartApply, and is called after the publication.
	finishBatch func()
}

// Apply is StartApply, except that all entries are published when it returns.
func (m *Machine) Apply(entries []consensus.Entry) [][]byte {
	finished := make(chan [][]byte, 1)
	m.StartApply(entries, func(results [][]byte) { finished <- results })
	return <-finished
}

// StartApply implements consensus.PipelinedMachine. finish follows the publication, and gets an
// encoded intent.Result for each entry, or nil for an entry that succeeded at its own index.
//
// Every controller executes every entry on one goroutine, which limits the cluster's write rate. For more than
// one group, the other two stages therefore run on goroutines of their own, and the next call executes while
// this one waits for the session server. See journal/log-execution.md and journal/ten-times-nalora.md.
func (m *Machine) StartApply(entries []consensus.Entry, finish func(results [][]byte)) {
	startedAt, results := time.Now(), make([][]byte, 0, len(entries))
	m.mutex.Lock()
	targets, sessionServer := m.state.GetTargets(), m.observers.SessionServer
	m.mutex.Unlock()
	finishBatch := func() {
		m.recordBatch(startedAt)
		if sessionServer != nil {
			sessionServer.RecordBatch(time.Since(startedAt))
		}
		finish(results)
	}
	firstEntries, laterEntries := splitGroup(entries)
	if len(laterEntries) == 0 && m.unpublishedBatchCount.Load() == 0 {
		results = m.executeGroup(m.directGroup.prepareEntries(firstEntries, targets), results)
		m.publishGroups([]*entryGroup{&m.directGroup})
		finishBatch()
		return
	}
	group := <-m.unusedGroups
	if len(laterEntries) > 0 {
		go func() {
			for chunk := range splitGroups(laterEntries) {
				m.preparedGroups <- (<-m.unusedGroups).prepareEntries(chunk, targets)
			}
		}()
	}
	if m.unpublishedBatchCount.Add(1) == 1 {
		go m.runPublisher()
	}
	for group.prepareEntries(firstEntries, targets); ; group = <-m.preparedGroups {
		if results = m.executeGroup(group, results); len(results) == len(entries) {
			group.finishBatch = finishBatch
			m.executedGroups <- group
			return
		}
		m.executedGroups <- group
	}
}

// runPublisher returns when it has decremented unpublishedBatchCount to 0.
func (m *Machine) runPublisher() {
	for {
		// The session server's lock is contended, so one acquisition serves all groups that are waiting.
		groups := []*entryGroup{<-m.executedGroups}
		for range min(len(m.executedGroups), maxPublishedGroups-1) {
			groups = append(groups, <-m.executedGroups)
		}
		m.publishGroups(groups)
		for _, group := range groups {
			finishBatch := group.finishBatch
			group.finishBatch = nil
			m.unusedGroups <- group
			if finishBatch == nil {
				continue
			}
			if finishBatch(); m.unpublishedBatchCount.Add(-1) == 0 {
				return
			}
		}
	}
}

// splitGroup returns the entries of the first group, and the rest.
func splitGroup(entries []consensus.Entry) (group, rest []consensus.Entry) {
	count := 0
	for byteCount := 0; count < min(len(entries), maxGroupSize) && byteCount < maxGroupBytes; count++ {
		byteCount += len(entries[count].Command)
		// Its group can be published while its writes are installed.
		if intent.IsEncodedCommitUpload(entries[count].Command) {
			byteCount = maxGroupBytes
		}
	}
	return entries[:count], entries[count:]
}

func splitGroups(entries []consensus.Entry) iter.Seq[[]consensus.Entry] {
	return func(yield func([]consensus.Entry) bool) {
		for group, rest := splitGroup(entries); len(group) > 0 && yield(group); {
			group, rest = splitGroup(rest)
		}
	}
}

// prepareEntries returns g, which ends before the first entry that cannot be decoded.
func (g *entryGroup) prepareEntries(entries []consensus.Entry, targets *intent.Targets) *entryGroup {
	g.entries = entries
	for position, entry := range entries {
		var command *intent.Command
		if entry.Command != nil {
			var err error
			command, err = decodeCommand(entry.Command)
			if err != nil {
				g.entries, g.decodeErr = entries[:position], fmt.Errorf("log entry %d: %w", entry.Index, err)
				break
			}
		}
		g.prepared[position].Prepare(command)
	}
	g.resolver.Resolve(g.prepared[:len(g.entries)], targets)
	return g
}

// executeGroup applies the group's commands to the intent, and appends their results.
func (m *Machine) executeGroup(group *entryGroup, results [][]byte) [][]byte {
	m.mutex.Lock()
	isWriting := false
	var lastOutcome statecheck.Outcome
	defer func() { m.unlockAfterWrites(isWriting, lastOutcome) }()
	group.observers = m.observers
	prefetchedCount := 0
	for position, entry := range group.entries {
		if isWriting {
			m.finishEntry(lastOutcome)
			isWriting = false
		}
		if position == prefetchedCount {
			prefetchedCount += m.state.Prefetch(group.prepared[position:len(group.entries)])
		}
		outcome := m.executeCommand(entry, &group.prepared[position])
		// The slices of outcome are valid only until the next command.
		group.changes[position] = slices.Clone(outcome.Changes)
		m.Feed.Append(entry.Index, group.changes[position])
		m.Removals.RecordDeletions(entry.Index, group.changes[position])
		group.speculated[position], isWriting = outcome.Speculated, outcome.Speculated != nil
		if lastOutcome = statecheck.NewOutcome(outcome.Result.GetError() == nil, entry.IsAwaited); !isWriting {
			m.finishEntry(lastOutcome)
		}
		group.executions[position] = describeExecution(&group.prepared[position], outcome.Cost, len(entry.Command))
		publication := &group.publications[position]
		publication.Version, publication.Tenant = entry.Index, outcome.Cost.Tenant
		for _, acquisition := range outcome.Acquisitions {
			publication.Acquisitions = append(publication.Acquisitions, session.Acquisition(acquisition))
		}
		var encoded []byte
		if outcome.Result.GetError() != nil || outcome.Result.GetDuplicate() {
			encoded, _ = outcome.Result.MarshalVT() // It has no field that can fail to marshal.
		}
		results = append(results, encoded)
	}
	if len(group.entries) > 0 {
		phasetrace.RecordLog(phasetrace.Executed, group.entries[len(group.entries)-1].Index)
	}
	m.publishRetention(group.entries)
	if group.decodeErr != nil {
		stopApplying(group.decodeErr)
	}
	return results
}

// finishEntry waits for the writes of the last entry, and records the digest after them. The caller holds mutex.
func (m *Machine) finishEntry(outcome statecheck.Outcome) {
	m.state.WaitForWrites()
	m.Checker.Append(m.state.GetVersion(), m.state.GetDigest(), m.state.Peek().GetHistory(), outcome)
}

// unlockAfterWrites does not block. No reader and no later entry sees the tables before the writes end.
func (m *Machine) unlockAfterWrites(isWriting bool, outcome statecheck.Outcome) {
	if !isWriting {
		m.mutex.Unlock()
		return
	}
	go func() {
		m.finishEntry(outcome)
		m.mutex.Unlock()
	}()
}

// stopApplying stops the node at an entry that this release cannot execute. Skipping
// it would make the replica diverge, and nothing may be served or checkpointed after it.
func stopApplying(cause error) {
	panic(consensus.ApplyError{Cause: fmt.Errorf("%w: upgrade this controller", cause)})
}

func (m *Machine) executeCommand(entry consensus.Entry, prepared *intent.Prepared) intent.Outcome {
	prepared.Origin = m.upgrade.getOrigin(&entry)
	var before *intent.Snapshot
	if prepared.Origin.IsEarlierRelease && prepared.IsCommitUpload() {
		before = m.state.Snapshot()
	}
	outcome := m.state.StartPrepared(entry.Index, entry.Time, prepared)
	if outcome.HasStalePlan {
		outcome.Fatal = m.upgrade.checkLaterEntries(&entry, before, m.state.Snapshot())
	}
	if outcome.Fatal != nil {
		stopAtDispute(entry.Index, outcome.Fatal)
		stopApplying(outcome.Fatal)
	}
	m.advanceHistory(entry)
	m.appendAuditRecord(entry, prepared.GetCommand(), outcome.Result)
	if prepared.IsTransaction() && outcome.Result.Error == nil && !outcome.Result.Duplicate {
		m.transactionCount.Add(1)
		switch {
		case outcome.Speculated != nil:
			m.speculationHitCount.Add(1)
		case prepared.IsCommitUpload():
			m.speculationMissCount.Add(1)
		case len(entry.Command) <= MaxDirectCommandBytes:
			m.lastSmallTransaction = time.Now()
		}
	}
	if outcome.CompletedUpload != 0 {
		m.startSpeculation(outcome.CompletedUpload)
	}
	if outcome.SettingsChanged {
		if prepared.BeginsIncarnation() {
			m.incarnationVersion.Store(entry.Index)
			m.Removals.BeginIncarnation(entry.Index)
			m.Switches.ForgetConfirmed()
		}
		m.publishSettings()
	}
	return outcome
}

// publishGroups leaves groups ready for prepareEntries.
func (m *Machine) publishGroups(groups []*entryGroup) {
	for _, group := range groups {
		if group.observers.SessionServer == nil {
			continue
		}
		for position, changes := range group.changes[:len(group.entries)] {
			if len(changes) > 0 {
				group.publications[position].Update = &group.updates[position]
				deriveUpdate(changes, group.speculated[position], &group.updates[position])
			}
			m.Removals.Append(group.entries[position].Index, &group.updates[position])
			m.publications = append(m.publications, group.publications[position])
		}
	}
	if len(m.publications) > 0 {
		groups[len(groups)-1].observers.SessionServer.Publish(m.publications...)
		m.publications = m.publications[:0]
		m.chargeGroups(groups)
	}
	for _, group := range groups {
		for position := range group.entries {
			group.changes[position], group.publications[position] = nil, session.Publication{}
			group.speculated[position] = nil
			group.prepared[position].Reset()
			group.updates[position].Reset()
		}
	}
}

// chargeGroups tells admission what groups have cost. It follows their publication.
func (m *Machine) chargeGroups(groups []*entryGroup) {
	onExecutions := groups[len(groups)-1].observers.OnExecutions
	if onExecutions == nil {
		return
	}
	for _, group := range groups {
		for position, execution := range group.executions[:len(group.entries)] {
			if execution.Cost.OperationCount > 0 {
				execution.LocalEntryCount = group.updates[position].EnteredEntryCount
				m.executions = append(m.executions, execution)
			}
		}
	}
	if len(m.executions) > 0 {
		onExecutions(m.executions...)
		m.executions = m.executions[:0]
	}
}

// describeExecution returns what admission charges for a log entry of byteCount bytes.
func describeExecution(prepared *intent.Prepared, cost intent.Cost, byteCount int) admission.Execution {
	if prepared.IsUploadSlice() { // It pays for its speculation, also if no commit follows.
		return admission.Execution{IsUpload: true, Cost: admission.Cost{OperationCount: 1 + byteCount/admission.BytesPerOperation}}
	}
	execution := admission.Execution{
		Key:  admission.Key{Tenant: cost.Tenant},
		Cost: admission.Cost{OperationCount: cost.OperationCount, SwitchCount: cost.SwitchCount, EntryCount: cost.EntryCount},
	}
	if cost.Tenant == 0 && cost.WritesHypervisor {
		execution.Key = admission.HypervisorKey
	}
	return execution
}
