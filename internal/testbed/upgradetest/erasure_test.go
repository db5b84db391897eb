package upgradetest

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/testbed/cluster"
	"github.com/nalora-cloud/holdfast/internal/testbed/clustertest"
	"github.com/nalora-cloud/holdfast/internal/testbed/knownbug"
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
			export := d.writeIntentFile(d.runCommand(second, "get", "all", "-o", "yaml"))
			erasingCommands := [][]string{{"apply", "-f", export}, {"apply", "--force", "-f", export}, {"import", "-f", export}}
			if featureVersion == intent.FeatureVersion4 {
				erasingCommands = append(erasingCommands, []string{"apply", "-f", plain})
			}
			for _, arguments := range erasingCommands {
				output, err := d.tryCommand(second, arguments...)
				require.EqualError(t, err, "exit status 2", output)
				require.Contains(t, output, `field "dhcp": would be erased`)
			}
			require.Contains(t, d.runCommand(d.current, "get", "all", "-o", "yaml"), "dhcp")

			// Until the raise, the previous release still clears a field with a file that has no version.
			d.runCommand(map[uint32]string{intent.FeatureVersion3: previous, intent.FeatureVersion4: d.current}[featureVersion], "apply", "-f", plain)
			require.NotContains(t, d.runCommand(d.current, "get", "all", "-o", "yaml"), "dhcp")
		})
	}
}

func TestEarlierPutWithoutAVersionErasesNoFieldBeforeTheRaise(t *testing.T) {
	knownbug.ExpectFailure(t, "the field was erased", func(t *testing.T) {
		second := release.GetBinaryAt(t, release.SecondCommit)
		d := startDeploymentOf(t, clustertest.GetBinary(t), cluster.Options{VoterCount: 1, FeatureVersion: intent.FeatureVersion3})
		d.runCommand(d.current, "apply", "-f", d.writeIntentFile("security_group: {id: web, tenant: acme, labels: {owner: billing}}"))
		_, _ = d.tryCommand(second, "apply", "-f", d.writeIntentFile("security_group: {id: web, tenant: acme}")) // A rejection would be correct.
		require.Contains(t, d.runCommand(d.current, "get", "all", "-o", "yaml"), "billing", "the field was erased")
	})
}

func TestExportOfAnEarlierCommandLineIsCompleteOrFails(t *testing.T) {
	knownbug.ExpectFailure(t, "the export omits the floating IP", func(t *testing.T) {
		second := release.GetBinaryAt(t, release.SecondCommit)
		d := startDeploymentOf(t, clustertest.GetBinary(t), cluster.Options{VoterCount: 1})
		d.runCommand(d.current, "apply", "-f", d.writeIntentFile(`[
			{network: {id: public, tenant: operator, cidrs: [198.51.100.0/24], provider: {physical_network: internet}}},
			{floating_ip: {id: reserved, network: public, ip: 198.51.100.10}}]`))
		if export, err := d.tryCommand(second, "get", "all", "-o", "yaml"); err == nil {
			require.Contains(t, export, "reserved", "the export omits the floating IP")
		}
	})
}
