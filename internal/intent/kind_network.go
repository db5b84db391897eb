package intent

import (
	"cmp"
	"slices"
	"strconv"
	"strings"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/entry"
)

var networkKind = descriptor{
	kind: KindNetwork, name: "network", featureVersion: FeatureVersion1,
	table: tableNetworks, numberTable: tableNetworkNumbers, tenancy: tenancyStated, hasVersionedEntries: true,
	newResource: func() Resource { return newNetwork() },
	readHeader: func(put *holdfastv1.Resource) (putHeader, bool) {
		source := put.GetNetwork()
		return putHeader{id: source.GetId(), tenant: source.GetTenant()}, source != nil
	},
	parse: func(p *parser, put *holdfastv1.Resource) Resource { return p.parseNetwork(put.GetNetwork()) },
	hooks: hooks{phaseAfterTargets: (*transaction).refreshNetworkReferrers, phaseEndState: (*transaction).checkNetworkAddresses},
}

// Network is the resolved form of a network. Its Number is its VNI.
type Network struct {
	Metadata
	CIDRs []entry.Prefix
	// Tag changes only with the tenant, from FeatureVersion4 on.
	Tag entry.NetworkTag
	NetworkExtension
	NetworkLayout
}

// NetworkExtension has the fields of FeatureVersion3.
type NetworkExtension struct {
	NetworkServices
	IsShared bool
}

// NetworkServices has the fields that give a network an entry.PartitionServices. Each may be nil.
type NetworkServices struct {
	DHCP     *DHCP
	Provider *Provider
}

// HasServices reports whether the network has an entry.PartitionServices.
func (n *Network) HasServices() bool {
	return n.NetworkServices != NetworkServices{} || len(n.Subnets) > 0 || n.IPv6 != nil
}

// countServiceEntries returns the size of the network's entry.PartitionServices, without any entry.NetworkMTU or entry.DHCPServerIP.
func (n *Network) countServiceEntries() (count int) {
	if n.HasServices() {
		count += len(n.CIDRs) + n.GetIPv6().countEntries()
	}
	if n.Provider != nil {
		count++
	}
	if len(n.Subnets) > 0 {
		count++
	} else if n.DHCP != nil {
		count += n.DHCP.countEntries()
	}
	for _, dhcp := range n.ScanSubnetDHCP() {
		count += dhcp.countEntries()
	}
	return count
}

// newNetwork puts a typical list of CIDRs into the network's own allocation.
func newNetwork() *Network {
	block := new(struct {
		Network
		cidrs [1]entry.Prefix
	})
	block.CIDRs = block.cidrs[:0]
	return &block.Network
}

// GetKind returns KindNetwork.
func (*Network) GetKind() Kind { return KindNetwork }

func (*Network) copyTargetValues([]reference) {}
func (n *Network) countEntries() int          { return 1 + len(n.CIDRs) + n.countServiceEntries() }

func (n *Network) changesDependencies(other Resource) bool {
	network, isPut := other.(*Network)
	return isPut && network.HasServices() != n.HasServices()
}

func (n *Network) visitFields(v fieldVisitor) {
	for i := range visitLength(v, &n.CIDRs) {
		v.visitPrefix(&n.CIDRs[i])
	}
	isUsed := n.NetworkExtension != NetworkExtension{} || n.hasLayout()
	v.visitTag(&n.Tag, isUsed)
	if v.isDecoding() {
		n.NetworkLayout = NetworkLayout{}
	}
	if !hasExtension(v, &n.NetworkExtension, isUsed) {
		return
	}
	v.visitBool(&n.IsShared)
	if visitPresence(v, &n.DHCP) {
		n.DHCP.visitFields(v)
	}
	if visitPresence(v, &n.Provider) {
		v.visitString(&n.Provider.PhysicalNetwork)
		visitVarint(v, &n.Provider.VLAN)
	}
	if hasExtension(v, &n.NetworkLayout, n.hasLayout()) {
		n.NetworkLayout.visitFields(v)
	}
}

func (p *parser) parseNetwork(source *holdfastv1.Network) *Network {
	count := p.checkCount("cidrs", len(source.Cidrs), MaxCIDRsPerNetwork)
	network := &Network{CIDRs: make([]entry.Prefix, 0, count)}
	for i := range count {
		if isIPv6Text(source.Cidrs[i]) {
			p.parseIPv6CIDR(i, source.Cidrs[i], network)
			continue
		}
		path := newElementField("cidrs", i, "")
		cidr := p.parsePrefix(path, source.Cidrs[i])
		for _, earlier := range network.CIDRs {
			if containsIP(earlier, cidr.IP) || containsIP(cidr, earlier.IP) {
				p.rejectValue(path, source.Cidrs[i], "overlaps %s", earlier)
			}
		}
		network.CIDRs = append(network.CIDRs, cidr)
	}
	network.MTU = p.parseNetworkMTU(source.Mtu)
	p.checkIPv6MTU(field{name: "mtu"}, network.MTU, network)
	network.DHCP, network.Provider = p.parseDHCP("dhcp", source.Dhcp, network), p.parseProvider(source.Provider)
	network.Subnets = p.parseSubnets(source.Subnets, network)
	p.parseMetadataService(source, network)
	network.IsShared = source.Shared
	if network.IsShared {
		p.beginExtension("shared", true)
	}
	p.parseTrustedTenants(source, network)
	return network
}

func (n *Network) export(s *Snapshot) *holdfastv1.Resource {
	network := &holdfastv1.Network{Id: n.ID, Tenant: s.GetTenantName(n.Tenant), Dhcp: n.DHCP.export(), Provider: n.Provider.export(), Shared: n.IsShared, Labels: n.Labels.toMap()}
	network.Mtu, network.Subnets = uint32(n.MTU), n.exportSubnets()
	network.Cidrs = mergeFamilies(convertItems(n.CIDRs, entry.Prefix.String), &n.GetIPv6().CIDRs, entry.IPv6Prefix.String)
	n.exportMetadataService(network)
	network.TrustedTenants = slices.Clone(n.TrustedTenants)
	return &holdfastv1.Resource{Kind: &holdfastv1.Resource_Network{Network: network}}
}

func (n *Network) addToIndexes(t *transaction, current *operation) *Error {
	n.Tag = t.selectTag(current.Old, n)
	return t.claimProvider(n, current.Old)
}

func (n *Network) listIndexKeys(keys *keyList, _ Resource, _ retainedKeys) {
	if n.Provider != nil {
		keys.add(tableProviders, n.Provider.newKey())
	}
}

// findCIDR returns the CIDR of n that contains ip.
func (n *Network) findCIDR(ip entry.IP) (cidr entry.Prefix, found bool) {
	for _, cidr := range n.CIDRs {
		if containsIP(cidr, ip) {
			return cidr, true
		}
	}
	return entry.Prefix{}, false
}

func (t *transaction) refreshNetworkReferrers(current *operation) *Error {
	old, _ := current.Old.(*Network)
	network, _ := current.New.(*Network)
	if old != nil && network != nil && !network.hasEqualCIDRs(old) {
		cidrs := strings.Join(current.source.GetNetwork().Cidrs, ", ")
		if ip, found := t.findUncoveredAddress(network); found {
			kind, id := t.GetAddressOwner(network.Number, ip)
			return newConflict("cidrs", cidrs, "must contain %s, which %s %q uses", ip, kind, id)
		}
		if err := t.refreshReferrers(network, KindRouter, "cidrs", cidrs); err != nil {
			return err
		}
	}
	if old != nil && network != nil && old.IsShared && !network.IsShared {
		if err := t.refreshReferrers(network, KindPort, "shared", "false"); err != nil {
			return err
		}
	}
	if err := t.refreshTrust(network, old); err != nil {
		return err
	}
	if err := t.refreshGatewayMTUs(network, old); err != nil {
		return err
	}
	if old != nil && network != nil && old.GetMetadataIP() != network.GetMetadataIP() {
		if err := t.refreshReferrers(network, KindPort, "metadata", strconv.FormatBool(network.HasMetadata)); err != nil {
			return err
		}
	}
	return t.refreshAfterTenantChange(current)
}

// checkNetworkAddresses needs the IPs of the end state.
func (t *transaction) checkNetworkAddresses(current *operation) *Error {
	network, isPut := current.New.(*Network)
	if !isPut {
		return nil
	}
	old, _ := current.Old.(*Network)
	if err := cmp.Or(t.checkNextHopOwners(network), t.checkNetworkRoutedCIDRs(network, old, current.source.GetNetwork())); err != nil || !t.isEnforcing {
		return err
	}
	return t.markViolation(cmp.Or(t.checkCIDRs(network, old), t.checkRouteBytes(network, old), t.checkDNSServers(network, old), t.checkNarrowedPairs(network, old), t.checkFormerTenant(network, old)))
}

// checkCIDRs also rejects a new CIDR that would reserve an address which is in use.
func (t *transaction) checkCIDRs(network, old *Network) *Error {
	for i, cidr := range network.CIDRs {
		if old != nil && slices.Contains(old.CIDRs, cidr) {
			continue
		}
		path := newElementField("cidrs", network.GetIPv6().CIDRs.getIPv4Position(i), "")
		if err := checkUsable(path, cidr, false); err != nil {
			return err
		}
		if old == nil {
			continue
		}
		for _, ip := range [...]entry.IP{cidr.IP, getLastIP(cidr)} {
			if kind, id := t.GetIPOwner(network.Number, ip); id != "" && getReservedRole(cidr, ip) != "" {
				return newConflict(path.String(), cidr, "its %s %s is used by %s %q", getReservedRole(cidr, ip), ip, kind, id)
			}
		}
	}
	return nil
}
