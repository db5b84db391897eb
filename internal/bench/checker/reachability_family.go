package checker

import (
	"slices"
	"strings"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
)

func isIPv6(text string) bool { return strings.Contains(text, ":") }

// selectFamily returns what the packets of one family depend on: resource without its elements of the other, or nil for a rule of the other.
func selectFamily(resource *holdfastv1.Resource, keepsIPv6 bool) *holdfastv1.Resource {
	if rule := resource.GetSecurityRule(); rule != nil && (rule.IpVersion == 6) != keepsIPv6 {
		return nil
	}
	isOther := func(text string) bool { return isIPv6(text) != keepsIPv6 }
	isOtherPair := func(pair *holdfastv1.AddressPair) bool { return isOther(pair.Cidr) }
	port := resource.GetPort()
	if resource.GetNetwork() == nil && resource.GetRouter() == nil && !slices.ContainsFunc(port.GetIps(), isOther) && !slices.ContainsFunc(port.GetAllowedAddressPairs(), isOtherPair) {
		return resource // Most resources of a large run need no copy.
	}
	resource = resource.CloneVT()
	switch kind := resource.Kind.(type) {
	case *holdfastv1.Resource_Network:
		kind.Network.Cidrs = slices.DeleteFunc(kind.Network.Cidrs, isOther)
		kind.Network.Subnets = slices.DeleteFunc(kind.Network.Subnets, func(subnet *holdfastv1.Subnet) bool { return isOther(subnet.Cidr) })
	case *holdfastv1.Resource_Port:
		kind.Port.Ips, kind.Port.AllowedAddressPairs = slices.DeleteFunc(kind.Port.Ips, isOther), slices.DeleteFunc(kind.Port.AllowedAddressPairs, isOtherPair)
	case *holdfastv1.Resource_Router:
		router := kind.Router
		router.Interfaces = slices.DeleteFunc(router.Interfaces, func(attachment *holdfastv1.RouterInterface) bool { return isOther(attachment.Ip) })
		router.Routes = slices.DeleteFunc(router.Routes, func(route *holdfastv1.Route) bool { return isOther(route.Destination) })
		if router.Gateway != nil {
			router.Gateway.Ips = slices.DeleteFunc(router.Gateway.Ips, isOther)
		}
	}
	return resource
}
