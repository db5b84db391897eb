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
		hypervisor: registered.(*intent.Hypervisor),
		partitions: map[entry.PartitionID]bool{},
		routers:    map[uint32]*intent.Router{},
		rules:      map[uint32][]*intent.SecurityRule{},
		ports:      snapshot.ListLocalPorts(registered.GetMetadata().Number),
	}
	c.selectPartition(entry.PartitionLocalPorts, registered.GetMetadata().Number)
	if c.hasIsolation() {
		c.partitions[entry.TunnelPeersPartition] = true
	}
	for _, port := range c.ports {
		c.selectRoutingDomain(port.Network)
		c.selectPartition(entry.PartitionServices, port.Network)
		for _, translation := range port.Translations {
			c.selectPartition(entry.PartitionServices, translation.Network)
		}
		for _, group := range port.Groups {
			c.selectGroup(group.Number)
		}
	}
	var parts [][]entry.Record
	for _, partition := range slices.Sorted(maps.Keys(c.partitions)) {
		records, found := v.partitions.Load(partition)
		if !found {
			records = c.readPartition(partition)
			v.partitions.Store(partition, records)
		}
		parts = append(parts, records.([]entry.Record))
	}
	return parts
}

// readPartition returns the entries of partition, sorted by key and without duplicates.
func (c *computation) readPartition(partition entry.PartitionID) []entry.Record {
	c.records = c.records[:0]
	c.addPartition(partition)
	sortRecords(c.records)
	return slices.Clone(slices.Compact(c.records))
}

// computation selects the partitions of one view and then reads their entries.
type computation struct {
	derivation
	snapshot   *intent.Snapshot
	hypervisor *intent.Hypervisor
	partitions map[entry.PartitionID]bool
	routers    map[uint32]*intent.Router
	rules      map[uint32][]*intent.SecurityRule
	ports      []*intent.Port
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
		c.routers[router.Number] = router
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

func (c *computation) addPartition(partition entry.PartitionID) {
	switch number := partition.Number(); partition.Kind() {
	case entry.PartitionTunnelPeers:
		for _, prefix := range coverIPs(slices.Collect(c.snapshot.ScanTunnelIPs())) {
			c.addEntry(partition, entry.TunnelPeers{Prefix: prefix}.Encode())
		}
	case entry.PartitionLocalPorts:
		c.addHypervisor(c.hypervisor)
		for _, port := range c.ports {
			c.addLocalPortEntries(partition, port, port.GetSlot(number))
		}
	case entry.PartitionServices:
		if network := c.snapshot.FindNetwork(number); network.HasServices() {
			c.addServiceEntries(network)
		}
	case entry.PartitionNetwork:
		network := c.snapshot.FindNetwork(number)
		for location := range c.snapshot.ScanMACLocations(number) {
			location.Tag = network.Tag
			c.addEntry(partition, location.Encode())
		}
		for neighbor := range c.snapshot.ScanNeighbors(number) {
			kind, id := c.snapshot.GetMACOwner(number, neighbor.MAC)
			if kind == intent.KindPort && c.hasIsolation() {
				port := c.snapshot.FindResource(kind, id).(*intent.Port)
				neighbor.Owner, neighbor.ForeignTenant, neighbor.Role = c.computeOwner(port), c.getForeignTenant(port), getNeighborRole(port)
			}
			if kind != intent.KindFloatingIP {
				c.addEntry(partition, neighbor.Encode())
			} else if floating := c.snapshot.FindResource(kind, id).(*intent.FloatingIP); floating.Port != "" {
				c.addFloatingOwner(floating.Translation, c.snapshot.FindResource(intent.KindPort, floating.Port).(*intent.Port))
			}
		}
		for _, port := range c.snapshot.ListExtendedPorts(number) {
			c.addExtendedEntries(port)
		}
	case entry.PartitionRouter:
		c.addRouterEntries(c.routers[number])
	case entry.PartitionRules:
		for _, rule := range c.rules[number] {
			c.addRuleEntries(rule)
		}
	case entry.PartitionSources, entry.PartitionDestinations:
		id := c.snapshot.GetID(intent.KindSecurityGroup, number)
		if group, found := c.snapshot.FindResource(intent.KindSecurityGroup, id).(*intent.SecurityGroup); found {
			c.addEntry(partition, entry.Conjunction{Tenant: group.Tenant, GroupIndex: group.Index}.Encode())
			for ip, isInProvider := range c.snapshot.ScanMemberIPs(number) {
				c.addEntry(partition, entry.Member{IP: ip, Tenant: group.Tenant, GroupIndex: group.Index, HasVersion4Flows: c.hasVersion4Flows(), IsInProvider: isInProvider}.Encode())
			}
		}
	}
}
