package holdfastv1

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// A new field needs an entry in fieldSchemaVersions and a new SchemaVersion, or earlier clients would erase it.
func TestEveryResourceFieldHasASchemaVersion(t *testing.T) {
	// implicitCounts has the number of fields that are as old as their message.
	implicitCounts, explicitCount := map[string]int{}, 0
	var visitMessage func(protoreflect.MessageDescriptor)
	visitMessage = func(message protoreflect.MessageDescriptor) {
		implicitCounts[string(message.Name())] = 0
		for index := range message.Fields().Len() {
			field := message.Fields().Get(index)
			if version, isListed := fieldSchemaVersions[field.FullName()]; isListed {
				assert.LessOrEqual(t, version, SchemaVersion, field.FullName())
				explicitCount++
			} else {
				implicitCounts[string(message.Name())]++
			}
			if field.Message() != nil && !field.IsMap() {
				visitMessage(field.Message())
			}
		}
	}
	visitMessage(new(Resource).ProtoReflect().Descriptor())
	assert.Len(t, fieldSchemaVersions, explicitCount)
	assert.Equal(t, map[string]int{
		"Resource": 7, "Hypervisor": 2, "Network": 3, "Port": 6, "SecurityGroup": 2, "SecurityRule": 8, "Router": 4, "Gateway": 4, "RouterInterface": 3, "Route": 2,
		"DHCP": 5, "Provider": 2, "AddressPair": 2, "FloatingIP": 6, "Subnet": 2, "Bandwidth": 3,
	}, implicitCounts)
}
