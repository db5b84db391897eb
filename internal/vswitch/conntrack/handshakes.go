package conntrack

import (
	"slices"

	"github.com/vishvananda/netlink/nl"
	"golang.org/x/sys/unix"
)

// Bits of a struct nf_ct_tcp_flags.
const (
	flagWindowScale = 0x01 // IP_CT_TCP_FLAG_WINDOW_SCALE.
	flagLiberal     = 0x08 // IP_CT_TCP_FLAG_BE_LIBERAL.
	flagMaxACKSet   = 0x20 // IP_CT_TCP_FLAG_MAXACK_SET.
)

var flagAttributes = [...]uint16{nl.CTA_PROTOINFO_TCP_FLAGS_ORIGINAL, nl.CTA_PROTOINFO_TCP_FLAGS_REPLY}

// AcceptAnySequence repairs the kernel's TCP entries in the zones of a migration's target:
//
//   - One that has seen only the copy of a SYN, and never the guest's answer, becomes established and liberal.
//     A handshake that does continue here still passes, because an established entry ignores its segments.
//   - All forget their highest acknowledgment. That of a transfer packet is arbitrary, and would make half of all resets invalid.
func AcceptAnySequence(zones []uint16) error { return repairEntries(zones, true) }

// ClearMaxACK is the second repair of AcceptAnySequence. It skips an entry with the window
// scale option of a SYN: that has real sequence numbers, so a transfer packet is outside its window.
func ClearMaxACK(zones []uint16) error { return repairEntries(zones, false) }

func repairEntries(zones []uint16, includesHandshakes bool) error {
	var updates [][]byte
	err := scanTable(func(attributes []byte) {
		if !slices.Contains(zones, uint16(readNumber(attributes, nl.CTA_ZONE, 2))) {
			return
		}
		isHalfOpen, combinedFlags := includesHandshakes && readTCPState(attributes) == nl.TCP_CONNTRACK_SYN_SENT, byte(0)
		for _, attributeType := range flagAttributes {
			if flags := findValue(findValue(findValue(attributes, nl.CTA_PROTOINFO), nl.CTA_PROTOINFO_TCP), attributeType); len(flags) > 0 {
				combinedFlags |= flags[0]
			}
		}
		if isHalfOpen || combinedFlags&flagMaxACKSet != 0 && (includesHandshakes || combinedFlags&flagWindowScale == 0) {
			_, parsed := parseEntry(attributes)
			updates = append(updates, append(parsed.key, encodeTCPUpdate(isHalfOpen)...))
		}
	})
	if err != nil || len(updates) == 0 {
		return err
	}
	return sendMessages("update", nl.IPCTNL_MSG_CT_NEW, updates)
}

func encodeTCPUpdate(isHalfOpen bool) []byte {
	protocolInfo := nl.NewRtAttr(unix.NLA_F_NESTED|nl.CTA_PROTOINFO, nil)
	tcp, flags := protocolInfo.AddRtAttr(unix.NLA_F_NESTED|nl.CTA_PROTOINFO_TCP, nil), byte(0)
	if isHalfOpen {
		flags = flagLiberal
		tcp.AddRtAttr(nl.CTA_PROTOINFO_TCP_STATE, []byte{nl.TCP_CONNTRACK_ESTABLISHED})
	}
	for _, attributeType := range flagAttributes {
		tcp.AddRtAttr(int(attributeType), []byte{flags, flags | flagMaxACKSet}) // The value and the mask.
	}
	return protocolInfo.Serialize()
}
