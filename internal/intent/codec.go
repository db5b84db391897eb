package intent

import (
	"encoding/binary"

	"github.com/nalora-cloud/holdfast/internal/entry"
)

// This file defines the stored form of resources, which is part of the
// checkpoint format. A later feature version may append fields, such as lists
// of IPv6 addresses, to any of them.

const (
	ipLength  = 4
	macLength = 6
	// labelsPrefix starts the stored form of a resource with labels. Any other starts with its version, which is never 0.
	labelsPrefix = 0
)

// encoder appends values to a buffer. Fixed-width values are big-endian, so
// that keys sort numerically.
type encoder struct{ buffer []byte }

func (e *encoder) reset() *encoder {
	e.buffer = e.buffer[:0]
	return e
}

func (e *encoder) writeVarint(value uint64) { e.buffer = binary.AppendUvarint(e.buffer, value) }
func (e *encoder) writeNumber(value uint32) { e.writeVarint(uint64(value)) }
func (e *encoder) writeCount(count int)     { e.writeVarint(uint64(count)) }
func (e *encoder) writeFixed(value uint32)  { e.buffer = binary.BigEndian.AppendUint32(e.buffer, value) }
func (e *encoder) writeIP(ip entry.IP)      { e.writeFixed(uint32(ip)) }

func (e *encoder) writeFixed64(value uint64) {
	e.buffer = binary.BigEndian.AppendUint64(e.buffer, value)
}

// writeTail appends text without a length. Nothing can be read after it.
func (e *encoder) writeTail(text string) { e.buffer = append(e.buffer, text...) }

func (e *encoder) writeString(text string) {
	e.writeCount(len(text))
	e.writeTail(text)
}

func (e *encoder) writeBytes(data []byte) {
	e.writeCount(len(data))
	e.buffer = append(e.buffer, data...)
}

func (e *encoder) writeBool(value bool) {
	if value {
		e.writeVarint(1)
	} else {
		e.writeVarint(0)
	}
}

func (e *encoder) writeMAC(mac entry.MAC) {
	e.buffer = binary.BigEndian.AppendUint16(e.buffer, uint16(mac>>32))
	e.writeFixed(uint32(mac))
}

func (e *encoder) writePrefix(prefix entry.Prefix) {
	e.writeIP(prefix.IP)
	e.writeVarint(uint64(prefix.Length))
}

// decoder reads what an encoder wrote. After malformed input it returns zeros.
type decoder struct {
	remaining []byte
	malformed bool
}

func (d *decoder) setMalformed() { d.remaining, d.malformed = nil, true }

func (d *decoder) readVarint() uint64 {
	value, length := binary.Uvarint(d.remaining)
	if length <= 0 {
		d.setMalformed()
		return 0
	}
	d.remaining = d.remaining[length:]
	return value
}

func (d *decoder) readBounded(limit int) int {
	value := d.readVarint()
	if value > uint64(limit) {
		d.setMalformed()
		return 0
	}
	return int(value)
}

// readCount reads the length of a list whose elements take at least one byte each.
func (d *decoder) readCount() int { return d.readBounded(max(len(d.remaining)-1, 0)) }

// readFixedWidth reads an integer of at most 8 bytes.
func (d *decoder) readFixedWidth(length int) (value uint64) {
	if len(d.remaining) >= 8 {
		value, d.remaining = binary.BigEndian.Uint64(d.remaining)>>(64-8*length), d.remaining[length:]
		return value
	}
	for _, octet := range d.readExactly(length) {
		value = value<<8 | uint64(octet)
	}
	return value
}

func (d *decoder) readExactly(length int) (data []byte) {
	if len(d.remaining) < length {
		d.setMalformed()
		return nil
	}
	data, d.remaining = d.remaining[:length], d.remaining[length:]
	return data
}

func (d *decoder) readBytes() []byte  { return d.readExactly(d.readCount()) }
func (d *decoder) readNumber() uint32 { return uint32(d.readVarint()) }
func (d *decoder) readFixed() uint32  { return uint32(d.readFixedWidth(4)) }
func (d *decoder) readBool() bool     { return d.readBounded(1) == 1 }
func (d *decoder) readIP() entry.IP   { return entry.IP(d.readFixedWidth(ipLength)) }
func (d *decoder) readMAC() entry.MAC { return entry.MAC(d.readFixedWidth(macLength)) }

func (e *encoder) writeResource(resource Resource) {
	metadata := resource.GetMetadata()
	if metadata.Labels != "" {
		e.writeVarint(labelsPrefix)
		e.writeString(string(metadata.Labels))
	}
	e.writeVarint(metadata.Version)
	e.writeNumber(metadata.Number)
	e.writeNumber(metadata.Tenant)
	resource.visitFields(fieldVisitor{encoder: e})
}

func decodeResource(kind Kind, id string, stored []byte) Resource {
	resource := newResource(kind)
	decodeInto(resource, id, stored)
	return resource
}

// decodeInto overwrites resource, and may reuse the memory of its lists.
func decodeInto(resource Resource, id string, stored []byte) {
	new(decoder).readResource(resource, id, stored)
}

// readResource is decodeInto without the allocation of a decoder.
func (d *decoder) readResource(resource Resource, id string, stored []byte) {
	*d = decoder{remaining: stored}
	*resource.GetMetadata() = d.readMetadata(id)
	resource.visitFields(fieldVisitor{decoder: d})
}

func (d *decoder) readMetadata(id string) Metadata {
	var labels Labels
	version := d.readVarint()
	if version == labelsPrefix {
		labels, version = Labels(d.readBytes()), d.readVarint()
	}
	return Metadata{id, version, d.readNumber(), d.readNumber(), labels}
}
