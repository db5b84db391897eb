package intent

import (
	"bytes"
	"iter"
	"strings"

	"google.golang.org/protobuf/proto"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
)

// A part of a difference ends after maxDifferenceBytes of changes, or after comparing maxComparedCount resources in about 5 ms.
const (
	maxDifferenceBytes = 64 << 10
	maxComparedCount   = 50_000
)

// DropRequests removes the recorded outcomes and the uploads from a result of State.ShareSnapshot, so that it retains none of their memory.
func (s *Snapshot) DropRequests() {
	var empty Snapshot
	s.tables[tableRequests], s.tables[tableUploads] = empty.tables[tableRequests], empty.tables[tableUploads]
}

// ListDifference returns a part of the changes that turn the matches of filter in earlier into those in s, in the
// order of List and with the actions of Watch. The first part starts at the zero Position, and the last one returns it as next.
func (s *Snapshot) ListDifference(earlier *Snapshot, filter Filter, first Position) (changes []*holdfastv1.ResourceChange, next Position) {
	exportBefore, exportAfter := earlier.newMatchExporter(filter), s.newMatchExporter(filter)
	byteCount, comparedCount := 0, 0
	for kind, firstID := max(first.Kind, KindHypervisor), first.ID; kind < kindLimit; kind, firstID = kind+1, "" {
		if filter.Kind != 0 && filter.Kind != kind {
			continue
		}
		table, start := kind.getTable(), []byte(firstID)
		for id, stored := range mergeItems(earlier.tables[table].Ascend(start), s.tables[table].Ascend(start)) {
			if comparedCount++; comparedCount > maxComparedCount || byteCount >= maxDifferenceBytes {
				return changes, Position{kind, string(id)}
			}
			if bytes.Equal(stored[before], stored[after]) {
				continue
			}
			change := &holdfastv1.ResourceChange{Kind: kind.String(), Id: string(id)}
			old := exportBefore(kind, change.Id, stored[before])
			change.Resource = exportAfter(kind, change.Id, stored[after])
			change.Action = SelectAction(stored[before] != nil, old != nil, stored[after] != nil, change.Resource != nil)
			// The stored form also has what the API does not show, such as the tunnel IP of a port's hypervisor.
			if change.Action != "" && (change.Action != "update" || old.Version != change.Resource.Version || !proto.Equal(old, change.Resource)) {
				changes, byteCount = append(changes, change), byteCount+change.SizeVT()
			}
		}
	}
	return changes, Position{}
}

// SelectAction returns the ResourceChange.action of a watch, or "" if its filter matches neither form.
func SelectAction(existedBefore, matchedBefore, existsAfter, matchesAfter bool) string {
	switch {
	case matchedBefore && matchesAfter:
		return "update"
	case matchesAfter && !existedBefore:
		return "create"
	case matchesAfter:
		return "enter"
	case matchedBefore && !existsAfter:
		return "delete"
	case matchedBefore:
		return "leave"
	}
	return ""
}

// newMatchExporter returns a function whose result is nil unless stored is a resource that matches filter, apart from its Kind.
func (s *Snapshot) newMatchExporter(filter Filter) func(kind Kind, id string, stored []byte) *holdfastv1.Resource {
	selected, isSatisfiable := s.resolveFilter(filter)
	return func(kind Kind, id string, stored []byte) *holdfastv1.Resource {
		if stored == nil || !isSatisfiable || !strings.HasPrefix(id, filter.IDPrefix) || filter.ID != "" && id != filter.ID {
			return nil
		}
		if resource := decodeResource(kind, id, stored); selected.matches(resource) && resource.GetMetadata().Labels.containsAll(filter.Labels) {
			return s.Export(resource)
		}
		return nil
	}
}

// mergeItems yields each key of two ascending sequences with its two values, of which a missing one is nil.
func mergeItems(left, right iter.Seq2[[]byte, []byte]) iter.Seq2[[]byte, [2][]byte] {
	return func(yield func([]byte, [2][]byte) bool) {
		pullLeft, stop := iter.Pull2(left)
		defer stop()
		leftKey, leftValue, hasLeft := pullLeft()
		for key, value := range right {
			for ; hasLeft && bytes.Compare(leftKey, key) < 0; leftKey, leftValue, hasLeft = pullLeft() {
				if !yield(leftKey, [2][]byte{leftValue, nil}) {
					return
				}
			}
			if !hasLeft || !bytes.Equal(leftKey, key) {
				if !yield(key, [2][]byte{nil, value}) {
					return
				}
				continue
			}
			if !yield(key, [2][]byte{leftValue, value}) {
				return
			}
			leftKey, leftValue, hasLeft = pullLeft()
		}
		for hasLeft && yield(leftKey, [2][]byte{leftValue, nil}) {
			leftKey, leftValue, hasLeft = pullLeft()
		}
	}
}
