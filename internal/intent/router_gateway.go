package intent

import (
	"cmp"
	"reflect"
	"slices"
	"strconv"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/entry"
)

// Gateway, of FeatureVersion5, connects a router to a provider network. The intent lists the
// hypervisors that may hold its address, and their agents decide which one does.
type Gateway struct {
	Network uint32
	// NetworkTenant is a copy of that network's Tenant.
	NetworkTenant uint32
	// IP names the gateway's MAC and its election. With IsIPv6Only it follows from the router's number, and carries no traffic.
	IP             entry.IP
	IsIPv6Only     bool
	IsSNATDisabled bool
	// IsTrusted lets a packet leave untranslated from any source: see mayPassAnySource.
	IsTrusted bool
	// IsSuspended, of FeatureVersion6, leaves it without a holder, because it has an address that another tenant directs traffic to.
	IsSuspended bool
	// ipv6 has at most one address.
	ipv6 IPv6List[entry.IPv6]
	// Candidates is in the order of priority.
	Candidates []Binding
	// FormerTunnelIPs has the hypervisors that have left Candidates, the latest first.
	FormerTunnelIPs []entry.IP
	// Generation is the version that has last changed the hypervisors of Candidates.
	Generation uint64
	// The MTUs are those of entry.Gateway.
	OutboundMTU, InboundMTU uint16
}

// gatewayEntryCount is the number of a gateway's entries apart from its candidates: one of the router, and two local ones.
const gatewayEntryCount = 3

// getGateway returns nil unless form, which may be nil, is a router with a gateway.
func getGateway(form Resource) *Gateway {
	if router, isRouter := form.(*Router); isRouter {
		return router.Gateway
	}
	return nil
}

func (c Change) hasGateway() bool { return getGateway(c.Old) != nil || getGateway(c.New) != nil }

// RoutesIPv4 reports whether g, which may be nil, passes IPv4 without translation.
func (g *Gateway) RoutesIPv4() bool { return g != nil && g.IsSNATDisabled && !g.IsIPv6Only }

// ListCandidates returns nil if g is nil.
func (g *Gateway) ListCandidates() []Binding {
	if g == nil {
		return nil
	}
	return g.Candidates
}

// ListActiveCandidates is ListCandidates, except that a suspended gateway has none.
func (g *Gateway) ListActiveCandidates() []Binding {
	if g == nil || g.IsSuspended {
		return nil
	}
	return g.Candidates
}

// GetSlot returns 0 unless the hypervisor with that number is a candidate. g may be nil.
func (g *Gateway) GetSlot(hypervisor uint32) uint16 {
	for _, candidate := range g.ListCandidates() {
		if candidate.Hypervisor == hypervisor {
			return candidate.Slot
		}
	}
	return 0
}

// hasEqualHypervisors accepts nil for both gateways.
func (g *Gateway) hasEqualHypervisors(other *Gateway) bool {
	return slices.EqualFunc(g.ListCandidates(), other.ListCandidates(), func(a, b Binding) bool { return a.Hypervisor == b.Hypervisor })
}

// countEntries does not depend on the former hypervisors, so a quota never prevents a move. g may be nil.
func (g *Gateway) countEntries() int {
	if g == nil {
		return 0
	}
	return gatewayEntryCount + gatewayIPv6EntryCount*len(g.ipv6.Items) + len(g.Candidates) + maxFormerGatewayHypervisors
}

func (g *Gateway) visitFields(v fieldVisitor) {
	visitVarint(v, &g.Network)
	visitVarint(v, &g.NetworkTenant)
	v.visitIP(&g.IP)
	g.ipv6.visitFields(v, v.visitIPv6)
	v.visitBool(&g.IsIPv6Only)
	v.visitBool(&g.IsSNATDisabled)
	const trustedFlag, suspendedFlag = 1, 2
	var flags uint8
	if g.IsTrusted {
		flags |= trustedFlag
	}
	if g.IsSuspended {
		flags |= suspendedFlag
	}
	if visitBounded(v, &flags, trustedFlag|suspendedFlag); v.isDecoding() {
		g.IsTrusted, g.IsSuspended = flags&trustedFlag != 0, flags&suspendedFlag != 0
	}
	for i := range visitLength(v, &g.Candidates) {
		g.Candidates[i].visitFields(v)
	}
	for i := range visitLength(v, &g.FormerTunnelIPs) {
		v.visitIP(&g.FormerTunnelIPs[i])
	}
	visitVarint(v, &g.Generation)
	visitVarint(v, &g.OutboundMTU)
	visitVarint(v, &g.InboundMTU)
}

// parseGateway returns nil if source is nil.
func (p *parser) parseGateway(source *holdfastv1.Gateway) *Gateway {
	if source == nil {
		return nil
	}
	p.beginExtensionOf(FeatureVersion5, "gateway", source.Network)
	p.checkName(field{name: "gateway.network"}, source.Network)
	p.canonical.writeBool(source.SnatDisabled)
	gateway := &Gateway{IsSNATDisabled: source.SnatDisabled}
	const familyCount = 2
	for i := range p.checkCount("gateway.ips", len(source.Ips), familyCount) {
		if isIPv6Text(source.Ips[i]) {
			p.parseGatewayIPv6(i, source.Ips[i], gateway)
			continue
		}
		path := newElementField("gateway.ips", i, "")
		ip := p.parseIP(path, source.Ips[i])
		if gateway.IP != 0 {
			p.rejectValue(path, source.Ips[i], "is the gateway's second IPv4 address, but it can have only one")
		}
		gateway.IP = ip
	}
	if len(source.Ips) == 0 {
		p.rejectValue(field{name: "gateway.ips"}, "", "is required")
	}
	gateway.IsIPv6Only = gateway.IP == 0
	gateway.Candidates = make([]Binding, p.checkCount("gateway.hypervisors", len(source.Hypervisors), MaxGatewayHypervisors))
	for i := range gateway.Candidates {
		path := newElementField("gateway.hypervisors", i, "")
		p.checkName(path, source.Hypervisors[i])
		if slices.Contains(source.Hypervisors[:i], source.Hypervisors[i]) {
			p.rejectValue(path, source.Hypervisors[i], "is listed twice")
		}
	}
	if len(source.Hypervisors) == 0 {
		p.rejectValue(field{name: "gateway.hypervisors"}, "", "is required")
	}
	return gateway
}

// export returns nil if g is nil.
func (g *Gateway) export(s *Snapshot) *holdfastv1.Gateway {
	if g == nil {
		return nil
	}
	var ips []string
	if !g.IsIPv6Only {
		ips = []string{g.IP.String()}
	}
	exported := &holdfastv1.Gateway{Network: s.GetID(KindNetwork, g.Network), Ips: mergeFamilies(ips, &g.ipv6, entry.IPv6.String), SnatDisabled: g.IsSNATDisabled}
	for _, candidate := range g.Candidates {
		exported.Hypervisors = append(exported.Hypervisors, s.GetID(KindHypervisor, candidate.Hypervisor))
	}
	return exported
}

// appendGatewayReferences appends the network and then the hypervisors. source may be nil.
func appendGatewayReferences(buffer []reference, source *holdfastv1.Gateway) []reference {
	if source != nil {
		buffer = append(buffer, newReference(KindNetwork, source.Network))
	}
	for _, hypervisor := range source.GetHypervisors() {
		buffer = append(buffer, newReference(KindHypervisor, hypervisor))
	}
	return buffer
}

func (g *Gateway) copyTargetValues(references []reference) {
	g.Network = references[0].getNumber()
	for i := range g.Candidates {
		g.Candidates[i].copyHypervisor(&references[1+i])
	}
}

func (g *Gateway) listIndexKeys(keys *keyList, routerID string, retained retainedKeys) {
	keys.add(tableNetworkGateways, newNameKey(g.Network, routerID))
	keys.add(tableMACs, newMACKey(g.Network, entry.GetFloatingMAC(g.IP)))
	if !g.IsIPv6Only {
		keys.add(tableIPs, newPairKey(g.Network, uint32(g.IP)))
	}
	for _, ip := range g.ipv6.Items {
		keys.add(tableIPs, newAddressKey(g.Network, ip.Addr()))
	}
	for _, candidate := range g.Candidates {
		keys.add(tableHypervisorGateways, newNameKey(candidate.Hypervisor, routerID))
		if candidate.Slot != 0 && !retained.slot {
			keys.add(tableSlots, newPairKey(candidate.Hypervisor, uint32(candidate.Slot)))
		}
	}
}

// hasEqualTranslation reports whether the connections of old, which may be nil, are valid for g.
func (g *Gateway) hasEqualTranslation(old *Gateway) bool {
	return old != nil && old.Network == g.Network && (old.IP == g.IP || old.IsIPv6Only && g.IsIPv6Only) && old.IsSNATDisabled == g.IsSNATDisabled
}

// retainGatewaySlots is retainSlots for a router. A gateway with another address or tenant gets new slots, and so empty zones.
func (t *transaction) retainGatewaySlots(current *operation) *Error {
	old, gateway := getGateway(current.Old), getGateway(current.New)
	if gateway == nil || !gateway.hasEqualTranslation(old) || t.GetTenantName(current.Old.GetMetadata().Tenant) != current.source.GetRouter().Tenant {
		return nil
	}
	for i := range gateway.Candidates {
		candidate := &gateway.Candidates[i]
		if candidate.Slot = old.GetSlot(candidate.Hypervisor); candidate.Slot != 0 {
			t.putName(tableSlots, newPairKey(candidate.Hypervisor, uint32(candidate.Slot)), "")
		}
	}
	return nil
}

// addGateway returns the gateway's network. Its slots have no name, because tableSlots leads only to ports.
func (t *transaction) addGateway(router *Router, current *operation) (*Network, *Error) {
	gateway, references := router.Gateway, current.references[len(router.Interfaces):]
	network, err := checkReference[*Network](t, field{name: "gateway.network"}, &references[0], 0)
	if err != nil {
		return nil, err
	}
	if network.Provider == nil {
		return nil, newConflict("gateway.network", network.ID, "is not a provider network")
	}
	if err := t.claimGatewayIPs(router, network); err != nil {
		return nil, err
	}
	t.putKey(tableNetworkGateways, newNameKey(network.Number, router.ID), nil)
	for i := range gateway.Candidates {
		if err := t.allocateSlot("", &gateway.Candidates[i], newElementField("gateway.hypervisors", i, "").String(), &references[1+i]); err != nil {
			return nil, err
		}
		t.putKey(tableHypervisorGateways, newNameKey(gateway.Candidates[i].Hypervisor, router.ID), nil)
	}
	gateway.IsSuspended = gateway.IsSuspended && current.isRefresh // checkGatewayClaims decides for a put.
	gateway.NetworkTenant, gateway.IsTrusted = network.Tenant, t.mayPassAnySource(network, router)
	t.putRoutedCIDRs(router)
	gateway.recordHistory(getGateway(current.Old), t.version)
	gateway.selectMTUs(network.GetLinkMTU(), current.references[:len(router.Interfaces)])
	return network, nil
}

// recordHistory sets Generation and FormerTunnelIPs. old may be nil.
func (g *Gateway) recordHistory(old *Gateway, version uint64) {
	g.Generation, g.FormerTunnelIPs = version, nil
	if old == nil {
		return
	}
	if g.hasEqualHypervisors(old) {
		g.Generation = old.Generation
	}
	var former []entry.IP
	for _, candidate := range old.Candidates {
		if g.GetSlot(candidate.Hypervisor) == 0 {
			former = append(former, candidate.TunnelIP)
		}
	}
	former = slices.DeleteFunc(append(former, old.FormerTunnelIPs...), func(tunnelIP entry.IP) bool {
		return slices.ContainsFunc(g.Candidates, func(candidate Binding) bool { return candidate.TunnelIP == tunnelIP })
	})
	g.FormerTunnelIPs = former[:min(len(former), maxFormerGatewayHypervisors)]
}

// selectMTUs takes the references of the router's interfaces. An MTU of 0 is unknown. The length
// is checked before the translation, so an inbound packet must fit into each of the router's networks.
func (g *Gateway) selectMTUs(providerMTU uint16, interfaces []reference) {
	g.OutboundMTU, g.InboundMTU = 0, 0
	for _, attachment := range interfaces {
		mtu := attachment.target.(*Network).GetLinkMTU()
		if mtu == 0 || mtu > providerMTU {
			g.OutboundMTU = providerMTU
		}
		if mtu != 0 && (providerMTU == 0 || mtu < providerMTU) {
			g.InboundMTU = min(mtu, cmp.Or(g.InboundMTU, mtu))
		}
	}
}

// refreshGatewayMTUs follows the put of network.
func (t *transaction) refreshGatewayMTUs(network, old *Network) *Error {
	if old == nil || network == nil || network.GetLinkMTU() == old.GetLinkMTU() {
		return nil
	}
	if router := t.findRouter(network.Number); router != nil && router.Gateway == nil {
		return nil
	}
	return t.refreshReferrers(network, KindRouter, "mtu", strconv.Itoa(int(network.GetLinkMTU())))
}

// ListLocalGateways returns the routers whose gateways the hypervisor with that number may hold.
func (s *Snapshot) ListLocalGateways(hypervisor uint32) []*Router {
	return slices.DeleteFunc(listReferrers[*Router](s, KindRouter, s.ScanReferrers(KindHypervisor, hypervisor, KindRouter)), func(router *Router) bool { return router.Gateway.IsSuspended })
}

// addGatewayEntries complements addRouter.
func (m *viewMeter) addGatewayEntries(router, other *Router, side side) {
	if gateway := router.Gateway; gateway != nil && !reflect.DeepEqual(gateway, other.Gateway) {
		m.addEntries(entry.PartitionRouter, router.Number, side, gateway.countRouterEntries())
	}
	if count := m.countChangedGatewayClaims(router, other); count > 0 {
		m.addEntries(entry.PartitionPublicAddresses, router.Gateway.Network, side, count)
	}
}

// countChangedGatewayClaims returns the entries of router in entry.PartitionPublicAddresses if other, its other form, lacks one. Both may be nil.
func (s *Snapshot) countChangedGatewayClaims(router, other Resource) int {
	claims := getGateway(router).ListClaims()
	if s.GetFeatureVersion() < FeatureVersion6 || len(claims) == 0 ||
		slices.Equal(claims, getGateway(other).ListClaims()) && router.GetMetadata().Tenant == other.GetMetadata().Tenant {
		return 0
	}
	return len(claims)
}

// countRouterEntries returns the entries of g, which may be nil, in entry.PartitionRouter.
func (g *Gateway) countRouterEntries() int {
	if g == nil {
		return 0
	}
	return 1 + len(g.ipv6.Items) + len(g.Candidates) + len(g.FormerTunnelIPs)
}

// GetGatewayAddress returns the IPv4 address of r.Gateway, with an owner that does not depend on the hypervisor that holds it.
func (r *Router) GetGatewayAddress() entry.LocalAddress {
	network, ip := r.Gateway.Network, r.Gateway.IP
	return entry.LocalAddress{Network: network, IP: ip, MAC: entry.GetFloatingMAC(ip), Owner: entry.ComputeOwner(r.ID, r.Number, network, r.Tenant)}
}
