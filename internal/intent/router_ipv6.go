package intent

import (
	"cmp"
	"net/netip"
	"slices"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/entry"
)

// RouterIPv6 has the IPv6 routes of a router. A router without an IPv6 interface has none.
type RouterIPv6 struct {
	// ConnectedRoutes has the IPv6 CIDRs of the networks in which the router has an IPv6 address, sorted by address.
	ConnectedRoutes []entry.IPv6Route
	StaticRoutes    IPv6List[entry.IPv6Route]
}

var noRouterIPv6 RouterIPv6

// GetIPv6 never returns nil. The caller must not modify the result.
func (r *Router) GetIPv6() *RouterIPv6 { return cmp.Or(r.IPv6, &noRouterIPv6) }

func (r *Router) enableIPv6() *RouterIPv6 {
	if r.IPv6 == nil {
		r.IPv6 = new(RouterIPv6)
	}
	return r.IPv6
}

// IsIPv6 reports whether the interface has an IPv6 address instead of an IP.
func (i Interface) IsIPv6() bool { return !i.IPv6.IsZero() }

// GetAddress returns the API's ip.
func (i Interface) GetAddress() netip.Addr {
	if i.IsIPv6() {
		return i.IPv6.Addr()
	}
	return i.IP.Addr()
}

// visitIPv6 follows the interfaces.
func (r *Router) visitIPv6(v fieldVisitor) {
	if !visitPresence(v, &r.IPv6) {
		return
	}
	for i := range r.Interfaces {
		if r.Interfaces[i].IP == 0 {
			v.visitIPv6(&r.Interfaces[i].IPv6)
		}
	}
	visitRoute := func(route *entry.IPv6Route) {
		v.visitIPv6Prefix(&route.Destination)
		visitVarint(v, &route.Network)
		if v.visitBool(&route.Connected); !route.Connected {
			v.visitIPv6(&route.NextHop)
			v.visitBool(&route.IsExternal)
		}
	}
	for i := range visitLength(v, &r.IPv6.ConnectedRoutes) {
		visitRoute(&r.IPv6.ConnectedRoutes[i])
	}
	r.IPv6.StaticRoutes.visitFields(v, visitRoute)
}

func (p *parser) parseIPv6Route(index int, source *holdfastv1.Route, router *Router, nextHops map[entry.IPv6Prefix]entry.IPv6) {
	path := newElementField("routes", index, "destination")
	route := entry.IPv6Route{
		Destination: p.parseIPv6Prefix(path, source.Destination, useGlobal),
		NextHop:     p.parseIPv6(newElementField("routes", index, "next_hop"), source.NextHop, useGlobal),
	}
	if nextHop, found := nextHops[route.Destination]; found && nextHop != route.NextHop {
		p.rejectValue(path, source.Destination, "already has the next hop %s", nextHop)
	}
	nextHops[route.Destination] = route.NextHop
	router.enableIPv6().StaticRoutes.add(index, route)
}

func exportIPv6Route(route entry.IPv6Route) *holdfastv1.Route {
	return &holdfastv1.Route{Destination: route.Destination.String(), NextHop: route.NextHop.String()}
}

func (r *RouterIPv6) countEntries() int { return len(r.ConnectedRoutes) + len(r.StaticRoutes.Items) }

// networkFamily is one address family of a network. A router connects its CIDRs only if it has an address in one of them.
type networkFamily struct {
	network uint32
	isIPv6  bool
}

// connectNetwork adds the CIDRs of one family of network, and returns the number of all connected routes.
func (r *Router) connectNetwork(network *Network, isIPv6 bool) (routeCount int) {
	if isIPv6 {
		for _, cidr := range network.GetIPv6().CIDRs.Items {
			r.IPv6.ConnectedRoutes = append(r.IPv6.ConnectedRoutes, entry.IPv6Route{Destination: cidr, Connected: true, Network: network.Number})
		}
	} else {
		for _, cidr := range network.CIDRs {
			r.ConnectedRoutes = append(r.ConnectedRoutes, entry.Route{Destination: cidr, Connected: true, Network: network.Number})
		}
	}
	return len(r.ConnectedRoutes) + len(r.GetIPv6().ConnectedRoutes)
}

// sortIPv6Routes is sortConnectedRoutes for IPv6.
func (t *transaction) sortIPv6Routes(router *Router) *Error {
	routes := router.GetIPv6().ConnectedRoutes
	slices.SortStableFunc(routes, func(a, b entry.IPv6Route) int {
		return cmp.Or(a.Destination.IP.Addr().Compare(b.Destination.IP.Addr()), cmp.Compare(a.Destination.Length, b.Destination.Length))
	})
	for i := 1; i < len(routes); i++ {
		if previous, route := routes[i-1], routes[i]; previous.Destination.Contains(route.Destination.IP) {
			return t.newOverlapError(router, route.Network, route.Destination, previous.Network, previous.Destination)
		}
	}
	return nil
}

// findConnectedNetwork returns the number of the router's network that has address in a CIDR, or 0.
func (r *Router) findConnectedNetwork(address netip.Addr) uint32 {
	if address.Is4() {
		connected, _ := r.findConnectedRoute(entry.NewIP(address))
		return connected.Network
	}
	routes := r.GetIPv6().ConnectedRoutes
	index, found := slices.BinarySearchFunc(routes, address, func(connected entry.IPv6Route, address netip.Addr) int {
		if connected.Destination.Prefix().Contains(address) {
			return 0
		}
		return connected.Destination.IP.Addr().Compare(address)
	})
	if !found {
		return 0
	}
	return routes[index].Network
}

// resolveIPv6Routes sets the network of each static route. The addresses of the router's interfaces must be in the index.
// external is the network of its gateway, or nil.
func (t *transaction) resolveIPv6Routes(router *Router, external *Network) *Error {
	routes := &router.GetIPv6().StaticRoutes
	for i := range routes.Items {
		route, path := &routes.Items[i], newElementField("routes", int(routes.positions[i]), "next_hop")
		route.Network = router.findConnectedNetwork(route.NextHop.Addr())
		if route.IsExternal = route.Network == 0 && !router.Gateway.GetIPv6().IsZero() && external.findPrefix(route.NextHop.Addr()).IsValid(); route.IsExternal {
			route.Network = external.Number
		}
		if route.Network == 0 {
			return newConflict(path.String(), route.NextHop, "is outside the cidrs of the networks in which the router has an IPv6 address")
		}
		if kind, id := t.GetAddressOwner(route.Network, route.NextHop.Addr()); kind == KindRouter && id == router.ID {
			return newError(Code_INVALID_ARGUMENT, path.String(), route.NextHop, "is an address of the router itself")
		}
	}
	return nil
}

// routeTarget is the next hop of a static route, and its network.
type routeTarget struct {
	network uint32
	nextHop netip.Addr
}

// listRouteTargets has an element for each of the API's routes.
func (r *Router) listRouteTargets() []routeTarget {
	return mergeFamilies(convertItems(r.StaticRoutes, func(route entry.Route) routeTarget { return routeTarget{route.Network, route.NextHop.Addr()} }),
		&r.GetIPv6().StaticRoutes, func(route entry.IPv6Route) routeTarget { return routeTarget{route.Network, route.NextHop.Addr()} })
}
