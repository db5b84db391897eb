package intent

import (
	"github.com/nalora-cloud/holdfast/internal/intent/pagetree"
)

// Targets has the hypervisors, networks and security groups. They change far
// less often than the ports and rules that refer to them.
type Targets struct {
	// tables is indexed by kind, and is empty for the other kinds.
	tables [kindLimit]pagetree.Tree
}

// GetTargets returns an immutable copy of the current targets in constant time.
// Unlike Snapshot, it does not make later writes of ports and rules copy pages.
func (s *State) GetTargets() *Targets {
	if !s.targets.isCurrent(&s.current) {
		s.targets = new(Targets)
		for _, target := range kinds.targets {
			s.current.tables[target.table].Freeze()
			s.targets.tables[target.kind] = s.current.tables[target.table]
		}
	}
	return s.targets
}

// isCurrent reports whether t, which may be nil, equals the targets of state.
func (t *Targets) isCurrent(state *Snapshot) bool {
	for _, target := range kinds.targets {
		if t == nil || !state.tables[target.table].IsUnchangedSince(&t.tables[target.kind]) {
			return false
		}
	}
	return true
}

// reference is the name of a target in a put.
type reference struct {
	resourceName
	// target is nil if it does not exist, or if an optional reference is empty.
	target Resource
}

func newReference(kind Kind, id string) reference {
	return reference{resourceName: resourceName{kind, id}}
}

// listReferences sets o.references, for which it appends to buffer.
func (o *operation) listReferences(buffer []reference) []reference {
	start := len(buffer)
	if appendReferences := o.kind.getDescriptor().appendReferences; appendReferences != nil && o.source != nil {
		buffer = appendReferences(buffer, o.source)
	}
	o.references = buffer[start:]
	return buffer
}

func (r *reference) getNumber() uint32 {
	if r.target == nil {
		return 0
	}
	return r.target.GetMetadata().Number
}

// Resolver looks up the targets of references. The zero value is ready, and it keeps its buffers.
type Resolver struct {
	// tables is indexed by kind.
	tables [kindLimit]*pagetree.Tree
	// cache has the first reference to each target of a router, or of a transaction with several operations.
	cache map[resourceName]*reference

	batch      pagetree.Batch
	operations []*operation
	// lookups has the reference of each lookup in batch. repeats has pairs of a reference and the first one with its name.
	lookups []*reference
	repeats [][2]*reference
}

// Resolve looks up the references of commands in targets. It is optional, and
// targets may be outdated: it affects only the speed of ApplyPrepared.
func (r *Resolver) Resolve(commands []Prepared, targets *Targets) {
	r.begin(func(target *descriptor) *pagetree.Tree { return &targets.tables[target.kind] })
	for i := range commands {
		if prepared := &commands[i]; !prepared.writesTargets && prepared.parser.err == nil {
			prepared.targets = targets
			r.addOperations(prepared.operations)
		}
	}
	r.flush()
}

// begin selects the tables of later lookups. Their targets must not change until the last flush.
func (r *Resolver) begin(getTable func(target *descriptor) *pagetree.Tree) {
	for _, target := range kinds.targets {
		r.tables[target.kind] = getTable(target)
	}
	// Clearing a map takes time in proportion to its greatest size.
	if r.cache == nil || len(r.cache) > maxReusedSize {
		r.cache = map[resourceName]*reference{}
	}
	clear(r.cache)
}

func (r *Resolver) addOperations(operations []operation) {
	for i := range operations {
		r.addOperation(&operations[i], len(operations) > 1 || operations[i].kind == KindRouter)
	}
}

// addOperation resolves the references of current, at the latest in the next flush.
func (r *Resolver) addOperation(current *operation, useCache bool) {
	for i := range current.references {
		added := &current.references[i]
		if added.id == "" {
			continue
		}
		if useCache {
			if first := r.cache[added.resourceName]; first != nil {
				r.repeats = append(r.repeats, [2]*reference{added, first})
				continue
			}
			r.cache[added.resourceName] = added
		}
		r.batch.Add(r.tables[added.kind], []byte(added.id), pagetree.Read)
		r.lookups = append(r.lookups, added)
	}
	r.operations = append(r.operations, current)
	if len(r.operations) == prefetchWindow {
		r.flush()
	}
}

func (r *Resolver) flush() {
	r.batch.Descend()
	for i, pending := range r.lookups {
		pending.target = decodeLookup(&r.batch, i, pending.resourceName)
	}
	for _, pair := range r.repeats {
		pair[0].target = pair[1].target
	}
	for _, current := range r.operations {
		if current.New != nil {
			current.New.copyTargetValues(current.references)
		}
	}
	r.batch.Reset()
	r.operations, r.lookups, r.repeats = truncate(r.operations), truncate(r.lookups), truncate(r.repeats)
}

// decodeLookup returns the resource that the lookup at index found, or nil.
func decodeLookup(batch *pagetree.Batch, index int, name resourceName) Resource {
	stored, found := batch.Get(index)
	if !found {
		return nil
	}
	return decodeResource(name.kind, name.id, stored)
}

// truncate empties buffer and releases what its elements refer to.
func truncate[T any](buffer []T) []T {
	clear(buffer)
	return buffer[:0]
}

// checkReference returns the target of the reference at path. Unless tenant is 0, the target must belong to it.
func checkReference[R Resource](t *transaction, path field, source *reference, tenant uint32) (target R, err *Error) {
	kind, id := source.kind, source.id
	target, found := source.target.(R)
	if !found {
		return target, newConflict(path.String(), id, "the %s does not exist", kind)
	}
	if actual := target.GetMetadata().Tenant; tenant != 0 && actual != tenant {
		return target, newConflict(path.String(), id, "the %s belongs to tenant %q, not to tenant %q",
			kind, t.GetTenantName(actual), t.GetTenantName(tenant))
	}
	return target, nil
}
