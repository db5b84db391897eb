package intent

import (
	"math"
	"slices"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/entry"
)

// The positions in the references of a port. A migration target follows the groups.
const (
	portNetworkPosition    = 0
	portHypervisorPosition = 1
	portFirstGroupPosition = 2
)

var portKind = descriptor{
	kind: KindPort, name: "port", featureVersion: FeatureVersion1,
	table: tablePorts, tenancy: tenancyInherited, hasVersionedEntries: true,
	references: []referenceIndex{
		{KindNetwork, tableMACs, getPortIDFromMAC},
		{KindHypervisor, tableSlots, getPortIDFromSlot},
		{KindSecurityGroup, tableMembers, getIDFromKey},
	},
	newResource: func() Resource { return newPort() },
	readHeader: func(put *holdfastv1.Resource) (putHeader, bool) {
		source := put.GetPort()
		return putHeader{source.GetId(), source.GetTenant(), source.GetNetwork()}, source != nil
	},
	parse:             func(p *parser, put *holdfastv1.Resource) Resource { return p.parsePort(put.GetPort()) },
	appendReferences:  appendPortReferences,
	scanFilterTargets: scanPortTargets,
	findRetainedKeys:  findRetainedPortKeys,
	predictKeys:       predictPortKeys,
	countLocalWork: func(resource Resource) int {
		port := resource.(*Port)
		return 4 + 3*port.countMembers() + len(port.Groups) + 3*min(1, port.countIPv6Neighbors())
	},
	initialize: func(s *Snapshot, created Resource) {
		// Conntrack tells a port from an earlier one with its ID by this number.
		if s.GetFeatureVersion() >= FeatureVersion2 {
			created.GetMetadata().Number = uint32(s.version)
		}
	},
	hooks: hooks{phaseBeforePuts: (*transaction).retainSlots, phaseEndState: (*transaction).checkPortInEndState},
}

// Port is the resolved form of a port.
type Port struct {
	Metadata
	Network    uint32
	NetworkTag entry.NetworkTag
	// MAC is the one by which the network knows the port. See InterfaceMAC.
	MAC    entry.MAC
	IPs    []entry.IP
	Groups []GroupReference
	// Binding is zero for an unbound port.
	Binding
	PortExtension
}

// PortExtension has the fields of FeatureVersion3.
type PortExtension struct {
	IsSecurityDisabled bool
	Pairs              []AddressPair
	// Translations is a copy of the port's floating IPs, each with its PortIP, followed by those for which IsVirtual holds.
	Translations []Translation
	// NetworkTenant is a copy of its network's Tenant if the port states its own, and otherwise 0.
	NetworkTenant uint32
	// Target is zero unless the port has a migration target.
	Target Binding
	// MigratesInProvider says that it has a Target and is in a provider network.
	MigratesInProvider bool
	// InterfaceMAC, of FeatureVersion4, is the API's mac if the port's MAC is an alias, and otherwise 0.
	InterfaceMAC entry.MAC
	// IsInProvider is set, from FeatureVersion4, in a provider network.
	IsInProvider bool
	// SlotVersion, of FeatureVersion5, is the version that has renewed the slots without a put, or 0 if a put has followed.
	SlotVersion uint64
	// IPv6, of FeatureVersion5, is nil without an IPv6 address or pair. IPs and Pairs have only IPv4.
	IPv6 *PortIPv6
	PortSettings
	// HasLinkLocalAlias, of FeatureVersion6, says that the network does not know the guest's link-local address. See GetLinkLocal.
	HasLinkLocalAlias bool
}

func (e *PortExtension) isUsed() bool {
	return e.IsSecurityDisabled || e.IsInProvider || len(e.Pairs)+len(e.Translations) > 0 || e.NetworkTenant|e.Target.Hypervisor != 0 || e.hasVersion5Fields()
}

func (e *PortExtension) hasVersion5Fields() bool {
	return e.SlotVersion != 0 || e.IPv6 != nil || e.hasSettings()
}

// newPort puts the elements of typical lists into the port's own allocation.
func newPort() *Port {
	block := new(struct {
		Port
		ips    [2]entry.IP
		groups [3]GroupReference
	})
	block.IPs, block.Groups = block.ips[:0], block.groups[:0]
	return &block.Port
}

// GetKind returns KindPort.
func (*Port) GetKind() Kind { return KindPort }

func (p *Port) visitFields(v fieldVisitor) {
	visitVarint(v, &p.Network)
	v.visitMAC(&p.MAC)
	p.Binding.visitFields(v)
	for i := range visitLength(v, &p.IPs) {
		v.visitIP(&p.IPs[i])
	}
	for i := range visitLength(v, &p.Groups) {
		v.visitGroup(&p.Groups[i])
	}
	v.visitTag(&p.NetworkTag, p.isUsed())
	if !hasExtension(v, &p.PortExtension, p.isUsed()) {
		return
	}
	visitVarint(v, &p.NetworkTenant)
	p.Target.visitFields(v)
	v.visitBool(&p.MigratesInProvider)
	v.visitBool(&p.IsSecurityDisabled)
	for i := range visitLength(v, &p.Pairs) {
		v.visitPrefix(&p.Pairs[i].Prefix)
		v.visitMAC(&p.Pairs[i].MAC)
	}
	for i := range visitLength(v, &p.Translations) {
		p.Translations[i].visitFields(v)
	}
	// Encoding must not write to the port, which other goroutines may read.
	if hasExtension(v, &p.InterfaceMAC, p.IsInProvider || p.hasVersion5Fields()) {
		if v.isDecoding() {
			p.IsInProvider = true
		}
		v.visitMAC(&p.InterfaceMAC)
		if hasExtension(v, &p.SlotVersion, p.hasVersion5Fields()) {
			v.visitBool(&p.IsInProvider)
			if visitPresence(v, &p.IPv6) {
				p.IPv6.visitFields(v)
			}
			visitVarint(v, &p.SlotVersion)
			p.visitSettings(v)
			if hasExtension(v, &p.HasLinkLocalAlias, p.HasLinkLocalAlias) {
				v.visitBool(&p.HasLinkLocalAlias)
			}
		}
	}
}

func (p *parser) parsePort(source *holdfastv1.Port) *Port {
	p.checkName(field{name: "network"}, source.Network)
	p.checkOptionalName(field{name: "hypervisor"}, source.Hypervisor)
	port := newPort()
	port.MAC = p.parseMAC(field{name: "mac"}, source.Mac)
	for i := range p.checkCount("ips", len(source.Ips), MaxIPsPerPort) {
		if isIPv6Text(source.Ips[i]) {
			p.parsePortIPv6(i, source.Ips[i], port)
			continue
		}
		path := newElementField("ips", i, "")
		ip := p.parseIP(path, source.Ips[i])
		if slices.Contains(port.IPs, ip) {
			p.rejectValue(path, source.Ips[i], "is listed twice")
		}
		port.IPs = append(port.IPs, ip)
	}
	// The groups are placeholders for countWork until the references are resolved.
	port.Groups = resize(port.Groups, p.checkCount("security_groups", len(source.SecurityGroups), MaxGroupsPerPort))
	for i := range port.Groups {
		p.checkName(newElementField("security_groups", i, ""), source.SecurityGroups[i])
	}
	p.parsePortSecurity(source, port)
	p.checkMigrationTarget(source)
	p.parsePortSettings(source, port)
	if source.Tenant != "" {
		p.beginExtension("tenant", source.Tenant)
		p.checkName(field{name: "tenant"}, source.Tenant)
	}
	return port
}

func (p *Port) export(s *Snapshot) *holdfastv1.Resource {
	port := &holdfastv1.Port{
		Id:         p.ID,
		Network:    s.GetID(KindNetwork, p.Network),
		Mac:        p.GetInterfaceMAC().String(),
		Hypervisor: s.GetID(KindHypervisor, p.Hypervisor),
		Labels:     p.Labels.toMap(),

		AllowedAddressPairs: p.exportPairs(), PortSecurityDisabled: p.IsSecurityDisabled,
		MigrationTarget: s.GetID(KindHypervisor, p.Target.Hypervisor),
	}
	p.exportSettings(port)
	if statesTenant(p) {
		port.Tenant = s.GetTenantName(p.Tenant)
	}
	port.Ips = mergeFamilies(convertItems(p.IPs, entry.IP.String), &p.GetIPv6().IPs, entry.IPv6.String)
	for _, group := range p.Groups {
		port.SecurityGroups = append(port.SecurityGroups, s.GetID(KindSecurityGroup, group.Number))
	}
	return &holdfastv1.Resource{Kind: &holdfastv1.Resource_Port{Port: port}}
}

func appendPortReferences(buffer []reference, put *holdfastv1.Resource) []reference {
	source := put.GetPort()
	buffer = append(buffer, newReference(KindNetwork, source.Network), newReference(KindHypervisor, source.Hypervisor))
	for _, group := range source.SecurityGroups {
		buffer = append(buffer, newReference(KindSecurityGroup, group))
	}
	if source.MigrationTarget != "" {
		buffer = append(buffer, newReference(KindHypervisor, source.MigrationTarget))
	}
	return buffer
}

// splitPortReferences returns a nil target for a port that does not migrate.
func splitPortReferences(references []reference) (groups []reference, target *reference) {
	groups = references[portFirstGroupPosition:]
	if last := len(groups) - 1; last >= 0 && groups[last].kind == KindHypervisor {
		return groups[:last], &groups[last]
	}
	return groups, nil
}

func (p *Port) copyTargetValues(references []reference) {
	p.Network, p.NetworkTag = 0, 0
	if network, found := references[portNetworkPosition].target.(*Network); found {
		p.Network, p.NetworkTag = network.Number, network.Tag
	}
	p.copyHypervisor(&references[portHypervisorPosition])
	groups, target := splitPortReferences(references)
	if target != nil {
		p.Target.copyHypervisor(target)
	}
	p.Groups = p.Groups[:0]
	for i := range groups {
		if group := groups[i].getGroup(); !slices.Contains(p.Groups, group) {
			p.Groups = append(p.Groups, group)
		}
	}
}

func scanPortTargets(resource Resource, yield func(Kind, uint32) bool) {
	port := resource.(*Port)
	proceeds := yield(KindHypervisor, port.Hypervisor) && yield(KindNetwork, port.Network) &&
		(port.Target.Hypervisor == 0 || yield(KindHypervisor, port.Target.Hypervisor))
	for i := 0; proceeds && i < len(port.Groups); i++ {
		proceeds = yield(KindSecurityGroup, port.Groups[i].Number)
	}
}

// countEntries does not depend on the binding, so a quota never prevents a migration.
func (p *Port) countEntries() int {
	return 1 + p.countNeighbors() + p.countSettingEntries() + p.countPairEntries() + len(p.Groups)*(1+p.countMemberEntries())
}

// countMemberEntries returns what the port adds to each of its groups.
func (p *Port) countMemberEntries() int { return 2 * max(1, p.countMembers()) }

func (p *Port) changesDependencies(other Resource) bool {
	port, isPut := other.(*Port)
	return !isPut || !p.hasEqualHypervisors(port) || port.Network != p.Network || !slices.Equal(port.Groups, p.Groups)
}

func getPortIDFromMAC(_, value []byte) string {
	if owner := decodeMACOwner(value); owner.kind == KindPort {
		return owner.id
	}
	return ""
}

func getPortIDFromSlot(key, value []byte) string {
	if decodeSecondNumber(key) == 0 {
		return "" // The allocation cursor.
	}
	return string(value)
}

func findRetainedPortKeys(oldForm, replacement Resource) retainedKeys {
	old, port := oldForm.(*Port), replacement.(*Port)
	return retainedKeys{
		addresses: port.Network == old.Network && !old.IsInProvider && port.MAC == old.MAC && port.hasEqualAddresses(old),
		slot:      port.hasEqualHypervisors(old),
	}
}

// hasMembership reports whether the index key of group is retained. other is the form that group is not taken from.
func (r retainedKeys) hasMembership(other Resource, group GroupReference) bool {
	return r.addresses && slices.Contains(other.(*Port).Groups, group)
}

func (p *Port) listIndexKeys(keys *keyList, other Resource, retained retainedKeys) {
	if !retained.addresses {
		keys.add(tableMACs, newMACKey(p.Network, p.MAC))
		if p.InterfaceMAC != 0 {
			keys.add(tableMACs, newInterfaceMACKey(p.Network, p.InterfaceMAC))
		}
		for _, ip := range p.IPs {
			keys.add(tableIPs, newPairKey(p.Network, uint32(ip)))
		}
		for _, ip := range p.GetIPv6().IPs.Items {
			keys.add(tableIPs, newAddressKey(p.Network, ip.Addr()))
		}
		if p.hasFurtherEntries() {
			keys.add(tableExtendedPorts, newNameKey(p.Network, p.ID))
		}
	}
	for _, group := range p.Groups {
		if !retained.hasMembership(other, group) {
			keys.add(tableMembers, newNameKey(group.Number, p.ID))
		}
	}
	for binding := range p.ScanBindings {
		if binding.Slot != 0 && !retained.slot {
			keys.add(tableSlots, newPairKey(binding.Hypervisor, uint32(binding.Slot)))
		}
	}
}

func predictPortKeys(keys *keyList, current *operation) {
	if current.retained.slot {
		return
	}
	port := current.New.(*Port)
	if current.retained.addresses {
		keys.add(tableMACs, newMACKey(port.Network, port.MAC))
	}
	if port.Hypervisor != 0 {
		// The allocation cursor is the first key of a hypervisor, and the new slot is usually the last.
		keys.add(tableSlots, newPairKey(port.Hypervisor, 0))
		keys.add(tableSlots, newPairKey(port.Hypervisor, math.MaxUint32))
	}
}

func (p *Port) addToIndexes(t *transaction, current *operation) *Error {
	network, err := checkReference[*Network](t, field{name: "network"}, &current.references[portNetworkPosition], 0)
	if err != nil {
		return err
	}
	if err := t.assignPortTenant(p, network, current.source.GetPort().Tenant != ""); err != nil {
		return err
	}
	t.copyMetadataService(p, network)
	p.IsInProvider = network.Provider != nil && t.GetFeatureVersion() >= FeatureVersion4
	groups, target := splitPortReferences(current.references)
	t.renewSlots(p, current)
	if err := t.bindPort(p, network, &current.references[portHypervisorPosition], target); err != nil {
		return err
	}
	if err := t.claimPortAddresses(p, network, current); err != nil {
		return err
	}
	p.HasLinkLocalAlias = t.selectLinkLocalAlias(p, current.Old)
	for i := range groups {
		if err := t.checkGroupReference(newElementField("security_groups", i, ""), &groups[i], p.Tenant); err != nil {
			return err
		}
	}
	t.value.reset()
	for _, ip := range p.ListMemberIPs() {
		t.value.writeIP(ip)
	}
	for _, group := range p.Groups {
		if !current.retained.hasMembership(current.Old, group) {
			t.putKey(tableMembers, newNameKey(group.Number, p.ID), t.value.buffer)
		}
	}
	if !t.isEnforcing {
		return nil
	}
	return t.markViolation(checkPortAddresses(p, current))
}

func (t *transaction) claimPortAddresses(port *Port, network *Network, current *operation) *Error {
	if current.retained.addresses {
		if !current.retained.slot {
			t.putMAC(network, entry.MACLocation{MAC: port.MAC, TunnelIP: port.TunnelIP}, port)
		}
		return nil
	}
	if err := t.claimPortMAC(port, network, current); err != nil {
		return err
	}
	if port.hasFurtherEntries() {
		t.putKey(tableExtendedPorts, newNameKey(port.Network, port.ID), nil)
	}
	for i, ip := range port.IPs {
		if err := t.claimIP(newElementField("ips", port.GetIPv6().IPs.getIPv4Position(i), ""), network, entry.Neighbor{IP: ip, MAC: port.MAC}); err != nil {
			return err
		}
	}
	return t.claimPortIPv6(port, network)
}

func (t *transaction) checkPortInEndState(current *operation) *Error {
	return t.markViolation(t.checkSharedAddresses(current))
}

func checkPortAddresses(port *Port, current *operation) *Error {
	old, _ := current.Old.(*Port)
	for i, ip := range port.IPs {
		if old != nil && old.Network == port.Network && slices.Contains(old.IPs, ip) {
			continue
		}
		cidr, _ := current.references[portNetworkPosition].target.(*Network).findCIDR(ip)
		if err := checkHostIP(newElementField("ips", port.GetIPv6().IPs.getIPv4Position(i), ""), ip, cidr); err != nil {
			return err
		}
	}
	return nil
}
