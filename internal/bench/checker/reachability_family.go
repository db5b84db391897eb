package checker

import (
	"slices"
	"strings"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
)

func isIPv6(text string) bool { return strings.Contains(text, ":") }

// selectIPv4 returns what IPv4 packets depend on: resource without its IPv6 elements, or nil for a rule of IPv6.
func selectIPv4(resource *holdfastv1.Resource) *holdfastv1.Resource {
	if resource.GetSecurityRule().GetIpVersion() == 6 {
		return nil
	}
	isIPv6Pair := func(pair *holdfastv1.AddressPair) bool { return isIPv6(pair.Cidr) }
	if port := resource.GetPort(); port != nil && !slices.ContainsFunc(port.Ips, isIPv6) && !slices.ContainsFunc(port.AllowedAddressPairs, isIPv6Pair) {
		return resource // Most resources of a large run need no copy.
	}
	resource = resource.CloneVT()
	switch kind := resource.Kind.(type) {
	case *holdfastv1.Resource_Network:
		kind.Network.Cidrs = slices.DeleteFunc(kind.Network.Cidrs, isIPv6)
		kind.Network.Subnets = slices.DeleteFunc(kind.Network.Subnets, func(subnet *holdfastv1.Subnet) bool { return isIPv6(subnet.Cidr) })
	case *holdfastv1.Resource_Port:
		kind.Port.Ips, kind.Port.AllowedAddressPairs = slices.DeleteFunc(kind.Port.Ips, isIPv6), slices.DeleteFunc(kind.Port.AllowedAddressPairs, isIPv6Pair)
	case *holdfastv1.Resource_Router:
		router := kind.Router
		router.Interfaces = slices.DeleteFunc(router.Interfaces, func(attachment *holdfastv1.RouterInterface) bool { return isIPv6(attachment.Ip) })
		router.Routes = slices.DeleteFunc(router.Routes, func(route *holdfastv1.Route) bool { return isIPv6(route.Destination) })
		if router.Gateway != nil {
			router.Gateway.Ips = slices.DeleteFunc(router.Gateway.Ips, isIPv6)
		}
	}
	return resource
}
