package responder

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"

	"github.com/gopacket/gopacket"
	"github.com/gopacket/gopacket/layers"

	"github.com/nalora-cloud/holdfast/internal/entry"
)

// This file is a DHCPv6 server (RFC 8415) without state. The addresses belong to the port, so every client on it gets them,
// whatever its DUID and IAID: firmware, a boot loader and the operating system ask in turn, and release nothing.

const (
	dhcpv6ServerPort = 547
	// These keep a reply within 1,280 bytes.
	maxLeasedAddresses, maxAssociations, maxDUIDLength = 16, 4, 130
	// associationHeaderLength is that of the IAID, T1 and T2.
	associationHeaderLength = 12
)

// serverDUID is a DUID-LL. It is the same on every hypervisor, so a lease survives a migration.
var serverDUID = append([]byte{0, 3, 0, 1}, agentMAC.AsSlice()...)

// dhcpv6Lease is what a port gets.
type dhcpv6Lease struct {
	ips        []entry.IPv6
	seconds    uint32
	dnsServers []entry.IPv6
}

// findLease returns nil if no IP of port is in a subnet with DHCPv6. The options are those of the first such IP.
func (o *ipv6Options) findLease(port *localPort) (lease *dhcpv6Lease) {
	for _, ip := range port.listOwnIPv6() {
		subnet := o.findSubnet(port.network, ip)
		if subnet == nil || subnet.Mode == entry.ModeSLAAC {
			continue
		}
		if lease == nil {
			lease = &dhcpv6Lease{seconds: subnet.LeaseSeconds, dnsServers: subnet.dnsServers}
		}
		if subnet.Mode == entry.ModeStatefulDHCPv6 && len(lease.ips) < maxLeasedAddresses {
			lease.ips, lease.seconds = append(lease.ips, ip), min(lease.seconds, subnet.LeaseSeconds)
		}
	}
	return lease
}

func (r *Responder) answerDHCPv6(port *localPort, frame []byte) error {
	packet, header, request := decodeIPv6Packet(frame), decodeLayer[*layers.UDP](frame), new(layers.DHCPv6)
	if packet == nil || header == nil || !isUnicastIPv6(packet.source.ip) || request.DecodeFromBytes(header.Payload, gopacket.NilDecodeFeedback) != nil {
		return nil
	}
	lease := r.readIPv6Options().findLease(port)
	if lease == nil || !isValidDHCPv6Request(request) {
		return nil
	}
	reply := lease.newReply(request)
	if reply == nil {
		return nil
	}
	const clientPort = 546
	return r.answerIPv6(port.slot, encodeIPv6Frame(agentEndpoint, packet.source, defaultTTL, layers.IPProtocolUDP, &layers.UDP{SrcPort: dhcpv6ServerPort, DstPort: clientPort}, reply))
}

// findDHCPv6Option returns the first option with code.
func findDHCPv6Option(options layers.DHCPv6Options, code layers.DHCPv6Opt) (data []byte, found bool) {
	index := slices.IndexFunc(options, func(option layers.DHCPv6Option) bool { return option.Code == code })
	if index < 0 {
		return nil, false
	}
	return options[index].Data, true
}

func isAssociation(option layers.DHCPv6Option) bool {
	return (option.Code == layers.DHCPv6OptIANA || option.Code == layers.DHCPv6OptIAPD) && len(option.Data) >= associationHeaderLength
}

// isValidDHCPv6Request applies section 16.
func isValidDHCPv6Request(request *layers.DHCPv6) bool {
	client, hasClient := findDHCPv6Option(request.Options, layers.DHCPv6OptClientID)
	server, hasServer := findDHCPv6Option(request.Options, layers.DHCPv6OptServerID)
	if hasServer && !bytes.Equal(server, serverDUID) || len(client) > maxDUIDLength {
		return false
	}
	switch request.MsgType {
	case layers.DHCPv6MsgTypeSolicit, layers.DHCPv6MsgTypeConfirm, layers.DHCPv6MsgTypeRebind:
		return hasClient && !hasServer
	case layers.DHCPv6MsgTypeRequest, layers.DHCPv6MsgTypeRenew, layers.DHCPv6MsgTypeRelease, layers.DHCPv6MsgTypeDecline:
		return hasClient && hasServer
	case layers.DHCPv6MsgTypeInformationRequest:
		return !slices.ContainsFunc(request.Options, isAssociation)
	}
	return false
}

// listNamedAddresses returns the addresses in an IA_NA of a request.
func listNamedAddresses(association layers.DHCPv6Option) (ips []entry.IPv6) {
	// The options of an association follow T2 as those of a message follow its type and its transaction ID.
	var nested layers.DHCPv6
	if association.Code != layers.DHCPv6OptIANA || nested.DecodeFromBytes(append(make([]byte, 4), association.Data[associationHeaderLength:]...), gopacket.NilDecodeFeedback) != nil {
		return nil
	}
	for _, option := range nested.Options {
		if option.Code == layers.DHCPv6OptIAAddr && len(option.Data) >= 16 {
			ips = append(ips, decodeIPv6(option.Data[:16]))
		}
	}
	return ips
}

func newStatusOption(status layers.DHCPv6StatusCode) layers.DHCPv6Option {
	return layers.NewDHCPv6Option(layers.DHCPv6OptStatusCode, binary.BigEndian.AppendUint16(nil, uint16(status)))
}

func appendNestedOption(buffer []byte, option layers.DHCPv6Option) []byte {
	return append(binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint16(buffer, uint16(option.Code)), uint16(len(option.Data))), option.Data...)
}

func appendAddressOption(buffer []byte, ip entry.IPv6, seconds uint32) []byte {
	lifetime := binary.BigEndian.AppendUint32(nil, seconds)
	return appendNestedOption(buffer, layers.NewDHCPv6Option(layers.DHCPv6OptIAAddr, slices.Concat(encodeIPv6(ip), lifetime, lifetime)))
}

// newReply returns nil if request needs none.
func (l *dhcpv6Lease) newReply(request *layers.DHCPv6) *layers.DHCPv6 {
	reply := &layers.DHCPv6{MsgType: layers.DHCPv6MsgTypeReply, TransactionID: request.TransactionID}
	addOption := func(code layers.DHCPv6Opt, data []byte) {
		reply.Options = append(reply.Options, layers.NewDHCPv6Option(code, data))
	}
	if client, found := findDHCPv6Option(request.Options, layers.DHCPv6OptClientID); found {
		addOption(layers.DHCPv6OptClientID, client)
	}
	addOption(layers.DHCPv6OptServerID, serverDUID)
	associations := slices.DeleteFunc(slices.Clone(request.Options), func(option layers.DHCPv6Option) bool { return !isAssociation(option) })
	associations = associations[:min(len(associations), maxAssociations)]

	switch request.MsgType {
	case layers.DHCPv6MsgTypeRelease, layers.DHCPv6MsgTypeDecline:
		reply.Options = append(reply.Options, newStatusOption(layers.DHCPv6StatusCodeSuccess))
		return reply
	case layers.DHCPv6MsgTypeConfirm:
		return l.confirmAddresses(reply, associations)
	case layers.DHCPv6MsgTypeInformationRequest:
		addOption(layers.DHCPv6OptInformationRefreshTime, binary.BigEndian.AppendUint32(nil, l.seconds))
	case layers.DHCPv6MsgTypeSolicit:
		if _, isRapid := findDHCPv6Option(request.Options, layers.DHCPv6OptRapidCommit); isRapid {
			addOption(layers.DHCPv6OptRapidCommit, nil)
		} else {
			reply.MsgType = layers.DHCPv6MsgTypeAdvertise
			// The highest preference ends the client's wait for other servers.
			addOption(layers.DHCPv6OptPreference, []byte{math.MaxUint8})
		}
	}
	isRenewal := request.MsgType == layers.DHCPv6MsgTypeRenew || request.MsgType == layers.DHCPv6MsgTypeRebind
	first := slices.IndexFunc(associations, func(option layers.DHCPv6Option) bool { return option.Code == layers.DHCPv6OptIANA })
	for index, association := range associations {
		addOption(association.Code, l.encodeAssociation(association, index == first, isRenewal))
	}
	if len(l.dnsServers) > 0 {
		addOption(layers.DHCPv6OptDNSServers, appendIPv6List(nil, l.dnsServers))
	}
	return reply
}

// confirmAddresses completes the reply to a Confirm. A client with an address that its port has lost starts again.
func (l *dhcpv6Lease) confirmAddresses(reply *layers.DHCPv6, associations []layers.DHCPv6Option) *layers.DHCPv6 {
	var named []entry.IPv6
	for _, association := range associations {
		named = append(named, listNamedAddresses(association)...)
	}
	if len(named) == 0 {
		return nil
	}
	status := layers.DHCPv6StatusCodeSuccess
	if slices.ContainsFunc(named, func(ip entry.IPv6) bool { return !slices.Contains(l.ips, ip) }) {
		status = layers.DHCPv6StatusCodeNotOnLink
	}
	reply.Options = append(reply.Options, newStatusOption(status))
	return reply
}

// encodeAssociation answers one of a request. Only the first IA_NA gets the addresses, and a renewal loses those that the port has lost.
func (l *dhcpv6Lease) encodeAssociation(requested layers.DHCPv6Option, isFirst, isRenewal bool) []byte {
	const noPrefixAvailable = 6
	data := append(slices.Clone(requested.Data[:4]), make([]byte, 8)...)
	if requested.Code == layers.DHCPv6OptIAPD {
		return appendNestedOption(data, newStatusOption(noPrefixAvailable))
	}
	if isFirst && isRenewal {
		lost := slices.DeleteFunc(listNamedAddresses(requested), func(ip entry.IPv6) bool { return slices.Contains(l.ips, ip) })
		for _, ip := range lost[:min(len(lost), maxAssociations)] {
			data = appendAddressOption(data, ip, 0)
		}
	}
	if !isFirst || len(l.ips) == 0 {
		return appendNestedOption(data, newStatusOption(layers.DHCPv6StatusCodeNoAddrsAvail))
	}
	// T1 and T2, as section 21.4 recommends.
	binary.BigEndian.PutUint32(data[4:], l.seconds/2)
	binary.BigEndian.PutUint32(data[8:], l.seconds/5*4)
	for _, ip := range l.ips {
		data = appendAddressOption(data, ip, l.seconds)
	}
	return data
}
