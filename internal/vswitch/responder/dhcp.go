package responder

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"maps"
	"math"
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
	// defaultMessageSize is the size of the IP packet that every client accepts. ipUDPHeaderSize is part of it.
	defaultMessageSize, ipUDPHeaderSize = 576, 28
	// dhcpFileSize is the size of the field that holds further options if the option overload has the value overloadsFile.
	dhcpFileSize, overloadsFile = 128, 1
)

// lease is what DHCP tells one port. It depends only on the view, so no agent keeps a record of it.
type lease struct {
	entry.DHCPServer
	ip, gateway entry.IP
	subnet      entry.Prefix
	dnsServers  []byte
	// routes has those with a next hop, the default route included.
	routes []entry.GuestRoute
	// hasServerRoute says that the guest gets a route to flow.FallbackServerIP, for which the agent answers ARP.
	hasServerRoute bool
}

func (l *lease) getServerIP() entry.IP { return cmp.Or(l.gateway, flow.FallbackServerIP) }

// findLease returns nil unless port has an IP in a network with DHCP.
func (r *Responder) findLease(port *localPort) *lease {
	if len(port.ips) == 0 {
		return nil
	}
	found, dnsServers := &lease{ip: port.ips[0]}, map[uint8]entry.IP{}
	r.readPartition(entry.PartitionServices, port.network, func(record entry.Record) {
		switch route := record.GuestRoute(); {
		case record.Kind() == entry.KindDHCPServer:
			found.DHCPServer = record.DHCPServer()
		case record.Kind() == entry.KindDNSServer:
			dnsServers[record.DNSServer().Index] = record.DNSServer().IP
		case record.Kind() != entry.KindGuestRoute:
		case route.NextHop != 0:
			found.routes = append(found.routes, route)
			if route.Destination.Length == 0 {
				found.gateway = route.NextHop
			}
		case route.Destination.Contains(found.ip):
			found.subnet = route.Destination
		}
	})
	if found.LeaseSeconds == 0 {
		return nil
	}
	found.hasServerRoute = found.gateway == 0 && r.readLocalView().host.HasVersion4Flows
	for _, index := range slices.Sorted(maps.Keys(dnsServers)) {
		found.dnsServers = append(found.dnsServers, encodeIP(dnsServers[index])...)
	}
	slices.SortFunc(found.routes, func(a, b entry.GuestRoute) int { return cmp.Compare(a.Encode().Key, b.Encode().Key) })
	return found
}

// encodeRoutes returns the value of the option of RFC 3442, or nil if the router option says as much.
// A next hop in another CIDR of the network is on the same link, and gets a route that says so.
func (l *lease) encodeRoutes() (encoded []byte) {
	var routes []entry.GuestRoute
	if l.hasServerRoute {
		routes = append(routes, entry.GuestRoute{Destination: entry.Prefix{IP: flow.FallbackServerIP, Length: 32}})
	}
	for _, route := range l.routes {
		onLink := entry.GuestRoute{Destination: entry.Prefix{IP: route.NextHop, Length: 32}}
		if !l.subnet.Contains(route.NextHop) && !slices.Contains(routes, onLink) {
			routes = append(routes, onLink)
		}
	}
	routes = append(routes, l.routes...)
	if len(routes) == 1 && l.gateway != 0 {
		return nil
	}
	for _, route := range routes {
		length := route.Destination.Length
		encoded = slices.Concat(encoded, []byte{length}, encodeIP(route.Destination.IP)[:(length+7)/8], encodeIP(route.NextHop))
	}
	return encoded
}

func (l *lease) appendOptions(options layers.DHCPOptions, hasLeaseTime bool) layers.DHCPOptions {
	// An empty value has no option, and a long one has several (RFC 3396).
	add := func(code layers.DHCPOpt, value []byte) {
		for part := range slices.Chunk(value, 255) {
			options = append(options, layers.NewDHCPOption(code, part))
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
	add(layers.DHCPOptClasslessStaticRoute, l.encodeRoutes())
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

// overloadFile moves the short options of a lease, at most 56 bytes, into the field for a file name (RFC 2132, section 9.3).
func overloadFile(reply *layers.DHCPv4) {
	reply.File = make([]byte, 0, dhcpFileSize)
	reply.Options = slices.DeleteFunc(reply.Options, func(option layers.DHCPOption) bool {
		isMoved := slices.Contains([]layers.DHCPOpt{layers.DHCPOptT1, layers.DHCPOptT2, layers.DHCPOptRouter, layers.DHCPOptDNS, layers.DHCPOptInterfaceMTU}, option.Type)
		if isMoved {
			reply.File = append(append(reply.File, byte(option.Type), option.Length), option.Data...)
		}
		return isMoved
	})
	reply.File = append(reply.File, byte(layers.DHCPOptEnd))
	reply.Options = append(reply.Options, layers.NewDHCPOption(layers.DHCPOptExtOptions, []byte{overloadsFile}))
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
	if replyType != layers.DHCPMsgTypeNak {
		reply.Options = offered.appendOptions(reply.Options, assignedIP != 0)
	}
	maxSize := defaultMessageSize
	if stated := findOption(request, layers.DHCPOptMaxMessageSize); len(stated) == 2 {
		maxSize = max(maxSize, int(binary.BigEndian.Uint16(stated)))
	}
	if ipUDPHeaderSize+int(reply.Len()) > maxSize {
		overloadFile(reply)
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
