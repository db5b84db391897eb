package intent_test

import (
	"cmp"
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"strings"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
)

// model is the reference for validation: it has no indexes and checks the
// whole end state. Its keys are "kind/id".
type model map[string]*holdfastv1.Resource

func (m model) applyRequest(request *holdfastv1.ApplyRequest, version uint64) model {
	next := maps.Clone(m)
	for _, operation := range request.Operations {
		if reference := operation.GetDelete(); reference != nil {
			delete(next, reference.Kind+"/"+reference.Id)
			continue
		}
		resource := operation.GetPut().CloneVT()
		resource.Version = version
		if port := resource.GetPort(); port != nil {
			seen := map[string]bool{}
			port.SecurityGroups = slices.DeleteFunc(port.SecurityGroups, func(id string) (repeated bool) {
				repeated, seen[id] = seen[id], true
				return repeated
			})
		}
		next[getName(resource)] = resource
	}
	return next
}

// getTenant returns "" for a missing resource.
func (m model) getTenant(name string) string {
	resource := m[name]
	if port := resource.GetPort(); port != nil {
		return cmp.Or(port.Tenant, m.getTenant("network/"+port.Network))
	}
	if floating := resource.GetFloatingIp(); floating != nil {
		return m.getTenant("network/" + floating.Network)
	}
	if rule := resource.GetSecurityRule(); rule != nil {
		return m.getTenant("security_group/" + rule.SecurityGroup)
	}
	return resource.GetNetwork().GetTenant() + resource.GetSecurityGroup().GetTenant() + resource.GetRouter().GetTenant()
}

func (m model) mayNameGroup(tenant, id string) bool {
	group := m["security_group/"+id].GetSecurityGroup()
	return group.GetTenant() == tenant || group.GetShared()
}

func (m model) isTrustedByName(tenant, id string) bool {
	network := m["network/"+id].GetNetwork()
	return network.GetTenant() == tenant || slices.Contains(network.GetTrustedTenants(), tenant)
}

func (m model) isTrusted(tenant, id string) bool {
	return m.isTrustedByName(tenant, id) || m.isTrustedByName("*", id)
}

func (m model) isProvider(network string) bool {
	return m["network/"+network].GetNetwork().GetProvider() != nil
}

// keepsProviders reports whether next has replaced all referrers of each network that gains or loses its provider.
func (m model) keepsProviders(next model) bool {
	for name, resource := range m {
		networks := []string{resource.GetPort().GetNetwork(), resource.GetFloatingIp().GetNetwork(), resource.GetRouter().GetGateway().GetNetwork()}
		for _, attachment := range resource.GetRouter().GetInterfaces() {
			networks = append(networks, attachment.Network)
		}
		if next[name] == resource && slices.ContainsFunc(networks, func(network string) bool { return m.isProvider(network) != next.isProvider(network) }) {
			return false
		}
	}
	return true
}

// selectFamily returns the addresses or prefixes of texts that have the family of example.
func selectFamily(texts []string, example string) []string {
	return slices.DeleteFunc(slices.Clone(texts), func(text string) bool { return strings.Contains(text, ":") != strings.Contains(example, ":") })
}

// containsAddress excludes the first and last address of each CIDR. The generator has no /31 or /32.
func containsAddress(cidrs []string, address string) bool {
	return slices.ContainsFunc(cidrs, func(cidr string) bool {
		prefix, ip := netip.MustParsePrefix(cidr), netip.MustParseAddr(address)
		return prefix.Contains(ip.Prev()) && prefix.Contains(ip.Next())
	})
}

// isUsedByOwner reports whether ip, in network, is a router's next hop, a DNS server or in a narrow address pair.
func (m model) isUsedByOwner(network, ip string) bool {
	domain := []string{network}
	for _, resource := range m {
		router := resource.GetRouter()
		if slices.ContainsFunc(router.GetInterfaces(), func(attachment *holdfastv1.RouterInterface) bool { return attachment.Network == network }) {
			for _, attachment := range router.Interfaces {
				domain = append(domain, attachment.Network)
			}
			if slices.ContainsFunc(router.Routes, func(route *holdfastv1.Route) bool { return route.NextHop == ip }) {
				return true
			}
		}
		for _, pair := range resource.GetPort().GetAllowedAddressPairs() {
			prefix := netip.MustParsePrefix(pair.Cidr)
			if resource.GetPort().Network == network && prefix.Contains(netip.MustParseAddr(ip)) && slices.ContainsFunc(m["network/"+network].GetNetwork().GetCidrs(), func(cidr string) bool {
				return netip.MustParsePrefix(cidr).Overlaps(prefix) && netip.MustParsePrefix(cidr).Bits() < prefix.Bits()
			}) {
				return true
			}
		}
	}
	return slices.ContainsFunc(domain, func(id string) bool {
		return slices.Contains(m["network/"+id].GetNetwork().ListDNSServers(), ip)
	})
}

func overlapsAny(cidr string, others ...string) bool {
	return slices.ContainsFunc(others, func(other string) bool { return netip.MustParsePrefix(cidr).Overlaps(netip.MustParsePrefix(other)) })
}

// listConnectedCIDRs omits a CIDR without an interface that overlaps another.
func (m model) listConnectedCIDRs(router *holdfastv1.Router) (connected []string) {
	var cidrs, networks, families []string
	for _, attachment := range router.Interfaces {
		if family := fmt.Sprint(attachment.Network, strings.Contains(attachment.Ip, ":")); !slices.Contains(families, family) {
			families = append(families, family)
			for _, cidr := range selectFamily(m["network/"+attachment.Network].GetNetwork().GetCidrs(), attachment.Ip) {
				cidrs, networks = append(cidrs, cidr), append(networks, attachment.Network)
			}
		}
	}
	for i, cidr := range cidrs {
		if !overlapsAny(cidr, slices.Concat(cidrs[:i], cidrs[i+1:])...) || slices.ContainsFunc(router.Interfaces, func(attachment *holdfastv1.RouterInterface) bool {
			return attachment.Network == networks[i] && netip.MustParsePrefix(cidr).Contains(netip.MustParseAddr(attachment.Ip))
		}) {
			connected = append(connected, cidr)
		}
	}
	return connected
}

// listRoutedCIDRs returns those that leave through the gateway of router untranslated.
func (m model) listRoutedCIDRs(router *holdfastv1.Router) []string {
	return slices.DeleteFunc(m.listConnectedCIDRs(router), func(cidr string) bool {
		return len(selectFamily(router.Gateway.GetIps(), cidr)) == 0 || !strings.Contains(cidr, ":") && !router.Gateway.SnatDisabled
	})
}

// isValid assumes that each resource passes the stateless checks.
func (m model) isValid() bool {
	valid, claims := true, map[[2]string]bool{}
	check := func(condition bool) { valid = valid && condition }
	claim := func(scope, value string) {
		check(!claims[[2]string{scope, value}])
		claims[[2]string{scope, value}] = true
	}
	getCIDRs := func(network string) []string { return m["network/"+network].GetNetwork().GetCidrs() }
	isNextHop := func(network, ip string) bool {
		resource := m["network/"+network].GetNetwork()
		return slices.ContainsFunc(append(slices.Clone(resource.GetSubnets()), &holdfastv1.Subnet{Dhcp: resource.GetDhcp()}), func(subnet *holdfastv1.Subnet) bool {
			return subnet.Dhcp.GetGateway() == ip || slices.ContainsFunc(subnet.Dhcp.GetRoutes(), func(route *holdfastv1.Route) bool { return route.NextHop == ip })
		})
	}
	for name, resource := range m {
		tenant := m.getTenant(name)
		switch kind := resource.Kind.(type) {
		case *holdfastv1.Resource_Hypervisor:
			claim("tunnels", kind.Hypervisor.TunnelIp)
		case *holdfastv1.Resource_Network:
			if provider := kind.Network.Provider; provider != nil {
				claim("providers", provider.String())
			}
		case *holdfastv1.Resource_FloatingIp:
			floating, port := kind.FloatingIp, m["port/"+kind.FloatingIp.Port].GetPort()
			claim(floating.Network, floating.Ip)
			check(m.isProvider(floating.Network) && containsAddress(getCIDRs(floating.Network), floating.Ip))
			check(!isNextHop(floating.Network, floating.Ip))
			ips := selectFamily(port.GetIps(), floating.Ip)
			check(floating.Port == "" || len(ips) > 0)
			if len(ips) > 0 {
				portIP := cmp.Or(floating.PortIp, ips[0])
				claim(port.Id, portIP)
				check(slices.Contains(port.Ips, portIP) && !m.isProvider(port.Network))
			}
		case *holdfastv1.Resource_SecurityRule:
			remote := kind.SecurityRule.RemoteGroup
			check(tenant != "" && (remote == "" || m.mayNameGroup(tenant, remote)))
		case *holdfastv1.Resource_Port:
			port := kind.Port
			check(tenant != "" && (port.Hypervisor == "" || m["hypervisor/"+port.Hypervisor] != nil))
			network := m["network/"+port.Network].GetNetwork()
			check(m.isTrusted(tenant, port.Network) || network.GetShared() && !port.PortSecurityDisabled && len(port.AllowedAddressPairs) == 0)
			check(port.MigrationTarget == "" || m["hypervisor/"+port.MigrationTarget] != nil)
			claim(port.Network, port.Mac)
			for _, ip := range port.Ips {
				claim(port.Network, ip)
				check(m.isTrusted(tenant, port.Network) || !isNextHop(port.Network, ip))
				check(m.isTrusted(tenant, port.Network) || !m.isUsedByOwner(port.Network, ip))
				check(containsAddress(getCIDRs(port.Network), ip))
			}
			for _, group := range port.SecurityGroups {
				check(m.mayNameGroup(tenant, group))
			}
		case *holdfastv1.Resource_Router:
			var networks []string
			for _, attachment := range kind.Router.Interfaces {
				claim(attachment.Network, attachment.Ip)
				check(!m.isProvider(attachment.Network))
				check(m.isTrusted(tenant, attachment.Network) && containsAddress(getCIDRs(attachment.Network), attachment.Ip))
				if !slices.Contains(networks, attachment.Network) {
					claim(attachment.Network, attachment.Mac)
					claim(attachment.Network, "router")
					networks = append(networks, attachment.Network)
				}
			}
			cidrs := m.listConnectedCIDRs(kind.Router)
			for i, cidr := range cidrs {
				for _, other := range cidrs[:i] {
					check(!overlapsAny(cidr, other))
				}
			}
			gateway := kind.Router.Gateway
			for _, cidr := range m.listRoutedCIDRs(kind.Router) {
				isTrusted := m.isTrustedByName(tenant, gateway.Network)
				check(isTrusted || !overlapsAny(cidr, getCIDRs(gateway.Network)...))
				for _, resource := range m {
					if other := resource.GetRouter(); other.GetGateway().GetNetwork() == gateway.Network && other.Tenant != tenant {
						check(isTrusted || !overlapsAny(cidr, m.listRoutedCIDRs(other)...))
					}
				}
			}
			for _, ip := range gateway.GetIps() {
				claim(gateway.Network, ip)
				check(m.isProvider(gateway.Network) && containsAddress(getCIDRs(gateway.Network), ip) && !isNextHop(gateway.Network, ip))
			}
			for _, hypervisor := range gateway.GetHypervisors() {
				check(m["hypervisor/"+hypervisor] != nil)
			}
			for _, route := range kind.Router.Routes {
				isInternal := slices.ContainsFunc(cidrs, func(cidr string) bool {
					return netip.MustParsePrefix(cidr).Contains(netip.MustParseAddr(route.NextHop))
				})
				check(containsAddress(cidrs, route.NextHop) ||
					!isInternal && len(selectFamily(gateway.GetIps(), route.NextHop)) > 0 && containsAddress(getCIDRs(gateway.GetNetwork()), route.NextHop) && !slices.Contains(gateway.GetIps(), route.NextHop))
				for _, attachment := range kind.Router.Interfaces {
					check(attachment.Ip != route.NextHop)
				}
			}
		}
	}
	return valid
}
