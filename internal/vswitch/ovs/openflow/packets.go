package openflow

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"time"

	"github.com/nalora-cloud/holdfast/internal/flow"
)

const (
	typePacketIn  = 10
	typePacketOut = 13
)

// PacketIn is a packet that a flow has sent to flow.PortAgent.
type PacketIn struct {
	// Cookie and Table are those of the flow.
	Cookie uint64
	Table  flow.Table
	// Matches is Fields as it was received, with the upper halves of wide fields.
	Matches []flow.Match
	// Fields has the input port and the pipeline fields.
	Fields [flow.FieldCount]uint64
	Frame  []byte
}

// DialForPackets is Dial for a connection that receives packets instead of flow updates. onPacket must not block.
func DialForPackets(ctx context.Context, path string, timeout time.Duration, onPacket func(*PacketIn)) (*Connection, error) {
	c := &Connection{timeout: timeout, onPacket: onPacket}
	config, err := c.start(ctx, path, typeGetConfigRequest, nil)
	if err == nil && len(config) < 4 {
		c.Close()
		err = errTruncated
	}
	if err != nil {
		return nil, err
	}
	// A connection to the management socket gets packets only once it has set a miss_send_len.
	request := c.newExchange()
	request.add(typeSetConfig, wire.AppendUint16(config[:2], wholePacket))
	if err := c.runWithBarrier(request); err != nil {
		c.Close()
		return nil, fmt.Errorf("request packets from %s: %w", path, err)
	}
	return c, nil
}

// readPacketIn reads the rest of a struct ofp_packet_in whose header states statedLength.
//
// Open vSwitch always sends the whole frame, and lets the 16-bit length wrap if that does not fit. The length
// therefore comes from the fields before the frame, which no guest controls. A frame that does not fit is discarded.
func (c *Connection) readPacketIn(reader *bufio.Reader, statedLength int) error {
	const frameLengthOffset, matchOffset, framePadding, ethernetHeaderLength, lengthModulus = 4, 16, 2, 14, 1 << 16
	fixed, err := reader.Peek(matchOffset + 4)
	if err != nil {
		return err
	}
	frameLength, matchLength := int(wire.Uint16(fixed[frameLengthOffset:])), int(wire.Uint16(fixed[matchOffset+2:]))
	if frameLength < ethernetHeaderLength {
		frameLength += lengthModulus // The frame of the longest IPv4 packet wraps total_len too.
	}
	frameOffset := matchOffset + getPaddedLength(matchLength) + framePadding
	length := headerLength + frameOffset + frameLength
	if matchLength < 4 || length%lengthModulus != statedLength {
		return fmt.Errorf("packet-in of %d bytes contradicts its match of %d bytes and its frame of %d bytes", statedLength, matchLength, frameLength)
	}
	if length != statedLength || c.onPacket == nil {
		_, err := reader.Discard(length - headerLength)
		return err
	}
	body := make([]byte, length-headerLength)
	if _, err := io.ReadFull(reader, body); err != nil {
		return err
	}
	matches := flow.DecodeMatches(body[matchOffset+4 : matchOffset+matchLength])
	c.onPacket(&PacketIn{Cookie: wire.Uint64(body[8:]), Table: flow.Table(body[7]), Matches: matches, Fields: flow.NewPacketFields(matches), Frame: body[frameOffset:]})
	return nil
}

// PacketOut executes Actions on Frame, as if it had arrived at InPort.
type PacketOut struct {
	InPort  uint32
	Actions []flow.Action
	Frame   []byte
}

// SendPackets sends packets in one exchange, and in their order.
func (c *Connection) SendPackets(packets ...PacketOut) error {
	request := c.newExchange()
	for _, packet := range packets {
		if err := request.addPacketOut(packet.InPort, packet.Actions, packet.Frame); err != nil {
			return err
		}
	}
	return c.runWithBarrier(request)
}

// SendPacket is SendPackets for one packet.
func (c *Connection) SendPacket(inPort uint32, actions []flow.Action, frame []byte) error {
	return c.SendPackets(PacketOut{inPort, actions, frame})
}

// SendPacketBatch is SendPackets from flow.PortAgent for count packets.
func (c *Connection) SendPacketBatch(count int, getPacket func(index int) (actions []flow.Action, frame []byte)) error {
	packets := make([]PacketOut, count)
	for index := range packets {
		actions, frame := getPacket(index)
		packets[index] = PacketOut{flow.PortAgent, actions, frame}
	}
	return c.SendPackets(packets...)
}

func (e *exchange) addPacketOut(inPort uint32, actions []flow.Action, frame []byte) error {
	const actionsOffset = 16
	body := wire.AppendUint64(wire.AppendUint32(wire.AppendUint32(nil, noBuffer), inPort), 0)
	body = flow.AppendActions(body, actions)
	wire.PutUint16(body[8:], uint16(len(body)-actionsOffset))
	if headerLength+len(body)+len(frame) > wholePacket {
		return fmt.Errorf("a frame of %d bytes exceeds an OpenFlow message", len(frame))
	}
	e.add(typePacketOut, append(body, frame...))
	return nil
}
