package intent

import (
	"github.com/nalora-cloud/holdfast/internal/intent/pagetree"
	"github.com/nalora-cloud/holdfast/internal/platform/prefetch"
)

// This file loads the pages that operations will need into the CPU cache, with
// overlapping misses. See journal/log-execution.md.

// prefetchWindow is the number of operations whose pages are loaded together.
const prefetchWindow = 16

// Prefetch speeds up ApplyPrepared for the first count of commands, which is at
// least 1 unless there are none. It is optional, and changes no outcome.
func (s *State) Prefetch(commands []Prepared) (count int) {
	t := &s.transaction
	t.Snapshot = &s.current
	// Another core may have written the commands.
	prefetch.Slice(commands[:min(len(commands), prefetchWindow)])
	operations, digests := make([]*operation, 0, prefetchWindow), make([]requestDigest, 0, prefetchWindow)
	for ; count < min(len(commands), prefetchWindow); count++ {
		prepared := &commands[count]
		if prepared.parser.err != nil {
			continue
		}
		if len(operations)+len(prepared.operations) > prefetchWindow {
			// A transaction above the window prefetches while it executes.
			count = max(count, 1)
			break
		}
		prefetch.Slice(prepared.operations)
		prefetch.Slice(prepared.references)
		digests = append(digests, prepared.identity.digest)
		for i := range prepared.operations {
			operations = append(operations, &prepared.operations[i])
		}
	}
	s.getRequestIndex().prefetch(digests)
	// These old forms are predictions: an earlier command can change them, so execution looks them up again.
	t.lookUpOldForms(operations)
	t.keys.reset()
	for _, current := range operations {
		current.retained = current.findRetainedKeys()
		t.keys.addOldIndexKeys(current)
		t.keys.addNewIndexKeys(current)
		t.keys.addUsageKey(current)
	}
	t.prefetchKeys()
	return count
}

// addUsageKey predicts the tenant of a resource from its old form or its first reference.
func (l *keyList) addUsageKey(current *operation) {
	owned := current.Old
	if owned == nil && len(current.references) > 0 {
		owned = current.references[0].target
	}
	if owned != nil {
		l.add(tableUsage, newScopeKey(owned.GetMetadata().Tenant))
	}
}

// lookUpOldForms sets the Old of operations.
func (t *transaction) lookUpOldForms(operations []*operation) {
	for _, current := range operations {
		access := pagetree.Read
		if current.New == nil {
			access = pagetree.Write
		}
		t.batch.Add(&t.tables[current.kind.getTable()], []byte(current.id), access)
	}
	t.batch.Descend()
	for i, current := range operations {
		current.Old = decodeLookup(&t.batch, i, current.resourceName)
	}
	t.batch.Reset()
}

func (t *transaction) prefetchKeys() {
	for _, item := range t.keys.items {
		t.batch.Add(&t.tables[item.table], t.keys.getKey(item), pagetree.Write)
	}
	t.batch.Descend()
	t.batch.Reset()
}

// addNewIndexKeys predicts the index keys that putNewForm writes.
func (l *keyList) addNewIndexKeys(current *operation) {
	if current.New == nil {
		return
	}
	current.New.listIndexKeys(l, current.Old, current.retained)
	if predictKeys := current.kind.getDescriptor().predictKeys; predictKeys != nil {
		predictKeys(l, current)
	}
}

// addRemovalKeys adds the keys that removeOldForm writes.
func (l *keyList) addRemovalKeys(current *operation) {
	l.addOldIndexKeys(current)
	if current.New == nil {
		l.add(current.kind.getTable(), []byte(current.id))
	}
}

// addPutKeys adds the keys that putNewForm writes.
func (l *keyList) addPutKeys(current *operation) {
	l.addNewIndexKeys(current)
	if current.New != nil {
		l.add(current.kind.getTable(), []byte(current.id))
	}
}
