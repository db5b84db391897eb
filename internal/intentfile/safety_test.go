package intentfile

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestBlankFieldsThatWouldWidenAreRejected(t *testing.T) {
	for text, field := range map[string]string{
		`security_rule: {id: r, protocol: tcp, port_max: 443}`:                 `security_rule "r": field port_min: is required`,
		`{"security_rule": {"id": "r", "protocol": "tcp", "portMax": 443}}`:    "field port_min: is required",
		"security_rule:\n  protocol: tcp\n  port_min:\n  port_max:":            "f:3: security_rule: field port_min: is blank",
		`security_rule: {protocol: udp, port_min: 0, port_max: ~}`:             "field port_max: is blank",
		`security_rule: {protocol: udp, port_min: "", port_max: ""}`:           "field port_min: expected a decimal integer",
		`security_rule: {protocol: ""}`:                                        "field protocol: is blank",
		`security_rule: {remote_cidr: }`:                                       "field remote_cidr: is blank",
		`security_rule: {remote_group: ""}`:                                    "field remote_group: is blank",
		`security_rule: {remote_cidr: "", remote_group: ""}`:                   "field remote_cidr: is blank",
		`{security_rule: {remote_group: ""}, version: 7}`:                      "field remote_group: is blank",
		`security_rule: {<<: {remote_cidr: 10.0.0.0/8}, remote_cidr: }`:        "field remote_cidr: is blank",
		`{delete: {kind: port, id: p}, expected_version: }`:                    "field expected_version: is blank",
		"network:\n  id: n\n  dhcp:":                                           `f:3: network "n": field dhcp: is blank: write {}`,
		`{network: {dhcp: }, version: 7}`:                                      "field dhcp: is blank",
		`network: {provider: }`:                                                "field provider: is blank",
		`security_rule: {ip_version: 6, protocol: icmpv6, icmp_type: }`:        "field icmp_type: is blank",
		`security_rule: {ip_version: 6, protocol: "58", icmp_code: }`:          "field icmp_code: is blank",
		`security_rule: {ip_version: }`:                                        "field ip_version: is blank",
		`router: {gateway: }`:                                                  "field gateway: is blank",
		`port: {disabled: }`:                                                   "field disabled: is blank",
		`port: {bandwidth: }`:                                                  "field bandwidth: is blank",
		`port: {bandwidth: {egress_kbps: , ingress_kbps: 5}}`:                  "field bandwidth.egress_kbps: is blank",
		`port: {tenant: }`:                                                     "field tenant: is blank",
		`port: {tenant: ""}`:                                                   "field tenant: is blank",
		`{port: {tenant: }, version: 7}`:                                       "field tenant: is blank",
		`floating_ip: {port: p, port_ip: }`:                                    "field port_ip: is blank",
		`{port: {id: p}, version: }`:                                           "field version: is blank",
		`{dry_run: , operations: [{delete: {kind: port, id: p}}]}`:             "field dry_run: is blank",
		`operations: [{put: {security_rule: {protocol: tcp, remote_cidr: }}}]`: "field remote_cidr: is blank",
	} {
		_, err := Decode("f", []byte(text))
		assert.ErrorContains(t, err, field, text)
	}
}

func TestBlankFieldsThatAdmitNothingMoreAreAccepted(t *testing.T) {
	for _, text := range []string{
		`security_rule: {protocol: tcp, port_min: 0, port_max: 443}`,
		`security_rule: {<<: {port_min: 80}, protocol: tcp, port_max: 443}`,
		`security_rule: {protocol: ICMP, port_min: , port_max: }`,
		`security_rule: {remote_cidr: , remote_group: web}`,
		`{"security_rule": {"remote_cidr": "", "remote_group": ""}, "version": "7"}`,
		`port: {id: p, hypervisor: "", security_groups: }`,
		`network: {dhcp: {}}`,
		`floating_ip: {port: , port_ip: }`,
		`{"port": {"tenant": ""}, "version": "7"}`,
		`{"floating_ip": {"port": "p", "port_ip": ""}, "version": "7"}`,
	} {
		_, err := Decode("f", []byte(text))
		assert.NoError(t, err, text)
	}
}

func TestAliasExpansionIsBounded(t *testing.T) {
	aliasScalar := func(length, count int) string {
		return "port: {id: &a " + strings.Repeat("x", length) + ", ips: [" + strings.Repeat("*a,", count) + "]}"
	}
	aliasRoutes := func(count int) string {
		return "- router: {routes: &a [" + strings.Repeat("{destination: 10.100.100.0/24, next_hop: 10.0.0.2},", 2000) + "]}\n" +
			strings.Repeat("- router: {routes: *a}\n", count)
	}
	for expected, text := range map[string]string{
		"the value has 1000000 bytes":           aliasScalar(1_000_000, 500),
		"ips[":                                  aliasScalar(4000, 100_000),
		"aliases expand to more than 128 times": aliasRoutes(1000),
	} {
		_, err := Decode("f", []byte(text))
		require.ErrorContains(t, err, expected)
		assert.Less(t, len(err.Error()), 500)
	}
	_, err := Decode("f", []byte(aliasRoutes(40)))
	assert.NoError(t, err)
}

func TestReadFollowsSymbolicLinks(t *testing.T) {
	directory, linked := t.TempDir(), t.TempDir()
	_, err := Read([]string{directory, "-"}, strings.NewReader(networkYAML))
	require.ErrorContains(t, err, "has no file with an extension")

	require.NoError(t, os.WriteFile(filepath.Join(linked, "network.yaml"), []byte(networkYAML), 0o600))
	require.NoError(t, os.Symlink(linked, filepath.Join(directory, "first")))
	require.NoError(t, os.Symlink(filepath.Join(linked, "network.yaml"), filepath.Join(directory, "second.yaml")))
	require.NoError(t, os.Symlink(directory, filepath.Join(linked, "cycle")))
	content, err := Read([]string{directory}, nil)
	require.NoError(t, err)
	require.Len(t, content.Items, 1)
	assert.Equal(t, filepath.Join(directory, "first", "network.yaml"), content.Items[0].Location.File)

	require.NoError(t, os.Symlink("missing", filepath.Join(directory, "dangling")))
	_, err = Read([]string{directory}, nil)
	assert.ErrorContains(t, err, "dangling")
}
