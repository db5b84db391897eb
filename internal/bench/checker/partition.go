package checker

import (
	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/flow"
	"github.com/nalora-cloud/holdfast/internal/intent"
)

// maxRecompiledResources is the size up to which a partition is recompiled from scratch at each change, which covers all of
// profile small. For a larger one that would take milliseconds per change, so only the changed resources are compiled.
// That applies to all partitions of a model with more than maxRecompiledEventCount events, which are then compiled in parallel.
const (
	maxRecompiledResources  = 1024
	maxRecompiledEventCount = 15_000
)

// partition is the working state behind a fragment. A PartitionLocalPorts
// partition covers only one tenant's ports.
type partition struct {
	id       entry.PartitionID
	fragment *fragment
	// resources are those from which the partition's entries derive, and pending
	// their changes since the last updateFragment.
	resources map[resourceKey]intent.Resource
	pending   []resourceEvent
	// featureVersion is that of the last event. A raise has an event for each resource that depends on it.
	featureVersion uint32
	// current maps each present flow to its index in fragment.lifetimes.
	// producerCounts, parallel to those, counts the resources that produce it.
	current        map[flow.Flow]int
	producerCounts []int

	// subscribers counts the references of the parts that need the partition. It is nil until the first.
	subscribers map[*viewPart]int
}

func newPartition(id entry.PartitionID) *partition {
	return &partition{id: id, fragment: &fragment{id: id}, resources: map[resourceKey]intent.Resource{}, current: map[flow.Flow]int{}}
}

// recordEvent leaves resources empty unless keepsResources is set.
func (p *partition) recordEvent(event resourceEvent, keepsResources bool) {
	key := resourceKey{event.resource.GetKind(), event.resource.GetMetadata().ID}
	if event.removed {
		delete(p.resources, key)
	} else if keepsResources {
		p.resources[key] = event.resource
	}
	p.pending, p.featureVersion = append(p.pending, event), event.featureVersion
}

// updateFragment records which flows appear and disappear at now, by events, or by all resources if recompiles is set. It returns buffer for reuse.
func (p *partition) updateFragment(now step, events []resourceEvent, recompiles bool, buffer []flow.Flow) []flow.Flow {
	// affected collects the flows whose count may end at 0.
	affected := buffer[:0]
	countFlows := func(resource intent.Resource, featureVersion uint32, sign int) {
		start := len(affected)
		affected = appendResourceFlows(affected, p.id, resource, featureVersion)
		for _, produced := range affected[start:] {
			index, found := p.current[produced]
			if !found {
				index, p.current[produced] = len(p.producerCounts), len(p.producerCounts)
				p.producerCounts = append(p.producerCounts, 0)
				p.fragment.lifetimes = append(p.fragment.lifetimes, lifetime{produced, span{now, lastStep}})
			}
			p.producerCounts[index] += sign
		}
		if sign > 0 {
			affected = affected[:start]
		}
	}
	if recompiles {
		for previous, index := range p.current {
			affected, p.producerCounts[index] = append(affected, previous), 0
		}
		for _, resource := range p.resources {
			countFlows(resource, p.featureVersion, 1)
		}
	} else {
		for _, event := range events {
			countFlows(event.resource, event.featureVersion, event.getSign())
		}
	}
	for _, candidate := range affected {
		if index, found := p.current[candidate]; found && p.producerCounts[index] == 0 {
			p.fragment.lifetimes[index].end = now
			delete(p.current, candidate)
		}
	}
	return affected
}
