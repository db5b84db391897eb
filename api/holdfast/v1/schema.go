package holdfastv1

import "google.golang.org/protobuf/reflect/protoreflect"

// SchemaVersionHeader is the request header in which a client states its SchemaVersion.
// A controller then rejects a put that would erase a field of a later one.
const SchemaVersionHeader = "Holdfast-Schema-Version"

const (
	// BaseSchemaVersion is the schema version of the clients that know only the fields of the first release.
	BaseSchemaVersion uint32 = 2
	// SchemaVersion is the last feature version that has added a field to Resource or a message in it.
	SchemaVersion uint32 = 5
)

// fieldSchemaVersions has the fields of Resource and of each kind that are later than BaseSchemaVersion.
var fieldSchemaVersions = map[protoreflect.FullName]uint32{
	"holdfast.v1.Resource.floating_ip":        3,
	"holdfast.v1.Hypervisor.labels":           3,
	"holdfast.v1.Network.dhcp":                3,
	"holdfast.v1.Network.provider":            3,
	"holdfast.v1.Network.shared":              3,
	"holdfast.v1.Network.mtu":                 5,
	"holdfast.v1.Network.subnets":             5,
	"holdfast.v1.Network.metadata":            5,
	"holdfast.v1.Network.metadata_address":    5,
	"holdfast.v1.Network.trusted_tenants":     5,
	"holdfast.v1.Network.labels":              3,
	"holdfast.v1.Port.allowed_address_pairs":  3,
	"holdfast.v1.Port.port_security_disabled": 3,
	"holdfast.v1.Port.tenant":                 3,
	"holdfast.v1.Port.migration_target":       3,
	"holdfast.v1.Port.bandwidth":              5,
	"holdfast.v1.Port.disabled":               5,
	"holdfast.v1.Port.instance_id":            5,
	"holdfast.v1.Port.labels":                 3,
	"holdfast.v1.SecurityGroup.shared":        5,
	"holdfast.v1.SecurityGroup.labels":        3,
	"holdfast.v1.SecurityRule.icmp_type":      3,
	"holdfast.v1.SecurityRule.icmp_code":      3,
	"holdfast.v1.SecurityRule.labels":         3,
	"holdfast.v1.SecurityRule.ip_version":     5,
	"holdfast.v1.Subnet.ipv6_address_mode":    5,
	"holdfast.v1.Router.gateway":              5,
	"holdfast.v1.Router.labels":               3,
}

// FindLatestField returns the highest schema version among the fields that are set in x, and the
// name of the first such field. It returns BaseSchemaVersion and "" if all clients know every one.
func (x *Resource) FindLatestField() (schemaVersion uint32, name string) {
	schemaVersion = BaseSchemaVersion
	var visitMessage func(protoreflect.Message)
	visitMessage = func(message protoreflect.Message) {
		fields := message.Descriptor().Fields()
		for index := range fields.Len() {
			switch field := fields.Get(index); {
			case !message.Has(field):
			case fieldSchemaVersions[field.FullName()] > schemaVersion:
				schemaVersion, name = fieldSchemaVersions[field.FullName()], string(field.Name())
			case field.Message() != nil && field.Cardinality() != protoreflect.Repeated:
				visitMessage(message.Get(field).Message())
			}
		}
	}
	visitMessage(x.ProtoReflect())
	return schemaVersion, name
}
