package cli

import (
	"net"
	"net/netip"
	"slices"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/intentfile"
)

// reservedPrefixes has the addresses of each shared network to which its tenant directs traffic.
type reservedPrefixes map[string]map[netip.Prefix]bool

// addAddresses ignores a network that is not a key of r.
func (r reservedPrefixes) addAddresses(network string, addresses ...string) {
	if prefixes := r[network]; prefixes != nil {
		for _, text := range addresses {
			address, _ := netip.ParseAddr(text) // checkValues has accepted it.
			prefixes[netip.PrefixFrom(address, address.BitLen())] = true
		}
	}
}

func (r reservedPrefixes) addRouter(router *holdfastv1.Router, networks map[string]*holdfastv1.Network) {
	var targets []string
	for _, route := range router.GetRoutes() {
		targets = append(targets, route.NextHop)
	}
	for _, attachment := range router.GetInterfaces() {
		targets = append(targets, networks[attachment.Network].ListDNSServers()...)
	}
	for _, attachment := range router.GetInterfaces() {
		r.addAddresses(attachment.Network, targets...)
	}
}

func (r reservedPrefixes) addNarrowPairs(port *holdfastv1.Port, network *holdfastv1.Network) {
	for _, pair := range port.GetAllowedAddressPairs() {
		prefix, _ := netip.ParsePrefix(pair.Cidr)
		if r[port.Network] != nil && slices.ContainsFunc(append([]string{"fe80::/64"}, network.Cidrs...), func(text string) bool {
			cidr, _ := netip.ParsePrefix(text)
			return cidr.Contains(prefix.Addr()) && (prefix.Bits() > cidr.Bits() || prefix.IsSingleIP())
		}) {
			r[port.Network][prefix] = true
		}
	}
}

func (r reservedPrefixes) containsAddress(network, text string) bool {
	address, _ := netip.ParseAddr(text)
	for length := address.BitLen(); length > 0 && len(r[network]) > 0; length-- {
		if r[network][netip.PrefixFrom(address, length).Masked()] {
			return true
		}
	}
	return false
}

// markExportedConflicts gives holdfastv1.ImportedConflictVersion to each port or gateway that has an address to which the tenant of
// its network directs traffic. Only resources with a version count, because those have existed together in a cluster.
func markExportedConflicts(items []intentfile.Item) {
	var exported []*holdfastv1.Resource
	networks, reserved := map[string]*holdfastv1.Network{}, reservedPrefixes{}
	for _, item := range items {
		if put := item.Operation.GetPut(); put.GetVersion() != 0 {
			exported = append(exported, put)
			if network := put.GetNetwork(); network != nil {
				networks[network.Id] = network
			}
		}
	}
	for id, network := range networks {
		if network.Shared || network.Provider != nil {
			reserved[id] = map[netip.Prefix]bool{}
			reserved.addAddresses(id, append(network.ListDNSServers(), entry.AgentMAC.ComputeLinkLocal().String())...)
		}
	}
	for _, resource := range exported {
		reserved.addRouter(resource.GetRouter(), networks)
		reserved.addNarrowPairs(resource.GetPort(), networks[resource.GetPort().GetNetwork()])
	}
	for _, resource := range exported {
		tenant, network, addresses := listStatedClaims(resource)
		isForeign := tenant != "" && tenant != networks[network].GetTenant()
		if isForeign && slices.ContainsFunc(addresses, func(ip string) bool { return reserved.containsAddress(network, ip) }) {
			resource.Version = holdfastv1.ImportedConflictVersion
		}
	}
}

// listStatedClaims is intent.ListClaims for the API form of a port or a gateway.
func listStatedClaims(resource *holdfastv1.Resource) (tenant, network string, addresses []string) {
	if router := resource.GetRouter(); router != nil {
		return router.Tenant, router.Gateway.GetNetwork(), router.Gateway.GetIps()
	}
	port := resource.GetPort()
	addresses = port.GetIps()
	if mac, err := net.ParseMAC(port.GetMac()); err == nil {
		addresses = append(slices.Clip(addresses), entry.NewMAC(mac).ComputeLinkLocal().String())
	}
	return port.GetTenant(), port.GetNetwork(), addresses
}
