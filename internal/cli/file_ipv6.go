package cli

import (
	"net/netip"
	"strings"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/entry"
)

// normalizeAddress returns an address or a prefix as the controllers spell it (RFC 5952), and any other text unchanged.
func normalizeAddress(text string) string {
	ip, length, isPrefix := strings.Cut(text, "/")
	address, err := netip.ParseAddr(ip)
	switch {
	case err != nil:
		return text
	case isPrefix:
		return address.String() + "/" + length
	}
	return address.String()
}

func normalizeAddresses(texts []string) {
	for index, text := range texts {
		texts[index] = normalizeAddress(text)
	}
}

// normalizeIPv6 gives the fields of resource that can be IPv6 the spellings of the controllers.
func normalizeIPv6(resource *holdfastv1.Resource) {
	normalizeAddresses(resource.GetNetwork().GetCidrs())
	for _, subnet := range resource.GetNetwork().GetSubnets() {
		subnet.Cidr, subnet.Ipv6AddressMode = normalizeAddress(subnet.Cidr), strings.ToLower(subnet.Ipv6AddressMode)
		if subnet.Dhcp != nil {
			subnet.Dhcp.Gateway = normalizeAddress(subnet.Dhcp.Gateway)
			normalizeAddresses(subnet.Dhcp.DnsServers)
		}
	}
	normalizeAddresses(resource.GetPort().GetIps())
	for _, pair := range resource.GetPort().GetAllowedAddressPairs() {
		pair.Cidr = normalizeAddress(pair.Cidr)
	}
	normalizeAddresses(resource.GetRouter().GetGateway().GetIps())
	for _, attachment := range resource.GetRouter().GetInterfaces() {
		attachment.Ip = normalizeAddress(attachment.Ip)
	}
	for _, route := range resource.GetRouter().GetRoutes() {
		route.Destination, route.NextHop = normalizeAddress(route.Destination), normalizeAddress(route.NextHop)
	}
	if rule := resource.GetSecurityRule(); rule.GetIpVersion() == 6 {
		rule.RemoteCidr = normalizeAddress(rule.RemoteCidr)
		if rule.Protocol == "icmp" || rule.Protocol == "58" || strings.EqualFold(rule.Protocol, entry.ICMPv6Name) {
			rule.Protocol = entry.ICMPv6Name
		}
	}
}
