package e2e

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/bench/cluster"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/testbed/clustertest"
)

// formatTenant exchanges the addresses of two hypervisors and of two ports if shift is 1.
func formatTenant(tenant string, shift int) string {
	return fmt.Sprintf(`- hypervisor: {id: hv-0, tunnel_ip: 192.0.2.%[2]d}
- hypervisor: {id: hv-1, tunnel_ip: 192.0.2.%[3]d}
- network: {id: web, tenant: %[1]s, cidrs: [10.0.%[4]d.0/24]}
- security_group: {id: %[1]s, tenant: %[1]s}
- router: {id: r, tenant: %[1]s, interfaces: [{network: web, ip: 10.0.%[4]d.254, mac: "02:00:00:00:00:ff"}]}
- port: {id: p1, network: web, tenant: %[1]s, mac: "02:00:00:00:00:0%[2]d", ips: [10.0.%[4]d.1], hypervisor: hv-0, security_groups: [%[1]s]}
- port: {id: p2, network: web, tenant: %[1]s, mac: "02:00:00:00:00:0%[3]d", ips: [10.0.%[4]d.2], hypervisor: hv-1}
`, tenant, 1+shift, 2-shift, shift)
}

func TestImportAcceptsChangesThatAreValidOnlyTogether(t *testing.T) {
	t.Parallel()
	running := clustertest.Start(t, cluster.Options{VoterCount: 1})
	runWithInput(t, running, formatTenant("red", 0), "import", "-f", "-")
	file := formatTenant("blue", 1) + `- port: {id: p3, network: web, mac: "02:00:00:00:00:03", ips: [10.0.1.3]}
- delete: {kind: security_group, id: red}`
	require.Contains(t, runWithInput(t, running, file, "import", "-f", "-", "--batch-size=1"), "applied 9 operations")
	require.Regexp(t, `(?s)web +blue.*p1 .*:02 +10.0.1.1.*p2 .*:01 +10.0.1.2.*p3 `, runWithInput(t, running, "", "get", "all", "--tenant=blue"))
}

func TestImportFindsAnExchangeAmongMoreChangesThanOneTransactionTakes(t *testing.T) {
	t.Parallel()
	const portCount = intent.MaxOperations + 2000
	running := clustertest.Start(t, cluster.Options{VoterCount: 1})
	formatPorts := func(shift int) string {
		var file strings.Builder
		for index := range portCount {
			address := index + shift*portCount
			if index == 0 || index == portCount/2 {
				address = (index + shift*portCount/2) % portCount
			}
			fmt.Fprintf(&file, "- port: {id: p%d, network: web, mac: \"02:00:00:00:%02x:%02x\"}\n", index, address/256, address%256)
		}
		return file.String() + "- network: {id: web, tenant: acme, cidrs: [10.0.0.0/24]}"
	}
	runWithInput(t, running, formatPorts(0), "import", "-f", "-")
	runWithInput(t, running, formatPorts(1), "import", "-f", "-")
	require.Contains(t, runWithInput(t, running, "", "get", "port", "p0"), fmt.Sprintf("02:00:00:00:%02x:%02x", portCount/2/256, portCount/2%256))
}

func TestImportFindsJointChangesInEveryBatch(t *testing.T) {
	t.Parallel()
	running := clustertest.Start(t, cluster.Options{VoterCount: 1})
	// Every port joins a new group, and one in 500 exchanges its MAC with one in another batch.
	formatPorts := func(shift int, groups string) string {
		const portCount = intent.MaxOperations + 2000
		var file strings.Builder
		for index := range portCount {
			address := index
			if index%500 == 0 {
				address = (index + shift*portCount/2) % portCount
			}
			fmt.Fprintf(&file, "- port: {id: p%d, network: web, mac: \"02:00:00:00:%02x:%02x\", security_groups: [%s]}\n", index, address/256, address%256, groups)
		}
		return file.String() + "- network: {id: web, tenant: acme, cidrs: [10.0.0.0/24]}\n"
	}
	runWithInput(t, running, formatPorts(0, ""), "import", "-f", "-")
	runWithInput(t, running, formatPorts(1, "new")+"- security_group: {id: new, tenant: acme}", "import", "-f", "-")
	require.Regexp(t, `(?s)02:00:00:00:2a:f8.*new`, runWithInput(t, running, "", "get", "port", "p0", "-o", "yaml"))
}

func TestExportOfATenantCanBeDeletedAndAppliedAgain(t *testing.T) {
	t.Parallel()
	running := clustertest.Start(t, cluster.Options{VoterCount: 1})
	runWithInput(t, running, formatTenant("red", 0)+`- network: {id: public, tenant: operator, cidrs: [198.51.100.0/24], provider: {physical_network: internet}}
- floating_ip: {id: used, network: public, ip: 198.51.100.10, port: p1}
- floating_ip: {id: spare, network: public, ip: 198.51.100.11}`, "apply", "-f", "-")
	export := runWithInput(t, running, "", "get", "all", "--tenant=red", "-o", "yaml")
	require.NotContains(t, export, "spare")
	runWithInput(t, running, export, "delete", "-f", "-")
	require.Equal(t, "[]\n", runWithInput(t, running, "", "get", "all", "--tenant=red", "-o", "json"))
	runWithInput(t, running, export, "apply", "-f", "-", "--force")
	require.Contains(t, runWithInput(t, running, "", "get", "floating_ip", "used"), "p1")
}

// The two transactions are concurrent, so the creation can be rejected just before the address is free.
func TestImportGivesANewPortTheAddressThatAnotherGivesUp(t *testing.T) {
	t.Parallel()
	running := clustertest.Start(t, cluster.Options{VoterCount: 1})
	formatPort := func(index, host int) string {
		return fmt.Sprintf("- port: {id: p%d, network: web, mac: \"02:00:00:00:00:%02[1]x\", ips: [10.0.0.%d]}\n", index, host)
	}
	runWithInput(t, running, formatPort(0, 200)+"- network: {id: web, tenant: acme, cidrs: [10.0.0.0/24]}", "import", "-f", "-")
	for index := 1; index <= 10; index++ {
		runWithInput(t, running, formatPort(index, 200)+formatPort(index-1, index), "import", "-f", "-", "--batch-size=1")
	}
}

func TestImportReplacesThePortsOfATenantAboveItsQuota(t *testing.T) {
	t.Parallel()
	running := clustertest.Start(t, cluster.Options{VoterCount: 1})
	original, replacement := "- network: {id: web, tenant: acme, cidrs: [10.0.0.0/24]}\n", ""
	for index := range 10 {
		original += fmt.Sprintf("- port: {id: old-%d, network: web, mac: \"02:00:00:00:00:0%[1]d\"}\n", index)
		replacement += fmt.Sprintf("- delete: {kind: port, id: old-%d}\n- port: {id: new-%[1]d, network: web, mac: \"02:00:00:00:00:0%[1]d\"}\n", index)
	}
	runWithInput(t, running, original, "import", "-f", "-")
	runWithInput(t, running, "", "quota", "set", "resources", "5", "--tenant=acme")
	runWithInput(t, running, replacement, "import", "-f", "-")
	require.Equal(t, 10, strings.Count(runWithInput(t, running, "", "get", "ports"), "new-"))
}
