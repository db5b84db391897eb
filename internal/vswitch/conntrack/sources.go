package conntrack

import (
	"cmp"
	"fmt"
	"net/netip"
	"strconv"
	"strings"

	"github.com/vishvananda/netlink/nl"

	"github.com/nalora-cloud/holdfast/internal/entry"
)

// SourceFilter selects IPv4 entries by the source of their original direction.
type SourceFilter func(zone uint16, source entry.IP) bool

// DeleteBySource deletes the kernel's entries that isSelected, of any protocol, in one walk.
func DeleteBySource(isSelected SourceFilter) error {
	var entries []Entry
	err := scanTable(func(attributes []byte) {
		source, isIPv4 := netip.AddrFromSlice(findValue(findValue(findValue(attributes, nl.CTA_TUPLE_ORIG), nl.CTA_TUPLE_IP), nl.CTA_IP_V4_SRC))
		if isIPv4 && isSelected(uint16(readNumber(attributes, nl.CTA_ZONE, 2)), entry.NewIP(source)) {
			_, parsed := parseEntry(attributes)
			entries = append(entries, parsed)
		}
	})
	if err != nil {
		return err
	}
	return DeleteEntries(entries)
}

// SourceTuples has the entries of one source as arguments of `ovs-appctl dpctl/flush-conntrack`.
type SourceTuples struct {
	// WithPorts cost a lookup each, and WithoutPorts a walk of the table.
	WithPorts, WithoutPorts []string
}

// protocolNumbers has the protocols that Open vSwitch prints by name.
var protocolNumbers = map[string]string{"icmp": "1", "igmp": "2", "tcp": "6", "udp": "17", "dccp": "33", "sctp": "132", "udplite": "136"}

// ParseSourceTuples returns, by source, the entries that isSelected in the output of `ovs-appctl dpctl/dump-conntrack`.
func ParseSourceTuples(output string, isSelected SourceFilter) map[netip.Addr]SourceTuples {
	sources := map[netip.Addr]SourceTuples{}
	for line := range strings.Lines(output) {
		source, _ := netip.ParseAddr(findDumpValue(line, "(src="))
		zone, _ := strconv.ParseUint(findDumpValue(line, ",zone="), 10, 16)
		if !source.Is4() || !isSelected(uint16(zone), entry.NewIP(source)) {
			continue
		}
		name, _, _ := strings.Cut(line, ",")
		tuples, tuple := sources[source], fmt.Sprintf("ct_nw_src=%s,ct_nw_dst=%s,ct_nw_proto=%s,", source, findDumpValue(line, ",dst="), cmp.Or(protocolNumbers[name], name))
		if name == "icmp" {
			tuple += fmt.Sprintf("icmp_type=%s,icmp_code=%s,icmp_id=%s", findDumpValue(line, ",type="), findDumpValue(line, ",code="), findDumpValue(line, ",id="))
		} else {
			tuple += fmt.Sprintf("ct_tp_src=%s,ct_tp_dst=%s", findDumpValue(line, ",sport="), findDumpValue(line, ",dport="))
		}
		if name == "tcp" || name == "udp" {
			tuples.WithPorts = append(tuples.WithPorts, tuple)
		} else {
			tuples.WithoutPorts = append(tuples.WithoutPorts, tuple)
		}
		sources[source] = tuples
	}
	return sources
}
