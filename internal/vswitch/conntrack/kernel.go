package conntrack

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"iter"
	"slices"

	"github.com/mdlayher/netlink"
	"github.com/vishvananda/netlink/nl"
	"golang.org/x/sys/unix"
)

// The functions of this file act on the kernel's table for the network namespace of the calling thread.

// State says how much the deletion of an entry costs, in ascending order.
type State uint8

// The states.
const (
	// Closed is a TCP connection in TIME_WAIT or CLOSE.
	Closed State = iota
	// Unassured has not seen a whole handshake. A full kernel table drops such entries too.
	Unassured
	Assured
)

// Entry is a connection of either family.
type Entry struct {
	State State
	// timeout is in seconds. Each packet resets it.
	timeout uint32
	// key is the netlink message that deletes the entry, and no later one with its tuple.
	key []byte
}

const (
	messageTypeBase = unix.NFNL_SUBSYS_CTNETLINK << 8
	statusAssured   = 1 << 2 // IPS_ASSURED.
)

// anyFamilyHeader is a struct nfgenmsg, which starts with the family.
var anyFamilyHeader = []byte{unix.AF_UNSPEC, unix.NFNETLINK_V0, 0, 0}

// ListEntries returns the entries of zones, those that are cheapest to lose first:
// by State, and then those that have been idle for longest.
func ListEntries(zones []uint16) (map[uint16][]Entry, error) {
	entries := make(map[uint16][]Entry, len(zones))
	for _, zone := range zones {
		entries[zone] = nil
	}
	err := scanTable(func(attributes []byte) {
		zone, parsed := parseEntry(attributes)
		// A deletion without a tuple would flush the whole table.
		if list, found := entries[zone]; found && findValue(parsed.key[len(anyFamilyHeader):], nl.CTA_TUPLE_ORIG) != nil {
			entries[zone] = append(list, parsed)
		}
	})
	if err != nil {
		return nil, err
	}
	for _, list := range entries {
		slices.SortFunc(list, func(a, b Entry) int { return cmp.Or(cmp.Compare(a.State, b.State), cmp.Compare(a.timeout, b.timeout)) })
	}
	return entries, nil
}

// scanTable visits the attributes of each entry.
func scanTable(visit func(attributes []byte)) error {
	request := nl.NewNetlinkRequest(messageTypeBase|nl.IPCTNL_MSG_CT_GET, unix.NLM_F_DUMP)
	request.AddRawData(anyFamilyHeader)
	err := request.ExecuteIter(unix.NETLINK_NETFILTER, 0, func(message []byte) bool {
		visit(message[len(anyFamilyHeader):])
		return true
	})
	// A table that changes during the dump still gives a usable result.
	if err != nil && !errors.Is(err, nl.ErrDumpInterrupted) {
		return fmt.Errorf("list the conntrack entries: %w", err)
	}
	return nil
}

// iterateAttributes yields each attribute's type and its bytes, with header and
// padding. The libraries' decoders allocate for each attribute of each entry.
func iterateAttributes(data []byte) iter.Seq2[uint16, []byte] {
	return func(yield func(uint16, []byte) bool) {
		for len(data) >= unix.NLA_HDRLEN {
			length := (int(binary.NativeEndian.Uint16(data)) + unix.NLA_ALIGNTO - 1) &^ (unix.NLA_ALIGNTO - 1)
			if length < unix.NLA_HDRLEN || length > len(data) || !yield(binary.NativeEndian.Uint16(data[2:])&nl.NLA_TYPE_MASK, data[:length]) {
				return
			}
			data = data[length:]
		}
	}
}

// findValue returns the value of the attribute of attributeType, or nil.
func findValue(data []byte, attributeType uint16) []byte {
	for currentType, attribute := range iterateAttributes(data) {
		if currentType == attributeType {
			return attribute[unix.NLA_HDRLEN:]
		}
	}
	return nil
}

func parseEntry(attributes []byte) (zone uint16, parsed Entry) {
	const keyLength = 72 // For TCP and UDP over IPv4.
	parsed = Entry{State: Unassured, key: append(make([]byte, 0, keyLength), anyFamilyHeader...)}
	isClosed := false
	for attributeType, attribute := range iterateAttributes(attributes) {
		switch value := attribute[unix.NLA_HDRLEN:]; attributeType {
		case nl.CTA_ZONE:
			zone, parsed.key = binary.BigEndian.Uint16(value), append(parsed.key, attribute...)
		case nl.CTA_TUPLE_ORIG:
			parsed.key = append(parsed.key, attribute...)
			parsed.key[0] = unix.AF_INET
			if findValue(findValue(value, nl.CTA_TUPLE_IP), nl.CTA_IP_V6_SRC) != nil {
				parsed.key[0] = unix.AF_INET6
			}
		case nl.CTA_ID:
			parsed.key = append(parsed.key, attribute...)
		case nl.CTA_TIMEOUT:
			parsed.timeout = binary.BigEndian.Uint32(value)
		case nl.CTA_STATUS:
			if binary.BigEndian.Uint32(value)&statusAssured != 0 {
				parsed.State = Assured
			}
		case nl.CTA_PROTOINFO:
			state := findValue(findValue(value, nl.CTA_PROTOINFO_TCP), nl.CTA_PROTOINFO_TCP_STATE)
			isClosed = len(state) > 0 && (state[0] == nl.TCP_CONNTRACK_TIME_WAIT || state[0] == nl.TCP_CONNTRACK_CLOSE)
		}
	}
	if isClosed {
		parsed.State = Closed
	}
	return zone, parsed
}

// DeleteEntries deletes those of entries that still exist.
func DeleteEntries(entries []Entry) error {
	keys := make([][]byte, len(entries))
	for index, current := range entries {
		keys[index] = current.key
	}
	return sendMessages("delete", nl.IPCTNL_MSG_CT_DELETE, keys)
}

// sendMessages sends a message with each of bodies. verb names messageType in an error.
func sendMessages(verb string, messageType netlink.HeaderType, bodies [][]byte) error {
	connection, err := netlink.Dial(unix.NETLINK_NETFILTER, nil)
	if err != nil {
		return fmt.Errorf("%s conntrack entries: %w", verb, err)
	}
	defer connection.Close()
	const entriesPerWrite = 256 // A write must fit the socket's buffer.
	for chunk := range slices.Chunk(bodies, entriesPerWrite) {
		messages := make([]netlink.Message, len(chunk))
		for index, body := range chunk {
			messages[index] = netlink.Message{Header: netlink.Header{Type: messageTypeBase | messageType, Flags: netlink.Request}, Data: body}
		}
		// The kernel executes the messages within the write, and answers only for an entry that is gone.
		if _, err := connection.SendMessages(messages); err != nil {
			return fmt.Errorf("%s conntrack entries: %w", verb, err)
		}
	}
	return nil
}
