package responder

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"maps"
	"math"
	"math/bits"
	"net"
	"slices"

	"github.com/gopacket/gopacket"
	"github.com/gopacket/gopacket/layers"

	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/flow"
)

const (
	dhcpServerPort, dhcpClientPort = 67, 68
	dhcpBroadcastFlag              = 0x8000
	// minDHCPLength is the size of a BOOTP message, below which some clients ignore one.
	minDHCPLength         = 300
	rebindingDelaySeconds = 60
	// minRebindingLease is the lease from which a client's default, 7/8 of it, is later than that.
	minRebindingLease = rebindingDelaySeconds * 8 / 3
)

// lease is what DHCP tells one port. It depends only on the view, so no agent keeps a record of it.
type lease struct {
	entry.DHCPServer
	ip, gateway entry.IP
	subnet      entry.Prefix
	cidrs       guestRoutes
	dnsServers  []byte
	// routes has those with a next hop, the default route included.
	routes []entry.GuestRoute
	// hasServerRoute says that the guest gets a route to flow.FallbackServerIP, for which the agent answers ARP.
	hasServerRoute bool
	// metadataIP, unless 0, gets a route on the link, which stays valid whatever happens to the gateway.
	metadataIP entry.IP
}

func (l *lease) getServerIP() entry.IP { return cmp.Or(l.gateway, flow.FallbackServerIP) }

func (l *lease) addRoute(route entry.GuestRoute) {
	if route.NextHop == 0 {
		l.cidrs = append(l.cidrs, route)
		return
	}
	l.routes = append(l.routes, route)
	if route.Destination.Length == 0 {
		l.gateway = route.NextHop
	}
}

// findLease returns nil unless the first IP of port is in a CIDR with DHCP.
func (r *Responder) findLease(port *localPort) *lease {
	if len(port.ips) == 0 {
		return nil
	}
	found, dnsServers := &lease{ip: port.ips[0], metadataIP: port.metadataIP}, map[uint8]entry.IP{}
	for _, record := range r.readServices(port.network) {
		if subnet, isOfSubnet := record.GetSubnet(); isOfSubnet && !subnet.Contains(found.ip) {
			continue
		}
		switch record.Kind() {
		case entry.KindDHCPServer, entry.KindSubnetDHCPServer:
			if server := record.DHCPServer(); server.LeaseSeconds != 0 {
				found.DHCPServer = server
			}
		case entry.KindDNSServer:
			dnsServers[record.DNSServer().Index] = record.DNSServer().IP
		case entry.KindSubnetDNSServer:
			dnsServers[record.SubnetDNSServer().Index] = record.SubnetDNSServer().IP
		case entry.KindGuestRoute:
			found.addRoute(record.GuestRoute())
		case entry.KindSubnetRoute:
			found.addRoute(record.SubnetRoute().GuestRoute)
		}
	}
	if found.LeaseSeconds == 0 {
		return nil
	}
	found.subnet = found.cidrs.findCIDR(found.ip)
	found.hasServerRoute = found.gateway == 0 && r.readLocalView().host.HasVersion4Flows
	for _, index := range slices.Sorted(maps.Keys(dnsServers)) {
		found.dnsServers = append(found.dnsServers, encodeIP(dnsServers[index])...)
	}
	// The default route comes first.
	slices.SortFunc(found.routes, func(a, b entry.GuestRoute) int {
		return cmp.Or(cmp.Compare(a.Destination.IP, b.Destination.IP), cmp.Compare(a.Destination.Length, b.Destination.Length))
	})
	return found
}

// encodeRoutes returns the elements of the option of RFC 3442, or nil if the router option says as much.
// A next hop outside the subnet is on the same link, and gets a route that says so.
// If those do not fit into one option, the next hops of each CIDR share one.
func (l *lease) encodeRoutes() (encoded [][]byte) {
	var onLink []entry.Prefix
	for _, route := range l.routes {
		if host := (entry.Prefix{IP: route.NextHop, Length: 32}); route.NextHop != entry.OnLinkNextHop && !l.subnet.Contains(route.NextHop) && !slices.Contains(onLink, host) {
			onLink = append(onLink, host)
		}
	}
	if encoded = l.encodeRoutesWith(onLink); len(slices.Concat(encoded...)) > maxOptionSize {
		encoded = l.encodeRoutesWith(l.mergeWithinCIDRs(onLink))
	}
	if len(encoded) == 1 && l.gateway != 0 {
		return nil
	}
	return encoded
}

// mergeWithinCIDRs returns, for each CIDR, the longest prefix that covers its hosts.
func (l *lease) mergeWithinCIDRs(hosts []entry.Prefix) (merged []entry.Prefix) {
	for _, host := range hosts {
		index := slices.IndexFunc(merged, func(prefix entry.Prefix) bool { return l.cidrs.findCIDR(prefix.IP) == l.cidrs.findCIDR(host.IP) })
		if index < 0 || !slices.ContainsFunc(l.cidrs, func(cidr entry.GuestRoute) bool { return cidr.Destination.Contains(host.IP) }) {
			merged = append(merged, host)
			continue
		}
		length := min(merged[index].Length, uint8(bits.LeadingZeros32(uint32(merged[index].IP^host.IP))))
		merged[index] = entry.Prefix{IP: host.IP &^ (^entry.IP(0) >> length), Length: length}
	}
	return merged
}

func (l *lease) encodeRoutesWith(onLink []entry.Prefix) (encoded [][]byte) {
	var routes []entry.GuestRoute
	if l.hasServerRoute {
		routes = append(routes, entry.GuestRoute{Destination: entry.Prefix{IP: flow.FallbackServerIP, Length: 32}})
	}
	if l.metadataIP != 0 {
		routes = append(routes, entry.GuestRoute{Destination: entry.Prefix{IP: l.metadataIP, Length: 32}})
	}
	for _, prefix := range onLink {
		routes = append(routes, entry.GuestRoute{Destination: prefix})
	}
	for _, route := range append(routes, l.routes...) {
		if route.NextHop == entry.OnLinkNextHop {
			route.NextHop = 0
		}
		length := route.Destination.Length
		encoded = append(encoded, slices.Concat([]byte{length}, encodeIP(route.Destination.IP)[:(length+7)/8], encodeIP(route.NextHop)))
	}
	return encoded
}

// listOptions omits the routes.
func (l *lease) listOptions(hasLeaseTime bool) (options layers.DHCPOptions) {
	add := func(code layers.DHCPOpt, value []byte) {
		if len(value) > 0 {
			options = append(options, layers.NewDHCPOption(code, value))
		}
	}
	if hasLeaseTime {
		add(layers.DHCPOptLeaseTime, binary.BigEndian.AppendUint32(nil, l.LeaseSeconds))
	}
	// A renewal is unicast, so a client may lack a route for it. Rebinding is broadcast, so it follows soon.
	if renewalSeconds := l.LeaseSeconds / 2; hasLeaseTime && l.LeaseSeconds >= minRebindingLease && l.LeaseSeconds != math.MaxUint32 {
		add(layers.DHCPOptT1, binary.BigEndian.AppendUint32(nil, renewalSeconds))
		add(layers.DHCPOptT2, binary.BigEndian.AppendUint32(nil, renewalSeconds+rebindingDelaySeconds))
	}
	add(layers.DHCPOptSubnetMask, net.CIDRMask(int(l.subnet.Length), 32))
	if l.gateway != 0 {
		add(layers.DHCPOptRouter, encodeIP(l.gateway))
	}
	add(layers.DHCPOptDNS, l.dnsServers)
	if l.MTU != 0 {
		add(layers.DHCPOptInterfaceMTU, binary.BigEndian.AppendUint16(nil, l.MTU))
	}
	return options
}

func findOption(message *layers.DHCPv4, code layers.DHCPOpt) []byte {
	for _, option := range message.Options {
		if option.Type == code {
			return option.Data
		}
	}
	return nil
}

// answerDHCP follows RFC 2131, sections 4.1 and 4.3. A release or a decline changes nothing.
func (r *Responder) answerDHCP(packet *Packet) error {
	request, port := decodeLayer[*layers.DHCPv4](packet.Frame), r.readLocalView().ports[packet.getSlot()]
	if request == nil || port == nil || request.Operation != layers.DHCPOpRequest || !bytes.Equal(request.ClientHWAddr, port.interfaceMAC.AsSlice()) {
		return nil
	}
	offered, requestType := r.findLease(port), findOption(request, layers.DHCPOptMessageType)
	if offered == nil || len(requestType) != 1 {
		return nil
	}
	clientIP, assignedIP, replyType := decodeIP(request.ClientIP), offered.ip, layers.DHCPMsgTypeAck
	switch layers.DHCPMsgType(requestType[0]) {
	case layers.DHCPMsgTypeDiscover:
		replyType = layers.DHCPMsgTypeOffer
	case layers.DHCPMsgTypeRequest:
		if cmp.Or(decodeIP(findOption(request, layers.DHCPOptRequestIP)), clientIP) != offered.ip {
			replyType, assignedIP = layers.DHCPMsgTypeNak, 0
		}
	case layers.DHCPMsgTypeInform:
		assignedIP = 0
	default:
		return nil
	}
	if replyType != layers.DHCPMsgTypeAck {
		clientIP = 0
	}
	serverIP := offered.getServerIP()
	reply := &layers.DHCPv4{
		Operation: layers.DHCPOpReply, HardwareType: layers.LinkTypeEthernet, Xid: request.Xid, Flags: request.Flags,
		ClientIP: encodeIP(clientIP), YourClientIP: encodeIP(assignedIP), ClientHWAddr: request.ClientHWAddr,
		Options: layers.DHCPOptions{
			layers.NewDHCPOption(layers.DHCPOptMessageType, []byte{byte(replyType)}), layers.NewDHCPOption(layers.DHCPOptServerID, encodeIP(serverIP)),
		},
	}
	if clientID := findOption(request, layers.DHCPOptClientID); clientID != nil { // RFC 6842.
		reply.Options = append(reply.Options, layers.NewDHCPOption(layers.DHCPOptClientID, clientID))
	}
	maxSize := defaultMessageSize
	if stated := findOption(request, layers.DHCPOptMaxMessageSize); len(stated) == 2 {
		maxSize = max(maxSize, int(binary.BigEndian.Uint16(stated)))
	}
	if replyType != layers.DHCPMsgTypeNak {
		// The reply is not fragmented, so it must also fit the link.
		packOptions(reply, offered.listOptions(assignedIP != 0), offered.encodeRoutes(), min(maxSize, cmp.Or(int(offered.MTU), maxSize)))
	}
	destinationMAC, destinationIP := port.interfaceMAC, cmp.Or(clientIP, assignedIP)
	if destinationIP == 0 || clientIP == 0 && request.Flags&dhcpBroadcastFlag != 0 {
		destinationMAC, destinationIP = broadcastMAC, broadcastIP
	}
	header, datagram := newIPHeader(serverIP, destinationIP, layers.IPProtocolUDP), &layers.UDP{SrcPort: dhcpServerPort, DstPort: dhcpClientPort}
	_ = datagram.SetNetworkLayerForChecksum(header) // It accepts IPv4.
	padding := make(gopacket.Payload, max(0, minDHCPLength-int(reply.Len())))
	return r.sendToPort(port.slot, encodeFrame(agentMAC, destinationMAC, layers.EthernetTypeIPv4, header, datagram, reply, padding))
}
