package intentfile

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"go.yaml.in/yaml/v3"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/types/known/timestamppb"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/presence"
)

const (
	nullTag  = "!!null"
	mergeTag = "!!merge"
	// YAML aliases can expand exponentially or refer to themselves, so the decoded
	// size of a file is limited to baseSizeBudget plus maximumExpansion times its size.
	baseSizeBudget    = 4 << 20
	maximumExpansion  = 128
	maximumMergeDepth = 16
	// The estimated decoded sizes, besides the text of strings.
	messageSize = 64
	fieldSize   = 16
	// maximumScalarLength is above the length of every valid value.
	maximumScalarLength = 4096
)

// nodeDecoder converts nodes to API messages by their protobuf descriptors. It
// reads each scalar's text by the type of its field, never by YAML's implicit
// types, so an ID such as 007, 1e3 or no keeps its spelling.
type nodeDecoder struct {
	file       string
	lineOffset int
	sizeBudget int
	// isExport is set within a resource that has a version, as the output of `holdfast get` does.
	isExport bool
	content  Content
}

func newNodeDecoder(file string, lineOffset, byteCount int) *nodeDecoder {
	return &nodeDecoder{file: file, lineOffset: lineOffset, sizeBudget: baseSizeBudget + maximumExpansion*byteCount}
}

// spendBudget accounts for byteCount decoded bytes of node.
func (d *nodeDecoder) spendBudget(node *yaml.Node, byteCount int) *schemaError {
	d.sizeBudget -= byteCount
	if d.sizeBudget < 0 {
		return d.newError(node, "aliases expand to more than %d times the size of the file", maximumExpansion)
	}
	return nil
}

// schemaError names the file, line, resource and field of an invalid node.
type schemaError struct {
	location Location
	resource string
	field    string
	message  string
}

func (e *schemaError) Error() string {
	parts := []string{e.location.String(), e.resource, "", e.message}
	if e.field != "" {
		parts[2] = "field " + strings.TrimPrefix(e.field, ".")
	}
	return strings.Join(slices.DeleteFunc(parts, func(part string) bool { return part == "" }), ": ")
}

// prependField extends the field path, which starts at the resource if there is one.
func (e *schemaError) prependField(segment string) *schemaError {
	if e.resource == "" {
		e.field = segment + e.field
	}
	return e
}

func (d *nodeDecoder) getLocation(node *yaml.Node) Location {
	return Location{d.file, d.lineOffset + node.Line}
}

func (d *nodeDecoder) newError(node *yaml.Node, format string, arguments ...any) *schemaError {
	return &schemaError{location: d.getLocation(node), message: fmt.Sprintf(format, arguments...)}
}

func (d *nodeDecoder) newTypeError(node *yaml.Node, expected string) *schemaError {
	found := fmt.Sprintf("%.80q", node.Value)
	switch {
	case node.Kind == yaml.MappingNode:
		found = "a mapping"
	case node.Kind == yaml.SequenceNode:
		found = "a list"
	case node.Tag == nullTag:
		found = "null"
	}
	return d.newError(node, "expected %s, found %s", expected, found)
}

func resolveAlias(node *yaml.Node) *yaml.Node {
	if node.Kind == yaml.AliasNode {
		return node.Alias
	}
	return node
}

// decodeDocument accepts an item, a list of items or an empty document.
func (d *nodeDecoder) decodeDocument(node *yaml.Node) error {
	if node.Tag == nullTag {
		return nil
	}
	if node.Kind != yaml.SequenceNode {
		return d.decodeItem(node)
	}
	for _, element := range node.Content {
		if err := d.decodeItem(resolveAlias(element)); err != nil {
			return err
		}
	}
	return nil
}

// decodeItem accepts a resource, an operation or an API request.
func (d *nodeDecoder) decodeItem(node *yaml.Node) error {
	if node.Kind != yaml.MappingNode {
		return d.newTypeError(node, "a resource, an operation or a request")
	}
	var operations []*holdfastv1.Operation
	var err *schemaError
	operationNodes := []*yaml.Node{node}
	if list := findValue(node, "operations"); list != nil {
		request := new(holdfastv1.ApplyRequest)
		err = d.decodeMessage(node, request.ProtoReflect())
		operations, operationNodes, request.Operations = request.Operations, list.Content, nil
		if request.SizeVT() > 0 {
			d.content.Requests = append(d.content.Requests, request)
		}
	} else if findValue(node, "put") != nil || findValue(node, "delete") != nil {
		operations = []*holdfastv1.Operation{{}}
		err = d.decodeMessage(node, operations[0].ProtoReflect())
	} else {
		resource := new(holdfastv1.Resource)
		operations = []*holdfastv1.Operation{{Action: &holdfastv1.Operation_Put{Put: resource}}}
		err = d.decodeMessage(node, resource.ProtoReflect())
	}
	if err != nil {
		return err
	}
	for index, operation := range operations {
		if operation.GetDelete() == nil && operation.GetPut().GetKind() == nil {
			return d.newError(operationNodes[index], "no resource: expected one of %s, or delete", strings.Join(Kinds, ", "))
		}
		d.content.Items = append(d.content.Items, Item{Operation: operation, Location: d.getLocation(operationNodes[index])})
	}
	return nil
}

// findValue returns the value of key in a mapping node, or nil.
func findValue(mapping *yaml.Node, key string) *yaml.Node {
	for index := 0; index < len(mapping.Content) && mapping.Kind == yaml.MappingNode; index += 2 {
		if mapping.Content[index].Value == key {
			return resolveAlias(mapping.Content[index+1])
		}
	}
	return nil
}

// decodeMessage sets the fields of message, and rejects blank ones that would widen it.
func (d *nodeDecoder) decodeMessage(node *yaml.Node, message protoreflect.Message) *schemaError {
	if _, isResource := message.Interface().(*holdfastv1.Resource); isResource {
		version := findValue(node, "version")
		d.isExport = version != nil && version.Value != "0"
	}
	var written presence.Fields
	if err := d.decodeMapping(node, message, &written, 0); err != nil {
		return err
	}
	if err := presence.CheckMessage(message, &written, d.isExport); err != nil {
		return d.newError(cmp.Or(findValue(node, err.Field), node), "%s", err.Reason).prependField("." + err.Field)
	}
	return nil
}

// beginMapping checks node and decodes the mappings that it merges ("<<"). They are
// decoded first and in reverse, because earlier ones and explicit keys take precedence.
func (d *nodeDecoder) beginMapping(node *yaml.Node, mergeDepth int, decodeMerged func(*yaml.Node) *schemaError) *schemaError {
	if node.Kind != yaml.MappingNode {
		return d.newTypeError(node, "a mapping")
	}
	if mergeDepth > maximumMergeDepth {
		return d.newError(node, "aliases expand to more than %d levels of merged mappings", maximumMergeDepth)
	}
	if err := d.spendBudget(node, messageSize+fieldSize*len(node.Content)/2); err != nil {
		return err
	}
	for index := 0; index < len(node.Content); index += 2 {
		if node.Content[index].Tag != mergeTag {
			continue
		}
		sources := []*yaml.Node{resolveAlias(node.Content[index+1])}
		if sources[0].Kind == yaml.SequenceNode {
			sources = sources[0].Content
		}
		for _, source := range slices.Backward(sources) {
			if err := decodeMerged(resolveAlias(source)); err != nil {
				return err
			}
		}
	}
	return nil
}

// decodeMapping records in written how each field is written.
func (d *nodeDecoder) decodeMapping(node *yaml.Node, message protoreflect.Message, written *presence.Fields, mergeDepth int) *schemaError {
	decodeMerged := func(source *yaml.Node) *schemaError { return d.decodeMapping(source, message, written, mergeDepth+1) }
	if err := d.beginMapping(node, mergeDepth, decodeMerged); err != nil {
		return err
	}
	var seenFields uint64 // by field index
	for index := 0; index < len(node.Content); index += 2 {
		key, value := resolveAlias(node.Content[index]), resolveAlias(node.Content[index+1])
		if key.Tag == mergeTag {
			continue
		}
		field, err := presence.FindField(message.Descriptor().Fields(), key.Value)
		if err != nil {
			return d.newError(key, "%s", err)
		}
		if seenFields&(1<<field.Index()) != 0 {
			return d.newError(key, "field %q appears twice; separate resources with \"---\" or make them a list", key.Value)
		}
		seenFields |= 1 << field.Index()
		written[field.Index()] = getPresence(value)
		if oneof := field.ContainingOneof(); oneof != nil {
			if other := message.WhichOneof(oneof); other != nil && other != field {
				return d.newError(key, "%q and %q are in one mapping; separate them with \"---\" or make them a list", other.Name(), key.Value)
			}
		}
		if err := d.decodeField(value, message, field); err != nil {
			if field.ContainingOneof() != resourceKinds {
				return err.prependField("." + key.Value)
			}
			err.resource = string(field.Name())
			if findValue(value, "id") != nil {
				err.resource = Name{err.resource, fmt.Sprintf("%.255s", findValue(value, "id").Value)}.String()
			}
			return err
		}
	}
	return nil
}

func getPresence(node *yaml.Node) presence.State {
	switch {
	case node.Tag == nullTag:
		return presence.Null
	case node.Kind == yaml.ScalarNode && node.Value == "":
		return presence.Empty
	}
	return presence.Set
}

func (d *nodeDecoder) decodeField(node *yaml.Node, message protoreflect.Message, field protoreflect.FieldDescriptor) *schemaError {
	if node.Tag == nullTag {
		message.Clear(field)
		return nil
	}
	value := message.NewField(field)
	var err *schemaError
	switch {
	case field.IsList():
		err = d.decodeList(node, field, value.List())
	case field.IsMap():
		err = d.decodeMap(node, field, value.Map(), 0)
	default:
		value, err = d.decodeValue(node, field, value)
	}
	if err == nil {
		message.Set(field, value)
	}
	return err
}

func (d *nodeDecoder) decodeList(node *yaml.Node, field protoreflect.FieldDescriptor, list protoreflect.List) *schemaError {
	if node.Kind != yaml.SequenceNode {
		return d.newTypeError(node, "a list")
	}
	if err := d.spendBudget(node, fieldSize*len(node.Content)); err != nil {
		return err
	}
	for index, element := range node.Content {
		value, err := d.decodeValue(resolveAlias(element), field, list.NewElement())
		if err != nil {
			return err.prependField(fmt.Sprintf("[%d]", index))
		}
		list.Append(value)
	}
	return nil
}

// decodeMap decodes a map from strings to strings.
func (d *nodeDecoder) decodeMap(node *yaml.Node, field protoreflect.FieldDescriptor, entries protoreflect.Map, mergeDepth int) *schemaError {
	decodeMerged := func(source *yaml.Node) *schemaError { return d.decodeMap(source, field, entries, mergeDepth+1) }
	if err := d.beginMapping(node, mergeDepth, decodeMerged); err != nil {
		return err
	}
	seenKeys := map[string]bool{}
	for index := 0; index < len(node.Content); index += 2 {
		keyNode := resolveAlias(node.Content[index])
		if keyNode.Tag == mergeTag {
			continue
		}
		key, err := d.decodeValue(keyNode, field.MapKey(), protoreflect.Value{})
		if err != nil {
			return err
		}
		if seenKeys[key.String()] {
			return d.newError(keyNode, "key %.80q appears twice", key.String())
		}
		seenKeys[key.String()] = true
		value, err := d.decodeValue(resolveAlias(node.Content[index+1]), field.MapValue(), protoreflect.Value{})
		if err != nil {
			return err.prependField(fmt.Sprintf("[%.80q]", key.String()))
		}
		entries.Set(key.MapKey(), value)
	}
	return nil
}

// decodeValue converts a singular value. For a message field it fills in empty.
func (d *nodeDecoder) decodeValue(node *yaml.Node, field protoreflect.FieldDescriptor, empty protoreflect.Value) (protoreflect.Value, *schemaError) {
	if len(node.Value) > maximumScalarLength {
		return empty, d.newError(node, "the value has %d bytes, expected at most %d", len(node.Value), maximumScalarLength)
	}
	if err := d.spendBudget(node, len(node.Value)); err != nil {
		return empty, err
	}
	isScalar := node.Kind == yaml.ScalarNode && node.Tag != nullTag
	var expected string
	switch field.Kind() {
	case protoreflect.StringKind:
		expected = "a string"
		if isScalar && utf8.ValidString(node.Value) {
			return protoreflect.ValueOfString(node.Value), nil
		}
	case protoreflect.Uint32Kind:
		if number, err := parseInteger(node.Value, 32); err == nil {
			return protoreflect.ValueOfUint32(uint32(number)), nil
		}
		expected = "a decimal integer from 0 to 4294967295"
	case protoreflect.Uint64Kind:
		if number, err := parseInteger(node.Value, 64); err == nil {
			return protoreflect.ValueOfUint64(number), nil
		}
		expected = "a non-negative decimal integer"
	case protoreflect.BoolKind:
		if flag, err := strconv.ParseBool(node.Value); err == nil {
			return protoreflect.ValueOfBool(flag), nil
		}
		expected = "true or false"
	default:
		if _, isTimestamp := empty.Message().Interface().(*timestamppb.Timestamp); !isTimestamp {
			return empty, d.decodeMessage(node, empty.Message())
		}
		if instant, err := time.Parse(time.RFC3339, node.Value); err == nil {
			return protoreflect.ValueOfMessage(timestamppb.New(instant).ProtoReflect()), nil
		}
		expected = "an RFC 3339 time"
	}
	return empty, d.newTypeError(node, expected)
}

// parseInteger also accepts "443.0", as the API's JSON does.
func parseInteger(text string, bitSize int) (uint64, error) {
	return strconv.ParseUint(strings.TrimSuffix(text, ".0"), 10, bitSize)
}
