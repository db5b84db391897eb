package checker

import (
	"cmp"
	"maps"
	"net"
	"net/netip"
	"slices"
	"strconv"
	"strings"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/flow"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/trace"
)

// reachability decides a packet's verdict from the resources as the client wrote
// them. It uses no allocated number, entry or flow.
type reachability struct {
	networks       map[string]*holdfastv1.Network
	routers        map[string]*holdfastv1.Router // By attached network.
	rulesByGroup   map[string][]*holdfastv1.SecurityRule
	portsByNetwork map[string][]*holdfastv1.Port
	portsByTenant  map[string][]*holdfastv1.Port
	// portsByHypervisor is in ID order. Unbound ports are under "".
	portsByHypervisor map[string][]*holdfastv1.Port
	floatingByPort    map[string][]*holdfastv1.FloatingIP
	featureVersion    uint32
	portsByGroup      map[string][]*holdfastv1.Port
	groups            map[string]*holdfastv1.SecurityGroup
	gateways          []*holdfastv1.Gateway
	// ipv6 has the IPv6 elements of the resources, and the other fields have those of IPv4.
	ipv6 *reachability
	// networkMACs, only in ipv6, has the results of getNetworkMAC by port ID, which depend on IPv4.
	networkMACs map[string]entry.MAC
}

// buildReachability folds the acknowledged operations into the final intent.
func (c *checker) buildReachability() *reachability {
	resources := map[resourceKey]*holdfastv1.Resource{}
	featureVersion := cmp.Or(c.run.InitialFeatureVersion, intent.SupportedFeatureVersion)
	for _, index := range c.transactions {
		featureVersion = max(featureVersion, c.run.Calls[index].FeatureVersion)
		for _, operation := range c.run.Calls[index].Operations {
			if put := operation.GetPut(); put != nil {
				resources[getResourceKey(put)] = put
			} else if kind, err := intent.ParseKind(operation.GetDelete().GetKind()); err == nil {
				delete(resources, resourceKey{kind, operation.GetDelete().GetId()})
			}
		}
	}
	r := newReachability(resources, featureVersion, false)
	// Only the ports with IPv6 are copied again.
	maps.DeleteFunc(resources, func(_ resourceKey, resource *holdfastv1.Resource) bool {
		port := resource.GetPort()
		return port != nil && !slices.ContainsFunc(port.Ips, isIPv6) &&
			!slices.ContainsFunc(port.AllowedAddressPairs, func(pair *holdfastv1.AddressPair) bool { return isIPv6(pair.Cidr) })
	})
	r.ipv6 = newReachability(resources, featureVersion, true)
	for _, resource := range resources {
		if port := resource.GetPort(); port != nil {
			r.ipv6.networkMACs[port.Id] = r.getNetworkMAC(port)
		}
	}
	return r
}

func newReachability(resources map[resourceKey]*holdfastv1.Resource, featureVersion uint32, keepsIPv6 bool) *reachability {
	r := &reachability{
		map[string]*holdfastv1.Network{}, map[string]*holdfastv1.Router{}, map[string][]*holdfastv1.SecurityRule{},
		map[string][]*holdfastv1.Port{}, map[string][]*holdfastv1.Port{}, map[string][]*holdfastv1.Port{},
		map[string][]*holdfastv1.FloatingIP{}, featureVersion, map[string][]*holdfastv1.Port{}, map[string]*holdfastv1.SecurityGroup{}, nil, nil, map[string]entry.MAC{},
	}
	var ports []*holdfastv1.Port
	for _, resource := range resources {
		switch kind := selectFamily(resource, keepsIPv6).GetKind().(type) {
		case *holdfastv1.Resource_Network:
			r.networks[kind.Network.Id] = kind.Network
		case *holdfastv1.Resource_Router:
			if kind.Router.Gateway != nil {
				r.gateways = append(r.gateways, kind.Router.Gateway)
			}
			for _, attachment := range kind.Router.Interfaces {
				r.routers[attachment.Network] = kind.Router
			}
		case *holdfastv1.Resource_SecurityRule:
			group := kind.SecurityRule.SecurityGroup
			r.rulesByGroup[group] = append(r.rulesByGroup[group], kind.SecurityRule)
		case *holdfastv1.Resource_FloatingIp:
			r.floatingByPort[kind.FloatingIp.Port] = append(r.floatingByPort[kind.FloatingIp.Port], kind.FloatingIp)
		case *holdfastv1.Resource_SecurityGroup:
			r.groups[kind.SecurityGroup.Id] = kind.SecurityGroup
		case *holdfastv1.Resource_Port:
			ports = append(ports, kind.Port)
			for _, group := range kind.Port.SecurityGroups {
				r.portsByGroup[group] = append(r.portsByGroup[group], kind.Port)
			}
		}
	}
	slices.SortFunc(ports, func(a, b *holdfastv1.Port) int { return cmp.Compare(a.Id, b.Id) })
	for _, port := range ports {
		r.portsByNetwork[port.Network] = append(r.portsByNetwork[port.Network], port)
		r.portsByTenant[r.getTenant(port)] = append(r.portsByTenant[r.getTenant(port)], port)
		r.portsByHypervisor[port.Hypervisor] = append(r.portsByHypervisor[port.Hypervisor], port)
	}
	return r
}

// The parsers ignore errors, because only acknowledged resources reach them.

func parseMAC(text string) entry.MAC {
	address, _ := net.ParseMAC(text)
	return entry.NewMAC(append(address, make([]byte, 6)...))
}

func parseIP(text string) entry.IP {
	address, _ := netip.ParseAddr(text)
	return entry.NewIP(cmp.Or(address, netip.IPv4Unspecified()))
}

func parsePrefix(text string) netip.Prefix {
	prefix, _ := netip.ParsePrefix(text)
	return prefix
}

func hasIP(port *holdfastv1.Port, ip entry.IP) bool {
	return slices.ContainsFunc(port.Ips, func(text string) bool { return parseIP(text) == ip })
}

func findPort(ports []*holdfastv1.Port, matches func(*holdfastv1.Port) bool) *holdfastv1.Port {
	if index := slices.IndexFunc(ports, matches); index >= 0 {
		return ports[index]
	}
	return nil
}

func (r *reachability) getTenant(port *holdfastv1.Port) string {
	return cmp.Or(port.Tenant, r.networks[port.Network].GetTenant())
}

// findGatewayMAC returns the MAC of the router interface of network, or 0.
func (r *reachability) findGatewayMAC(network string) entry.MAC {
	for _, attachment := range r.routers[network].GetInterfaces() {
		if attachment.Network == network {
			return parseMAC(attachment.Mac)
		}
	}
	return 0
}

// findReceiver returns the port that receives a packet that opens a connection from sender, or nil.
func (r *reachability) findReceiver(sender *holdfastv1.Port, packet trace.Packet) *holdfastv1.Port {
	receiver := r.forwardPacket(sender, packet)
	if receiver == nil || !r.admitsPacket(sender, "egress", packet.DestinationIP, packet.Tuple, r.isPhysicalPeer(sender, receiver, packet.DestinationIP)) ||
		!r.admitsPacket(receiver, "ingress", packet.SourceIP, packet.Tuple, false) {
		return nil
	}
	return receiver
}

// forwardPacket applies port security, routing and switching, but no security group.
func (r *reachability) forwardPacket(sender *holdfastv1.Port, packet trace.Packet) *holdfastv1.Port {
	if !maySend(sender, packet) {
		return nil
	}
	gateway := r.findGatewayMAC(sender.Network)
	if r.leavesDetachedCIDR(sender.Network, packet.SourceIP.Addr(), packet.DestinationIP.Addr(), packet.DestinationMAC == gateway) {
		return nil
	}
	var receiver *holdfastv1.Port
	if gateway != 0 && packet.DestinationMAC == gateway {
		network, nextHop, _ := r.routePacket(r.routers[sender.Network], packet.DestinationIP)
		receiver = findPort(r.portsByNetwork[network], func(port *holdfastv1.Port) bool { return hasIP(port, nextHop) })
	} else {
		receiver = findPort(r.portsByNetwork[sender.Network], func(port *holdfastv1.Port) bool {
			// The other hypervisor of a migrating port gets a copy even of its own frames.
			return (port != sender || port.MigrationTarget != "" && r.networks[port.Network].GetProvider() == nil) && r.getNetworkMAC(port) == packet.DestinationMAC
		})
	}
	if receiver.GetHypervisor() == "" || receiver.Disabled || r.isRestricted(receiver) && !hasIP(receiver, packet.DestinationIP) {
		return nil
	}
	return receiver
}

// routePacket returns the network, the next hop and the prefix length for destination. The network is "" if there is no route.
func (r *reachability) routePacket(router *holdfastv1.Router, destination entry.IP) (network string, nextHop entry.IP, longest int) {
	isLocal := destination>>24 == 0 || destination.Addr().IsLoopback() || destination.Addr().IsLinkLocalUnicast()
	if destination.Addr().IsMulticast() || destination == 1<<32-1 || isLocal && r.featureVersion >= intent.FeatureVersion5 {
		return "", 0, 32
	}
	nextHop = destination
	network, longest = r.findConnectedNetwork(router, destination.Addr())
	for _, route := range router.Routes {
		if prefix := parsePrefix(route.Destination); prefix.Contains(destination.Addr()) && prefix.Bits() > longest {
			nextHop, longest = parseIP(route.NextHop), prefix.Bits()
			network, _ = r.findConnectedNetwork(router, nextHop.Addr())
		}
	}
	return network, nextHop, longest
}

// getProtocolNumber returns 0 for any protocol.
func getProtocolNumber(rule *holdfastv1.SecurityRule) uint8 {
	number, _ := strconv.Atoi(rule.Protocol)
	names := map[string]uint8{"tcp": flow.ProtocolTCP, "udp": flow.ProtocolUDP, "icmp": flow.ProtocolICMP, "icmpv6": flow.ProtocolICMPv6, "sctp": flow.ProtocolSCTP}
	if rule.IpVersion == 6 {
		names["icmp"] = flow.ProtocolICMPv6
	}
	return cmp.Or(uint8(number), names[strings.ToLower(rule.Protocol)])
}

// listRules returns the rules of all of a port's groups.
func (r *reachability) listRules(port *holdfastv1.Port) []*holdfastv1.SecurityRule {
	var rules []*holdfastv1.SecurityRule
	for _, group := range port.SecurityGroups {
		rules = append(rules, r.rulesByGroup[group]...)
	}
	return rules
}

// matchesService applies all fields of rule but its remote. An ICMP tuple is an echo request.
func matchesService(rule *holdfastv1.SecurityRule, direction string, tuple trace.Tuple) bool {
	protocol, echoRequest, destinationPort := getProtocolNumber(rule), uint32(flow.ICMPEchoRequest), uint32(tuple.DestinationPort)
	if rule.IpVersion == 6 {
		echoRequest = flow.ICMPv6EchoRequest
	}
	return rule.Direction == direction && (protocol == 0 || protocol == tuple.Protocol) && (rule.IcmpType == nil || rule.GetIcmpType() == echoRequest) && rule.GetIcmpCode() == 0 &&
		(rule.PortMax == 0 || rule.PortMin <= destinationPort && destinationPort <= rule.PortMax)
}

// admitsPacket applies the rules of port. isPhysical says that the path to remote is that to a physical machine.
func (r *reachability) admitsPacket(port *holdfastv1.Port, direction string, remote entry.IP, tuple trace.Tuple, isPhysical bool) bool {
	return port.PortSecurityDisabled || slices.ContainsFunc(r.listRules(port), func(rule *holdfastv1.SecurityRule) bool {
		switch {
		case !matchesService(rule, direction, tuple):
			return false
		case rule.RemoteGroup != "":
			return slices.ContainsFunc(r.portsByGroup[rule.RemoteGroup], func(member *holdfastv1.Port) bool {
				return (hasIP(member, remote) || hasPair(member, remote, 32)) && r.isOfMembersTenant(port, member, rule.RemoteGroup, remote) &&
					(r.isProviderMember(port, member, remote) || !isPhysical && !r.isOutside(port, remote))
			})
		}
		return rule.RemoteCidr == "" || parsePrefix(rule.RemoteCidr).Contains(remote.Addr())
	})
}

// resolveAddress returns the MAC with which an ARP request of sender for target is answered, or 0.
func (r *reachability) resolveAddress(sender *holdfastv1.Port, target entry.IP) entry.MAC {
	if sender.Disabled {
		return 0
	}
	for _, attachment := range r.routers[sender.Network].GetInterfaces() {
		if attachment.Network == sender.Network && parseIP(attachment.Ip) == target {
			return parseMAC(attachment.Mac)
		}
	}
	owner := findPort(r.portsByNetwork[sender.Network], func(port *holdfastv1.Port) bool { return hasIP(port, target) })
	if owner == nil || owner == sender || (owner.Hypervisor == "" || owner.Disabled) && r.hasPublicAddresses(owner) {
		return 0
	}
	return r.getNetworkMAC(owner)
}
