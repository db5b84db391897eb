package openflow

import (
	"context"
	"fmt"
	"time"

	"github.com/nalora-cloud/holdfast/internal/flow"
)

const (
	typePacketIn  = 10
	typePacketOut = 13
)

// PacketIn is a packet that a flow has sent to flow.PortAgent.
type PacketIn struct {
	// Cookie is that of the flow.
	Cookie uint64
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

// decodePacketIn parses struct ofp_packet_in, and returns nil if it is truncated.
func decodePacketIn(body []byte) *PacketIn {
	const matchOffset, framePadding = 16, 2
	if len(body) < matchOffset+4 {
		return nil
	}
	matchLength := int(wire.Uint16(body[matchOffset+2:]))
	frameOffset := matchOffset + getPaddedLength(matchLength) + framePadding
	if matchLength < 4 || frameOffset > len(body) {
		return nil
	}
	packet := &PacketIn{Cookie: wire.Uint64(body[8:]), Frame: body[frameOffset:]}
	for encoded := range splitFields(body[matchOffset+4 : matchOffset+matchLength]) {
		// An unknown field decodes as FieldConjunctionID, which no packet has.
		if match := decodeField(encoded); match.Field != flow.FieldConjunctionID {
			packet.Fields[match.Field] = match.Value
		}
	}
	return packet
}

// SendPacket executes actions on frame, as if it had arrived at inPort.
func (c *Connection) SendPacket(inPort uint32, actions []flow.Action, frame []byte) error {
	const actionsOffset = 16
	body := wire.AppendUint64(wire.AppendUint32(wire.AppendUint32(nil, noBuffer), inPort), 0)
	for _, action := range actions {
		body = appendPaddedAction(body, action)
	}
	wire.PutUint16(body[8:], uint16(len(body)-actionsOffset))
	if headerLength+len(body)+len(frame) > wholePacket {
		return fmt.Errorf("a frame of %d bytes exceeds an OpenFlow message", len(frame))
	}
	request := c.newExchange()
	request.add(typePacketOut, append(body, frame...))
	return c.runWithBarrier(request)
}
