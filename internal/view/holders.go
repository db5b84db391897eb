package view

import (
	"iter"
	"maps"
	"math/bits"
	"slices"
	"sync"

	"github.com/zeebo/xxh3"

	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/intent"
)

// ResourceKey is the hash of a resource's kind and ID, or a partition's ID. A collision only adds holders.
type ResourceKey uint64

// resourceKeyFlag is set in the key of a resource, and in no PartitionID.
const resourceKeyFlag = 1 << 63

// NewResourceKey returns the key of a resource.
func NewResourceKey(kind intent.Kind, id string) ResourceKey {
	return ResourceKey(xxh3.HashStringSeed(id, uint64(kind))) | resourceKeyFlag
}

// GetPartition returns 0 for the key of a resource.
func (k ResourceKey) GetPartition() entry.PartitionID {
	if k&resourceKeyFlag != 0 {
		return 0
	}
	return entry.PartitionID(k)
}

// Removal says that a switch with an earlier version may have Resource through Container: a partition that
// it contributed to, the former parent of a partition, or the port of a floating IP. Container is 0 for a deletion,
// and Creation for the start of the resource's history.
type Removal struct{ Resource, Container ResourceKey }

// Creation is a Removal.Container.
const Creation ResourceKey = resourceKeyFlag

// appendRemovals takes what change removes from the views.
func appendRemovals(removals []Removal, change intent.Change, records []entry.Record, dependencies []Dependency) []Removal {
	if change.Old == nil {
		return append(removals, Removal{NewResourceKey(change.New.GetKind(), change.New.GetMetadata().ID), Creation})
	}
	floating, isFloating := change.Old.(*intent.FloatingIP)
	if change.New != nil && len(records)+len(dependencies) == 0 && !isFloating {
		return removals
	}
	key, start := NewResourceKey(change.Old.GetKind(), change.Old.GetMetadata().ID), len(removals)
	if change.New == nil {
		removals = append(removals, Removal{Resource: key})
	}
	// A port alternates between a few partitions, so a short window removes most repetitions.
	const window = 4
	add := func(partition entry.PartitionID) {
		if added := (Removal{key, ResourceKey(partition)}); !slices.Contains(removals[max(start, len(removals)-window):], added) {
			removals = append(removals, added)
		}
	}
	for _, removed := range records {
		add(removed.Partition)
	}
	for _, removed := range dependencies {
		add(removed.Parent)
	}
	if network, isNetwork := change.Old.(*intent.Network); isNetwork {
		add(entry.NewPartitionID(entry.PartitionNetwork, network.Number))
	}
	if isFloating && floating.Port != "" { // Its port derives its entries.
		removals = append(removals, Removal{key, NewResourceKey(intent.KindPort, floating.Port)})
	}
	for _, removed := range dependencies {
		removals = append(removals, Removal{ResourceKey(removed.Child), ResourceKey(removed.Parent)})
	}
	return removals
}

// ListPartitions returns the partitions to which resource contributes at featureVersion.
func ListPartitions(resource intent.Resource, featureVersion uint32) (partitions []entry.PartitionID) {
	contribution := derivation{featureVersion: featureVersion}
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
	// Its router and its ports derive entries from it, and their holders have this partition.
	if network, isNetwork := resource.(*intent.Network); isNetwork {
		partitions = append(partitions, entry.NewPartitionID(entry.PartitionNetwork, network.Number))
	}
	slices.Sort(partitions)
	return slices.Compact(partitions)
}

// A RemovalLog keeps at most 8 MiB, and 2 MiB of filters.
const (
	removalSegmentLength = 4096
	maxRemovalSegments   = 128
)

// RemovalLog holds the latest removals. They lead to the switches that
// may still hold a resource which their views no longer have. It is safe for
// concurrent use, and a search does not delay Append.
type RemovalLog struct {
	mutex sync.Mutex
	// The elements of a segment are never overwritten.
	segments []removalSegment
	// version is that of the last update, startVersion that of Reset, and horizon the last one with a dropped removal.
	version, startVersion, horizon uint64
	// horizons has the hypervisors whose switches the log explains only from a later version.
	horizons map[string]uint64
	// lastRootHorizon is the highest that recordRoots has set.
	lastRootHorizon uint64
	// rootVersions has the last version that registered or deleted each hypervisor, or changed its tunnel IP.
	rootVersions map[string]uint64
	deletions    DeletionHistory
}

type removalSegment struct {
	removals []Removal
	// filter has the resources of removals. It is read only once the segment is full.
	filter      *keyFilter
	lastVersion uint64
}

// keyFilter is a Bloom filter with one word per key. It has 32 bits for each removal of a segment.
type keyFilter [removalSegmentLength / 2]uint64

func (f *keyFilter) locateKey(key ResourceKey) (word *uint64, mask uint64) {
	high, low := bits.Mul64(uint64(key), 0x9e3779b97f4a7c15)
	hash := (high ^ low) * 0xd6e8feb86659fd93
	for shift := 16; shift < 52; shift += 6 {
		mask |= 1 << (hash >> shift % 64)
	}
	return &f[hash>>52%uint64(len(f))], mask
}

func (f *keyFilter) add(key ResourceKey) {
	word, mask := f.locateKey(key)
	*word |= mask
}

func (f *keyFilter) mayContain(key ResourceKey) bool {
	word, mask := f.locateKey(key)
	return *word&mask == mask
}

// Reset starts the log at version, when the switches of hypervisors may hold any earlier one.
func (l *RemovalLog) Reset(version uint64, hypervisors iter.Seq[string]) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.segments, l.version, l.startVersion, l.horizon, l.horizons = nil, version, version, 0, map[string]uint64{}
	for hypervisor := range hypervisors {
		l.horizons[hypervisor] = version
	}
}

// Append adds the removals of the update at version, and drops the oldest ones.
func (l *RemovalLog) Append(version uint64, update *Update) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.version = version
	if len(update.RemovedRoots)+len(update.AddedRoots) > 0 {
		l.recordRoots(update)
	}
	for _, added := range update.Removals {
		if len(l.segments) == 0 || len(l.segments[len(l.segments)-1].removals) == removalSegmentLength {
			if len(l.segments) == maxRemovalSegments {
				l.horizon, l.segments = max(l.horizon, l.segments[0].lastVersion), slices.Delete(l.segments, 0, 1)
			}
			l.segments = append(l.segments, removalSegment{removals: make([]Removal, 0, removalSegmentLength), filter: new(keyFilter)})
		}
		last := &l.segments[len(l.segments)-1]
		last.removals, last.lastVersion = append(last.removals, added), version
		last.filter.add(added.Resource)
	}
}

func (l *RemovalLog) recordRoots(update *Update) {
	if l.horizons == nil {
		l.horizons = map[string]uint64{}
	}
	if l.rootVersions == nil {
		l.rootVersions = map[string]uint64{}
	}
	addedRoots := map[string]entry.PartitionID{}
	for _, added := range update.AddedRoots {
		addedRoots[added.Hypervisor], l.rootVersions[added.Hypervisor] = added.Partition, l.version
	}
	for _, removed := range update.RemovedRoots {
		l.rootVersions[removed.Hypervisor] = l.version
		// A hypervisor that is registered again gets another root, to which no removal leads.
		if addedRoots[removed.Hypervisor] != removed.Partition {
			l.horizons[removed.Hypervisor], l.lastRootHorizon = l.version, l.version
		}
	}
}

// GetRootVersion returns the last version in the log that changed the tunnel IP of hypervisor, or 0.
func (l *RemovalLog) GetRootVersion(hypervisor string) uint64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.rootVersions[hypervisor]
}

// GetVersion returns the version of the last Append or Reset.
func (l *RemovalLog) GetVersion() uint64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.version
}

// GetHighestHorizon returns a version from which the log explains every switch.
func (l *RemovalLog) GetHighestHorizon() uint64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return max(l.horizon, l.startVersion, l.lastRootHorizon)
}

// FindUnexplained returns those keys of confirmedVersions whose switches may precede minVersion, or the log, in
// which case they may hold any resource. A switch at requiredVersion precedes neither.
// A switch from before the log is explained if it has reached earlierFormVersion, from which on no form of the resources precedes the log.
func (l *RemovalLog) FindUnexplained(confirmedVersions map[string]uint64, minVersion, earlierFormVersion uint64) (unexplained map[string]bool, requiredVersion uint64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	unexplained = map[string]bool{}
	for hypervisor, confirmedVersion := range confirmedVersions {
		horizon := max(l.horizon, l.horizons[hypervisor])
		if horizon <= max(l.horizon, l.startVersion) {
			horizon = min(horizon, earlierFormVersion)
		}
		if version := max(minVersion, horizon); confirmedVersion < version {
			unexplained[hypervisor], requiredVersion = true, max(requiredVersion, version)
		}
	}
	return unexplained, requiredVersion
}

// FindRemovals returns the removals of the resources that are keys of resources.
func (l *RemovalLog) FindRemovals(resources map[ResourceKey]bool) (found []Removal) {
	l.mutex.Lock()
	segments := slices.Clone(l.segments)
	l.mutex.Unlock()
	keys := slices.Collect(maps.Keys(resources))
	for _, segment := range segments {
		if len(segment.removals) == removalSegmentLength && !slices.ContainsFunc(keys, segment.filter.mayContain) {
			continue
		}
		for _, removal := range segment.removals {
			if _, isSelected := resources[removal.Resource]; isSelected {
				found = append(found, removal)
			}
		}
	}
	return found
}

// HolderSearch finds the hypervisors whose views contain any of some partitions.
type HolderSearch struct {
	// Pending has the partitions that are yet to be visited.
	Pending []entry.PartitionID
	// Holders must not be nil.
	Holders map[string]bool
	// Visited gets each partition once, when it is visited.
	Visited []entry.PartitionID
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
		search.visited[id], search.Visited = true, append(search.Visited, id)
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
