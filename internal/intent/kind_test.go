package intent

import (
	"slices"
	"testing"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/reflect/protoreflect"
)

func TestEveryAPIKindHasADescriptor(t *testing.T) {
	fields := new(holdfastv1.Resource).ProtoReflect().Descriptor().Oneofs().ByName("kind").Fields()
	require.Len(t, kinds.all, fields.Len())
	require.Len(t, kinds.all, int(kindLimit)-1)
	for _, declared := range kinds.all {
		kindField := fields.ByName(protoreflect.Name(declared.name))
		require.NotNil(t, kindField, declared.name)
		put := new(holdfastv1.Resource)
		body := put.ProtoReflect().Mutable(kindField).Message()
		body.Set(body.Descriptor().Fields().ByName("id"), protoreflect.ValueOf("x"))
		body.Mutable(body.Descriptor().Fields().ByName("labels")).Map().Set(protoreflect.ValueOf("key").MapKey(), protoreflect.ValueOf("value"))

		kind, id := IdentifyPut(put)
		require.Equal(t, resourceName{declared.kind, "x"}, resourceName{kind, id})
		require.Equal(t, declared.kind, declared.newResource().GetKind())
		require.Equal(t, map[string]string{"key": "value"}, put.GetLabels(), declared.name)
	}
}

// A transaction resolves references once, after it has put all targets.
func TestReferencesFitTheExecutionOrder(t *testing.T) {
	for position, declared := range kinds.all {
		require.Equal(t, len(declared.references) > 0, declared.appendReferences != nil, declared.name)
		if declared.tenancy == tenancyInherited {
			require.True(t, declared.references[0].target.hasTenant(), declared.name)
		}
		for _, index := range declared.references {
			target := index.target.getDescriptor()
			require.Less(t, slices.Index(kinds.all, target), position, "%s precedes its target %s", declared.name, target.name)
			require.Empty(t, target.references, "the target %s has references", target.name)
			require.NotZero(t, target.numberTable, "the target %s has no numberTable", target.name)
		}
	}
}

func TestKindsShareNoTable(t *testing.T) {
	tables := slices.Clone(kinds.numberTables)
	for _, declared := range kinds.all {
		tables = append(tables, declared.table)
		for _, index := range declared.references {
			tables = append(tables, index.table)
		}
		for _, outgoing := range declared.links {
			tables = append(tables, outgoing.table)
		}
	}
	for index, table := range tables {
		require.True(t, table > 0 && table < storedTableLimit, "table %d is not stored", table)
		require.NotContains(t, tables[:index], table)
	}
}
