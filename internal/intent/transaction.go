package intent

import (
	"cmp"
	"slices"

	"github.com/nalora-cloud/holdfast/internal/intent/pagetree"
)

// maxReusedUndoBytes admits the undo log of MaxOperations typical ports.
const maxReusedUndoBytes = 8 << 20

// transaction executes one request. It writes directly to the tables and keeps
// an undo log, so every check is a lookup in the end state:
//
//  1. Remove every old form from the indexes, which leaves only the references
//     and addresses of resources that the request does not name.
//  2. Reject the deletion of a resource that one of those still refers to.
//  3. Put the targets: the resources of the kinds that others refer to.
//  4. Resolve again the unnamed resources that copied a value which changed.
//  5. Put the other resources.
//  6. Check the links, the quotas and the effect on the views, and update the usage.
//
// Only steps 2 and 4 scan the indexes. A request that writes no target has
// neither, so its step 1 leaves the keys that step 5 would put back.
//
// A step may depend only on the tables and the settings, or a Speculation would miss a conflict.
type transaction struct {
	*Snapshot
	prepared   *Prepared
	operations []operation
	// lastIndexes has the index of the last operation on each resource, or
	// for a refreshed one the complement of its index in changes.
	lastIndexes map[resourceName]int
	// byKind has those last operations.
	byKind [kindLimit][]*operation
	// releasedTenants lose a reference at the end, so that a tenant keeps its
	// number when its only resource is replaced.
	releasedTenants []uint32
	changes         []Change
	// tenantIndexes has the index in tenantChanges of each tenant number.
	tenantChanges []tenantChange
	tenantIndexes map[uint32]int
	enforcement
	tableCaches
	readMeter pagetree.Meter

	undoLog     encoder
	undoOffsets []int
	value       encoder
	resolver    Resolver
	keys        keyList
	batch       pagetree.Batch
}

// begin discards the previous request and returns the error of parsing the prepared one.
func (t *transaction) begin(state *Snapshot, prepared *Prepared) *Error {
	if cap(t.undoLog.buffer) > maxReusedUndoBytes {
		*t = transaction{}
	}
	// Clearing a map takes time in proportion to its greatest size.
	if t.lastIndexes == nil || max(len(t.lastIndexes), len(t.operations), len(prepared.operations)) > maxReusedSize {
		t.lastIndexes = make(map[resourceName]int, len(prepared.operations))
	}
	clear(t.lastIndexes)
	for kind := range t.byKind {
		t.byKind[kind] = truncate(t.byKind[kind])
	}
	t.Snapshot, t.prepared, t.operations = state, prepared, prepared.operations
	t.releasedTenants, t.changes, t.undoOffsets = t.releasedTenants[:0], truncate(t.changes), t.undoOffsets[:0]
	t.undoLog.reset()
	t.tableCaches, t.readMeter = tableCaches{}, pagetree.Meter{}
	t.enforcement = enforcement{isGuarding: state.GetFeatureVersion() >= FeatureVersion4, guardsClaims: state.GetFeatureVersion() >= FeatureVersion6}
	if state.GetFeatureVersion() >= FeatureVersion2 {
		t.enforce()
	}
	return prepared.parser.err
}

func (t *transaction) runAllSteps() *Error {
	if err := t.checkRequiredFeature(); err != nil {
		return err
	}
	if err := t.chargeWork(t.prepared.parser.work); err != nil {
		return err
	}
	writesTargets := t.prepared.writesTargets
	if !writesTargets && !t.prepared.targets.isCurrent(t.Snapshot) {
		t.resolveReferences()
	}
	if err := t.loadOldForms(); err != nil {
		return err
	}
	t.changes = slices.Grow(t.changes, len(t.operations))
	if err := t.runSteps(step{kinds.all, (*transaction).removeOldForm, (*keyList).addRemovalKeys}); err != nil {
		return err
	}
	if writesTargets {
		if err := t.putTargets(); err != nil {
			return err
		}
	}
	if err := t.runSteps(
		step{kinds.referrers, (*transaction).runBeforePuts, nil},
		step{kinds.referrers, (*transaction).putNewForm, (*keyList).addPutKeys},
		step{kinds.all, (*transaction).runInEndState, nil},
	); err != nil {
		return err
	}
	if err := t.copyVirtualTranslations(); err != nil {
		return err
	}
	if err := t.checkLinkTenants(); err != nil {
		return err
	}
	if err := t.accountChanges(); err != nil {
		return err
	}
	for _, tenant := range t.releasedTenants {
		t.releaseTenant(tenant)
	}
	return nil
}

// putTargets runs steps 2 to 4, and resolves the references in the result.
func (t *transaction) putTargets() *Error {
	if err := t.runSteps(
		step{kinds.targets, (*transaction).checkUnreferenced, nil},
		step{kinds.targets, (*transaction).runBeforePuts, nil},
		step{kinds.targets, (*transaction).putNewForm, nil},
	); err != nil {
		return err
	}
	t.resolveReferences()
	return t.runSteps(step{kinds.targets, (*transaction).runAfterTargets, nil})
}

// resolveReferences needs the targets to be those of the end state.
func (t *transaction) resolveReferences() {
	t.resolver.begin(func(target *descriptor) *pagetree.Tree { return &t.tables[target.table] })
	t.resolver.addOperations(t.operations)
	t.resolver.flush()
}

// step is one pass over the last operations on the resources of some kinds.
type step struct {
	kinds []*descriptor
	run   func(*transaction, *operation) *Error
	// addKeys, unless it is nil, lists the keys to prefetch for run.
	addKeys func(*keyList, *operation)
}

func (t *transaction) runSteps(steps ...step) *Error {
	for _, step := range steps {
		for _, declared := range step.kinds {
			operations := t.byKind[declared.kind]
			for i, current := range operations {
				if i%prefetchWindow == 0 && step.addKeys != nil && len(t.operations) > prefetchWindow {
					t.keys.reset()
					for _, next := range operations[i:min(i+prefetchWindow, len(operations))] {
						step.addKeys(&t.keys, next)
					}
					t.prefetchKeys()
				}
				if err := step.run(t, current); err != nil {
					return err.attributeTo(current)
				}
			}
		}
	}
	return nil
}

func (t *transaction) runBeforePuts(current *operation) *Error {
	return t.runHook(phaseBeforePuts, current)
}

func (t *transaction) runAfterTargets(current *operation) *Error {
	return t.runHook(phaseAfterTargets, current)
}

func (t *transaction) runInEndState(current *operation) *Error {
	if err := t.checkLinks(current); err != nil {
		return err
	}
	return t.runHook(phaseEndState, current)
}

func (t *transaction) runHook(hookPhase phase, current *operation) *Error {
	if hook := current.kind.getDescriptor().hooks[hookPhase]; hook != nil {
		return hook(t, current)
	}
	return nil
}

// loadOldForms checks every expected_version and selects the last operation on each resource.
func (t *transaction) loadOldForms() *Error {
	for i := range t.operations {
		current := &t.operations[i]
		if len(t.operations) <= prefetchWindow {
			current.Old = t.FindResource(current.kind, current.id)
		} else if i%prefetchWindow == 0 {
			window := make([]*operation, 0, prefetchWindow)
			for next := i; next < min(i+prefetchWindow, len(t.operations)); next++ {
				window = append(window, &t.operations[next])
			}
			t.lookUpOldForms(window)
		}
		if err := current.checkExpectedVersion(); err != nil {
			return err.attributeTo(current)
		}
		if err := t.chargeWork(countWork(current.Old)); err != nil {
			return err.attributeTo(current)
		}
		if err := t.checkErasure(current, t.prepared.schemaVersion); err != nil {
			return err.attributeTo(current)
		}
		current.retained = (retainedKeys{})
		if !t.prepared.writesTargets {
			current.retained = current.findRetainedKeys()
		}
		t.lastIndexes[current.resourceName] = i
	}
	allDistinct := len(t.lastIndexes) == len(t.operations)
	for i := range t.operations {
		current := &t.operations[i]
		if (allDistinct || t.lastIndexes[current.resourceName] == i) && cmp.Or(current.Old, current.New) != nil {
			t.byKind[current.kind] = append(t.byKind[current.kind], current)
		}
	}
	return nil
}

func (o *operation) checkExpectedVersion() *Error {
	switch {
	case o.expectedVersion == nil:
	case o.Old == nil && *o.expectedVersion != 0:
		return newConflict("expected_version", *o.expectedVersion, "the resource does not exist")
	case o.Old != nil && *o.expectedVersion != o.Old.GetMetadata().Version:
		return newConflict("expected_version", *o.expectedVersion,
			"the resource exists with version %d", o.Old.GetMetadata().Version)
	}
	return nil
}

func (t *transaction) removeOldForm(current *operation) *Error {
	t.removeFromIndexes(current)
	if current.New == nil {
		t.releaseNumbers(current.Old)
		t.deleteKey(current.kind.getTable(), []byte(current.id))
		t.changes = append(t.changes, current.Change)
	}
	return nil
}

func (t *transaction) checkUnreferenced(current *operation) *Error {
	if current.New != nil {
		return nil
	}
	for _, referrer := range kinds.referrers {
		for id := range t.ScanReferrers(current.kind, current.Old.GetMetadata().Number, referrer.kind) {
			return newReferenceConflict(current.id, resourceName{referrer.kind, id})
		}
	}
	return nil
}

func newReferenceConflict(id string, referrer resourceName) *Error {
	return newConflict("id", id, "cannot be deleted because %s %q refers to it", referrer.kind, referrer.id)
}

func (t *transaction) putNewForm(current *operation) *Error {
	if current.New == nil {
		return nil
	}
	if current.Old != nil {
		metadata, old := current.New.GetMetadata(), current.Old.GetMetadata()
		metadata.Number, metadata.Tenant = old.Number, old.Tenant
	}
	t.setVersion(current.Change)
	return t.storeChange(current)
}

// setVersion sets all that depends on the log index in the new form of a put.
func (t *transaction) setVersion(change Change) {
	change.New.GetMetadata().Version = t.version
	if initialize := change.New.GetKind().getDescriptor().initialize; initialize != nil && change.Old == nil {
		initialize(t.Snapshot, change.New)
	}
}

// storeChange validates current.New, whose references are resolved, and writes it.
func (t *transaction) storeChange(current *operation) *Error {
	change, source := current.Change, current.source
	if err := t.assignNumber(change.New); err != nil {
		return err
	}
	change.tenantName = getStatedTenant(source)
	if metadata := change.New.GetMetadata(); change.tenantName != "" {
		if !statesTenant(change.Old) {
			metadata.Tenant = 0
		}
		if err := t.assignTenant(metadata, change.tenantName); err != nil {
			return err
		}
	} else if statesTenant(change.Old) {
		t.releasedTenants = append(t.releasedTenants, metadata.Tenant)
	}
	if err := change.New.addToIndexes(t, current); err != nil {
		return err
	}
	t.putLinkKeys(change.New)
	t.storeResource(change.New)
	t.changes = append(t.changes, change)
	return nil
}

func (t *transaction) storeResource(resource Resource) {
	t.value.reset().writeResource(resource)
	t.putKey(resource.GetKind().getTable(), []byte(resource.GetMetadata().ID), t.value.buffer)
}

// putKey writes to a table and logs the inverse. previous is valid until the table is written again.
func (t *transaction) putKey(table tableID, key, value []byte) (previous []byte, found bool) {
	previous, found = t.tables[table].Put(key, value)
	t.logUndo(table, key, previous, found)
	t.updateCaches(table, key, true)
	return previous, found
}

func (t *transaction) putName(table tableID, key []byte, name string) (previous []byte, found bool) {
	t.value.reset().writeTail(name)
	return t.putKey(table, key, t.value.buffer)
}

func (t *transaction) deleteKey(table tableID, key []byte) {
	if previous, found := t.tables[table].Delete(key); found {
		t.logUndo(table, key, previous, true)
		t.updateCaches(table, key, false)
	}
}

func (t *transaction) logUndo(table tableID, key, previous []byte, found bool) {
	t.undoOffsets = append(t.undoOffsets, len(t.undoLog.buffer))
	t.undoLog.writeCount(int(table))
	t.undoLog.writeBytes(key)
	t.undoLog.writeBool(found)
	if found {
		t.undoLog.writeBytes(previous)
	}
}

// rollBack reverts all writes since begin.
func (t *transaction) rollBack() {
	for _, offset := range slices.Backward(t.undoOffsets) {
		d := decoder{remaining: t.undoLog.buffer[offset:]}
		table := &t.tables[d.readVarint()]
		if key := d.readBytes(); d.readBool() {
			table.Put(key, d.readBytes())
		} else {
			table.Delete(key)
		}
	}
}
