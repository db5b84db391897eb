package intentfile

import (
	"slices"
	"strconv"
	"strings"

	"google.golang.org/protobuf/reflect/protoreflect"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
)

// AppendYAML appends resource as one YAML document that Decode reads back. The
// YAML library's encoder is too slow for a whole export; see journal/intent-files.md.
func AppendYAML(buffer []byte, resource *holdfastv1.Resource) []byte {
	return appendFields(append(buffer, "---\n"...), resource.ProtoReflect(), "", "")
}

// appendFields appends a block mapping. firstIndent precedes its first key and indent the others.
func appendFields(buffer []byte, message protoreflect.Message, firstIndent, indent string) []byte {
	start := len(buffer)
	fields := message.Descriptor().Fields()
	for index := range fields.Len() {
		field := fields.Get(index)
		if !message.Has(field) && !isRequiredZero(message, field) {
			continue
		}
		buffer = append(append(append(buffer, firstIndent...), field.Name()...), ':')
		firstIndent = indent
		switch value := message.Get(field); {
		case field.IsMap():
			buffer = appendMap(buffer, value.Map())
		case field.IsList() && field.Message() != nil:
			buffer = append(buffer, '\n')
			for element := range value.List().Len() {
				buffer = appendFields(buffer, value.List().Get(element).Message(), indent+"  - ", indent+"    ")
			}
		case field.IsList():
			separator := " ["
			for element := range value.List().Len() {
				buffer = appendString(append(buffer, separator...), value.List().Get(element).String())
				separator = ", "
			}
			buffer = append(buffer, "]\n"...)
		case field.Message() != nil:
			buffer = appendFields(append(buffer, '\n'), value.Message(), indent+"  ", indent+"  ")
		case field.Kind() == protoreflect.StringKind:
			buffer = append(appendString(append(buffer, ' '), value.String()), '\n')
		case field.Kind() == protoreflect.BoolKind:
			buffer = append(strconv.AppendBool(append(buffer, ' '), value.Bool()), '\n')
		default:
			buffer = append(strconv.AppendUint(append(buffer, ' '), value.Uint(), 10), '\n')
		}
	}
	if len(buffer) == start {
		buffer = append(append(buffer, firstIndent...), "{}\n"...)
	}
	return buffer
}

// appendMap appends a nonempty map from strings to strings, sorted by key.
func appendMap(buffer []byte, entries protoreflect.Map) []byte {
	var keys []string
	for key := range entries.Range {
		keys = append(keys, key.String())
	}
	slices.Sort(keys)
	separator := " {"
	for _, key := range keys {
		buffer = append(appendString(append(buffer, separator...), key), ": "...)
		buffer, separator = appendString(buffer, entries.Get(protoreflect.ValueOfString(key).MapKey()).String()), ", "
	}
	return append(buffer, "}\n"...)
}

// isRequiredZero reports whether field is the start of a port range, which Decode requires even if it is 0.
func isRequiredZero(message protoreflect.Message, field protoreflect.FieldDescriptor) bool {
	rule, isRule := message.Interface().(*holdfastv1.SecurityRule)
	return isRule && rule.PortMax != 0 && field.Name() == "port_min"
}

var reservedWords = []string{"null", "true", "false", "yes", "no", "on", "off", "y", "n"}

// appendString quotes text unless every YAML version reads it as that string.
// Go's escape sequences for valid UTF-8 are a subset of YAML's.
func appendString(buffer []byte, text string) []byte {
	isLetter := func(character rune) bool { return 'a' <= character|0x20 && character|0x20 <= 'z' }
	isSpecial := func(character rune) bool {
		return !isLetter(character) && !strings.ContainsRune("0123456789-_./", character)
	}
	if text != "" && !strings.ContainsFunc(text, isSpecial) {
		isWord := isLetter(rune(text[0])) && !slices.Contains(reservedWords, strings.ToLower(text))
		isAddress := '0' <= text[0] && text[0] <= '9' && strings.Count(text, ".") == 3
		if isWord || isAddress {
			return append(buffer, text...)
		}
	}
	return strconv.AppendQuote(buffer, text)
}
