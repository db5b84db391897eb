package intent

import (
	"encoding/binary"
	"maps"
	"sync"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/intent/pagetree"
)

// Names is a private copy of the names that a state's numbers stand for. It follows the state
// through its changes, so another goroutine can export those after the state has moved on.
type Names struct {
	// tables has only the number tables.
	tables Snapshot
	// tenantReferences counts the resources that state each tenant number.
	tenantReferences map[uint32]int
}

// CopyNames takes time in proportion to the resources other than ports and rules.
func (s *Snapshot) CopyNames() *Names {
	names := &Names{tenantReferences: make(map[uint32]int, s.tables[tableTenants].Len())}
	for _, table := range kinds.numberTables {
		var run pagetree.Run
		for key, name := range s.tables[table].Ascend(nil) {
			run.Append(key, name)
		}
		names.tables.tables[table] = pagetree.Join([]*pagetree.Run{&run})
	}
	for _, stored := range s.tables[tableTenants].Ascend(nil) {
		number, referenceCount := decodeTenant(stored)
		names.tenantReferences[number] = int(referenceCount)
	}
	return names
}

// Clone takes time in proportion to the tenants.
func (n *Names) Clone() *Names {
	for _, table := range kinds.numberTables {
		n.tables.tables[table].Freeze()
	}
	return &Names{n.tables, maps.Clone(n.tenantReferences)}
}

// HasHadResources is false until the first resource is created, because a number table keeps its last number.
func (s *Snapshot) HasHadResources() bool {
	return s.tables[tableHypervisorNumbers].Len()+s.tables[tableTenantNumbers].Len() > 0
}

// Export is Snapshot.Export.
func (n *Names) Export(resource Resource) *holdfastv1.Resource { return n.tables.Export(resource) }

// AppendTerms is Snapshot.AppendTerms.
func (n *Names) AppendTerms(terms Terms, resource Resource) Terms {
	return n.tables.AppendTerms(terms, resource)
}

// Advance moves n from the state before the changes of one log entry to the state after them.
func (n *Names) Advance(changes []Change) {
	tables := &n.tables.tables
	// All old forms leave first, because a new form can take the number of one.
	for _, change := range changes {
		if change.Old == nil {
			continue
		}
		declared, metadata := change.Old.GetKind().getDescriptor(), change.Old.GetMetadata()
		if declared.numberTable != 0 {
			tables[declared.numberTable].Delete(newPairKey(0, metadata.Number))
		}
		if statesTenant(change.Old) {
			n.tenantReferences[metadata.Tenant]--
		}
	}
	for _, change := range changes {
		if change.New == nil {
			continue
		}
		declared, metadata := change.New.GetKind().getDescriptor(), change.New.GetMetadata()
		if declared.numberTable != 0 {
			tables[declared.numberTable].Put(newPairKey(0, metadata.Number), []byte(metadata.ID))
		}
		if statesTenant(change.New) {
			n.tenantReferences[metadata.Tenant]++
		}
		if change.tenantName != "" {
			tables[tableTenantNumbers].Put(newPairKey(0, metadata.Tenant), []byte(change.tenantName))
		}
	}
	for _, change := range changes {
		if !statesTenant(change.Old) {
			continue
		}
		if tenant := change.Old.GetMetadata().Tenant; n.tenantReferences[tenant] == 0 {
			delete(n.tenantReferences, tenant)
			tables[tableTenantNumbers].Delete(newPairKey(0, tenant))
		}
	}
}

// IsVisible is false for a resource that was only resolved again, so that neither its API form nor its terms differ.
func (c Change) IsVisible() bool {
	if c.Old == nil || c.New == nil {
		return true
	}
	before, after := c.Old.GetMetadata(), c.New.GetMetadata()
	return before.Version != after.Version || before.Tenant != after.Tenant
}

// AffectsNames reports whether Names.Advance needs c.
func (c Change) AffectsNames() bool {
	for _, form := range [...]Resource{c.Old, c.New} {
		if form != nil && (form.GetKind().getDescriptor().numberTable != 0 || statesTenant(form)) {
			return true
		}
	}
	return false
}

// AppendStored appends the kind, the ID and both stored forms of c. The format must not leave the process.
func (c Change) AppendStored(buffer []byte) []byte {
	e, resource := encoderPool.Get().(*encoder), c.New
	if resource == nil {
		resource = c.Old
	}
	e.buffer = append(buffer, byte(resource.GetKind()))
	e.writeString(resource.GetMetadata().ID)
	for _, form := range [...]Resource{c.Old, c.New} {
		e.writeFixed(0)
		if start := len(e.buffer); form != nil {
			e.writeResource(form)
			binary.BigEndian.PutUint32(e.buffer[start-4:], uint32(len(e.buffer)-start))
		}
	}
	buffer, e.buffer = e.buffer, nil
	encoderPool.Put(e)
	return buffer
}

// encoderPool is for encoders that escape to the heap through Resource.visitFields.
var encoderPool = sync.Pool{New: func() any { return new(encoder) }}

// ReadStoredChange returns Old and New of the change at the start of data, which is from AppendStored, and the rest of data.
func ReadStoredChange(data []byte) (change Change, rest []byte) {
	kind, d := Kind(data[0]), decoder{remaining: data[1:]}
	id := string(d.readBytes())
	for _, form := range [...]*Resource{&change.Old, &change.New} {
		if stored := d.readExactly(int(d.readFixed())); len(stored) > 0 {
			*form = decodeResource(kind, id, stored)
		}
	}
	return change, d.remaining
}

// AppendNameChange is AppendStored with all that Names.Advance needs.
func (c Change) AppendNameChange(buffer []byte) []byte {
	return c.AppendStored(append(binary.AppendUvarint(buffer, uint64(len(c.tenantName))), c.tenantName...))
}

// ReadNameChange is ReadStoredChange for data from AppendNameChange.
func ReadNameChange(data []byte) (change Change, rest []byte) {
	d := decoder{remaining: data}
	tenantName := string(d.readBytes())
	change, rest = ReadStoredChange(d.remaining)
	change.tenantName = tenantName
	return change, rest
}
