package intent

import (
	"github.com/nalora-cloud/holdfast/internal/entry"
)

// fieldVisitor encodes or decodes the fields that it is given, so one function defines both directions
// of a stored form. Exactly one of its pointers is set. Encoding never writes to a field, which may be shared.
type fieldVisitor struct {
	encoder *encoder
	decoder *decoder
}

func (v fieldVisitor) isDecoding() bool { return v.decoder != nil }

func visitVarint[T ~uint8 | ~uint16 | ~uint32 | ~uint64](v fieldVisitor, value *T) {
	if v.isDecoding() {
		*value = T(v.decoder.readVarint())
	} else {
		v.encoder.writeVarint(uint64(*value))
	}
}

// visitBounded is visitVarint for a value that indexes a table or shifts a mask. A stored value above limit is malformed.
func visitBounded[T ~uint8](v fieldVisitor, value *T, limit T) {
	if v.isDecoding() {
		*value = T(v.decoder.readBounded(int(limit)))
	} else {
		v.encoder.writeVarint(uint64(*value))
	}
}

// visitLength returns the length of list, whose elements the caller visits next.
func visitLength[T any](v fieldVisitor, list *[]T) int {
	if v.isDecoding() {
		*list = resize(*list, v.decoder.readCount())
	} else {
		v.encoder.writeCount(len(*list))
	}
	return len(*list)
}

func (v fieldVisitor) visitBool(value *bool) {
	if v.isDecoding() {
		*value = v.decoder.readBool()
	} else {
		v.encoder.writeBool(*value)
	}
}

func (v fieldVisitor) visitString(value *string) {
	if v.isDecoding() {
		*value = string(v.decoder.readBytes())
	} else {
		v.encoder.writeString(*value)
	}
}

func (v fieldVisitor) visitIP(value *entry.IP) {
	if v.isDecoding() {
		*value = v.decoder.readIP()
	} else {
		v.encoder.writeIP(*value)
	}
}

func (v fieldVisitor) visitMAC(value *entry.MAC) {
	if v.isDecoding() {
		*value = v.decoder.readMAC()
	} else {
		v.encoder.writeMAC(*value)
	}
}

func (v fieldVisitor) visitPrefix(prefix *entry.Prefix) {
	v.visitIP(&prefix.IP)
	visitBounded(v, &prefix.Length, 32)
}

func (v fieldVisitor) visitGroup(group *GroupReference) {
	visitVarint(v, &group.Number)
	visitVarint(v, &group.Index)
	if group.IsShared() {
		visitVarint(v, &group.SharingTenant)
	} else if v.isDecoding() {
		group.SharingTenant = 0
	}
}

// hasExtension reports whether the stored form continues with extension, which the caller then visits last.
// An extension without isUsed takes no bytes, so the resource keeps the form of earlier feature versions.
func hasExtension[T any](v fieldVisitor, extension *T, isUsed bool) bool {
	if v.isDecoding() {
		*extension = *new(T)
		return len(v.decoder.remaining) > 0
	}
	return isUsed
}

// visitTag visits the last field of feature version 2, which may be absent unless others follow it.
func (v fieldVisitor) visitTag(tag *entry.NetworkTag, hasMore bool) {
	switch {
	case v.isDecoding():
		*tag = 0
		if len(v.decoder.remaining) > 0 {
			*tag = entry.NetworkTag(v.decoder.readFixed())
		}
	case *tag != 0 || hasMore:
		v.encoder.writeFixed(uint32(*tag))
	}
}

// visitPresence reports whether value is not nil, in which case the caller visits its fields next.
func visitPresence[T any](v fieldVisitor, value **T) bool {
	isPresent := *value != nil
	v.visitBool(&isPresent)
	if v.isDecoding() && isPresent {
		*value = new(T)
	}
	return isPresent
}
