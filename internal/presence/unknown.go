package presence

import (
	"fmt"
	"strings"

	"google.golang.org/protobuf/reflect/protoreflect"
)

const sourceNAT = "source NAT under that name; use the gateway of a router"

// unsupportedFeatures is keyed by the names that other network controllers use, as GetUnsupportedFeature normalizes them.
var unsupportedFeatures = map[string]string{
	"loadbalancer": "load balancers", "metadata": "annotations in metadata; use labels",
	"snat": sourceNAT, "enablesnat": sourceNAT, "natgateway": sourceNAT, "externalgateway": sourceNAT, "externalgatewayinfo": sourceNAT,
	"ipv6": "IPv6", "ipv6addressmode": "IPv6", "ipv6ramode": "IPv6",
}

var separatorRemover = strings.NewReplacer("_", "", "-", "")

// GetUnsupportedFeature describes the feature that the unknown field or kind called name stands for, or returns "".
func GetUnsupportedFeature(name string) string {
	return unsupportedFeatures[strings.TrimSuffix(separatorRemover.Replace(strings.ToLower(name)), "s")]
}

// FindField accepts a field's protobuf name or its lowerCamelCase JSON name.
// Its error names the unsupported feature, or else the valid fields.
func FindField(fields protoreflect.FieldDescriptors, name string) (protoreflect.FieldDescriptor, error) {
	if field := fields.ByTextName(name); field != nil {
		return field, nil
	}
	if field := fields.ByJSONName(name); field != nil {
		return field, nil
	}
	if feature := GetUnsupportedFeature(name); feature != "" {
		return nil, fmt.Errorf("field %.80q: Holdfast does not support %s", name, feature)
	}
	if fields.Len() == 0 {
		return nil, fmt.Errorf("unknown field %.80q: expected no fields", name)
	}
	names := make([]string, fields.Len())
	for index := range names {
		names[index] = fields.Get(index).TextName()
	}
	return nil, fmt.Errorf("unknown field %.80q: expected one of %s", name, strings.Join(names, ", "))
}

// HasUnknownField reports whether message, or a message in it, was decoded with a field that this release does not know.
func HasUnknownField(message protoreflect.Message) bool {
	found := len(message.GetUnknown()) > 0
	for field, value := range message.Range {
		switch {
		case field.Message() == nil || field.IsMap():
		case field.IsList():
			for index := range value.List().Len() {
				found = found || HasUnknownField(value.List().Get(index).Message())
			}
		default:
			found = found || HasUnknownField(value.Message())
		}
	}
	return found
}
