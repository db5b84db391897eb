package view

import (
	"cmp"
	"iter"
	"math/bits"
	"slices"

	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/intent"
)

// DeriveUpdate sets update to the effect of the changes of one transaction.
func DeriveUpdate(changes []intent.Change, update *Update) {
	const minConcurrentChangeCount = 512
	if len(changes) >= minConcurrentChangeCount {
		deriveConcurrently(changes, update)
	} else {
		DeriveSequentially(changes, update)
	}
}

// DeriveSequentially is DeriveUpdate on the calling goroutine alone.
func DeriveSequentially(changes []intent.Change, update *Update) {
	removed := derivation{records: update.Removed[:0], dependencies: update.RemovedDependencies[:0], roots: update.RemovedRoots[:0]}
	added := derivation{records: update.Added[:0], dependencies: update.AddedDependencies[:0], roots: update.AddedRoots[:0]}
	removals := update.Removals[:0]
	for index, change := range changes {
		if index == sampleSize {
			removed.extrapolateCapacity(len(changes))
			added.extrapolateCapacity(len(changes))
		}
		removed.featureVersion, added.featureVersion = change.OldFeatureVersion, change.NewFeatureVersion
		removedBefore, addedBefore := removed, added
		removed.addResource(change.Old)
		added.addResource(change.New)
		if change.OldFeatureVersion != change.NewFeatureVersion {
			cancelEqualPairs(&removed.records, len(removedBefore.records), &added.records, len(addedBefore.records))
		}
		cancelEqualEnds(&removed.records, len(removedBefore.records), &added.records, len(addedBefore.records))
		cancelEqualEnds(&removed.dependencies, len(removedBefore.dependencies), &added.dependencies, len(addedBefore.dependencies))
		cancelEqualEnds(&removed.roots, len(removedBefore.roots), &added.roots, len(addedBefore.roots))
		removals = appendRemovals(removals, change, removed.records[len(removedBefore.records):], removed.dependencies[len(removedBefore.dependencies):])
	}
	sortRecords(removed.records)
	sortRecords(added.records)
	*update = Update{
		Removed: removed.records, RemovedDependencies: removed.dependencies, RemovedRoots: removed.roots,
		Added: added.records, AddedDependencies: added.dependencies, AddedRoots: added.roots,
		Removals: removals,
	}
}

// sampleSize is the number of changes from which DeriveUpdate estimates the size of a large update.
const sampleSize = 64

// extrapolateCapacity grows c, which has sampleSize changes, for changeCount typical ones.
func (c *derivation) extrapolateCapacity(changeCount int) {
	const maxItemsPerChange = 16
	estimate := func(length int) int { return min(length, maxItemsPerChange*sampleSize) * changeCount / sampleSize }
	c.records, c.dependencies = slices.Grow(c.records, estimate(len(c.records))), slices.Grow(c.dependencies, estimate(len(c.dependencies)))
}

// sortRecords sorts by partition and key.
func sortRecords(records []entry.Record) { slices.SortFunc(records, compareRecords) }

func compareRecords(a, b entry.Record) int {
	if a.Partition != b.Partition {
		return cmp.Compare(a.Partition, b.Partition)
	}
	if a.Key != b.Key {
		return cmp.Compare(a.Key, b.Key) // CompareKey is not inlined.
	}
	return a.CompareKey(b.Entry)
}

// cancelEqualEnds drops the common prefix and suffix of removed[removedStart:]
// and added[addedStart:]. The Store would cancel them too, but with a hash
// lookup for each, and most of a replaced resource is usually unchanged.
func cancelEqualEnds[T comparable](removed *[]T, removedStart int, added *[]T, addedStart int) {
	before, after := (*removed)[removedStart:], (*added)[addedStart:]
	for len(before) > 0 && len(after) > 0 && before[0] == after[0] {
		before, after = before[1:], after[1:]
	}
	for len(before) > 0 && len(after) > 0 && before[len(before)-1] == after[len(after)-1] {
		before, after = before[:len(before)-1], after[:len(after)-1]
	}
	*removed, *added = append((*removed)[:removedStart], before...), append((*added)[:addedStart], after...)
}

// cancelEqualPairs drops the records that are equal at equal offsets from removedStart
// and addedStart. A raise changes both ends of a port's records, and nothing between them.
func cancelEqualPairs(removed *[]entry.Record, removedStart int, added *[]entry.Record, addedStart int) {
	before, after := (*removed)[removedStart:], (*added)[addedStart:]
	pairCount, keptCount := min(len(before), len(after)), 0
	for index := range pairCount {
		if before[index] != after[index] {
			before[keptCount], after[keptCount] = before[index], after[index]
			keptCount++
		}
	}
	*removed = slices.Delete(*removed, removedStart+keptCount, removedStart+pairCount)
	*added = slices.Delete(*added, addedStart+keptCount, addedStart+pairCount)
}

// derivation collects what some resources add to the views.
type derivation struct {
	records      []entry.Record
	dependencies []Dependency
	roots        []Root
	// featureVersion selects the entries. Those of a version never change, because
	// controllers of two releases serve the same agent in turn.
	featureVersion uint32
}

// hasIsolation reports whether the views have the entries of entry/isolation.go.
func (c *derivation) hasIsolation() bool { return c.featureVersion >= intent.FeatureVersion2 }

func (c *derivation) addEntry(partition entry.PartitionID, added entry.Entry) {
	c.records = append(c.records, entry.Record{Partition: partition, Entry: added})
}

func (c *derivation) addDependency(parent, child entry.PartitionID) {
	c.dependencies = append(c.dependencies, Dependency{parent, child})
}

// addResource ignores a nil resource.
func (c *derivation) addResource(resource intent.Resource) {
	switch resource := resource.(type) {
	case *intent.Hypervisor:
		c.addHypervisor(resource)
	case *intent.Network:
		c.addNetwork(resource)
	case *intent.SecurityGroup:
		c.addToRemoteGroup(resource.Number, entry.Conjunction{Tenant: resource.Tenant, GroupIndex: resource.Index}.Encode())
	case *intent.Router:
		c.addRouter(resource)
	case *intent.SecurityRule:
		c.addRuleEntries(resource)
		if resource.RemoteGroup.Number != 0 {
			c.addDependency(entry.NewPartitionID(entry.PartitionRules, resource.Group), getRemotePartition(resource))
		}
	case *intent.Port:
		c.addPort(resource)
	}
}

func (c *derivation) addHypervisor(hypervisor *intent.Hypervisor) {
	root := Root{Hypervisor: hypervisor.ID, Partition: entry.NewPartitionID(entry.PartitionLocalPorts, hypervisor.Number)}
	if c.hasIsolation() {
		root.IsTunnelPeer, root.TunnelIP = true, hypervisor.TunnelIP
		c.addEntry(root.Partition, entry.Host{TunnelIP: hypervisor.TunnelIP, HasServices: c.hasServices(), HasVersion4Flows: c.hasVersion4Flows()}.Encode())
		c.addDependency(root.Partition, entry.TunnelPeersPartition)
	}
	switch {
	case c.featureVersion >= intent.FeatureVersion6:
		c.addEntry(root.Partition, entry.Version6Options.Encode())
	case c.featureVersion == intent.FeatureVersion5:
		c.addEntry(root.Partition, entry.Version5Options.Encode())
	}
	c.roots = append(c.roots, root)
}

func (c *derivation) addToRemoteGroup(group uint32, added entry.Entry) {
	c.addEntry(entry.NewPartitionID(entry.PartitionSources, group), added)
	c.addEntry(entry.NewPartitionID(entry.PartitionDestinations, group), added)
}

func getRemotePartition(rule *intent.SecurityRule) entry.PartitionID {
	if rule.Egress {
		return entry.NewPartitionID(entry.PartitionDestinations, rule.RemoteGroup.Number)
	}
	return entry.NewPartitionID(entry.PartitionSources, rule.RemoteGroup.Number)
}

func (c *derivation) addRouter(router *intent.Router) {
	partition := entry.NewPartitionID(entry.PartitionRouter, router.Number)
	for _, attachment := range router.Interfaces {
		network := entry.NewPartitionID(entry.PartitionNetwork, attachment.Network)
		if !attachment.IsIPv6() {
			c.addEntry(network, entry.Neighbor{IP: attachment.IP, MAC: attachment.MAC}.Encode())
		}
		c.addDependency(entry.NewPartitionID(entry.PartitionAttachment, attachment.Network), partition)
		c.addDependency(partition, network)
	}
	for _, attachment := range router.Interfaces {
		if !attachment.IsIPv6() {
			c.addEntry(partition, entry.RouterInterface{Network: attachment.Network, MAC: attachment.MAC}.Encode())
		}
	}
	if router.IPv6 != nil {
		c.addIPv6Router(partition, router)
	}
	for _, routes := range [][]entry.Route{router.ConnectedRoutes, router.StaticRoutes} {
		for _, route := range routes {
			c.addEntry(partition, encodeRoute(router, route))
		}
	}
	if router.Gateway != nil {
		c.addGateway(router)
	}
	if !c.hasIsolation() {
		return
	}
	for _, cidr := range router.DetachedCIDRs {
		c.addEntry(partition, cidr.Encode())
	}
	for index, tenant := range router.NetworkTenants {
		c.addEntry(partition, entry.DomainTenant{Network: router.Interfaces[index].Network, Tenant: tenant}.Encode())
	}
	for _, attachment := range router.Interfaces {
		if !attachment.IsIPv6() {
			c.addEntry(partition, entry.DomainNetwork{Network: attachment.Network}.Encode())
		}
	}
	for _, route := range router.ConnectedRoutes {
		c.addEntry(partition, entry.DomainPrefix{Prefix: route.Destination, Network: route.Network}.Encode())
	}
}

func (c *derivation) addRuleEntries(rule *intent.SecurityRule) {
	for port, prefixLength := range splitPortRange(rule.PortMin, rule.PortMax) {
		block := entry.Rule{
			Egress:           rule.Egress,
			Protocol:         rule.Protocol,
			Detail:           rule.Detail,
			Port:             port,
			PortPrefixLength: prefixLength,
			RemoteCIDR:       rule.RemoteCIDR,
			RemoteGroup:      rule.RemoteGroup.Number,
			RemoteGroupIndex: rule.RemoteGroup.Index,
			HasVersion4Flows: c.hasVersion4Flows(),
		}
		if partition := entry.NewPartitionID(entry.PartitionRules, rule.Group); rule.IsIPv6() {
			c.addEntry(partition, entry.IPv6Rule{Rule: block, RemotePrefix: rule.RemoteIPv6CIDR}.Encode())
		} else {
			c.addEntry(partition, block.Encode())
		}
	}
}

// splitPortRange iterates over the fewest aligned power-of-two blocks that cover first to last. 0 to 0 means all ports.
func splitPortRange(first, last uint16) iter.Seq2[uint16, uint8] {
	return func(yield func(port uint16, prefixLength uint8) bool) {
		end := uint32(cmp.Or(last, 65535)) + 1
		for port := uint32(first); port < end; {
			hostBits := min(bits.TrailingZeros32(port), bits.Len32(end-port)-1)
			if !yield(uint16(port), uint8(16-hostBits)) {
				return
			}
			port += 1 << hostBits
		}
	}
}

func (c *derivation) computeOwner(port *intent.Port) entry.Owner {
	if !c.hasIsolation() {
		return 0
	}
	return entry.ComputeOwner(port.ID, port.Number, port.Network, port.Tenant)
}

func (c *derivation) addPort(port *intent.Port) {
	network, owner := entry.NewPartitionID(entry.PartitionNetwork, port.Network), c.computeOwner(port)
	if c.hasPublicAddresses(port) {
		c.addPublicAddresses(port, owner)
	} else {
		for _, ip := range port.IPs {
			c.addEntry(network, entry.Neighbor{IP: ip, MAC: port.MAC, Owner: owner, ForeignTenant: c.getForeignTenant(port), Role: getNeighborRole(port)}.Encode())
		}
	}
	for _, translation := range port.ListOwnTranslations() {
		c.addFloatingOwner(translation, port)
	}
	c.addExtendedEntries(port)
	if port.IPv6 != nil {
		c.addIPv6Port(network, port)
	}
	memberIPs := port.ListMemberIPs()
	for _, group := range port.Groups {
		for _, ip := range memberIPs {
			c.addMember(group.Number, entry.Member{IP: ip, Tenant: port.GetMemberTenant(group), GroupIndex: group.Index, HasVersion4Flows: c.hasVersion4Flows(), IsInProvider: port.IsInProvider}, port)
		}
	}
	for binding := range port.ScanBindings {
		local := entry.NewPartitionID(entry.PartitionLocalPorts, binding.Hypervisor)
		c.addLocalPortEntries(local, port, binding.Slot)
		c.addDependency(local, entry.NewPartitionID(entry.PartitionAttachment, port.Network))
		for _, group := range port.Groups {
			c.addDependency(local, entry.NewPartitionID(entry.PartitionRules, group.Number))
		}
		for _, translation := range port.Translations {
			c.addDependency(local, entry.NewPartitionID(entry.PartitionServices, translation.Network))
		}
		if c.omitsPublicAddresses() && port.NeedsPublicAddresses() {
			c.addDependency(local, entry.NewPartitionID(entry.PartitionPublicAddresses, port.Network))
		}
	}
	if port.Hypervisor != 0 && !c.hasPublicAddresses(port) {
		c.addEntry(network, entry.MACLocation{MAC: port.MAC, TunnelIP: port.TunnelIP, Tag: port.NetworkTag}.Encode())
	}
}

// addLocalPortEntries adds the entries that only the hypervisor on which port has slot needs.
func (c *derivation) addLocalPortEntries(local entry.PartitionID, port *intent.Port, slot uint16) {
	groups := make([]uint32, 0, entry.MaxGroupsPerPort)
	for _, group := range port.Groups {
		groups = append(groups, group.Number)
	}
	slices.Sort(groups)
	for index, group := range groups {
		c.addEntry(local, entry.PortGroup{Slot: slot, Index: uint8(index), Group: group}.Encode())
	}
	isForeign := c.getForeignTenant(port) != 0
	var aliasNetwork uint32
	if port.GetInterfaceMAC() != port.MAC {
		aliasNetwork = port.Network
	}
	for index, ip := range port.IPs {
		c.addEntry(local, entry.PortIP{
			Slot: slot, IP: ip, MAC: port.GetInterfaceMAC(), IsSecondary: index > 0 && c.hasServices(), IsForeign: isForeign && port.IsRestricted(), AliasNetwork: aliasNetwork,
		}.Encode())
	}
	c.addLocalServiceEntries(local, port, slot)
	if port.IPv6 != nil {
		c.addLocalIPv6Port(local, port, slot)
	}
	c.addSettingEntries(local, port, slot)
	if isForeign && c.featureVersion >= intent.FeatureVersion5 {
		c.addEntry(local, entry.HostTenant{Slot: slot, Tenant: port.NetworkTenant}.Encode())
	}
	c.addEntry(local, entry.PortMAC{Slot: slot, Network: port.Network, MAC: port.MAC, Tag: port.NetworkTag}.Encode())
	c.addEntry(local, entry.PortNetwork{Slot: slot, Network: port.Network, Tenant: port.Tenant}.Encode())
	c.addEntry(local, entry.PortName{Slot: slot, Name: entry.HashPortName(port.ID)}.Encode())
	if c.hasIsolation() {
		c.addEntry(local, entry.PortZone{Slot: slot, HasMeter: c.hasServices(), IsForeign: isForeign, IsUnrestricted: isForeign && !port.IsRestricted(), IsInProvider: port.IsInProvider, HasVersion4Flows: c.hasVersion4Flows()}.Encode())
	}
}
