package view

import (
	"slices"
	"sync"

	"github.com/zeebo/xxh3"

	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/intent"
)

// ResourceKey is the hash of a resource's kind and ID. A collision only adds holders.
type ResourceKey uint64

// NewResourceKey returns the key of a resource.
func NewResourceKey(kind intent.Kind, id string) ResourceKey {
	return ResourceKey(xxh3.HashStringSeed(id, uint64(kind)))
}

// Withdrawal says that a resource was deleted (Partition is 0), or that an
// earlier form of it contributed to Partition.
type Withdrawal struct {
	Resource  ResourceKey
	Partition entry.PartitionID
}

// appendWithdrawals takes what change removes from the views.
func appendWithdrawals(withdrawals []Withdrawal, change intent.Change, records []entry.Record, dependencies []Dependency) []Withdrawal {
	if change.Old == nil || change.New != nil && len(records)+len(dependencies) == 0 {
		return withdrawals
	}
	// Its port withdraws its entries. Without a record, a search includes every switch.
	if change.Old.GetKind() == intent.KindFloatingIP {
		return withdrawals
	}
	key, start := NewResourceKey(change.Old.GetKind(), change.Old.GetMetadata().ID), len(withdrawals)
	if change.New == nil {
		withdrawals = append(withdrawals, Withdrawal{Resource: key})
	}
	// A port alternates between a few partitions, so a short window removes most repetitions.
	const window = 4
	add := func(partition entry.PartitionID) {
		if added := (Withdrawal{key, partition}); !slices.Contains(withdrawals[max(start, len(withdrawals)-window):], added) {
			withdrawals = append(withdrawals, added)
		}
	}
	for _, removed := range records {
		add(removed.Partition)
	}
	for _, removed := range dependencies {
		add(removed.Parent)
	}
	return withdrawals
}

// ListPartitions returns the partitions to which resource contributes.
func ListPartitions(resource intent.Resource) (partitions []entry.PartitionID) {
	var contribution derivation
	contribution.addResource(resource)
	for _, added := range contribution.records {
		partitions = append(partitions, added.Partition)
	}
	for _, added := range contribution.dependencies {
		partitions = append(partitions, added.Parent)
	}
	for _, added := range contribution.roots {
		partitions = append(partitions, added.Partition)
	}
	slices.Sort(partitions)
	return slices.Compact(partitions)
}

// A WithdrawalLog keeps at most 8 MiB.
const (
	withdrawalSegmentLength = 4096
	maxWithdrawalSegments   = 128
)

// WithdrawalLog holds the latest withdrawals. They lead to the switches that
// may still hold a resource which their views no longer have. It is safe for
// concurrent use, and a search does not delay Append.
type WithdrawalLog struct {
	mutex sync.Mutex
	// The elements of a segment are never overwritten.
	segments [][]Withdrawal
}

// Append adds withdrawals and drops the oldest ones.
func (l *WithdrawalLog) Append(withdrawals []Withdrawal) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, added := range withdrawals {
		if len(l.segments) == 0 || len(l.segments[len(l.segments)-1]) == withdrawalSegmentLength {
			droppedCount := max(0, len(l.segments)+1-maxWithdrawalSegments)
			l.segments = append(slices.Delete(l.segments, 0, droppedCount), make([]Withdrawal, 0, withdrawalSegmentLength))
		}
		last := &l.segments[len(l.segments)-1]
		*last = append(*last, added)
	}
}

// FindWithdrawals returns the withdrawals of the resources that are keys of resources.
func (l *WithdrawalLog) FindWithdrawals(resources map[ResourceKey]bool) (found []Withdrawal) {
	l.mutex.Lock()
	segments := slices.Clone(l.segments)
	l.mutex.Unlock()
	for _, segment := range segments {
		for _, withdrawal := range segment {
			if _, isSelected := resources[withdrawal.Resource]; isSelected {
				found = append(found, withdrawal)
			}
		}
	}
	return found
}

// ListAttachedNetworks returns the network partitions of the ports on
// hypervisor, which have its tunnel IP.
func (s *Store) ListAttachedNetworks(hypervisor string) (networks []entry.PartitionID) {
	if root := s.roots[hypervisor]; root != 0 {
		for _, index := range s.appendChildren(nil, s.partitions.get(root)) {
			if child := s.partitions.get(index).getID(); child.Kind() == entry.PartitionAttachment {
				networks = append(networks, entry.NewPartitionID(entry.PartitionNetwork, child.Number()))
			}
		}
	}
	return networks
}

// HolderSearch finds the hypervisors whose views contain any of some partitions.
type HolderSearch struct {
	// Pending has the partitions that are yet to be visited.
	Pending []entry.PartitionID
	// Holders must not be nil.
	Holders map[string]bool
	visited map[entry.PartitionID]bool
	// formerParents are followed like current ones.
	formerParents map[entry.PartitionID][]entry.PartitionID
}

// AdvanceSearch visits at most stepCount of the pending partitions of search.
func (s *Store) AdvanceSearch(search *HolderSearch, stepCount int) {
	if search.visited == nil {
		search.visited = map[entry.PartitionID]bool{}
	}
	for ; stepCount > 0 && len(search.Pending) > 0; stepCount-- {
		id := search.Pending[len(search.Pending)-1]
		search.Pending = search.Pending[:len(search.Pending)-1]
		if id == 0 || search.visited[id] {
			continue
		}
		search.visited[id] = true
		if hypervisor, found := s.hypervisors[id]; found {
			search.Holders[hypervisor] = true
		}
		search.Pending = append(search.Pending, search.formerParents[id]...)
		if index := s.partitions.findIndex(id); index != 0 {
			for _, parent := range s.links.GetSlots(s.partitions.get(index).parents) {
				if parent.Key != 0 {
					search.Pending = append(search.Pending, s.partitions.get(parent.Key).getID())
				}
			}
		}
	}
}

// GetHypervisorCount returns the number of hypervisors that have a view.
func (s *Store) GetHypervisorCount() int { return len(s.roots) }
