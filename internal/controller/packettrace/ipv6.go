package packettrace

import (
	"fmt"
	"net/netip"
	"slices"

	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/intent"
)

// resolveIPv6FirstHop is resolveFirstHop for IPv6, and a port that can send.
func resolveIPv6FirstHop(snapshot *intent.Snapshot, source *intent.Port, sourceIP, destination entry.IPv6) (mac entry.MAC, dropReason string) {
	if source.IPv6 == nil {
		return 0, fmt.Sprintf("Port %s has no IPv6 address, so it neither sends nor receives IPv6.", source.ID)
	}
	if source.MetadataIP != 0 && destination == entry.GetMetadataIPv6(source.MetadataIP) {
		return entry.MetadataServiceMAC, ""
	}
	network := snapshot.FindNetwork(source.Network)
	nextHop := chooseIPv6NextHop(snapshot, network, sourceIP, destination)
	if nextHop.IsZero() && network.Provider != nil {
		return externalMAC, ""
	} else if nextHop.IsZero() {
		return 0, fmt.Sprintf("%s is outside network %s, in which no router has an IPv6 address.", destination, network.ID)
	}
	if isVirtualIPv6(snapshot, network, nextHop) {
		return 0, virtualIPReason
	}
	if mac = findIPv6MAC(snapshot, network.Number, nextHop); mac != 0 {
		return mac, ""
	} else if network.Provider != nil {
		return externalMAC, ""
	}
	return 0, fmt.Sprintf("Neighbor discovery for %s gets no answer: no port or router interface of network %s has that IP.", nextHop, network.ID)
}

// chooseIPv6NextHop is chooseNextHop for IPv6. It returns zero if there is none.
func chooseIPv6NextHop(snapshot *intent.Snapshot, network *intent.Network, sourceIP, destination entry.IPv6) entry.IPv6 {
	cidrs := network.GetIPv6().CIDRs.Items
	if entry.LinkLocalRange.Contains(destination) || slices.ContainsFunc(cidrs, func(cidr entry.IPv6Prefix) bool { return cidr.Contains(destination) }) {
		return destination
	}
	for _, subnet := range network.GetIPv6().Subnets.Items {
		if subnet.CIDR.Contains(sourceIP) && !subnet.Gateway.IsZero() {
			return subnet.Gateway
		}
	}
	if router, attached := snapshot.FindResource(intent.KindRouter, snapshot.GetRouterIDByNetwork(network.Number)).(*intent.Router); attached {
		for _, attachment := range router.Interfaces {
			if attachment.Network == network.Number && attachment.IsIPv6() {
				return attachment.IPv6
			}
		}
	}
	return entry.IPv6{}
}

// findIPv6Owner returns the port or router that has ip in network, also as its link-local address, or nil.
func findIPv6Owner(snapshot *intent.Snapshot, network uint32, ip entry.IPv6) intent.Resource {
	if !entry.LinkLocalRange.Contains(ip) {
		return snapshot.FindResource(snapshot.GetAddressOwner(network, ip.Addr()))
	}
	for id := range snapshot.ScanReferrers(intent.KindNetwork, network, intent.KindPort) {
		if port := snapshot.FindResource(intent.KindPort, id).(*intent.Port); slices.Contains(port.ListIPv6Neighbors(), ip) {
			return port
		}
	}
	if router, attached := snapshot.FindResource(intent.KindRouter, snapshot.GetRouterIDByNetwork(network)).(*intent.Router); attached &&
		slices.ContainsFunc(router.Interfaces, func(attachment intent.Interface) bool {
			return attachment.Network == network && attachment.IsIPv6() && attachment.MAC.ComputeLinkLocal() == ip
		}) {
		return router
	}
	return nil
}

// findIPv6MAC returns 0 if no port or router has ip in network.
func findIPv6MAC(snapshot *intent.Snapshot, network uint32, ip entry.IPv6) entry.MAC {
	switch owner := findIPv6Owner(snapshot, network, ip).(type) {
	case *intent.Port:
		return owner.MAC
	case *intent.Router:
		if index := slices.IndexFunc(owner.Interfaces, func(attachment intent.Interface) bool { return attachment.Network == network }); index >= 0 {
			return owner.Interfaces[index].MAC
		}
	}
	return snapshot.GetAddressMAC(network, ip.Addr())
}

// isVirtualIPv6 is isVirtualIP for IPv6.
func isVirtualIPv6(snapshot *intent.Snapshot, network *intent.Network, ip entry.IPv6) bool {
	owner := findIPv6Owner(snapshot, network.Number, ip)
	if port, isPort := owner.(*intent.Port); owner != nil && (!isPort || port.Hypervisor != 0) {
		return false
	}
	return slices.ContainsFunc(snapshot.ListExtendedPorts(network.Number), func(port *intent.Port) bool {
		return slices.ContainsFunc(port.ListIPv6VirtualPrefixes(), func(prefix entry.IPv6Prefix) bool {
			return prefix.Contains(ip) && (prefix.Length == 128 || owner == nil && network.Provider == nil)
		})
	})
}

// hasOnlyIPv6 reports whether text is an IPv6 address, or the ID of a port whose addresses all are.
func hasOnlyIPv6(snapshot *intent.Snapshot, text string) bool {
	if port, found := snapshot.FindResource(intent.KindPort, text).(*intent.Port); found {
		return len(port.IPs) == 0 && port.IPv6 != nil
	}
	address, _ := netip.ParseAddr(text)
	return address.Is6()
}
