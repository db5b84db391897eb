package intent

import (
	"bytes"
	"iter"
	"math"
	"slices"

	"github.com/nalora-cloud/holdfast/internal/intent/pagetree"
)

// pendingVersion stands for the index of the CommitUpload in the resources of a writePlan.
const pendingVersion = math.MaxUint64

// writePlan is the net effect of a transaction that succeeded on a fork. It can
// be installed once, in any later state in which its footprint is unchanged.
type writePlan struct {
	footprint *Footprint
	settings  *Settings
	changes   []Change
	// writes are in the order of their keys.
	writes [tableLimit][]plannedWrite
	// slotChanges is indexed by hypervisor number.
	slotChanges map[uint32]*slotChanges
	// createdPorts get their Number from the index of the CommitUpload.
	createdPorts []Change
	derived      any
}

type plannedWrite struct {
	key, value []byte
	// resource, unless it is nil, replaces value: its version and slot are not final yet.
	resource   Resource
	isDeletion bool
}

// slotChanges has the ports that leave one hypervisor, and those that get a slot there, in that order.
type slotChanges struct{ unbound, bound []Change }

// findSlotChange returns the form of a port that frees a slot and the form that gets one. Either may be nil.
func (c Change) findSlotChange() (unbound, bound *Port) {
	old, _ := c.Old.(*Port)
	port, _ := c.New.(*Port)
	if getHypervisor(old) == getHypervisor(port) {
		return nil, nil
	}
	if getHypervisor(old) != 0 {
		unbound = old
	}
	if getHypervisor(port) != 0 {
		bound = port
	}
	return unbound, bound
}

func getHypervisor(port *Port) uint32 {
	if port == nil {
		return 0
	}
	return port.Hypervisor
}

// keySequence has keys, each with its table.
type keySequence = iter.Seq2[tableID, []byte]

// scanWrittenKeys iterates over the writes since begin. A key may occur several times.
func (t *transaction) scanWrittenKeys() keySequence {
	return func(yield func(tableID, []byte) bool) {
		for _, offset := range t.undoOffsets {
			d := decoder{remaining: t.undoLog.buffer[offset:]}
			if table := tableID(d.readVarint()); !yield(table, d.readBytes()) {
				return
			}
		}
	}
}

func (p *writePlan) scanWrittenKeys(yield func(tableID, []byte) bool) {
	for table, writes := range p.writes {
		for _, write := range writes {
			if !yield(tableID(table), write.key) {
				return
			}
		}
	}
}

// canBePlanned reports whether installPlan can repeat all that depends on the slots and on the version. It cannot
// for the ports of a changed hypervisor, for a migrating port and for a gateway, nor repeat renewSlots.
func (t *transaction) canBePlanned() bool {
	return t.isFarFromReadLimit() && len(t.byKind[KindHypervisor]) == 0 && !slices.ContainsFunc(t.changes, func(change Change) bool {
		return change.hasMigration() || change.hasGateway() || t.GetFeatureVersion() >= FeatureVersion4 && change.mayRenewSlot()
	})
}

// newWritePlan consumes t, which has succeeded on a fork of base. The plan refers to no page of either.
func newWritePlan(t *transaction, base *Snapshot, footprint *Footprint) *writePlan {
	plan := &writePlan{
		footprint: footprint, settings: t.settings, changes: t.setFeatureVersion(t.changes), slotChanges: map[uint32]*slotChanges{},
	}
	var keys [tableLimit][][]byte
	for table, key := range t.scanWrittenKeys() {
		if kinds.resourceTables&(1<<table) == 0 {
			keys[table] = append(keys[table], key)
		}
	}
	for table := range keys {
		slices.SortFunc(keys[table], bytes.Compare)
		for _, key := range slices.CompactFunc(keys[table], bytes.Equal) {
			previous, wasPresent := base.tables[table].Get(key)
			if value, isPresent := t.tables[table].Get(key); isPresent != wasPresent || !bytes.Equal(value, previous) {
				plan.writes[table] = append(plan.writes[table], plannedWrite{key: key, value: slices.Clone(value), isDeletion: !isPresent})
			}
		}
	}
	for _, change := range plan.changes {
		plan.addChange(change)
	}
	for _, declared := range kinds.all {
		slices.SortFunc(plan.writes[declared.table], func(a, b plannedWrite) int { return bytes.Compare(a.key, b.key) })
	}
	return plan
}

func (p *writePlan) addChange(change Change) {
	form := change.New
	if form == nil {
		form = change.Old
	}
	writes := &p.writes[form.GetKind().getTable()]
	*writes = append(*writes, plannedWrite{key: []byte(form.GetMetadata().ID), resource: change.New, isDeletion: change.New == nil})

	getSlotChanges := func(port *Port) *slotChanges {
		if p.slotChanges[port.Hypervisor] == nil {
			p.slotChanges[port.Hypervisor] = new(slotChanges)
		}
		return p.slotChanges[port.Hypervisor]
	}
	unbound, bound := change.findSlotChange()
	if unbound != nil {
		changes := getSlotChanges(unbound)
		changes.unbound = append(changes.unbound, change)
	}
	if bound != nil {
		changes := getSlotChanges(bound)
		changes.bound = append(changes.bound, change)
	}
	if change.Old == nil && form.GetKind() == KindPort {
		p.createdPorts = append(p.createdPorts, change)
	}
}

// listRevisions precedes the installation of p.
func (p *writePlan) listRevisions(changedHypervisors map[uint32]bool) *Speculated {
	speculated := &Speculated{Derived: p.derived}
	if p.derived == nil {
		return speculated
	}
	speculated.Revised = p.createdPorts
	for hypervisor := range changedHypervisors {
		for _, change := range p.slotChanges[hypervisor].bound {
			if change.Old != nil {
				speculated.Revised = append(speculated.Revised, change)
			}
		}
	}
	for _, change := range speculated.Revised {
		change.New = new(*change.New.(*Port))
		speculated.Outdated = append(speculated.Outdated, change)
	}
	return speculated
}

// installPlan starts to give the state what executing the transaction of plan now would,
// or returns nil and changes nothing. plan may be nil. changedHypervisors has those
// whose slots have changed since the fork, which are therefore allocated again.
func (s *State) installPlan(plan *writePlan, changedHypervisors map[uint32]bool) *Speculated {
	if plan == nil || plan.settings != s.current.settings {
		return nil
	}
	speculated, t := plan.listRevisions(changedHypervisors), &s.transaction
	_ = t.begin(&s.current, new(Prepared)) // It has no error.
	// The slots of two hypervisors are independent, so the map's order does not matter.
	for hypervisor := range changedHypervisors {
		if !t.reallocateSlots(hypervisor, plan.slotChanges[hypervisor]) {
			t.rollBack()
			return nil
		}
	}
	for _, change := range plan.changes {
		// A resource that was only resolved again keeps its version.
		if change.New != nil && change.New.GetMetadata().Version == pendingVersion {
			t.setVersion(change)
		}
	}
	plan.writes[tableSlots] = slices.DeleteFunc(plan.writes[tableSlots], func(write plannedWrite) bool {
		d := decoder{remaining: write.key}
		return changedHypervisors[d.readFixed()]
	})
	for table, writes := range plan.writes {
		if len(writes) > 0 {
			s.writers.Go(func() { installWrites(&s.current.tables[table], writes) })
		}
	}
	return speculated
}

// reallocateSlots returns false if the hypervisor has too few free slots.
func (t *transaction) reallocateSlots(hypervisor uint32, changes *slotChanges) bool {
	for _, change := range changes.unbound {
		t.deleteKey(tableSlots, newPairKey(hypervisor, uint32(change.Old.(*Port).Slot)))
	}
	for _, change := range changes.bound {
		port := change.New.(*Port)
		port.Slot = uint16(t.allocateNumber(tableSlots, hypervisor, MaxPortsPerHypervisor, port.ID))
		if port.Slot == 0 {
			return false
		}
	}
	return true
}

func installWrites(table *pagetree.Tree, writes []plannedWrite) {
	var batch pagetree.Batch
	var value encoder
	for window := range slices.Chunk(writes, 2*prefetchWindow) {
		for _, write := range window {
			batch.Add(table, write.key, pagetree.Write)
		}
		batch.Descend()
		batch.Reset()
		for _, write := range window {
			switch {
			case write.isDeletion:
				table.Delete(write.key)
			case write.resource != nil:
				value.reset().writeResource(write.resource)
				table.Put(write.key, value.buffer)
			default:
				table.Put(write.key, write.value)
			}
		}
	}
}
