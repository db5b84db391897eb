package view

import (
	"maps"
	"slices"
	"sync"

	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/intent"
)

// Compute returns the view of hypervisor, sorted by partition and key and
// without duplicates. It reads only snapshot and uses neither a Store nor
// dependencies, so it can check them. An unregistered hypervisor has an empty view.
func Compute(snapshot *intent.Snapshot, hypervisor string) []entry.Record {
	return NewComputer(snapshot).Compute(hypervisor)
}

// Computer computes many views of one snapshot, and reads each partition that they
// share only once. It is safe for concurrent use.
type Computer struct {
	snapshot *intent.Snapshot
	// partitions maps an entry.PartitionID to its sorted []entry.Record.
	partitions sync.Map
}

// NewComputer returns a Computer for snapshot.
func NewComputer(snapshot *intent.Snapshot) *Computer { return &Computer{snapshot: snapshot} }

// Compute returns what the function Compute does for the snapshot.
func (v *Computer) Compute(hypervisor string) []entry.Record {
	return slices.Concat(v.ComputePartitions(hypervisor)...)
}

// ComputePartitions returns the records of Compute by partition. The caller must not modify them.
func (v *Computer) ComputePartitions(hypervisor string) [][]entry.Record {
	snapshot := v.snapshot
	registered := snapshot.FindResource(intent.KindHypervisor, hypervisor)
	if registered == nil {
		return nil
	}
	c := computation{
		derivation: derivation{featureVersion: snapshot.GetFeatureVersion()},
		snapshot:   snapshot,
		partitions: map[entry.PartitionID]bool{},
		rules:      map[uint32][]*intent.SecurityRule{},
	}
	c.selectPartition(entry.PartitionLocalPorts, registered.GetMetadata().Number)
	if c.hasIsolation() {
		c.partitions[entry.TunnelPeersPartition] = true
	}
	for _, port := range snapshot.ListLocalPorts(registered.GetMetadata().Number) {
		c.selectRoutingDomain(port.Network)
		c.selectPartition(entry.PartitionServices, port.Network)
		if c.omitsPublicAddresses() && port.NeedsPublicAddresses() {
			c.selectPartition(entry.PartitionPublicAddresses, port.Network)
		}
		for _, translation := range port.Translations {
			c.selectPartition(entry.PartitionServices, translation.Network)
		}
		for _, group := range port.Groups {
			c.selectGroup(group.Number)
		}
	}
	c.selectGateways(registered.GetMetadata().Number)
	selected := slices.Sorted(maps.Keys(c.partitions))
	missing := slices.DeleteFunc(slices.Clone(selected), func(partition entry.PartitionID) bool {
		_, found := v.partitions.Load(partition)
		return found
	})
	for partition, records := range c.derivePartitions(missing) {
		v.partitions.Store(partition, records)
	}
	var parts [][]entry.Record
	for _, partition := range selected {
		records, _ := v.partitions.Load(partition)
		parts = append(parts, records.([]entry.Record))
	}
	return parts
}

// derivePartitions returns the entries of each of partitions, sorted by key and without duplicates.
// It derives each resource that contributes to them once, and drops its other entries.
func (c *computation) derivePartitions(partitions []entry.PartitionID) map[entry.PartitionID][]entry.Record {
	derived, contributors := make(map[entry.PartitionID][]entry.Record, len(partitions)), contributorSet{}
	for _, partition := range partitions {
		derived[partition] = nil
		c.addContributors(contributors, partition)
	}
	for name := range contributors {
		c.derivation = derivation{records: c.records[:0], dependencies: c.dependencies[:0], featureVersion: c.featureVersion}
		c.addResource(c.snapshot.FindResource(name.kind, name.id))
		for _, record := range c.records {
			if records, isSelected := derived[record.Partition]; isSelected {
				derived[record.Partition] = append(records, record)
			}
		}
	}
	if _, isSelected := derived[entry.TunnelPeersPartition]; isSelected {
		for _, prefix := range coverIPs(slices.Collect(c.snapshot.ScanTunnelIPs())) {
			derived[entry.TunnelPeersPartition] = append(derived[entry.TunnelPeersPartition], entry.Record{Partition: entry.TunnelPeersPartition, Entry: entry.TunnelPeers{Prefix: prefix}.Encode()})
		}
	}
	for partition, records := range derived {
		sortRecords(records)
		derived[partition] = slices.Clone(slices.Compact(records))
	}
	return derived
}

// computation selects the partitions of one view and then reads their entries.
type computation struct {
	derivation
	snapshot   *intent.Snapshot
	partitions map[entry.PartitionID]bool
	rules      map[uint32][]*intent.SecurityRule
}

func (c *computation) selectPartition(kind entry.PartitionKind, number uint32) (isNew bool) {
	count := len(c.partitions)
	c.partitions[entry.NewPartitionID(kind, number)] = true
	return len(c.partitions) > count
}

func (c *computation) selectRoutingDomain(network uint32) {
	if !c.selectPartition(entry.PartitionNetwork, network) {
		return
	}
	if router, found := c.snapshot.FindResource(intent.KindRouter, c.snapshot.GetRouterIDByNetwork(network)).(*intent.Router); found {
		c.selectPartition(entry.PartitionRouter, router.Number)
		for _, attachment := range router.Interfaces {
			c.selectPartition(entry.PartitionNetwork, attachment.Network)
		}
	}
}

func (c *computation) selectGroup(group uint32) {
	if !c.selectPartition(entry.PartitionRules, group) {
		return
	}
	c.rules[group] = c.snapshot.ListRules(group)
	for _, rule := range c.rules[group] {
		if rule.RemoteGroup.Number != 0 {
			c.partitions[getRemotePartition(rule)] = true
		}
	}
}

type resourceName struct {
	kind intent.Kind
	id   string
}

type contributorSet map[resourceName]bool

// addContributors adds the resources that can have entries in partition.
func (c *computation) addContributors(contributors contributorSet, partition entry.PartitionID) {
	number := partition.Number()
	addOwner := func(kind intent.Kind) { contributors[resourceName{kind, c.snapshot.GetID(kind, number)}] = true }
	addReferrers := func(target intent.Kind, referrerKinds ...intent.Kind) {
		for _, kind := range referrerKinds {
			for id := range c.snapshot.ScanReferrers(target, number, kind) {
				contributors[resourceName{kind, id}] = true
			}
		}
	}
	switch partition.Kind() {
	case entry.PartitionLocalPorts:
		addOwner(intent.KindHypervisor)
		addReferrers(intent.KindHypervisor, intent.KindPort, intent.KindRouter)
	case entry.PartitionServices:
		addOwner(intent.KindNetwork)
	case entry.PartitionNetwork, entry.PartitionPublicAddresses:
		addOwner(intent.KindNetwork)
		addReferrers(intent.KindNetwork, intent.KindPort, intent.KindRouter)
		for id := range c.snapshot.ScanReferrers(intent.KindNetwork, number, intent.KindFloatingIP) {
			contributors[resourceName{intent.KindPort, c.snapshot.FindResource(intent.KindFloatingIP, id).(*intent.FloatingIP).Port}] = true
		}
	case entry.PartitionRouter:
		addOwner(intent.KindRouter)
	case entry.PartitionRules:
		for _, rule := range c.rules[number] {
			contributors[resourceName{intent.KindSecurityRule, rule.ID}] = true
		}
	case entry.PartitionSources, entry.PartitionDestinations:
		addOwner(intent.KindSecurityGroup)
		addReferrers(intent.KindSecurityGroup, intent.KindPort)
	}
}
