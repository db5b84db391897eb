package controller_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protojson"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/bench/cluster"
	"github.com/nalora-cloud/holdfast/internal/intent/intenttest"
	"github.com/nalora-cloud/holdfast/internal/pki"
	"github.com/nalora-cloud/holdfast/internal/testbed/virtualtime"
)

func TestJSONRequestsWithBlankFieldsAreRejected(t *testing.T) {
	if virtualtime.Delegate(t) {
		return
	}
	f := startFixture(t, cluster.Options{VoterCount: 1})
	httpClient := f.dialAs(f.Controllers[0], pki.Identity{Role: pki.RoleAdmin, Name: "caller"}).httpClient
	callMethod := func(method, body string) (int, string) {
		return f.postJSON(httpClient, f.Controllers[0], "/holdfast.v1."+method, body)
	}
	putRule := func(fields string) string {
		return `{"issued_at": null, "operations": [{"put": {"security_group": {"id": "g", "tenant": "t"}}},
			{"put": {"securityRule": {"id": "r", "security_group": "g", "direction": "ingress", "protocol": "tcp", ` + fields + `}}}]}`
	}
	for _, tested := range []struct{ method, body, expected string }{
		{"IntentService/Apply", putRule(`"port_max": 443`), "operations[1]: put: security_rule: field port_min: is required"},
		{"IntentService/Apply", putRule(`"port_min": null, "port_max": null`), "field port_min: is blank"},
		{"IntentService/Apply", putRule(`"remote_cidr": ""`), "field remote_cidr: is blank"},
		{"IntentService/Apply", putRule(`"remote_cidr": "", "remote_group": ""`), "field remote_cidr: is blank"},
		{"IntentService/Apply", `{"operations": [{"put": {"version": "0", "security_rule": {"id": "r", "remote_cidr": "", "remote_group": ""}}}]}`, "field remote_cidr: is blank"},
		{"IntentService/Apply", `{"operations": [{"put": {"port": {"id": "p", "tenant": ""}}}]}`, "field tenant: is blank"},
		{"IntentService/Apply", `{"operations": [{"put": {"floating_ip": {"id": "f", "network": "n", "ip": "192.0.2.1", "port": "p", "port_ip": ""}}}]}`, "field port_ip: is blank"},
		{"IntentService/Apply", putRule(`"remoteGroup": null`), "field remote_group: is blank"},
		{"IntentService/Apply", `{"operations": [{"delete": {"kind": "port", "id": "p"}, "expected_version": null}]}`, "field expected_version: is blank"},
		{"IntentService/List", `{"kind": "port", "tenant": ""}`, "field tenant: is blank"},
		{"SwitchService/Adopt", `{"preview": null}`, "field preview: is blank"},
		{"ClusterService/RaiseFeatureVersion", `{"feature_version": 3, "dry_run": null}`, "field dry_run: is blank"},
		{"ClusterService/SetWeight", `{"controller": "controller-0", "weight": null}`, "field weight: is blank"},
		{"ClusterService/Revoke", `{"role": "reader", "name": "r", "undo": null}`, "field undo: is blank"},
		{"ClusterService/Drain", `{"controller": "absent", "undo": null}`, "field undo: is blank"},
		{"SwitchService/SetMaintenance", `{"hypervisors": ["h"], "undo": null}`, "field undo: is blank"},
		{"QuotaService/SetQuota", `{"tenant": null, "name": "entries", "limit": 1000}`, "field tenant: is blank"},
	} {
		status, body := callMethod(tested.method, tested.body)
		assert.Equal(t, http.StatusBadRequest, status, tested.body)
		assert.Contains(t, body, tested.expected)
	}

	// An encoder may write every zero value, and a rule may be sent back as it was read.
	status, body := callMethod("IntentService/Apply", putRule(`"port_min": 0, "port_max": 443, "remote_cidr": "10.0.0.0/8", "remote_group": ""`))
	require.Equal(t, http.StatusOK, status, body)
	status, body = callMethod("IntentService/Apply", `{"operations": [{"put": {"security_rule": {"id": "r", "security_group": "g", "direction": "ingress",
		"protocol": "tcp", "port_min": 0, "port_max": 443, "remote_cidr": "", "remote_group": ""}, "version": "7"}}]}`)
	require.Equal(t, http.StatusOK, status, body)
	status, body = callMethod("IntentService/Apply", `{"operations": [{"put": {"network": {"id": "n", "tenant": "t", "dhcp": null, "provider": null}}}]}`)
	require.Equal(t, http.StatusOK, status, body)
	status, body = callMethod("IntentService/Apply", protojson.MarshalOptions{EmitUnpopulated: true}.Format(
		intenttest.NewRequest(intenttest.Put(&holdfastv1.Port{Id: "p", Network: "n", Mac: "02:00:00:00:00:01"}))))
	require.Equal(t, http.StatusOK, status, body)
	status, body = callMethod("IntentService/Apply", `{"operations": [{"put": {"port": {"id": "p", "network": "n", "mac": "02:00:00:00:00:01", "ips": [], "hypervisor": "",
		"security_groups": [], "allowed_address_pairs": [], "port_security_disabled": false, "tenant": "", "migration_target": "", "labels": {}}}}]}`)
	require.Equal(t, http.StatusOK, status, "every field of release 4: %s", body)
	status, body = callMethod("IntentService/List", `{"kind": "security_rule", "tenant": "", "network": "", "hypervisor": "", "security_group": ""}`)
	require.Equal(t, http.StatusOK, status, body)
	var page struct{ Resources []json.RawMessage }
	require.NoError(t, json.Unmarshal([]byte(body), &page))
	require.Len(t, page.Resources, 1)
	status, body = callMethod("IntentService/Apply", fmt.Sprintf(`{"operations": [{"put": %s}]}`, page.Resources[0]))
	require.Equal(t, http.StatusOK, status, body)
}

func TestJSONRequestsNameUnknownFieldsAndUnsupportedFeatures(t *testing.T) {
	if virtualtime.Delegate(t) {
		return
	}
	f := startFixture(t, cluster.Options{VoterCount: 1})
	httpClient := f.dialAs(f.Controllers[0], pki.Identity{Role: pki.RoleAdmin, Name: "caller"}).httpClient
	for resource, expected := range map[string]string{
		`"load_balancer": {"id": "a"}`:                       "does not support load balancers",
		`"router": {"id": "a", "enableSnat": true}`:          "use the gateway of a router",
		`"network": {"id": "a", "metadata_service": null}`:   `unknown field \"metadata_service\"`,
		`"network": {"id": "a", "ipv6_ra_mode": "slaac"}`:    "does not support IPv6",
		`"network": {"dhcp": {"routes": [{"nexthop": ""}]}}`: `operations[0]: put: network: dhcp: routes[0]: unknown field \"nexthop\": expected one of destination, next_hop`,
	} {
		status, body := f.postJSON(httpClient, f.Controllers[0], "/holdfast.v1.IntentService/Apply", `{"operations": [{"put": {`+resource+`}}]}`)
		assert.Equal(t, http.StatusBadRequest, status, resource)
		assert.Contains(t, body, expected)
	}
	_, body := f.postJSON(httpClient, f.Controllers[0], "/holdfast.v1.ClusterService/WatchRouting", `{"id": "a"}`)
	assert.Contains(t, body, "expected no fields")
}

func TestJSONRequestWithByteOrderMarkIsAccepted(t *testing.T) {
	if virtualtime.Delegate(t) {
		return
	}
	f := startFixture(t, cluster.Options{VoterCount: 1})
	httpClient := f.dialAs(f.Controllers[0], pki.Identity{Role: pki.RoleReader, Name: "caller"}).httpClient
	status, body := f.postJSON(httpClient, f.Controllers[0], "/holdfast.v1.IntentService/List", "\ufeff{\"kind\": \"port\"}\r\n")
	assert.Equal(t, http.StatusOK, status, body)
}
