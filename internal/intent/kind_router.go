package intent

import (
	"cmp"
	"fmt"
	"slices"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/entry"
)

var routerKind = descriptor{
	kind: KindRouter, name: "router", featureVersion: FeatureVersion1,
	table: tableRouters, numberTable: tableRouterNumbers, tenancy: tenancyStated, hasVersionedEntries: true,
	references: []referenceIndex{
		{KindNetwork, tableAttachments, func(_, value []byte) string { return string(value) }},
		{KindNetwork, tableNetworkGateways, getIDFromKey},
		{KindHypervisor, tableHypervisorGateways, getIDFromKey},
	},
	newResource: func() Resource { return &Router{} },
	readHeader: func(put *holdfastv1.Resource) (putHeader, bool) {
		source := put.GetRouter()
		return putHeader{id: source.GetId(), tenant: source.GetTenant()}, source != nil
	},
	parse: func(p *parser, put *holdfastv1.Resource) Resource { return p.parseRouter(put.GetRouter()) },
	appendReferences: func(buffer []reference, put *holdfastv1.Resource) []reference {
		for _, attachment := range put.GetRouter().Interfaces {
			buffer = append(buffer, newReference(KindNetwork, attachment.GetNetwork()))
		}
		return appendGatewayReferences(buffer, put.GetRouter().Gateway)
	},
	scanFilterTargets: scanRouterTargets,
	findRetainedKeys: func(old, replacement Resource) retainedKeys {
		return retainedKeys{addresses: slices.Equal(old.(*Router).Interfaces, replacement.(*Router).Interfaces)}
	},
	hooks: hooks{phaseBeforePuts: (*transaction).retainGatewaySlots, phaseEndState: (*transaction).checkRouterEndState},
}

// Router is the resolved form of a router.
type Router struct {
	Metadata
	Interfaces []Interface
	// ConnectedRoutes has the CIDRs of the attached networks, sorted by address.
	ConnectedRoutes []entry.Route
	// StaticRoutes includes those whose Network is that of Gateway.
	StaticRoutes []entry.Route
	// IPv6, of FeatureVersion5, is nil without an IPv6 interface or route.
	IPv6 *RouterIPv6
	// Gateway may be nil.
	Gateway *Gateway
	// NetworkTenants has a copy of the Tenant of each interface's network. It is nil if all are the router's.
	NetworkTenants []uint32
	// DetachedCIDRs has the CIDRs of its networks that overlap another, and in which it has no interface.
	DetachedCIDRs []entry.DetachedCIDR
}

func (t *transaction) checkRouterEndState(current *operation) *Error {
	if router, isPut := current.New.(*Router); isPut {
		return cmp.Or(t.checkRouterTargets(router, current), t.markViolation(t.checkGatewayClaims(router, current.Old)), t.checkRoutedCIDRs(router))
	}
	return nil
}

func scanRouterTargets(resource Resource, yield func(Kind, uint32) bool) {
	router := resource.(*Router)
	for _, attachment := range router.Interfaces {
		if !yield(KindNetwork, attachment.Network) {
			return
		}
	}
	proceeds := router.Gateway != nil && yield(KindNetwork, router.Gateway.Network)
	for i := 0; proceeds && i < len(router.Gateway.Candidates); i++ {
		proceeds = yield(KindHypervisor, router.Gateway.Candidates[i].Hypervisor)
	}
}

// Interface is a router's address in a network. Those of one network have the same MAC.
type Interface struct {
	Network uint32
	IP      entry.IP
	MAC     entry.MAC
	// Exactly one of IP and IPv6 is set.
	IPv6 entry.IPv6
}

// GetKind returns KindRouter.
func (*Router) GetKind() Kind { return KindRouter }

func (r *Router) visitFields(v fieldVisitor) {
	for i := range visitLength(v, &r.Interfaces) {
		if v.isDecoding() {
			r.Interfaces[i] = Interface{}
		}
		visitVarint(v, &r.Interfaces[i].Network)
		v.visitIP(&r.Interfaces[i].IP)
		v.visitMAC(&r.Interfaces[i].MAC)
	}
	v.visitRoutes(&r.ConnectedRoutes, true)
	v.visitRoutes(&r.StaticRoutes, false)
	hasTail := r.NetworkTenants != nil || r.DetachedCIDRs != nil
	if hasExtension(v, &r.IPv6, r.IPv6 != nil || r.Gateway != nil || hasTail) {
		r.visitIPv6(v)
	}
	if hasExtension(v, &r.Gateway, r.Gateway != nil || hasTail) && visitPresence(v, &r.Gateway) {
		r.Gateway.visitFields(v)
	}
	if hasExtension(v, &r.DetachedCIDRs, hasTail) {
		v.visitDetachedCIDRs(&r.DetachedCIDRs)
	}
	if hasExtension(v, &r.NetworkTenants, r.NetworkTenants != nil) {
		if v.isDecoding() {
			r.NetworkTenants = make([]uint32, len(r.Interfaces))
		}
		for i := range r.NetworkTenants {
			visitVarint(v, &r.NetworkTenants[i])
		}
	}
}

func (v fieldVisitor) visitRoutes(routes *[]entry.Route, isConnected bool) {
	for i := range visitLength(v, routes) {
		route := &(*routes)[i]
		if v.isDecoding() {
			route.Connected = isConnected
		}
		v.visitPrefix(&route.Destination)
		visitVarint(v, &route.Network)
		v.visitIP(&route.NextHop)
	}
}

func (p *parser) parseRouter(source *holdfastv1.Router) *Router {
	router := &Router{Interfaces: p.parseInterfaces(source.Interfaces)}
	if slices.ContainsFunc(router.Interfaces, Interface.IsIPv6) {
		router.enableIPv6()
	}
	router.StaticRoutes = p.parseRoutes(source.Routes, router)
	router.Gateway = p.parseGateway(source.Gateway)
	return router
}

func (p *parser) parseInterfaces(sources []*holdfastv1.RouterInterface) []Interface {
	interfaces := make([]Interface, p.checkCount("interfaces", len(sources), MaxInterfacesPerRouter))
	macsByNetwork := make(map[string]entry.MAC, len(interfaces))
	for i := range interfaces {
		source, macPath := sources[i], newElementField("interfaces", i, "mac")
		p.checkName(newElementField("interfaces", i, "network"), source.GetNetwork())
		if path := newElementField("interfaces", i, "ip"); isIPv6Text(source.GetIp()) {
			interfaces[i].IPv6 = p.parseIPv6(path, source.Ip, useGlobal)
		} else {
			interfaces[i].IP = p.parseIP(path, source.GetIp())
		}
		interfaces[i].MAC = p.parseMAC(macPath, source.GetMac())
		if mac, found := macsByNetwork[source.GetNetwork()]; found && mac != interfaces[i].MAC {
			p.rejectValue(macPath, source.GetMac(),
				"must equal %s, the MAC of the router's other interface in network %q", mac, source.GetNetwork())
		}
		macsByNetwork[source.GetNetwork()] = interfaces[i].MAC
	}
	return interfaces
}

// parseRoutes returns the IPv4 routes, and adds the others to router.
func (p *parser) parseRoutes(sources []*holdfastv1.Route, router *Router) []entry.Route {
	count := p.checkCount("routes", len(sources), MaxRoutesPerRouter)
	routes, nextHops, ipv6NextHops := make([]entry.Route, 0, count), make(map[entry.Prefix]entry.IP, count), map[entry.IPv6Prefix]entry.IPv6{}
	for i, source := range sources[:count] {
		if isIPv6Text(source.GetDestination()) {
			p.parseIPv6Route(i, source, router, ipv6NextHops)
			continue
		}
		path := newElementField("routes", i, "destination")
		route := entry.Route{Destination: p.parsePrefix(path, source.GetDestination()), NextHop: p.parseIP(newElementField("routes", i, "next_hop"), source.GetNextHop())}
		if nextHop, found := nextHops[route.Destination]; found && nextHop != route.NextHop {
			p.rejectValue(path, source.GetDestination(), "already has the next hop %s", nextHop)
		}
		routes, nextHops[route.Destination] = append(routes, route), route.NextHop
	}
	return routes
}

func (r *Router) export(s *Snapshot) *holdfastv1.Resource {
	router := &holdfastv1.Router{Id: r.ID, Tenant: s.GetTenantName(r.Tenant), Gateway: r.Gateway.export(s), Labels: r.Labels.toMap()}
	for _, attachment := range r.Interfaces {
		router.Interfaces = append(router.Interfaces, &holdfastv1.RouterInterface{
			Network: s.GetID(KindNetwork, attachment.Network),
			Ip:      attachment.GetAddress().String(),
			Mac:     attachment.MAC.String(),
		})
	}
	for _, route := range r.StaticRoutes {
		router.Routes = append(router.Routes,
			&holdfastv1.Route{Destination: route.Destination.String(), NextHop: route.NextHop.String()})
	}
	router.Routes = mergeFamilies(router.Routes, &r.GetIPv6().StaticRoutes, exportIPv6Route)
	return &holdfastv1.Resource{Kind: &holdfastv1.Resource_Router{Router: router}}
}

func (r *Router) copyTargetValues(references []reference) {
	for i := range r.Interfaces {
		r.Interfaces[i].Network = references[i].getNumber()
	}
	if r.Gateway != nil {
		r.Gateway.copyTargetValues(references[len(r.Interfaces):])
	}
}

func (r *Router) countEntries() int {
	return detachedCIDREntryCount*len(r.DetachedCIDRs) + len(r.NetworkTenants) + 5*len(r.Interfaces) + 2*len(r.ConnectedRoutes) + len(r.StaticRoutes) + r.GetIPv6().countEntries() + r.Gateway.countEntries()
}

func (r *Router) changesDependencies(other Resource) bool {
	router, isPut := other.(*Router)
	return !isPut || !slices.Equal(router.Interfaces, r.Interfaces) || !r.Gateway.hasEqualHypervisors(router.Gateway) ||
		len(r.Gateway.ListActiveCandidates()) != len(router.Gateway.ListActiveCandidates())
}

func (r *Router) listIndexKeys(keys *keyList, _ Resource, retained retainedKeys) {
	if r.Gateway != nil {
		r.Gateway.listIndexKeys(keys, r.ID, retained)
	}
	for cidr := range r.scanRoutedCIDRs {
		keys.add(tableRoutedCIDRs, newRoutedCIDRKey(r.Gateway.Network, cidr, r.ID))
	}
	if retained.addresses {
		return
	}
	for _, attachment := range r.Interfaces {
		keys.add(tableAttachments, newScopeKey(attachment.Network))
		keys.add(tableMACs, newMACKey(attachment.Network, attachment.MAC))
		keys.add(tableIPs, newAddressKey(attachment.Network, attachment.GetAddress()))
	}
}

func (r *Router) addToIndexes(t *transaction, current *operation) *Error {
	if err := t.assignNetworkTenants(r, current); err != nil {
		return err
	}
	// Before FeatureVersion5, addInterfaces rejects the first retained interface of another tenant before it writes a key.
	if old, _ := current.Old.(*Router); current.retained.addresses && (r.Tenant == old.Tenant || t.GetFeatureVersion() >= FeatureVersion5) {
		r.ConnectedRoutes, r.DetachedCIDRs = old.ConnectedRoutes, old.DetachedCIDRs
		if r.IPv6 != nil {
			r.IPv6.ConnectedRoutes = append(r.IPv6.ConnectedRoutes, old.GetIPv6().ConnectedRoutes...)
		}
	} else if err := t.addInterfaces(r, current); err != nil {
		return err
	}
	var external *Network
	if r.Gateway != nil {
		var err *Error
		if external, err = t.addGateway(r, current); err != nil {
			return err
		}
	}
	for i := range r.StaticRoutes {
		if err := r.resolveRoute(i, external); err != nil {
			return err
		}
	}
	if err := t.resolveIPv6Routes(r, external); err != nil {
		return err
	}
	if err := t.chargeWork(len(r.ConnectedRoutes) + len(r.GetIPv6().ConnectedRoutes) + len(r.DetachedCIDRs)); err != nil || !t.isEnforcing {
		return err
	}
	return t.markViolation(checkRouterAddresses(r, current, t.GetFeatureVersion()))
}

// resolveRoute sets the Network of the static route at index. external is that of the gateway, or nil.
func (r *Router) resolveRoute(index int, external *Network) *Error {
	route, path := &r.StaticRoutes[index], newElementField("routes", r.GetIPv6().StaticRoutes.getIPv4Position(index), "next_hop")
	if connected, found := r.findConnectedRoute(route.NextHop); found {
		route.Network = connected.Network
		return nil
	}
	if external != nil && !r.Gateway.IsIPv6Only {
		if cidr, found := external.findCIDR(route.NextHop); found {
			route.Network = external.Number
			return checkHostIP(path, route.NextHop, cidr)
		}
	}
	return newConflict(path.String(), route.NextHop, "is outside the cidrs of the router's networks")
}

// findConnectedRoute returns the CIDR of the router's networks that contains ip.
func (r *Router) findConnectedRoute(ip entry.IP) (route entry.Route, found bool) {
	index, found := slices.BinarySearchFunc(r.ConnectedRoutes, ip, func(connected entry.Route, ip entry.IP) int {
		if containsIP(connected.Destination, ip) {
			return 0
		}
		return comparePrefixes(connected.Destination, entry.Prefix{IP: ip})
	})
	if !found {
		return entry.Route{}, false
	}
	return r.ConnectedRoutes[index], true
}

func (t *transaction) addInterfaces(router *Router, current *operation) *Error {
	router.ConnectedRoutes, router.DetachedCIDRs = make([]entry.Route, 0, len(router.Interfaces)), nil
	// connected is needed only with both families.
	var connected map[networkFamily]bool
	if router.IPv6 != nil {
		router.IPv6.ConnectedRoutes, connected = nil, map[networkFamily]bool{}
	}
	for i := range router.Interfaces {
		if err := t.addInterface(router, i, current, connected); err != nil {
			return err
		}
	}
	if err := cmp.Or(t.sortConnectedRoutes(router), t.sortIPv6Routes(router)); err == nil || t.GetFeatureVersion() < FeatureVersion5 {
		return err
	}
	router.detachOverlappingCIDRs()
	return cmp.Or(t.sortConnectedRoutes(router), t.sortIPv6Routes(router))
}

func (t *transaction) addInterface(router *Router, index int, current *operation, connected map[networkFamily]bool) *Error {
	path, attachment, source := newElementField("interfaces", index, "network"), &router.Interfaces[index], current.source.GetRouter().Interfaces[index]
	tenant := router.Tenant
	if router.NetworkTenants != nil {
		tenant = router.NetworkTenants[index]
	}
	network, err := checkReference[*Network](t, path, &current.references[index], tenant)
	if err != nil {
		return err
	}
	if network.Provider != nil {
		return newConflict(path.String(), network.ID, "is a provider network, which a router reaches only through its gateway")
	}
	owner, attached := t.putName(tableAttachments, newScopeKey(network.Number), router.ID)
	if attached && string(owner) != router.ID {
		return newConflict(path.String(), network.ID, "the network is already attached to router %q", owner)
	}
	if family := (networkFamily{network.Number, attachment.IsIPv6()}); !attached || connected != nil && !connected[family] {
		if connected != nil {
			connected[family] = true
		}
		if router.connectNetwork(network, family.isIPv6) > MaxCIDRsPerRouter {
			return newLimitError(path.String(), network.ID, MaxCIDRsPerRouter, "cidrs per router")
		}
	}
	if !attached {
		if err := t.claimMAC(newElementField("interfaces", index, "mac"), source.GetMac, network, entry.MACLocation{MAC: attachment.MAC}, router); err != nil {
			return err
		}
	}
	if attachment.IsIPv6() {
		return t.claimIPv6(newElementField("interfaces", index, "ip"), network, attachment.IPv6, attachment.MAC)
	}
	return t.claimIP(newElementField("interfaces", index, "ip"), network, entry.Neighbor{IP: attachment.IP, MAC: attachment.MAC})
}

// sortConnectedRoutes sorts them by address and checks that they do not overlap.
func (t *transaction) sortConnectedRoutes(router *Router) *Error {
	routes := router.ConnectedRoutes
	slices.SortStableFunc(routes, func(a, b entry.Route) int { return comparePrefixes(a.Destination, b.Destination) })
	for i := 1; i < len(routes); i++ {
		if previous, route := routes[i-1], routes[i]; containsIP(previous.Destination, route.Destination.IP) {
			return t.newOverlapError(router, route.Network, route.Destination, previous.Network, previous.Destination)
		}
	}
	return nil
}

func (t *transaction) newOverlapError(router *Router, network uint32, cidr fmt.Stringer, otherNetwork uint32, otherCIDR fmt.Stringer) *Error {
	return newConflict(router.getNetworkField(network), t.GetID(KindNetwork, network), "its cidr %s overlaps %s of network %q", cidr, otherCIDR, t.GetID(KindNetwork, otherNetwork))
}

// getNetworkField returns the path of the first field of r.Interfaces that names network.
func (r *Router) getNetworkField(network uint32) string {
	index := slices.IndexFunc(r.Interfaces, func(attachment Interface) bool { return attachment.Network == network })
	return newElementField("interfaces", index, "network").String()
}
