package checker

import (
	"cmp"
	"net/netip"
	"slices"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/trace"
)

// This file has the part of reachability that concerns address pairs, floating IPs and shared networks.

func hasPair(port *holdfastv1.Port, ip entry.IP, minPrefixLength int) bool {
	return slices.ContainsFunc(port.AllowedAddressPairs, func(pair *holdfastv1.AddressPair) bool {
		return parsePrefix(pair.Cidr).Bits() >= minPrefixLength && parsePrefix(pair.Cidr).Contains(ip.Addr())
	})
}

// maySend applies port security.
func maySend(port *holdfastv1.Port, packet trace.Packet) bool {
	if port.Disabled {
		return false
	}
	return port.PortSecurityDisabled || packet.SourceMAC == parseMAC(port.Mac) && hasIP(port, packet.SourceIP) ||
		slices.ContainsFunc(port.AllowedAddressPairs, func(pair *holdfastv1.AddressPair) bool {
			return packet.SourceMAC == parseMAC(cmp.Or(pair.Mac, port.Mac)) && parsePrefix(pair.Cidr).Contains(packet.SourceIP.Addr())
		})
}

// isVirtualIP reports whether ip is a single address in a pair of a port of network. The agent then resolves it, even if it is assigned.
func (r *reachability) isVirtualIP(network string, ip entry.IP) bool {
	return findPort(r.portsByNetwork[network], func(port *holdfastv1.Port) bool { return hasPair(port, ip, 32) && !hasIP(port, ip) }) != nil
}

// hasVirtualNextHop reports whether a router would send packet to a virtual IP.
func (r *reachability) hasVirtualNextHop(sender *holdfastv1.Port, packet trace.Packet) bool {
	if gateway := r.findGatewayMAC(sender.Network); gateway == 0 || packet.DestinationMAC != gateway {
		return false
	}
	network, nextHop, _ := r.routePacket(r.routers[sender.Network], packet.DestinationIP)
	return r.isVirtualIP(network, nextHop)
}

// findFloatingIP returns the address to which the source of packet is translated if the rules of sender admit it, or 0.
func (r *reachability) findFloatingIP(sender *holdfastv1.Port, packet trace.Packet) entry.IP {
	owner := findPort(r.portsByNetwork[sender.Network], func(port *holdfastv1.Port) bool {
		return (port.Hypervisor == sender.Hypervisor || port.MigrationTarget == sender.Hypervisor) && hasIP(port, packet.SourceIP)
	})
	for _, floating := range r.floatingByPort[owner.GetId()] {
		gateway := r.findGatewayMAC(sender.Network)
		if owner == nil || parseIP(cmp.Or(floating.PortIp, owner.Ips[0])) != packet.SourceIP || gateway == 0 || packet.DestinationMAC != gateway {
			continue
		}
		_, _, prefixLength := r.routePacket(r.routers[sender.Network], packet.DestinationIP)
		if prefixLength <= 0 && !r.findDetachedCIDR(sender.Network, packet.SourceIP.Addr()).IsValid() && maySend(sender, packet) {
			return parseIP(floating.Ip)
		}
	}
	return 0
}

// hasFloatingIP reports whether ip is a floating IP of network.
func (r *reachability) hasFloatingIP(network string, ip entry.IP) bool {
	if r.networks[network].GetProvider() == nil {
		return false
	}
	for _, floatingIPs := range r.floatingByPort {
		if slices.ContainsFunc(floatingIPs, func(floating *holdfastv1.FloatingIP) bool {
			return floating.Network == network && parseIP(floating.Ip) == ip
		}) {
			return true
		}
	}
	return false
}

// hasGatewayIP reports whether a router's gateway has ip in network. Only the hypervisors of that gateway answer for it.
func (r *reachability) hasGatewayIP(network string, ip entry.IP) bool {
	return slices.ContainsFunc(r.gateways, func(gateway *holdfastv1.Gateway) bool {
		return gateway.Network == network && slices.Contains(gateway.Ips, ip.String())
	})
}

func (r *reachability) hasVersion4Flows() bool { return r.featureVersion >= intent.FeatureVersion4 }

// isForeign reports whether port is in another tenant's network, and the feature version restricts it.
func (r *reachability) isForeign(port *holdfastv1.Port) bool {
	return r.hasVersion4Flows() && r.getTenant(port) != r.networks[port.Network].GetTenant()
}

// isRestricted reports whether port is foreign, and may use only its own addresses.
func (r *reachability) isRestricted(port *holdfastv1.Port) bool {
	return r.isForeign(port) && !port.PortSecurityDisabled && len(port.AllowedAddressPairs) == 0
}

// hasPublicAddresses reports whether only the hypervisors of port answer for its addresses.
func (r *reachability) hasPublicAddresses(port *holdfastv1.Port) bool {
	return r.featureVersion >= intent.FeatureVersion5 && r.isRestricted(port) && r.networks[port.Network].GetProvider() != nil
}

// isProviderMember reports whether, for the rules of port, a physical network can lead to the address ip of member.
func (r *reachability) isProviderMember(port, member *holdfastv1.Port, ip entry.IP) bool {
	network := r.networks[port.Network]
	isOnLink := r.featureVersion >= intent.FeatureVersion5 && network.GetProvider() != nil &&
		slices.ContainsFunc(network.GetCidrs(), func(cidr string) bool { return parsePrefix(cidr).Contains(ip.Addr()) })
	return r.networks[member.Network].GetProvider() != nil && (!isOnLink || member.Network == port.Network)
}

// getNetworkMAC returns the MAC to which others send the packets for port.
func (r *reachability) getNetworkMAC(port *holdfastv1.Port) entry.MAC {
	if !r.isRestricted(port) || r.networks[port.Network].GetProvider() == nil {
		return parseMAC(port.Mac)
	}
	if index := slices.IndexFunc(port.Ips, func(ip string) bool { return !isIPv6(ip) }); index >= 0 {
		return 0x0e49<<32 | entry.MAC(parseIP(port.Ips[index]))
	}
	return entry.ComputeAlias(port.Id, nil)
}

// isOfMembersTenant reports whether ip, in the routing domain of port, belongs to the tenant of member, a port of group that has ip too.
// An address without an owner there counts as that of the tenant of port. A shared group's member in a provider network counts for any.
func (r *reachability) isOfMembersTenant(port, member *holdfastv1.Port, group string, ip entry.IP) bool {
	owner := r.findOwner(port, ip)
	switch {
	case !r.groups[group].GetShared() && r.getTenant(member) != r.groups[group].GetTenant():
		return false
	case r.groups[group].GetShared() && r.networks[member.Network].GetProvider() != nil:
		return true
	case owner == nil || !r.hasVersion4Flows():
		return r.getTenant(member) == r.getTenant(port)
	case r.hasPublicAddresses(owner) && r.getTenant(member) != r.getTenant(port):
		return false // The switch does not know the owner.
	}
	return r.getTenant(member) == r.getTenant(owner)
}

// isOutside reports whether, for the rules of port, ip can be only a member in a provider network.
func (r *reachability) isOutside(port *holdfastv1.Port, ip entry.IP) bool {
	isAssociated := false
	for portID, floatingIPs := range r.floatingByPort {
		isAssociated = isAssociated || portID != "" && slices.ContainsFunc(floatingIPs, func(floating *holdfastv1.FloatingIP) bool {
			return floating.Network == port.Network && parseIP(floating.Ip) == ip
		})
	}
	return r.hasVersion4Flows() && isAssociated || r.isForeign(port) && r.findOwner(port, ip) == nil
}

// isPhysicalPeer reports whether sender is in a provider network, where no port has ip, and receiver cannot be a gateway to it.
func (r *reachability) isPhysicalPeer(sender, receiver *holdfastv1.Port, ip entry.IP) bool {
	isGateway := receiver.PortSecurityDisabled || slices.ContainsFunc(receiver.AllowedAddressPairs, func(pair *holdfastv1.AddressPair) bool {
		prefix := parsePrefix(pair.Cidr)
		return !prefix.IsSingleIP() || !hasIP(receiver, entry.NewIP(prefix.Addr()))
	})
	return r.hasVersion4Flows() && r.networks[sender.Network].GetProvider() != nil && r.findOwner(sender, ip) == nil && !isGateway
}

// findOwner returns the port that has ip in the routing domain of port, or nil.
func (r *reachability) findOwner(port *holdfastv1.Port, ip entry.IP) *holdfastv1.Port {
	return findPort(r.portsByNetwork[r.findOwnerNetwork(port, ip.Addr())], func(other *holdfastv1.Port) bool { return hasIP(other, ip) })
}

// findOwnerNetwork returns the network in which the rules of port look address up.
func (r *reachability) findOwnerNetwork(port *holdfastv1.Port, address netip.Addr) string {
	network, _ := r.findConnectedNetwork(r.routers[port.Network], address)
	return cmp.Or(network, port.Network)
}
