package intent_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"go.yaml.in/yaml/v3"
	"google.golang.org/protobuf/encoding/protojson"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/intent/intenttest"
)

// baseIntent is applied at version 1.
const baseIntent = `
hypervisor: {id: hv-0, tunnel_ip: 192.0.2.1}
hypervisor: {id: hv-1, tunnel_ip: 192.0.2.2}
network: {id: web, tenant: acme, cidrs: [10.0.0.0/24]}
network: {id: db, tenant: acme, cidrs: [10.0.1.0/24, 10.0.2.0/24]}
network: {id: spare, tenant: acme, cidrs: [10.0.0.128/25]}
network: {id: foreign, tenant: other, cidrs: [10.0.0.0/24]}
security_group: {id: default, tenant: acme}
security_group: {id: clients, tenant: acme}
security_group: {id: foreign, tenant: other}
router: {id: r, tenant: acme, interfaces: [{network: web, ip: 10.0.0.1, mac: "02:00:00:00:01:01"}, {network: db, ip: 10.0.1.1, mac: "02:00:00:00:01:02"}], routes: [{destination: 0.0.0.0/0, next_hop: 10.0.2.254}]}
security_rule: {id: ssh, security_group: default, direction: ingress, protocol: tcp, port_min: 22, port_max: 22, remote_group: clients}
port: {id: a, network: web, mac: "02:00:00:00:00:0a", ips: [10.0.0.10], hypervisor: hv-0, security_groups: [default]}
port: {id: b, network: web, mac: "02:00:00:00:00:0b", ips: [10.0.0.11], hypervisor: hv-1}
`

// parseRequest converts one YAML operation per line. A line that is a bare resource is a put.
func parseRequest(t testing.TB, text string) *holdfastv1.ApplyRequest {
	t.Helper()
	request := &holdfastv1.ApplyRequest{}
	for line := range strings.Lines(strings.TrimSpace(text)) {
		line = strings.TrimSpace(line)
		if !strings.HasPrefix(line, "put:") && !strings.HasPrefix(line, "delete:") && line != "{}" {
			line = "put: {" + line + "}"
		}
		if line != "{}" {
			line = "{" + line + "}"
		}
		var document any
		require.NoError(t, yaml.Unmarshal([]byte(line), &document), line)
		encoded, err := json.Marshal(document)
		require.NoError(t, err, line)
		operation := &holdfastv1.Operation{}
		require.NoError(t, protojson.Unmarshal(encoded, operation), line)
		request.Operations = append(request.Operations, operation)
	}
	return request
}

func applyValid(t testing.TB, state *intent.State, text string) intent.Outcome {
	t.Helper()
	outcome := intenttest.Apply(state, parseRequest(t, text))
	require.Nil(t, outcome.Result.Error)
	return outcome
}

func newBaseState(t testing.TB) *intent.State {
	state := intent.NewState()
	applyValid(t, state, baseIntent)
	return state
}

func writeCheckpoint(t testing.TB, snapshot *intent.Snapshot) []byte {
	t.Helper()
	var buffer bytes.Buffer
	byteCount, err := snapshot.WriteTo(&buffer)
	require.NoError(t, err)
	require.EqualValues(t, buffer.Len(), byteCount)
	return buffer.Bytes()
}

func restoreCopy(t testing.TB, state *intent.State) *intent.State {
	t.Helper()
	restored, err := intent.ReadCheckpoint(bytes.NewReader(writeCheckpoint(t, state.Snapshot())))
	require.NoError(t, err)
	return restored
}

// getName returns "kind/id".
func getName(resource *holdfastv1.Resource) string {
	message := resource.ProtoReflect()
	kind := message.WhichOneof(message.Descriptor().Oneofs().ByName("kind"))
	return fmt.Sprintf("%s/%s", kind.Name(), message.Get(kind).Message().Interface().(interface{ GetId() string }).GetId())
}

func listAll(t testing.TB, snapshot *intent.Snapshot, filter intent.Filter, pageSize int) (resources []*holdfastv1.Resource) {
	t.Helper()
	for token := ""; ; {
		page, nextToken, err := snapshot.List(filter, token, pageSize)
		require.NoError(t, err)
		resources, token = append(resources, page...), nextToken
		if token == "" {
			return resources
		}
		require.Len(t, page, pageSize)
	}
}
