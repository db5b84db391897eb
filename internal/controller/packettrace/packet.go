package packettrace

import (
	"cmp"
	"fmt"
	"math"
	"net"
	"net/netip"
	"slices"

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
	protocol, detail, isValid := entry.ParseProtocol(cmp.Or(request.Protocol, "icmp"))
	tuple := trace.Tuple{Protocol: protocol.GetNumber(detail)}
	switch {
	case !isValid || protocol == entry.ProtocolAny:
		return packet, newError(connect.CodeInvalidArgument, "protocol is %q, expected tcp, udp, icmp, sctp or a number from 1 to 255", request.Protocol)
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
	tuple.SourceIP, err = resolveAddress(snapshot, "source_ip", cmp.Or(request.SourceIp, source.ID))
	if err != nil {
		return packet, err
	}
	tuple.DestinationIP, err = resolveAddress(snapshot, "destination", request.Destination)
	if err != nil {
		return packet, err
	}
	sourceMAC := source.GetInterfaceMAC()
	if request.SourceMac != "" {
		parsed, err := net.ParseMAC(request.SourceMac)
		if err != nil || len(parsed) != 6 {
			return packet, newError(connect.CodeInvalidArgument, "source_mac is %q, expected a 48-bit MAC address", request.SourceMac)
		}
		sourceMAC = entry.NewMAC(parsed)
	}
	return trace.NewIPPacket(sourceMAC, 0, tuple), nil
}

// resolveAddress returns the first address of the port with the ID text, or else text as an IPv4 address.
func resolveAddress(snapshot *intent.Snapshot, field, text string) (entry.IP, error) {
	if port, found := snapshot.FindResource(intent.KindPort, text).(*intent.Port); found {
		if len(port.IPs) == 0 {
			return 0, newError(connect.CodeFailedPrecondition, "%s: port %q has no IP address", field, text)
		}
		return port.IPs[0], nil
	}
	address, err := netip.ParseAddr(text)
	if err != nil || !address.Is4() {
		return 0, newError(connect.CodeInvalidArgument, "%s is %q, expected an IPv4 address or the id of a port", field, text)
	}
	return entry.NewIP(address), nil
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
			if attachment.Network == network.Number {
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
