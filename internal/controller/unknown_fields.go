package controller

import (
	"fmt"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// hasUnknownFields ignores the nested messages of message.
func hasUnknownFields(message protoreflect.ProtoMessage) bool {
	return len(message.ProtoReflect().GetUnknown()) > 0
}

// checkUnknownFields rejects a binary request with a field of a later release.
// In the log, that field would be ignored by some replicas and obeyed by others.
// It scans the encoding, which takes a tenth of the time of reflection on the message.
func checkUnknownFields(encoded []byte, descriptor protoreflect.MessageDescriptor) error {
	if path, number := findUnknownField(encoded, descriptor); number != 0 {
		return newError(connect.CodeInvalidArgument, "request%s has the unknown field number %d", path, number)
	}
	return nil
}

// findUnknownField returns the number of an unknown field, or 0, and the path of its
// message. encoded comes from MarshalVT, so the elements of a list are adjacent.
func findUnknownField(encoded []byte, descriptor protoreflect.MessageDescriptor) (path string, number protowire.Number) {
	fields := descriptor.Fields()
	var field protoreflect.FieldDescriptor
	for index := 0; len(encoded) > 0; index++ {
		number, wireType, tagLength := protowire.ConsumeTag(encoded)
		if field == nil || field.Number() != number {
			field, index = fields.ByNumber(number), 0
		}
		if field == nil {
			return "", max(number, protowire.MinValidNumber)
		}
		value := encoded[tagLength:]
		valueLength := protowire.ConsumeFieldValue(number, wireType, value)
		if valueLength < 0 {
			return "", number
		}
		encoded = value[valueLength:]
		if field.Kind() != protoreflect.MessageKind {
			continue
		}
		nested, _ := protowire.ConsumeBytes(value)
		if path, number = findUnknownField(nested, field.Message()); number != 0 {
			if field.IsList() {
				path = fmt.Sprintf("[%d]%s", index, path)
			}
			return fmt.Sprintf(".%s%s", field.Name(), path), number
		}
	}
	return "", 0
}
