package statemachine

import (
	"fmt"
	"sync"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/reflect/protoreflect"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/intent"
)

// messageLayout holds the fields of a message type, indexed by number. Scanning
// an encoding with it is many times faster than reflection on the message.
type messageLayout struct{ fields []fieldLayout }

type fieldLayout struct {
	// descriptor is nil for an unknown number. nested is nil unless the field is a message.
	descriptor protoreflect.FieldDescriptor
	nested     *messageLayout
}

var (
	getCommandLayout = sync.OnceValue(func() *messageLayout { return newMessageLayout(&intent.Command{}) })
	getRequestLayout = sync.OnceValue(func() *messageLayout { return newMessageLayout(&holdfastv1.ApplyRequest{}) })
)

func newMessageLayout(message protoreflect.ProtoMessage) *messageLayout {
	return buildMessageLayout(message.ProtoReflect().Descriptor(), map[protoreflect.FullName]*messageLayout{})
}

func buildMessageLayout(descriptor protoreflect.MessageDescriptor, built map[protoreflect.FullName]*messageLayout) *messageLayout {
	if layout := built[descriptor.FullName()]; layout != nil {
		return layout
	}
	layout := &messageLayout{}
	built[descriptor.FullName()] = layout
	for index := range descriptor.Fields().Len() {
		field := fieldLayout{descriptor: descriptor.Fields().Get(index)}
		if message := field.descriptor.Message(); message != nil {
			field.nested = buildMessageLayout(message, built)
		}
		number := int(field.descriptor.Number())
		layout.fields = append(layout.fields, make([]fieldLayout, max(0, number+1-len(layout.fields)))...)
		layout.fields[number] = field
	}
	return layout
}

// CheckUnknownFields rejects an encoded ApplyRequest with a field of a later
// release. In the log, that field would stop every replica.
func CheckUnknownFields(encoded []byte) error {
	if path, number := getRequestLayout().findUnknownField(encoded); number != 0 {
		return connect.NewError(connect.CodeInvalidArgument, fmt.Errorf("request%s has the unknown field number %d", path, number))
	}
	return nil
}

// decodeCommand fails on a field or kind that this release does not know, at
// any depth. The first release already kept such fields out of the log.
func decodeCommand(encoded []byte) (*intent.Command, error) {
	if path, number := getCommandLayout().findUnknownField(encoded); number != 0 {
		return nil, fmt.Errorf("field number %d of command%s is %w", number, path, intent.ErrUnsupported)
	}
	command := new(intent.Command)
	return command, command.UnmarshalVT(encoded)
}

// findUnknownField returns the number of an unknown or malformed field, or 0, and the path
// of its message. encoded comes from MarshalVT, so the elements of a list are adjacent.
func (l *messageLayout) findUnknownField(encoded []byte) (path string, number protowire.Number) {
	var previous protowire.Number
	for index := 0; len(encoded) > 0; index++ {
		number, wireType, value, length := consumeField(encoded)
		if length < 0 || int(number) >= len(l.fields) || l.fields[number].descriptor == nil {
			return "", max(number, protowire.MinValidNumber)
		}
		encoded = encoded[length:]
		if number != previous {
			previous, index = number, 0
		}
		field := &l.fields[number]
		if field.nested == nil || wireType != protowire.BytesType {
			continue
		}
		path, number = field.nested.findUnknownField(value)
		if number != 0 {
			if field.descriptor.IsList() {
				path = fmt.Sprintf("[%d]%s", index, path)
			}
			return fmt.Sprintf(".%s%s", field.descriptor.Name(), path), number
		}
	}
	return "", 0
}

// consumeField is protowire.ConsumeField that also returns the content of a length-delimited field.
func consumeField(encoded []byte) (number protowire.Number, wireType protowire.Type, value []byte, length int) {
	// Most fields are short strings or messages, with a tag and a length of one byte each.
	if len(encoded) >= 2 && encoded[0]&0x87 == byte(protowire.BytesType) && encoded[1] < 0x80 && int(encoded[1]) <= len(encoded)-2 {
		length = 2 + int(encoded[1])
		return protowire.Number(encoded[0] >> 3), protowire.BytesType, encoded[2:length], length
	}
	number, wireType, length = protowire.ConsumeField(encoded)
	if length >= 0 && wireType == protowire.BytesType {
		_, _, tagLength := protowire.ConsumeTag(encoded)
		value, _ = protowire.ConsumeBytes(encoded[tagLength:])
	}
	return number, wireType, value, length
}
