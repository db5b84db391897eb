package e2e

import (
	"bytes"
	"fmt"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/bench/cluster"
	"github.com/nalora-cloud/holdfast/internal/testbed/clustertest"
)

// The routers exceed the size of one request, and the ports the work of one transaction.
func TestImportSplitsTransactionsThatExceedALimit(t *testing.T) {
	t.Parallel()
	const routerCount, routeCount, portCount, ipCount, groupCount = 40, 16384, 64, 64, 32
	var file bytes.Buffer
	formatList := func(count int, formatElement func(index int) string) string {
		elements := make([]string, count)
		for index := range elements {
			elements[index] = formatElement(index)
		}
		return strings.Join(elements, ",")
	}
	routes := formatList(routeCount, func(index int) string {
		return fmt.Sprintf(`{"destination":"172.116.%d.%d/32","next_hop":"10.100.100.102"}`, 100+index/128, 100+index%128)
	})
	for index := range routerCount {
		fmt.Fprintf(&file, `{"network":{"id":"n%d","tenant":"t%[1]d","cidrs":["10.100.0.0/16"]}}`+"\n", index)
		fmt.Fprintf(&file, `{"router":{"id":"r%d","tenant":"t%[1]d","interfaces":[{"network":"n%[1]d","ip":"10.100.100.101","mac":"02:00:00:00:01:00"}],"routes":[%s]}}`+"\n", index, routes)
	}
	groups := formatList(groupCount, func(index int) string {
		fmt.Fprintf(&file, `{"security_group":{"id":"g%d","tenant":"t0"}}`+"\n", index)
		return fmt.Sprintf(`"g%d"`, index)
	})
	for port := range portCount {
		ips := formatList(ipCount, func(index int) string { return fmt.Sprintf(`"10.100.%d.%d"`, port, index+1) })
		fmt.Fprintf(&file, `{"port":{"id":"p%d","network":"n0","mac":"02:00:00:00:00:%02[1]x","ips":[%s],"security_groups":[%s]}}`+"\n", port, ips, groups)
	}

	running := clustertest.Start(t, cluster.Options{Directory: t.TempDir(), VoterCount: 1})
	runCommand := func(arguments ...string) (string, error) {
		command := exec.Command(clustertest.GetBinary(t), append(arguments, "--config", running.ClientConfigFile, "--timeout", "2m")...)
		command.Stdin = bytes.NewReader(file.Bytes())
		output, err := command.CombinedOutput()
		return string(output), err
	}
	output, err := runCommand("import", "-f", "-")
	require.NoError(t, err, output)
	require.Contains(t, output, fmt.Sprintf("applied %d operations", 2*routerCount+groupCount+portCount))
	output, err = runCommand("get", "routers")
	require.NoError(t, err, output)
	require.Equal(t, routerCount, strings.Count(output, fmt.Sprintf(" %d ", routeCount)))
}
