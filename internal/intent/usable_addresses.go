package intent

import (
	"cmp"
	"slices"

	"github.com/nalora-cloud/holdfast/internal/entry"
)

// This file rejects addresses and routes that cannot carry traffic. Feature
// version 1 stored such values, so a value that the resource already had is
// accepted again: its port can still migrate, and its router can still change.

var unusableRanges = []struct {
	prefix entry.Prefix
	name   string
}{
	{entry.Prefix{IP: 0, Length: 8}, `the "this network" range`},
	{entry.Prefix{IP: 127 << 24, Length: 8}, "the loopback range"},
	{entry.Prefix{IP: 224 << 24, Length: 4}, "the multicast range"},
	{entry.Prefix{IP: 1<<32 - 1, Length: 32}, "the limited broadcast range"},
}

// checkUsable rejects a prefix, or an address of length 32, that lies entirely in an unusable range.
func checkUsable(path field, prefix entry.Prefix, isAddress bool) *Error {
	for _, unusable := range unusableRanges {
		if prefix.Length < unusable.prefix.Length || !containsIP(unusable.prefix, prefix.IP) {
			continue
		}
		value := prefix.String()
		if isAddress {
			value = prefix.IP.String()
		}
		return newError(Code_INVALID_ARGUMENT, path.String(), value, "is in %s %s, which cannot carry unicast traffic", unusable.name, unusable.prefix)
	}
	return nil
}

func checkUsableIP(path field, ip entry.IP) *Error {
	return checkUsable(path, entry.Prefix{IP: ip, Length: 32}, true)
}

// getReservedRole returns what ip is reserved for in cidr, or "". A /31 or /32 reserves no address.
func getReservedRole(cidr entry.Prefix, ip entry.IP) string {
	switch {
	case cidr.Length >= 31:
		return ""
	case ip == cidr.IP:
		return "network address"
	case ip == getLastIP(cidr):
		return "broadcast address"
	}
	return ""
}

// checkHostIP checks an address that cidr contains.
func checkHostIP(path field, ip entry.IP, cidr entry.Prefix) *Error {
	if role := getReservedRole(cidr, ip); role != "" {
		return newConflict(path.String(), ip, "is the %s of %s", role, cidr)
	}
	return checkUsableIP(path, ip)
}

// routerAddresses answers the questions of checkRouterAddresses without a scan for each element.
type routerAddresses struct {
	*Router
	interfaceIPs   []entry.IP
	dropsLinkLocal bool
}

func newRouterAddresses(router *Router, featureVersion uint32) routerAddresses {
	addresses := routerAddresses{router, make([]entry.IP, len(router.Interfaces)), featureVersion >= FeatureVersion5}
	for i, attachment := range router.Interfaces {
		addresses.interfaceIPs[i] = attachment.IP
	}
	slices.Sort(addresses.interfaceIPs)
	return addresses
}

func (r routerAddresses) checkHostIP(path field, ip entry.IP) *Error {
	connected, _ := r.findConnectedRoute(ip)
	return cmp.Or(checkHostIP(path, ip, connected.Destination), r.checkRoutable(path, entry.Prefix{IP: ip, Length: 32}, ip))
}

var linkLocalRange = entry.Prefix{IP: 169<<24 | 254<<16, Length: 16}

// checkRoutable rejects a prefix, which the error shows as value, that lies entirely in linkLocalRange.
func (r routerAddresses) checkRoutable(path field, prefix entry.Prefix, value any) *Error {
	if !r.dropsLinkLocal || prefix.Length < linkLocalRange.Length || !linkLocalRange.Contains(prefix.IP) {
		return nil
	}
	return newError(Code_INVALID_ARGUMENT, path.String(), value, "is in the link-local range %s, which no router forwards", linkLocalRange)
}

func (r routerAddresses) checkRoute(index int, route entry.Route) *Error {
	path := newElementField("routes", index, "next_hop")
	if _, isOwn := slices.BinarySearch(r.interfaceIPs, route.NextHop); isOwn || r.Gateway != nil && route.Network == r.Gateway.Network && route.NextHop == r.Gateway.IP {
		return newError(Code_INVALID_ARGUMENT, path.String(), route.NextHop, "is an address of the router itself")
	}
	if err := r.checkHostIP(path, route.NextHop); err != nil {
		return err
	}
	path = newElementField("routes", index, "destination")
	return cmp.Or(checkUsable(path, route.Destination, false), r.checkRoutable(path, route.Destination, route.Destination))
}

// scanDefects iterates over the interfaces and routes of r that cannot work, with their errors.
func (r routerAddresses) scanDefects(yield func(element any, err *Error) bool) {
	for i, attachment := range r.Interfaces {
		if attachment.IsIPv6() {
			continue
		}
		if err := r.checkHostIP(newElementField("interfaces", i, "ip"), attachment.IP); err != nil && !yield(attachment.IP, err) {
			return
		}
	}
	for i, route := range r.StaticRoutes {
		if err := r.checkRoute(r.GetIPv6().StaticRoutes.getIPv4Position(i), route); err != nil && !yield(route, err) {
			return
		}
	}
}

// checkRouterAddresses accepts only the defects that the old form had. A route
// that has not changed can gain one from a new interface or CIDR.
func checkRouterAddresses(router *Router, current *operation, featureVersion uint32) *Error {
	var oldDefects map[any]bool
	for element, err := range newRouterAddresses(router, featureVersion).scanDefects {
		if old, _ := current.Old.(*Router); old != nil && oldDefects == nil {
			oldDefects = map[any]bool{}
			for oldElement, defect := range newRouterAddresses(old, featureVersion).scanDefects {
				oldDefects[oldElement] = defect != nil
			}
		}
		if !oldDefects[element] {
			return err
		}
	}
	return nil
}
