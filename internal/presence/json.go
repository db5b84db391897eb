package presence

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/go-json-experiment/json/jsontext"
	"google.golang.org/protobuf/reflect/protoreflect"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
)

// CheckJSON rejects unknown fields, and runs CheckMessage on message and on each
// message in it. data is the JSON from which message was decoded.
func CheckJSON(data []byte, message protoreflect.Message) error {
	return checkObject(jsontext.NewDecoder(bytes.NewBuffer(data)), message, false)
}

// allowsZeroValues reports whether an empty string in message stands for an omitted field. It does in a resource
// that was read from the cluster. Otherwise a rule needs a remote, and a port or a floating IP must
// come from an encoder that writes every field, because most of them have no other value there.
func allowsZeroValues(message protoreflect.Message, fields *Fields, isExport bool) bool {
	switch message.Interface().(type) {
	case *holdfastv1.SecurityRule:
		return isExport
	case *holdfastv1.Port, *holdfastv1.FloatingIP:
		return isExport || hasAllFields(message.Descriptor().Fields(), fields)
	}
	return true
}

// release5Fields are unknown to a stub that was generated for release 4.
var release5Fields = []protoreflect.Name{"bandwidth", "disabled", "instance_id"}

func hasAllFields(descriptors protoreflect.FieldDescriptors, fields *Fields) bool {
	for index := range descriptors.Len() {
		if fields[index] == Absent && !slices.Contains(release5Fields, descriptors.Get(index).Name()) {
			return false
		}
	}
	return true
}

// checkObject takes isExport for a message in a resource that has a version.
func checkObject(tokens *jsontext.Decoder, message protoreflect.Message, isExport bool) error {
	if resource, isResource := message.Interface().(*holdfastv1.Resource); isResource {
		isExport = resource.GetVersion() != 0
	}
	if tokens.PeekKind() != '{' {
		return tokens.SkipValue() // A timestamp is a string.
	}
	if _, err := tokens.ReadToken(); err != nil {
		return err
	}
	var fields Fields
	descriptors := message.Descriptor().Fields()
	for {
		name, err := tokens.ReadToken()
		if err != nil {
			return err
		}
		if name.Kind() == '}' {
			break
		}
		field, err := FindField(descriptors, name.String())
		if err != nil {
			return err
		}
		fields[field.Index()], err = checkValue(tokens, message, field, isExport)
		if err != nil {
			return err
		}
	}
	if err := CheckMessage(message, &fields, allowsZeroValues(message, &fields, isExport)); err != nil {
		return err
	}
	return nil
}

func checkValue(tokens *jsontext.Decoder, message protoreflect.Message, field protoreflect.FieldDescriptor, isExport bool) (State, error) {
	switch kind := tokens.PeekKind(); {
	case kind == 'n' && field.Message() != nil && field.Cardinality() != protoreflect.Repeated:
		// An encoder that writes every field has no other value for an absent message.
		return Absent, tokens.SkipValue()
	case kind == 'n':
		return Null, tokens.SkipValue()
	case field.Message() == nil || field.IsMap():
		value, err := tokens.ReadValue()
		if string(value) == `""` {
			return Empty, err
		}
		return Set, err
	case !field.IsList():
		if err := checkObject(tokens, message.Get(field).Message(), isExport); err != nil {
			return Set, fmt.Errorf("%s: %w", field.Name(), err)
		}
		return Set, nil
	}
	if _, err := tokens.ReadToken(); err != nil {
		return Set, err
	}
	list := message.Get(field).List()
	for index := range list.Len() {
		if err := checkObject(tokens, list.Get(index).Message(), isExport); err != nil {
			return Set, fmt.Errorf("%s[%d]: %w", field.Name(), index, err)
		}
	}
	_, err := tokens.ReadToken()
	return Set, err
}

// CompletePortRanges adds "port_min":0 to each rule in data that has only a
// port_max, so that CheckJSON accepts a rule as it was returned. data is
// protojson output, in which port_min precedes port_max.
func CompletePortRanges(data []byte) ([]byte, error) {
	const portMin, portMax = `"port_min"`, `"port_max"`
	if !bytes.Contains(data, []byte(portMax)) {
		return data, nil
	}
	var completed []byte
	copiedCount, previousName := 0, ""
	for tokens := jsontext.NewDecoder(bytes.NewBuffer(data)); ; {
		token, err := tokens.ReadToken()
		if errors.Is(err, io.EOF) {
			return append(completed, data[copiedCount:]...), nil
		} else if err != nil {
			return nil, err
		}
		if kind, length := tokens.StackIndex(tokens.StackDepth()); kind != '{' || length%2 == 0 {
			continue
		}
		name := token.String()
		if name == "port_max" && previousName != "port_min" && tokens.StackPointer().Parent().LastToken() == "security_rule" {
			start := int(tokens.InputOffset()) - len(portMax)
			completed, copiedCount = append(append(completed, data[copiedCount:start]...), portMin+":0,"...), start
		}
		previousName = name
	}
}
