package intent

import (
	"slices"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/entry"
)

var routerKind = descriptor{
	kind: KindRouter, name: "router", featureVersion: FeatureVersion1,
	table: tableRouters, numberTable: tableRouterNumbers, tenancy: tenancyStated, hasVersionedEntries: true,
	references:  []referenceIndex{{KindNetwork, tableAttachments, func(_, value []byte) string { return string(value) }}},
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
		return buffer
	},
	scanFilterTargets: func(resource Resource, yield func(Kind, uint32) bool) {
		for _, attachment := range resource.(*Router).Interfaces {
			if !yield(KindNetwork, attachment.Network) {
				return
			}
		}
	},
	findRetainedKeys: func(old, replacement Resource) retainedKeys {
		return retainedKeys{addresses: slices.Equal(old.(*Router).Interfaces, replacement.(*Router).Interfaces)}
	},
	hooks: hooks{phaseEndState: (*transaction).checkRouterTargets},
}

// Router is the resolved form of a router.
type Router struct {
	Metadata
	Interfaces []Interface
	// ConnectedRoutes has the CIDRs of the attached networks, sorted by address.
	ConnectedRoutes []entry.Route
	StaticRoutes    []entry.Route
}

// Interface is a router's address in a network. Those of one network have the same MAC.
type Interface struct {
	Network uint32
	IP      entry.IP
	MAC     entry.MAC
}

// GetKind returns KindRouter.
func (*Router) GetKind() Kind { return KindRouter }

func (r *Router) visitFields(v fieldVisitor) {
	for i := range visitLength(v, &r.Interfaces) {
		visitVarint(v, &r.Interfaces[i].Network)
		v.visitIP(&r.Interfaces[i].IP)
		v.visitMAC(&r.Interfaces[i].MAC)
	}
	v.visitRoutes(&r.ConnectedRoutes, true)
	v.visitRoutes(&r.StaticRoutes, false)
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
	return &Router{Interfaces: p.parseInterfaces(source.Interfaces), StaticRoutes: p.parseRoutes(source.Routes)}
}

func (p *parser) parseInterfaces(sources []*holdfastv1.RouterInterface) []Interface {
	interfaces := make([]Interface, p.checkCount("interfaces", len(sources), MaxInterfacesPerRouter))
	macsByNetwork := make(map[string]entry.MAC, len(interfaces))
	for i := range interfaces {
		source, macPath := sources[i], newElementField("interfaces", i, "mac")
		p.checkName(newElementField("interfaces", i, "network"), source.GetNetwork())
		interfaces[i].IP = p.parseIP(newElementField("interfaces", i, "ip"), source.GetIp())
		interfaces[i].MAC = p.parseMAC(macPath, source.GetMac())
		if mac, found := macsByNetwork[source.GetNetwork()]; found && mac != interfaces[i].MAC {
			p.rejectValue(macPath, source.GetMac(),
				"must equal %s, the MAC of the router's other interface in network %q", mac, source.GetNetwork())
		}
		macsByNetwork[source.GetNetwork()] = interfaces[i].MAC
	}
	return interfaces
}

func (p *parser) parseRoutes(sources []*holdfastv1.Route) []entry.Route {
	routes := make([]entry.Route, p.checkCount("routes", len(sources), MaxRoutesPerRouter))
	nextHops := make(map[entry.Prefix]entry.IP, len(routes))
	for i := range routes {
		path := newElementField("routes", i, "destination")
		routes[i].Destination = p.parsePrefix(path, sources[i].GetDestination())
		routes[i].NextHop = p.parseIP(newElementField("routes", i, "next_hop"), sources[i].GetNextHop())
		if nextHop, found := nextHops[routes[i].Destination]; found && nextHop != routes[i].NextHop {
			p.rejectValue(path, sources[i].GetDestination(), "already has the next hop %s", nextHop)
		}
		nextHops[routes[i].Destination] = routes[i].NextHop
	}
	return routes
}

func (r *Router) export(s *Snapshot) *holdfastv1.Resource {
	router := &holdfastv1.Router{Id: r.ID, Tenant: s.GetTenantName(r.Tenant), Labels: r.Labels.toMap()}
	for _, attachment := range r.Interfaces {
		router.Interfaces = append(router.Interfaces, &holdfastv1.RouterInterface{
			Network: s.GetID(KindNetwork, attachment.Network),
			Ip:      attachment.IP.String(),
			Mac:     attachment.MAC.String(),
		})
	}
	for _, route := range r.StaticRoutes {
		router.Routes = append(router.Routes,
			&holdfastv1.Route{Destination: route.Destination.String(), NextHop: route.NextHop.String()})
	}
	return &holdfastv1.Resource{Kind: &holdfastv1.Resource_Router{Router: router}}
}

func (r *Router) copyTargetValues(references []reference) {
	for i := range r.Interfaces {
		r.Interfaces[i].Network = references[i].getNumber()
	}
}

func (r *Router) countEntries() int {
	return 5*len(r.Interfaces) + 2*len(r.ConnectedRoutes) + len(r.StaticRoutes)
}

func (r *Router) changesDependencies(other Resource) bool {
	router, isPut := other.(*Router)
	return !isPut || !slices.Equal(router.Interfaces, r.Interfaces)
}

func (r *Router) listIndexKeys(keys *keyList, _ Resource, retained retainedKeys) {
	if retained.addresses {
		return
	}
	for _, attachment := range r.Interfaces {
		keys.add(tableAttachments, newScopeKey(attachment.Network))
		keys.add(tableMACs, newMACKey(attachment.Network, attachment.MAC))
		keys.add(tableIPs, newPairKey(attachment.Network, uint32(attachment.IP)))
	}
}

func (r *Router) addToIndexes(t *transaction, current *operation) *Error {
	// With another tenant, addInterfaces rejects the first retained interface before it writes a key.
	if old, _ := current.Old.(*Router); current.retained.addresses && r.Tenant == old.Tenant {
		r.ConnectedRoutes = old.ConnectedRoutes
	} else if err := t.addInterfaces(r, current); err != nil {
		return err
	}
	for i := range r.StaticRoutes {
		route := &r.StaticRoutes[i]
		connected, found := r.findConnectedRoute(route.NextHop)
		if !found {
			return newConflict(newElementField("routes", i, "next_hop").String(), route.NextHop,
				"is outside the cidrs of the router's networks")
		}
		route.Network = connected.Network
	}
	if err := t.chargeWork(len(r.ConnectedRoutes)); err != nil || !t.isEnforcing {
		return err
	}
	return t.markViolation(checkRouterAddresses(r, current, t.GetFeatureVersion()))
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
	router.ConnectedRoutes = make([]entry.Route, 0, len(router.Interfaces))
	for i := range router.Interfaces {
		if err := t.addInterface(router, i, current); err != nil {
			return err
		}
	}
	return t.sortConnectedRoutes(router)
}

func (t *transaction) addInterface(router *Router, index int, current *operation) *Error {
	path, attachment, source := newElementField("interfaces", index, "network"), &router.Interfaces[index], current.source.GetRouter().Interfaces[index]
	network, err := checkReference[*Network](t, path, &current.references[index], router.Tenant)
	if err != nil {
		return err
	}
	if network.Provider != nil {
		return newConflict(path.String(), network.ID, "is a provider network; gateways with source NAT are not supported, so use a floating_ip")
	}
	owner, attached := t.putName(tableAttachments, newScopeKey(network.Number), router.ID)
	if attached && string(owner) != router.ID {
		return newConflict(path.String(), network.ID, "the network is already attached to router %q", owner)
	}
	if !attached {
		if len(router.ConnectedRoutes)+len(network.CIDRs) > MaxCIDRsPerRouter {
			return newLimitError(path.String(), network.ID, MaxCIDRsPerRouter, "cidrs per router")
		}
		for _, cidr := range network.CIDRs {
			router.ConnectedRoutes = append(router.ConnectedRoutes, entry.Route{Destination: cidr, Connected: true, Network: network.Number})
		}
		if err := t.claimMAC(newElementField("interfaces", index, "mac"), source.GetMac, network, entry.MACLocation{MAC: attachment.MAC}, router); err != nil {
			return err
		}
	}
	return t.claimIP(newElementField("interfaces", index, "ip"), network, entry.Neighbor{IP: attachment.IP, MAC: attachment.MAC})
}

// sortConnectedRoutes sorts them by address and checks that they do not overlap.
func (t *transaction) sortConnectedRoutes(router *Router) *Error {
	routes := router.ConnectedRoutes
	slices.SortStableFunc(routes, func(a, b entry.Route) int { return comparePrefixes(a.Destination, b.Destination) })
	for i := 1; i < len(routes); i++ {
		if previous, route := routes[i-1], routes[i]; containsIP(previous.Destination, route.Destination.IP) {
			index := slices.IndexFunc(router.Interfaces, func(attachment Interface) bool { return attachment.Network == route.Network })
			return newConflict(newElementField("interfaces", index, "network").String(), t.GetID(KindNetwork, route.Network),
				"its cidr %s overlaps %s of network %q", route.Destination, previous.Destination, t.GetID(KindNetwork, previous.Network))
		}
	}
	return nil
}
