package watch

import (
	"slices"
	"unsafe"

	"github.com/nalora-cloud/holdfast/internal/intent"
)

// segment is the exported form of a storedSegment. It is immutable, and its lists have no pointers for the garbage collector to follow.
type segment struct {
	records []record
	data    []byte
	terms   intent.Terms
}

type span struct{ start, end uint32 }

// form is a resource before or after a change. It is zero if the resource does not exist then.
type form struct {
	// encoded is a holdfastv1.Resource in segment.data.
	encoded, terms span
}

// record is the change of one resource.
type record struct {
	version       uint64
	id            span
	before, after form
	kind          intent.Kind
}

func (s *segment) getBytes(of span) []byte       { return s.data[of.start:of.end] }
func (s *segment) getTerms(of form) intent.Terms { return s.terms[of.terms.start:of.terms.end] }

func (s *segment) countBytes() int {
	return int(unsafe.Sizeof(*s)) + cap(s.records)*int(unsafe.Sizeof(record{})) + cap(s.data) + 8*cap(s.terms)
}

type segmentBuilder segment

// addTransaction also advances names by nameChanges.
func (b *segmentBuilder) addTransaction(version uint64, changes []intent.Change, names *intent.Names, nameChanges []intent.Change) {
	index := len(b.records)
	for _, change := range changes {
		resource := change.New
		if resource == nil {
			resource = change.Old
		}
		start := len(b.data)
		b.data = append(b.data, resource.GetMetadata().ID...)
		added := record{version: version, kind: resource.GetKind(), id: span{uint32(start), uint32(len(b.data))}}
		added.before = b.addForm(change.Old, names)
		b.records = append(b.records, added)
	}
	names.Advance(nameChanges)
	for offset, change := range changes {
		b.records[index+offset].after = b.addForm(change.New, names)
	}
}

func (b *segmentBuilder) addForm(resource intent.Resource, names *intent.Names) form {
	if resource == nil {
		return form{}
	}
	exported, dataStart, termStart := names.Export(resource), len(b.data), len(b.terms)
	b.data = append(b.data, make([]byte, exported.SizeVT())...)
	_, _ = exported.MarshalToSizedBufferVT(b.data[dataStart:]) // It has no field that can fail to marshal.
	b.terms = names.AppendTerms(b.terms, resource)
	return form{span{uint32(dataStart), uint32(len(b.data))}, span{uint32(termStart), uint32(len(b.terms))}}
}

// takeSegment returns a copy without spare capacity.
func (b *segmentBuilder) takeSegment() *segment {
	return &segment{slices.Clone(b.records), slices.Clone(b.data), slices.Clone(b.terms)}
}
