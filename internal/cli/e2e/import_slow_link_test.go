package e2e

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/bench/cluster"
	"github.com/nalora-cloud/holdfast/internal/testbed/clustertest"
	"github.com/nalora-cloud/holdfast/internal/testbed/virtualtime"
)

// At this rate, four batches at once take longer than an attempt may, and a PING waits for seconds behind the upload.
func TestImportCompletesOnASlowLink(t *testing.T) {
	virtualtime.Run(t, func() {
		const portCount, portsPerNetwork = 5000, 200
		const bitsPerSecond = 400_000
		var content bytes.Buffer
		for index := range portCount {
			network := index / portsPerNetwork
			if index%portsPerNetwork == 0 {
				fmt.Fprintf(&content, `{"network":{"id":"%0200d","tenant":"t","cidrs":["10.0.0.0/24"]}}`+"\n", network)
			}
			fmt.Fprintf(&content, `{"port":{"id":"%0200d","network":"%0200d","mac":"02:00:00:00:00:%02x","ips":["10.0.0.%[3]d"]}}`+"\n", index, network, index%portsPerNetwork+1)
		}
		file := filepath.Join(t.TempDir(), "intent.jsonl")
		require.NoError(t, os.WriteFile(file, content.Bytes(), 0o600))

		host := virtualtime.GetLoopbackHost()
		running := clustertest.Start(t, cluster.Options{VoterCount: 1})
		host.SetLink(bitsPerSecond/8, 200*time.Millisecond)
		before, _ := host.GetCounts()
		output, err := clustertest.GetLauncher().Run(t.Context(), []string{clustertest.GetBinary(t), "import", "-f", file, "--config", running.ClientConfigFile})
		require.NoError(t, err, "%s", output)
		require.Contains(t, string(output), fmt.Sprintf("applied %d operations", portCount+portCount/portsPerNetwork))
		after, _ := host.GetCounts()
		require.Less(t, after.Bytes-before.Bytes, int64(content.Len())*3/2, "bytes on the link")
	})
}
