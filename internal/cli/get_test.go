package cli

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"google.golang.org/protobuf/encoding/protowire"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
)

func TestParseKindNamesUnsupportedFeature(t *testing.T) {
	_, err := parseKind("load-balancers")
	assert.ErrorContains(t, err, "does not support load balancers")
}

func TestGetRefusesToOmitWhatItDoesNotKnow(t *testing.T) {
	unknownField := protowire.AppendVarint(protowire.AppendTag(nil, 99, protowire.VarintType), 1)
	route, laterKind := new(holdfastv1.Route), &holdfastv1.Resource{Version: 7}
	network := &holdfastv1.Resource{Kind: &holdfastv1.Resource_Network{Network: &holdfastv1.Network{
		Id: "web", Labels: map[string]string{"a": "b"}, Dhcp: &holdfastv1.DHCP{Routes: []*holdfastv1.Route{route}},
	}}}
	assert.NoError(t, (&operator{format: formatYAML}).checkKnownFields(network, nil))
	route.ProtoReflect().SetUnknown(unknownField)
	laterKind.ProtoReflect().SetUnknown(unknownField)
	for _, format := range []string{formatYAML, formatJSON} {
		assert.ErrorContains(t, (&operator{format: format}).checkKnownFields(network), `network "web" has a field that this release does not know`)
	}
	assert.NoError(t, (&operator{format: formatTable}).checkKnownFields(network))
	assert.ErrorContains(t, (&operator{format: formatTable}).checkKnownFields(laterKind), "kind of resource")
}
