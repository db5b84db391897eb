package e2e

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/bench/cluster"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/intent/intenttest"
	"github.com/nalora-cloud/holdfast/internal/intentfile"
	"github.com/nalora-cloud/holdfast/internal/testbed/clustertest"
)

// runWithInput requires that the command succeeds, and returns its output.
func runWithInput(t *testing.T, running *cluster.Cluster, input string, arguments ...string) string {
	t.Helper()
	command := exec.Command(running.Binary, append(arguments, "--config", running.ClientConfigFile)...)
	var errorOutput bytes.Buffer
	command.Stdin, command.Stderr = strings.NewReader(input), &errorOutput
	output, err := command.Output()
	require.NoError(t, err, "%v: %s", arguments, &errorOutput)
	return string(output)
}

// generateExport returns the resources after a seeded history.
func generateExport(t *testing.T, seed uint64) []*holdfastv1.Resource {
	state, generator := intent.NewState(), intenttest.NewGenerator(seed)
	for range 400 {
		intenttest.Apply(state, generator.GenerateRequest())
	}
	resources, _, err := state.Snapshot().List(intent.Filter{}, "", intent.MaxPageSize)
	require.NoError(t, err)
	return resources
}

func formatWithoutVersion(resource *holdfastv1.Resource) string {
	return string(intentfile.AppendYAML(nil, &holdfastv1.Resource{Kind: resource.Kind}))
}

func TestAnyShuffledExportImportsIntoAnEmptyCluster(t *testing.T) {
	t.Parallel()
	running, boundCount := clustertest.Start(t, cluster.Options{VoterCount: 1}), 0
	for seed := range uint64(20) {
		resources := generateExport(t, seed)
		rand.New(rand.NewPCG(seed, 1)).Shuffle(len(resources), func(i, j int) { resources[i], resources[j] = resources[j], resources[i] })
		var export, deletes []byte
		var expected, actual []string
		for _, resource := range resources {
			name := intentfile.GetResourceName(resource)
			export, deletes = intentfile.AppendYAML(export, resource), fmt.Appendf(deletes, "---\ndelete: {kind: %s, id: %s}\n", name.Kind, name.ID)
			expected = append(expected, formatWithoutVersion(resource))
			if resource.GetFloatingIp().GetPort() != "" {
				boundCount++
			}
		}
		batchFlag := fmt.Sprint("--batch-size=", 1+seed%4*seed%7)
		runWithInput(t, running, string(export), "import", "-f", "-", batchFlag)
		content, err := intentfile.Decode("output", []byte(runWithInput(t, running, "", "get", "all", "-o", "yaml")))
		require.NoError(t, err)
		for _, item := range content.Items {
			actual = append(actual, formatWithoutVersion(item.Operation.GetPut()))
		}
		require.ElementsMatch(t, expected, actual, "seed %d", seed)
		runWithInput(t, running, string(deletes), "import", "-f", "-", batchFlag)
		require.Equal(t, "[]\n", runWithInput(t, running, "", "get", "all", "-o", "json"), "seed %d", seed)
	}
	require.Positive(t, boundCount, "no seed has a floating IP with a port")
}

func TestImportMovesAFloatingIPBeforeItDeletesItsPort(t *testing.T) {
	t.Parallel()
	running := clustertest.Start(t, cluster.Options{VoterCount: 1})
	formatPort := func(index, host int) string {
		return fmt.Sprintf(`- port: {id: p%d, network: web, mac: "02:00:00:00:00:0%[1]d", ips: [10.0.0.%d]}
- floating_ip: {id: f, network: public, ip: 198.51.100.10, port: p%[1]d, port_ip: 10.0.0.%[2]d}
`, index, host)
	}
	runWithInput(t, running, formatPort(1, 1)+`- network: {id: web, tenant: acme, cidrs: [10.0.0.0/24]}
- network: {id: public, tenant: operator, cidrs: [198.51.100.0/24], provider: {physical_network: internet}}`, "import", "-f", "-")
	runWithInput(t, running, formatPort(2, 2)+"- delete: {kind: port, id: p1}", "import", "-f", "-", "--batch-size=1")
	// No order of these operations is valid, so each file needs one transaction.
	runWithInput(t, running, formatPort(2, 3), "import", "-f", "-", "--batch-size=1")
	runWithInput(t, running, formatPort(3, 3)+"- delete: {kind: port, id: p2}", "import", "-f", "-", "--batch-size=1")
	formatBindings := func(first, second string) string {
		return fmt.Sprintf(`- floating_ip: {id: f, network: public, ip: 198.51.100.10, port: %s}
- floating_ip: {id: g, network: public, ip: 198.51.100.11, port: %s}
- port: {id: p4, network: web, mac: "02:00:00:00:00:04", ips: [10.0.0.4]}`, first, second)
	}
	runWithInput(t, running, formatBindings("p3", "p4"), "import", "-f", "-", "--batch-size=1")
	runWithInput(t, running, formatBindings("p4", "p3"), "import", "-f", "-", "--batch-size=1")
}

func TestImportReusesTheAddressesOfAFloatingIPsDeletedPort(t *testing.T) {
	t.Parallel()
	running := clustertest.Start(t, cluster.Options{VoterCount: 1})
	runWithInput(t, running, `- network: {id: web, tenant: acme, cidrs: [10.0.0.0/24]}
- network: {id: public, tenant: operator, cidrs: [198.51.100.0/24], provider: {physical_network: internet}}
- port: {id: old, network: web, mac: "02:00:00:00:00:0a", ips: [10.0.0.1, 10.0.0.2]}
- port: {id: new, network: web, mac: "02:00:00:00:00:02", ips: [10.0.0.3]}
- floating_ip: {id: f, network: public, ip: 198.51.100.10, port: old}`, "apply", "-f", "-")
	runWithInput(t, running, `- delete: {kind: port, id: old}
- router: {id: r, tenant: acme, interfaces: [{network: web, ip: 10.0.0.1, mac: "02:00:00:00:00:03"}]}
- port: {id: same-ip, network: web, mac: "02:00:00:00:00:04", ips: [10.0.0.2]}
- port: {id: same-mac, network: web, mac: "02-00-00-00-00-0A", ips: [10.0.0.4]}
- floating_ip: {id: g, network: public, ip: 198.51.100.11, port: same-mac}
- floating_ip: {id: f, network: public, ip: 198.51.100.10, port: new}`, "import", "-f", "-", "--batch-size=1")
}

// A rule that follows its ports would bring the whole remote group to every hypervisor in one operation.
func TestImportPutsRulesBeforeTheirPorts(t *testing.T) {
	t.Parallel()
	const portCount = 200
	running := clustertest.Start(t, cluster.Options{VoterCount: 1})
	runWithInput(t, running, "", "quota", "set", "transaction_view_changes", "10000")
	var file strings.Builder
	for index := range portCount {
		fmt.Fprintf(&file, `- hypervisor: {id: hv-%d, tunnel_ip: 192.0.2.%d}
- network: {id: n%[1]d, tenant: acme, cidrs: [10.0.0.0/24]}
- port: {id: p%[1]d, network: n%[1]d, mac: "02:00:00:00:00:01", ips: [10.0.0.%[2]d], hypervisor: hv-%[1]d, security_groups: [g]}
`, index, index+1)
	}
	file.WriteString(`- security_group: {id: g, tenant: acme}
- security_rule: {id: r, security_group: g, direction: ingress, remote_group: g}`)
	runWithInput(t, running, file.String(), "import", "-f", "-")
	runWithInput(t, running, file.String(), "import", "-f", "-")

	// The deletes, of which the rule is the first, fit the same budget.
	deletes := "- delete: {kind: security_rule, id: r}\n"
	for index := range portCount {
		deletes += fmt.Sprintf("- delete: {kind: port, id: p%d}\n", index)
	}
	runWithInput(t, running, deletes, "import", "-f", "-", "--batch-size=10")
}
