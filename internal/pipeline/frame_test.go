package pipeline_test

import (
	"encoding/binary"
	"slices"

	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/flow"
	"github.com/nalora-cloud/holdfast/internal/trace"
)

// encodeFields concatenates fixed-size values in network byte order.
func encodeFields(values ...any) []byte {
	var data []byte
	for _, value := range values {
		if mac, ok := value.(entry.MAC); ok {
			value = binary.BigEndian.AppendUint64(nil, uint64(mac))[2:]
		}
		var err error
		data, err = binary.Append(data, binary.BigEndian, value)
		if err != nil {
			panic(err)
		}
	}
	return data
}

// setChecksum stores the Internet checksum of pseudoHeader and data at offset. Both have even lengths.
func setChecksum(data []byte, offset int, pseudoHeader []byte) []byte {
	var sum uint32
	for word := range slices.Chunk(slices.Concat(pseudoHeader, data), 2) {
		sum += uint32(binary.BigEndian.Uint16(word))
		sum = sum&0xffff + sum>>16
	}
	binary.BigEndian.PutUint16(data[offset:], ^uint16(sum))
	return data
}

// encodeFrame returns packet as it is on the wire. A TCP packet is a SYN, or a SYN-ACK if isReply.
func encodeFrame(packet trace.Packet, isReply bool) []byte {
	frame := encodeFields(packet.DestinationMAC, packet.SourceMAC)
	if packet.HasVLAN {
		frame = encodeFields(frame, uint16(0x8100), packet.VLANID)
	}
	if packet.EthType == flow.EthTypeARP {
		return encodeFields(frame, packet.EthType, []uint16{1, flow.EthTypeIPv4, 0x0604, packet.ARPOperation},
			packet.ARPSenderMAC, packet.SourceIP, packet.ARPTargetMAC, packet.DestinationIP)
	}
	return encodeFields(frame, packet.EthType, encodeIPv4(packet, isReply))
}

func encodeIPv4(packet trace.Packet, isReply bool) []byte {
	var payload []byte
	getPseudoHeader := func() []byte {
		return encodeFields(packet.SourceIP, packet.DestinationIP, uint16(packet.Protocol), uint16(len(payload)))
	}
	switch {
	case packet.Protocol == flow.ProtocolTCP:
		const sequence = 1000
		acknowledgement, flags := uint32(0), uint16(0x5002)
		if isReply {
			acknowledgement, flags = sequence+1, 0x5012
		}
		payload = encodeFields(packet.SourcePort, packet.DestinationPort, uint32(sequence), acknowledgement, []uint16{flags, 8192, 0, 0})
		setChecksum(payload, 16, getPseudoHeader())
	case packet.Protocol == flow.ProtocolUDP:
		payload = encodeFields([]uint16{packet.SourcePort, packet.DestinationPort, 8, 0})
		setChecksum(payload, 6, getPseudoHeader())
	case packet.ICMP == trace.ICMPError:
		const portUnreachable = 0x0303
		quoted := encodeIPv4(trace.NewIPPacket(0, 0, packet.Quoted), false)
		payload = setChecksum(encodeFields([]uint16{portUnreachable, 0, 0, 0}, quoted), 2, nil)
	case packet.ICMP == trace.EchoRequest:
		payload = setChecksum(encodeFields([]uint16{0x0800, 0, 1, 1}), 2, nil)
	default:
		payload = setChecksum(encodeFields([]uint16{0, 0, 1, 1}), 2, nil)
	}
	return append(encodeIPv4Header(packet, len(payload), 0), payload...)
}

func encodeIPv4Header(packet trace.Packet, payloadSize int, flagsAndOffset uint16) []byte {
	return setChecksum(encodeFields([]uint16{0x4500, uint16(20 + payloadSize), 1, flagsAndOffset},
		packet.TTL, packet.Protocol, uint16(0), packet.SourceIP, packet.DestinationIP), 10, nil)
}
