package upgradetest

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/testbed/cluster"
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

func TestExportOfAnEarlierCommandLineIsCompleteOrFails(t *testing.T) {
	for _, featureVersion := range []uint32{intent.FeatureVersion3, intent.FeatureVersion4} {
		t.Run(fmt.Sprint(featureVersion), func(t *testing.T) {
			t.Parallel()
			second, previous := release.GetBinaryAt(t, release.SecondCommit), release.GetBinary(t)
			d := startDeploymentOf(t, clustertest.GetBinary(t), cluster.Options{VoterCount: 1, FeatureVersion: featureVersion})
			requireSameOutput := func(binary string, arguments ...string) {
				t.Helper()
				arguments = append([]string{"get", "-o", "yaml"}, arguments...)
				require.ElementsMatch(t, getDocuments(d.runCommand(d.current, arguments...)), getDocuments(d.runCommand(binary, arguments...)))
			}
			requireFailure := func(message string, arguments ...string) {
				t.Helper()
				output, err := d.tryCommand(second, append([]string{"get", "all", "-o", "yaml"}, arguments...)...)
				require.EqualError(t, err, "exit status 2", "the export is incomplete")
				require.Contains(t, output, message+": would be missing from the export")
			}
			d.runCommand(d.current, "apply", "-f", d.writeIntentFile(`[
				{router: {id: r, tenant: acme}}, {network: {id: web, tenant: acme, cidrs: [10.0.0.0/24]}},
				{port: {id: p, network: web, mac: "02:00:00:00:00:01", ips: [10.0.0.1]}}]`))
			requireSameOutput(second, "all")
			d.runCommand(d.current, "apply", "-f", d.writeIntentFile(`[
				{network: {id: public, tenant: operator, cidrs: [198.51.100.0/24], provider: {physical_network: internet}}},
				{floating_ip: {id: reserved, network: public, ip: 198.51.100.10}}]`))
			requireFailure(`network "public": field "provider"`)
			requireSameOutput(second, "all", "--tenant=acme")
			requireSameOutput(previous, "all")
			requireSameOutput(previous, "routers")
			requireSameOutput(previous, "routers", "--limit=10000")

			// The check continues beyond its first page.
			var groups strings.Builder
			for index := range intent.MaxPageSize {
				fmt.Fprintf(&groups, "- security_group: {id: g%d, tenant: acme}\n", index)
			}
			d.runCommand(d.current, "import", "-f", d.writeIntentFile(groups.String()))
			d.runCommand(second, "get", "all", "--tenant=acme")
			d.runCommand(d.current, "apply", "-f", d.writeIntentFile("security_group: {id: last, tenant: acme, labels: {owner: billing}}"))
			requireFailure(`security_group "last": field "labels"`, "--tenant=acme")
		})
	}
}

func getDocuments(export string) []string {
	return strings.Split(strings.TrimPrefix(export, "---\n"), "---\n")
}
