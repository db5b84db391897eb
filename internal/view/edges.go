package view

// minGroupedSubscriberCount is the number of subscribers from which changeViews walks the graph once for all of them.
const minGroupedSubscriberCount = 8

func (s *Store) addEdge(added *edge) {
	if !s.addChild(added) {
		return
	}
	s.addParent(added)
	s.recordEdge(added, 1)
	s.subscriberIndexes = s.appendSubscribers(s.subscriberIndexes[:0], added.parent)
	s.changeViews(s.subscriberIndexes, added.child, 1)
}

func (s *Store) removeEdge(removed *edge) {
	if !s.removeChild(removed) {
		return
	}
	s.removeParent(removed)
	s.recordEdge(removed, -1)
	s.subscriberIndexes = s.appendSubscribers(s.subscriberIndexes[:0], removed.parent)
	s.changeViews(s.subscriberIndexes, removed.child, -1)
}

// addChild reports whether the edge is new.
func (s *Store) addChild(added *edge) bool {
	count, exists := s.links.Insert(&s.partitions.get(added.parent).children, added.child)
	*count++
	return !exists
}

// removeChild reports whether no contribution to the edge is left.
func (s *Store) removeChild(removed *edge) bool {
	children := &s.partitions.get(removed.parent).children
	count := s.links.Find(*children, removed.child)
	*count--
	if *count > 0 {
		return false
	}
	s.links.Delete(children, removed.child)
	return true
}

func (s *Store) addParent(added *edge) {
	s.links.Insert(&s.partitions.get(added.child).parents, added.parent)
}

func (s *Store) removeParent(removed *edge) {
	s.links.Delete(&s.partitions.get(removed.child).parents, removed.parent)
}

// recordEdge follows the addition (difference is 1) or the removal (-1) of an edge.
func (s *Store) recordEdge(changed *edge, difference int32) {
	if difference > 0 {
		s.history.append(record{version: s.version, partition: changed.Parent, kind: recordEdgeAddition}, nil)
		return
	}
	s.history.append(record{version: s.version, partition: changed.Parent, kind: recordEdgeRemoval, previous: uint64(changed.Child)}, nil)
	s.reduced = append(s.reduced, changed.parent, changed.child)
}

// appendSubscribers appends the Subscriber.index of each view that has the partition at index.
func (s *Store) appendSubscribers(indexes []uint32, index partitionIndex) []uint32 {
	p := s.partitions.get(index)
	for _, slot := range s.getViewArena(p).GetSlots(p.views) {
		if slot.Key != 0 {
			indexes = append(indexes, slot.Key)
		}
	}
	return indexes
}

// changeViews is changeView for each of subscriberIndexes. For many of them it
// visits each partition once, while its table of subscribers is in the CPU cache.
func (s *Store) changeViews(subscriberIndexes []uint32, index partitionIndex, difference int32) {
	if len(subscriberIndexes) < minGroupedSubscriberCount {
		for _, subscriberIndex := range subscriberIndexes {
			s.changeView(s.subscribers.byIndex[subscriberIndex], index, difference)
		}
		return
	}
	p, start := s.partitions.get(index), len(s.crossedSubscribers)
	if difference > 0 {
		s.getViewArena(p).Reserve(&p.views, len(subscriberIndexes))
	}
	for _, subscriberIndex := range subscriberIndexes {
		count, wasInView := s.getViewArena(p).Insert(&p.views, subscriberIndex)
		*count += uint32(difference)
		if *count == 0 || !wasInView {
			s.crossedSubscribers = append(s.crossedSubscribers, subscriberIndex)
		}
	}
	// A recursive call appends beyond crossed, and truncates again.
	if crossed := s.crossedSubscribers[start:]; len(crossed) > 0 {
		if difference < 0 {
			s.getViewArena(p).DeleteZeroValues(&p.views, crossed)
		}
		s.queuePartition(crossed, index, difference)
		for _, child := range s.links.GetSlots(p.children) {
			if child.Key != 0 {
				s.changeViews(crossed, child.Key, difference)
			}
		}
	}
	s.crossedSubscribers = s.crossedSubscribers[:start]
}
