package conntrack

import (
	"encoding/binary"
	"fmt"
	"iter"
	"net/netip"
	"slices"
	"strconv"
	"strings"

	"github.com/vishvananda/netlink/nl"
	"golang.org/x/sys/unix"

	"github.com/nalora-cloud/holdfast/internal/vswitch"
)

const statusSeenReply = 1 << 1 // IPS_SEEN_REPLY.

// readNumber returns the big-endian attribute of attributeType, which has size bytes, or 0.
func readNumber(data []byte, attributeType uint16, size int) uint32 {
	var number [4]byte
	copy(number[4-size:], findValue(data, attributeType))
	return binary.BigEndian.Uint32(number[:])
}

// readTCPState returns 0 for another protocol.
func readTCPState(attributes []byte) uint32 {
	return readNumber(findValue(findValue(attributes, nl.CTA_PROTOINFO), nl.CTA_PROTOINFO_TCP), nl.CTA_PROTOINFO_TCP_STATE, 1)
}

// ListConnections returns the kernel's established TCP connections of zones, and the UDP ones.
func ListConnections(zones []uint16) (map[uint16][]vswitch.TrackedConnection, error) {
	connections := map[uint16][]vswitch.TrackedConnection{}
	err := scanTable(func(attributes []byte) {
		zone := uint16(readNumber(attributes, nl.CTA_ZONE, 2))
		if !slices.Contains(zones, zone) {
			return
		}
		if connection, isOpen := parseConnection(attributes); isOpen {
			connections[zone] = append(connections[zone], connection)
		}
	})
	return connections, err
}

func parseConnection(attributes []byte) (connection vswitch.TrackedConnection, isOpen bool) {
	tuple := findValue(attributes, nl.CTA_TUPLE_ORIG)
	ips, transport := findValue(tuple, nl.CTA_TUPLE_IP), findValue(tuple, nl.CTA_TUPLE_PROTO)
	readEndpoint := func(ipv4Type, ipv6Type, portType uint16) netip.AddrPort {
		address, isIPv4 := netip.AddrFromSlice(findValue(ips, ipv4Type))
		if !isIPv4 {
			address, _ = netip.AddrFromSlice(findValue(ips, ipv6Type))
		}
		return netip.AddrPortFrom(address, uint16(readNumber(transport, portType, 2)))
	}
	protocol, state := uint8(readNumber(transport, nl.CTA_PROTO_NUM, 1)), readTCPState(attributes)
	isAnswered := readNumber(attributes, nl.CTA_STATUS, 4)&statusSeenReply != 0
	return vswitch.TrackedConnection{IsUnanswered: !isAnswered, Connection: vswitch.Connection{
		Protocol: protocol, Mark: readNumber(attributes, nl.CTA_MARK, 4),
		Source: readEndpoint(nl.CTA_IP_V4_SRC, nl.CTA_IP_V6_SRC, nl.CTA_PROTO_SRC_PORT), Destination: readEndpoint(nl.CTA_IP_V4_DST, nl.CTA_IP_V6_DST, nl.CTA_PROTO_DST_PORT),
	}}, protocol == unix.IPPROTO_UDP || protocol == unix.IPPROTO_TCP && isAnswered && state >= nl.TCP_CONNTRACK_ESTABLISHED && state <= nl.TCP_CONNTRACK_CLOSE_WAIT
}

// findDumpValue returns the first value in line after key, such as ",mark=", or "".
func findDumpValue(line, key string) string {
	_, rest, _ := strings.Cut(line, key)
	if end := strings.IndexAny(rest, ",)\n"); end >= 0 {
		return rest[:end]
	}
	return rest
}

// iterateDump yields each TCP and UDP entry with its TCP state. It precedes each refresh of a connection, so it uses no regular expression.
func iterateDump(output string) iter.Seq2[vswitch.Connection, string] {
	return func(yield func(vswitch.Connection, string) bool) {
		for line := range strings.Lines(output) {
			name, _, _ := strings.Cut(line, ",")
			if name != "tcp" && name != "udp" || findDumpValue(line, ",zone=") == "" {
				continue
			}
			// Open vSwitch prints only valid addresses and numbers, and the original tuple first.
			parseEndpoint := func(addressKey, portKey string) netip.AddrPort {
				address, _ := netip.ParseAddr(findDumpValue(line, addressKey))
				port, _ := strconv.ParseUint(findDumpValue(line, portKey), 10, 16)
				return netip.AddrPortFrom(address, uint16(port))
			}
			mark, _ := strconv.ParseUint(findDumpValue(line, ",mark="), 10, 32)
			connection := vswitch.Connection{Protocol: unix.IPPROTO_UDP, Source: parseEndpoint("(src=", ",sport="), Destination: parseEndpoint(",dst=", ",dport="), Mark: uint32(mark)}
			if name == "tcp" {
				connection.Protocol = unix.IPPROTO_TCP
			}
			if !yield(connection, findDumpValue(line, "(state=")) {
				return
			}
		}
	}
}

// ParseDump is ListConnections for the output of `ovs-appctl dpctl/dump-conntrack`, which does not say whether UDP has seen a reply.
func ParseDump(output string) (connections []vswitch.TrackedConnection) {
	for connection, state := range iterateDump(output) {
		if slices.Contains([]string{"", "ESTABLISHED", "CLOSING", "FIN_WAIT_2"}, state) {
			connections = append(connections, vswitch.TrackedConnection{Connection: connection})
		}
	}
	return connections
}

// ParseTCPTuples returns a text for each TCP entry of that output, in any state. The result is sorted.
func ParseTCPTuples(output string) (tuples []string) {
	for connection := range iterateDump(output) {
		if source, destination := connection.Source, connection.Destination; connection.Protocol == unix.IPPROTO_TCP {
			tuples = append(tuples, fmt.Sprint(source.Addr(), destination.Addr(), source.Port(), destination.Port()))
		}
	}
	slices.Sort(tuples)
	return tuples
}
