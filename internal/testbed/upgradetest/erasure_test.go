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
	"github.com/nalora-cloud/holdfast/internal/testbed/release"
)

func TestCommandLineOfAnEarlierReleaseErasesNoField(t *testing.T) {
	for _, featureVersion := range []uint32{intent.FeatureVersion3, intent.FeatureVersion4} {
		t.Run(fmt.Sprint(featureVersion), func(t *testing.T) {
			t.Parallel()
			// The second release does not know the fields of feature version 3, and the previous one does.
			second, previous := release.GetBinaryAt(t, release.SecondCommit), release.GetBinary(t)
			d := startDeploymentOf(t, clustertest.GetBinary(t), cluster.Options{VoterCount: 1, FeatureVersion: featureVersion})
			writeFile := func(content string) string {
				path := filepath.Join(t.TempDir(), "intent.yaml")
				require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
				return path
			}
			plain := writeFile("network: {id: web, tenant: acme, cidrs: [10.0.0.0/24]}")
			d.runCommand(previous, "apply", "-f", writeFile("network: {id: web, tenant: acme, cidrs: [10.0.0.0/24], dhcp: {gateway: 10.0.0.1}}"))
			d.runCommand(previous, "apply", "-f", writeFile(d.runCommand(previous, "get", "all", "-o", "yaml")))
			export := writeFile(d.runCommand(second, "get", "all", "-o", "yaml"))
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
