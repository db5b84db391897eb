package intent

import (
	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
)

// Resource is the resolved form of a resource: references are numbers, and it has a copy of
// what its entries need from the resources that it refers to. A transaction
// that changes such a value also rewrites the copies.
type Resource interface {
	GetKind() Kind
	GetMetadata() *Metadata

	// visitFields defines the stored form after the Metadata.
	visitFields(v fieldVisitor)
	// export returns the API form without its version.
	export(s *Snapshot) *holdfastv1.Resource
	// copyTargetValues sets the fields that are copies from the targets of references. A missing target gives zeros.
	copyTargetValues(references []reference)
	// addToIndexes checks the receiver, which is current.New, against the state. It
	// sets an inherited tenant, and writes the index keys that current does not retain.
	addToIndexes(t *transaction, current *operation) *Error
	// listIndexKeys adds the keys of addToIndexes, except those that it shares with other according to retained.
	listIndexKeys(keys *keyList, other Resource, retained retainedKeys)
	// countEntries bounds the entries and dependencies that the resource adds to
	// partitions that several hypervisors may hold. Replicas must agree on it.
	countEntries() int
	// changesDependencies reports whether a replacement by other, which may be nil,
	// can change which partitions a view contains.
	changesDependencies(other Resource) bool
}

// Metadata is common to all resources.
type Metadata struct {
	ID string
	// Version is the index of the last transaction that put the resource.
	Version uint64
	// Number is constant while the resource exists. Rules have none. That of a port
	// tells it from earlier ports with its ID, and is 0 if FeatureVersion1 created it.
	Number uint32
	// Tenant is the number of the tenant. Hypervisors have none.
	Tenant uint32
	Labels Labels
}

// GetMetadata returns m.
func (m *Metadata) GetMetadata() *Metadata { return m }

// resize returns list with count elements, in its own memory if that suffices.
func resize[T any](list []T, count int) []T {
	if list == nil || cap(list) < count {
		return make([]T, count)
	}
	return list[:count]
}
