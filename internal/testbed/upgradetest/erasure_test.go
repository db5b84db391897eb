package upgradetest

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/bench/cluster"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/testbed/clustertest"
	"github.com/nalora-cloud/holdfast/internal/testbed/release"
)

func (d *deployment) writeIntentFile(content string) string {
	path := filepath.Join(d.t.TempDir(), "intent.yaml")
	require.NoError(d.t, os.WriteFile(path, []byte(content), 0o600))
	return path
}

func TestCommandLineOfAnEarlierReleaseErasesNoField(t *testing.T) {
	for _, featureVersion := range []uint32{intent.FeatureVersion3, intent.FeatureVersion4} {
		t.Run(fmt.Sprint(featureVersion), func(t *testing.T) {
			t.Parallel()
			// The second release does not know the fields of feature version 3, and the previous one does.
			second, previous := release.GetBinaryAt(t, release.SecondCommit), release.GetBinary(t)
			d := startDeploymentOf(t, clustertest.GetBinary(t), cluster.Options{VoterCount: 1, FeatureVersion: featureVersion})
			plain := d.writeIntentFile("network: {id: web, tenant: acme, cidrs: [10.0.0.0/24]}")
			d.runCommand(previous, "apply", "-f", d.writeIntentFile("network: {id: web, tenant: acme, cidrs: [10.0.0.0/24], dhcp: {gateway: 10.0.0.1}}"))
			d.runCommand(previous, "apply", "-f", d.writeIntentFile(d.runCommand(previous, "get", "all", "-o", "yaml")))
			export := d.writeIntentFile(d.runCommand(second, "get", "networks", "-o", "yaml"))
			for _, arguments := range [][]string{{"apply", "-f", export}, {"apply", "--force", "-f", export}, {"import", "-f", export}, {"apply", "-f", plain}} {
				output, err := d.tryCommand(second, arguments...)
				require.EqualError(t, err, "exit status 2", output)
				require.Contains(t, output, `field "dhcp": would be erased`)
			}
			require.Contains(t, d.runCommand(d.current, "get", "all", "-o", "yaml"), "dhcp")

			d.runCommand(d.current, "apply", "-f", plain)
			require.NotContains(t, d.runCommand(d.current, "get", "all", "-o", "yaml"), "dhcp")
		})
	}
}

func TestEarlierPutWithoutAVersionErasesNoFieldBeforeTheRaise(t *testing.T) {
	t.Parallel()
	second := release.GetBinaryAt(t, release.SecondCommit)
	d := startDeploymentOf(t, clustertest.GetBinary(t), cluster.Options{VoterCount: 1, FeatureVersion: intent.FeatureVersion3})
	plain := d.writeIntentFile("security_group: {id: web, tenant: acme}")
	d.runCommand(second, "apply", "-f", plain)
	d.runCommand(second, "apply", "-f", plain)
	d.runCommand(d.current, "apply", "-f", d.writeIntentFile("security_group: {id: web, tenant: acme, labels: {owner: billing}}"))
	_, _ = d.tryCommand(second, "apply", "-f", plain) // A rejection is correct.
	require.Contains(t, d.runCommand(d.current, "get", "all", "-o", "yaml"), "billing", "the field was erased")
}

// laterFields has, for each kind that the second release knows, resources with one later field each.
var laterFields = map[string][]string{
	"hypervisor": {"tunnel_ip: 192.0.2.3, labels: {a: b}"},
	"network": {
		"tenant: acme, cidrs: [10.1.0.0/24], dhcp: {}", "tenant: acme, cidrs: [10.2.0.0/24], provider: {physical_network: internet}",
		"tenant: acme, cidrs: [10.3.0.0/24], shared: true", "tenant: acme, cidrs: [10.4.0.0/24], labels: {a: b}",
	},
	"port": {
		`network: web, mac: "02:00:00:00:00:01", ips: [10.0.0.1], allowed_address_pairs: [{cidr: 10.0.0.100/32}]`,
		`network: web, mac: "02:00:00:00:00:02", ips: [10.0.0.2], port_security_disabled: true`,
		`network: public, mac: "02:00:00:00:00:03", ips: [10.9.0.3], tenant: other`,
		`network: web, mac: "02:00:00:00:00:04", ips: [10.0.0.4], hypervisor: source, migration_target: target`,
		`network: web, mac: "02:00:00:00:00:05", ips: [10.0.0.5], labels: {a: b}`,
	},
	"security_group": {"tenant: acme, labels: {a: b}"},
	"security_rule": {
		"security_group: web, direction: ingress, protocol: icmp, icmp_type: 0", "security_group: web, direction: ingress, labels: {a: b}",
	},
	"router": {"tenant: acme, labels: {a: b}"},
}

func TestGetAndApplyOfAnEarlierCommandLineEraseNoFieldOfAnyKind(t *testing.T) {
	for _, featureVersion := range []uint32{intent.FeatureVersion3, intent.FeatureVersion4} {
		t.Run(fmt.Sprint(featureVersion), func(t *testing.T) {
			t.Parallel()
			second := release.GetBinaryAt(t, release.SecondCommit)
			d := startDeploymentOf(t, clustertest.GetBinary(t), cluster.Options{VoterCount: 1, FeatureVersion: featureVersion})
			d.runCommand(d.current, "apply", "-f", d.writeIntentFile(`[
				{hypervisor: {id: source, tunnel_ip: 192.0.2.1}}, {hypervisor: {id: target, tunnel_ip: 192.0.2.2}}, {security_group: {id: web, tenant: acme}},
				{network: {id: web, tenant: acme, cidrs: [10.0.0.0/24]}}, {network: {id: public, tenant: acme, cidrs: [10.9.0.0/24], shared: true}}]`))
			for kind, resources := range laterFields {
				for index, fields := range resources {
					id := fmt.Sprint("later-", index)
					d.runCommand(d.current, "apply", "-f", d.writeIntentFile(fmt.Sprintf("%s: {id: %s, %s}", kind, id, fields)))
					export := d.writeIntentFile(d.runCommand(second, "get", kind, id, "-o", []string{"yaml", "json"}[index%2]))
					for _, command := range []string{"apply", "import"} {
						output, err := d.tryCommand(second, command, "-f", export)
						require.EqualError(t, err, "exit status 2", "%s {%s}: %s", kind, fields, output)
						require.Contains(t, output, "would be erased")
					}
				}
			}
		})
	}
}
