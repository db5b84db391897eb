package responder

import (
	"encoding/binary"
	"errors"
	"slices"

	"github.com/gopacket/gopacket"
	"github.com/gopacket/gopacket/layers"

	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/flow"
)

// Offsets in an IPv4 header, and its length without options.
const (
	ipLengthOffset      = 2
	ipFragmentOffset    = 6
	ipChecksumOffset    = 10
	ipSourceOffset      = 12
	ipDestinationOffset = 16
	minIPHeaderLength   = 20
)

// handleOversized follows RFC 1812, section 5.2.6, for a routed packet that exceeds the MTU of its new network.
func (r *Responder) handleOversized(packet *Packet) error {
	ethernet, header := decodeLayer[*layers.Ethernet](packet.Frame), decodeLayer[*layers.IPv4](packet.Frame)
	if header == nil || int(header.Length) > len(ethernet.Payload) {
		return nil
	}
	mtu, datagram := uint16(packet.Fields[flow.RegisterMTU]), ethernet.Payload[:header.Length]
	packet.Fields[flow.RegisterMTU] &^= flow.MTUExceeded
	packet.Fields[flow.RegisterRequest] = 0
	next := flow.TableResolved
	switch flags := packet.Fields[flow.RegisterMTU]; {
	case flags&flow.MTUFragmentChecked != 0:
		next = flow.TableLocalSwitch
	case flags&flow.MTUGatewayOutbound != 0:
		next = flow.TableGatewayExit
	case flags&flow.MTUGatewayInbound != 0:
		next = flow.TableGatewayInbound
	}
	if header.Flags&layers.IPv4DontFragment != 0 && header.Length > mtu {
		if next == flow.TableLocalSwitch {
			return r.resumePacket(packet, next) // TableResolved returns it after the translation.
		}
		return r.reportOversized(packet, ethernet, header, mtu)
	}
	var err error
	for _, fragment := range splitDatagram(datagram, int(mtu)) {
		packet.Frame = slices.Concat(ethernet.Contents, fragment)
		err = errors.Join(err, r.resumePacket(packet, next))
	}
	return err
}

// splitDatagram returns fragments of at most mtu bytes. They have about equal lengths, because the
// userspace datapath's conntrack rejects a short fragment that is not the last one of its datagram.
func splitDatagram(datagram []byte, mtu int) (fragments [][]byte) {
	const unit, moreFragments = 8, 0x2000
	if len(datagram) <= mtu {
		return [][]byte{datagram} // Only the frame's padding was too long.
	}
	headerLength := 4 * int(datagram[0]&15)
	header, payload := datagram[:headerLength], datagram[headerLength:]
	unitCount, maxUnitCount := (len(payload)+unit-1)/unit, (mtu-headerLength)/unit
	fragmentCount := (unitCount + maxUnitCount - 1) / maxUnitCount
	// The offset is in the low bits, below the flags.
	offsetAndFlags := binary.BigEndian.Uint16(header[ipFragmentOffset:])
	for part := range slices.Chunk(payload, (unitCount+fragmentCount-1)/fragmentCount*unit) {
		fragment := slices.Concat(header, part)
		binary.BigEndian.PutUint16(fragment[ipLengthOffset:], uint16(len(fragment)))
		binary.BigEndian.PutUint16(fragment[ipFragmentOffset:], offsetAndFlags)
		if payload = payload[len(part):]; len(payload) > 0 {
			binary.BigEndian.PutUint16(fragment[ipFragmentOffset:], offsetAndFlags|moreFragments)
		}
		setChecksum(fragment[:headerLength], ipChecksumOffset)
		fragments, offsetAndFlags, header = append(fragments, fragment), offsetAndFlags+uint16(len(part)/unit), clearUncopiedOptions(header)
	}
	return fragments
}

// clearUncopiedOptions returns header with no-operation options in place of those that only a first fragment has (RFC 791).
func clearUncopiedOptions(header []byte) []byte {
	const endOfOptions, noOperation, copiedFlag = 0, 1, 0x80
	header = slices.Clone(header)
	for options := header[minIPHeaderLength:]; len(options) > 1 && options[0] != endOfOptions; {
		length := 1
		if options[0] != noOperation {
			length = min(max(2, int(options[1])), len(options))
		}
		if options[0]&copiedFlag == 0 {
			copy(options, slices.Repeat([]byte{noOperation}, length))
		}
		options = options[length:]
	}
	return header
}

// reportOversized sends "fragmentation needed". It first undoes a floating IP's translation, so that the sender recognizes its packet.
func (r *Responder) reportOversized(packet *Packet, ethernet *layers.Ethernet, header *layers.IPv4, mtu uint16) error {
	if !mayCauseError(header) {
		return nil
	}
	local, network := r.readLocalView(), packet.getNetwork()
	senderIP, receiverIP := decodeIP(header.SrcIP), decodeIP(header.DstIP)
	quoted := slices.Clone(ethernet.Payload[:min(int(header.Length), maxQuotedLength)])
	encodeError := func(sourceMAC, destinationMAC entry.MAC, sourceIP entry.IP) []byte {
		return encodeFrame(sourceMAC, destinationMAC, layers.EthernetTypeIPv4, newIPHeader(sourceIP, senderIP, layers.IPProtocolICMPv4),
			&layers.ICMPv4{TypeCode: layers.CreateICMPv4TypeCode(flow.ICMPUnreachable, flow.ICMPFragmentationNeeded), Seq: mtu}, gopacket.Payload(quoted))
	}
	if gateway, found := local.gateways[packet.getSlot()]; found {
		// The gateway has not translated the packet yet.
		gatewayMAC := entry.GetFloatingMAC(gateway.IP)
		return r.sendOutboundError(gateway.Network, gateway.Slot, uint64(gateway.Router), encodeError(gatewayMAC, gatewayMAC, gateway.IP))
	}
	if floating, found := local.floatingByPortIP[flow.LearnedKey{Network: network, IP: receiverIP}]; found && entry.NewMAC(ethernet.SrcMAC) == flow.OutsideMAC {
		replaceQuotedIP(quoted, ipDestinationOffset, floating.IP)
		floatingMAC := entry.GetFloatingMAC(floating.IP)
		return r.sendOutboundError(floating.Network, local.findSlot(network, receiverIP), packet.Fields[flow.RegisterRouter], encodeError(floatingMAC, floatingMAC, floating.IP))
	}
	if floating, found := local.floatingByIP[flow.LearnedKey{Network: network, IP: senderIP}]; found {
		senderIP = floating.PortIP
		replaceQuotedIP(quoted, ipSourceOffset, senderIP)
	}
	port := local.ports[packet.getSlot()]
	if port == nil {
		return nil
	}
	router, senderMAC := r.readNetworkView(port.network).findRouter(senderIP), entry.NewMAC(ethernet.SrcMAC)
	if router.IP == 0 {
		return nil
	}
	if local.isProvider(network) {
		senderMAC = port.interfaceMAC // The translation has replaced it.
	}
	return r.sendToPort(port.slot, encodeError(router.MAC, senderMAC, router.IP))
}

// sendOutboundError routes frame in a provider network. The meter of slot applies if the next hop is unknown.
func (r *Responder) sendOutboundError(network uint32, slot uint16, router uint64, frame []byte) error {
	// A request other than 0 keeps TableOutbound from returning the error for a translation.
	return r.target.SendPacket(flow.PortAgent, []flow.Action{
		flow.SetField{Field: flow.RegisterNetwork, Value: uint64(network)}, flow.SetField{Field: flow.RegisterSlot, Value: uint64(slot)},
		flow.SetField{Field: flow.RegisterRouter, Value: router}, flow.SetField{Field: flow.RegisterRequest, Value: uint64(flow.RequestOutboundError)},
		flow.Resubmit{Table: flow.TableOutbound},
	}, frame)
}

// replaceQuotedIP leaves the transport checksum, which no receiver of an ICMP error can verify.
func replaceQuotedIP(quoted []byte, offset int, ip entry.IP) {
	copy(quoted[offset:], encodeIP(ip))
	setChecksum(quoted[:4*int(quoted[0]&15)], ipChecksumOffset)
}

// findSlot returns 0 if no local port has ip in network, as its own or as a virtual IP.
func (l *localView) findSlot(network uint32, ip entry.IP) uint16 {
	for _, port := range l.networkPorts[network] {
		if slices.Contains(port.ips, ip) || slices.Contains(port.pairs, entry.Prefix{IP: ip, Length: 32}) {
			return port.slot
		}
	}
	return 0
}
