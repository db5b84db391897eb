package packettrace

import (
	"cmp"
	"fmt"
	"math"
	"net"
	"net/netip"
	"slices"
	"strings"

	"connectrpc.com/connect"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/trace"
)

// defaultSourcePortNumber is the first ephemeral port.
const defaultSourcePortNumber = 49152

func newError(code connect.Code, format string, arguments ...any) error {
	return connect.NewError(code, fmt.Errorf(format, arguments...))
}

// buildPacket returns the packet that request describes, without a destination MAC.
func buildPacket(snapshot *intent.Snapshot, source *intent.Port, request *holdfastv1.TraceRequest) (packet trace.Packet, err error) {
	sourceText, protocolName := cmp.Or(request.SourceIp, source.ID), cmp.Or(request.Protocol, "icmp")
	isIPv6 := hasOnlyIPv6(snapshot, sourceText) || hasOnlyIPv6(snapshot, request.Destination)
	if strings.EqualFold(protocolName, entry.ICMPv6Name) {
		isIPv6, protocolName = true, "icmp"
	}
	protocol, detail, isValid := entry.ParseProtocol(protocolName)
	tuple := trace.Tuple{Protocol: protocol.GetNumber(detail)}
	if isIPv6 {
		tuple.Protocol = protocol.GetIPv6Number(detail)
	}
	switch {
	case !isValid || protocol == entry.ProtocolAny:
		return packet, newError(connect.CodeInvalidArgument, "protocol is %q, expected tcp, udp, icmp, icmpv6, sctp or a number from 1 to 255", request.Protocol)
	case !protocol.HasPorts():
		if request.SourcePortNumber != 0 || request.DestinationPortNumber != 0 {
			return packet, newError(connect.CodeInvalidArgument, "protocol %s has no port numbers: expected tcp, udp or sctp", protocol.GetName(detail))
		}
	case request.DestinationPortNumber == 0 || max(request.SourcePortNumber, request.DestinationPortNumber) > math.MaxUint16:
		return packet, newError(connect.CodeInvalidArgument, "destination_port_number is %d and source_port_number is %d, expected 1 to 65535",
			request.DestinationPortNumber, cmp.Or(request.SourcePortNumber, defaultSourcePortNumber))
	default:
		tuple.SourcePort, tuple.DestinationPort = uint16(cmp.Or(request.SourcePortNumber, defaultSourcePortNumber)), uint16(request.DestinationPortNumber)
	}
	sourceIP, err := resolveAddress(snapshot, "source_ip", sourceText, isIPv6)
	if err != nil {
		return packet, err
	}
	destinationIP, err := resolveAddress(snapshot, "destination", request.Destination, isIPv6)
	if err != nil {
		return packet, err
	}
	sourceMAC := source.GetInterfaceMAC()
	if isIPv6 && destinationIP.IsLinkLocalUnicast() && request.SourceIp == "" { // As a guest selects it (RFC 6724, section 5).
		sourceIP = sourceMAC.ComputeLinkLocal().Addr()
	}
	if request.SourceMac != "" {
		parsed, err := net.ParseMAC(request.SourceMac)
		if err != nil || len(parsed) != 6 {
			return packet, newError(connect.CodeInvalidArgument, "source_mac is %q, expected a 48-bit MAC address", request.SourceMac)
		}
		sourceMAC = entry.NewMAC(parsed)
	}
	return trace.NewIPPacket(sourceMAC, 0, tuple.WithAddresses(sourceIP, destinationIP)), nil
}

// resolveAddress returns the first address in one family of the port with the ID text, or else text as an address of that family.
func resolveAddress(snapshot *intent.Snapshot, field, text string, isIPv6 bool) (netip.Addr, error) {
	family, adjective := "IPv4", "IP"
	if isIPv6 {
		family, adjective = "IPv6", "IPv6"
	}
	if port, found := snapshot.FindResource(intent.KindPort, text).(*intent.Port); found {
		for _, address := range port.ListAddresses() {
			if address.Is6() == isIPv6 {
				return address, nil
			}
		}
		return netip.Addr{}, newError(connect.CodeFailedPrecondition, "%s: port %q has no %s address", field, text, adjective)
	}
	address, err := netip.ParseAddr(text)
	if err != nil || address.Is6() != isIPv6 || address.Zone() != "" || isIPv6 && address.IsUnspecified() {
		return netip.Addr{}, newError(connect.CodeInvalidArgument, "%s is %q, expected an %s address or the id of a port", field, text, family)
	}
	return address, nil
}

// chooseNextHop returns the address that a guest with sourceIP in network would resolve with ARP. The longest
// of the network's CIDRs and DHCP routes that contains destination decides, and else it is the router's.
func chooseNextHop(snapshot *intent.Snapshot, network *intent.Network, sourceIP, destination entry.IP) (nextHop entry.IP, found bool) {
	var routes []entry.GuestRoute
	for _, cidr := range network.CIDRs {
		routes = append(routes, entry.GuestRoute{Destination: cidr, NextHop: destination})
	}
	if dhcp := network.FindDHCP(sourceIP); dhcp != nil {
		routes = append(routes, dhcp.ListRoutes()...)
	}
	routes = slices.DeleteFunc(routes, func(route entry.GuestRoute) bool { return !route.Destination.Contains(destination) })
	if len(routes) > 0 {
		nextHop = slices.MaxFunc(routes, func(a, b entry.GuestRoute) int { return cmp.Compare(a.Destination.Length, b.Destination.Length) }).NextHop
		if nextHop == entry.OnLinkNextHop {
			return destination, true
		}
		return nextHop, true
	}
	if router, attached := snapshot.FindResource(intent.KindRouter, snapshot.GetRouterIDByNetwork(network.Number)).(*intent.Router); attached {
		for _, attachment := range router.Interfaces {
			if attachment.Network == network.Number && !attachment.IsIPv6() {
				return attachment.IP, true
			}
		}
	}
	return 0, false
}

// findNeighborMAC returns the MAC with which the ARP responder of network answers for ip.
func findNeighborMAC(snapshot *intent.Snapshot, network uint32, ip entry.IP) (mac entry.MAC, found bool) {
	for neighbor := range snapshot.ScanNeighbors(network) {
		if neighbor.IP == ip {
			return neighbor.MAC, true
		}
	}
	return 0, false
}

// getFirstIP returns the address by which DHCP selects the options of port, or 0.
func getFirstIP(port *intent.Port) entry.IP {
	if len(port.IPs) == 0 {
		return 0
	}
	return port.IPs[0]
}
