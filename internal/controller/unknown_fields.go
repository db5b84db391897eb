package controller

import (
	"fmt"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// checkUnknownFields rejects a binary request with a field of a later release.
// In the log, that field would be ignored by some replicas and obeyed by others.
func checkUnknownFields(message protoreflect.Message) error {
	if path, number := findUnknownField(message); number != 0 {
		return newError(connect.CodeInvalidArgument, "request%s has the unknown field number %d", path, number)
	}
	return nil
}

// findUnknownField returns the number of an unknown field, or 0, and the path of its message.
func findUnknownField(message protoreflect.Message) (path string, number protowire.Number) {
	if unknown := message.GetUnknown(); len(unknown) > 0 {
		number, _, _ = protowire.ConsumeTag(unknown)
		return "", max(number, protowire.MinValidNumber)
	}
	fields := message.Descriptor().Fields()
	for position := range fields.Len() {
		field := fields.Get(position)
		switch {
		case field.Kind() != protoreflect.MessageKind || !message.Has(field):
		case field.IsList():
			list := message.Get(field).List()
			for index := range list.Len() {
				if path, number = findUnknownField(list.Get(index).Message()); number != 0 {
					return fmt.Sprintf(".%s[%d]%s", field.Name(), index, path), number
				}
			}
		default:
			if path, number = findUnknownField(message.Get(field).Message()); number != 0 {
				return fmt.Sprintf(".%s%s", field.Name(), path), number
			}
		}
	}
	return "", 0
}
