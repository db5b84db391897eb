package e2e

import (
	"fmt"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/bench/cluster"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/intent/intenttest"
	"github.com/nalora-cloud/holdfast/internal/intentfile"
	"github.com/nalora-cloud/holdfast/internal/testbed/clustertest"
)

// conflictingIntent has another tenant's port at each kind of address that the shared network's tenant uses.
const conflictingIntent = `
- network: {id: shared, tenant: owner, cidrs: [10.0.0.0/24], shared: true, dhcp: {dns_servers: [10.0.0.53]}}
- network: {id: private, tenant: owner, cidrs: [10.0.1.0/24], dhcp: {dns_servers: [10.0.0.54]}}
- network: {id: public, tenant: owner, cidrs: [198.51.100.0/24], provider: {physical_network: internet}}
- router:
    id: router
    tenant: owner
    interfaces: [{network: shared, ip: 10.0.0.1, mac: "02:00:00:00:01:01"}, {network: private, ip: 10.0.1.1, mac: "02:00:00:00:01:02"}]
    routes: [{destination: 172.16.0.0/12, next_hop: 10.0.0.55}]
- port: {id: own, network: shared, mac: "02:00:00:00:00:02", allowed_address_pairs: [{cidr: 10.0.0.64/28}, {cidr: 10.0.0.99/32}]}
- port: {id: dns, network: shared, tenant: guest, mac: "02:00:00:00:00:53", ips: [10.0.0.53]}
- port: {id: dns-routed, network: shared, tenant: guest, mac: "02:00:00:00:00:54", ips: [10.0.0.54]}
- port: {id: next-hop, network: shared, tenant: guest, mac: "02:00:00:00:00:55", ips: [10.0.0.55]}
- port: {id: in-pair, network: shared, tenant: guest, mac: "02:00:00:00:00:66", ips: [10.0.0.66]}
- port: {id: in-single-pair, network: shared, tenant: guest, mac: "02:00:00:00:00:99", ips: [10.0.0.98, 10.0.0.99]}
- floating_ip: {id: floating, network: public, ip: 198.51.100.10, port: dns}
`

func TestNewClusterAcceptsTheSharedAddressesOfAnUpgradedOne(t *testing.T) {
	t.Parallel()
	content, err := intentfile.Decode("intent", []byte(conflictingIntent))
	require.NoError(t, err)
	request, earlier := intenttest.NewRequest(), intent.NewStateAt(intent.FeatureVersion3)
	for _, item := range content.Items {
		request.Operations = append(request.Operations, item.Operation)
	}
	require.Nil(t, intenttest.Apply(earlier, request).Result.Error)
	resources, _, err := earlier.Snapshot().List(intent.Filter{}, "", intent.MaxPageSize)
	require.NoError(t, err)
	var export, deletes, exportedPort []byte
	for _, resource := range resources {
		name := intentfile.GetResourceName(resource)
		export, deletes = intentfile.AppendYAML(export, resource), fmt.Appendf(deletes, "---\ndelete: {kind: %s, id: %s}\n", name.Kind, name.ID)
		if name.ID == "next-hop" {
			exportedPort = intentfile.AppendYAML(nil, resource)
		}
	}
	for _, featureVersion := range []uint32{intent.FeatureVersion3, intent.FeatureVersion4} {
		running := clustertest.Start(t, cluster.Options{VoterCount: 1, FeatureVersion: featureVersion})
		requireRefusal := func(input string) {
			command := exec.Command(running.Binary, "import", "-f", "-", "--config", running.ClientConfigFile)
			command.Stdin = strings.NewReader(input)
			output, err := command.CombinedOutput()
			require.Error(t, err, input)
			require.Contains(t, string(output), "belongs to another tenant")
		}
		for _, batchSize := range []int{1, 3, 1000} {
			for range 2 {
				runWithInput(t, running, string(export), "import", "-f", "-", fmt.Sprint("--batch-size=", batchSize))
			}
			imported, err := intentfile.Decode("output", []byte(runWithInput(t, running, "", "get", "all", "-o", "yaml")))
			require.NoError(t, err)
			require.Len(t, imported.Items, len(resources))
			for _, item := range imported.Items {
				require.Less(t, item.Operation.GetPut().GetVersion(), uint64(1<<32))
			}
			// Without the other side in the file, the port has only the address of an unrelated next hop.
			runWithInput(t, running, "", "delete", "port", "next-hop")
			requireRefusal(string(exportedPort))
			runWithInput(t, running, string(deletes), "import", "-f", "-")
		}
		requireRefusal(conflictingIntent)
	}
}

func TestNewClusterAcceptsTheClaimsThatARaiseHasWithdrawn(t *testing.T) {
	t.Parallel()
	content, err := intentfile.Decode("intent", []byte(`
- hypervisor: {id: hv-0, tunnel_ip: 192.0.2.1}
- network: {id: shared, tenant: owner, cidrs: ["2001:db8::/64"], shared: true}
- network: {id: public, tenant: owner, cidrs: [198.51.100.0/24], provider: {physical_network: internet}}
- port: {id: own, network: shared, mac: "02:00:00:00:00:02", allowed_address_pairs: [{cidr: "fe80::200:5eff:fe00:201/128"}]}
- port: {id: own-public, network: public, mac: "02:00:00:00:00:02", allowed_address_pairs: [{cidr: 198.51.100.53/32}]}
- port: {id: in-pair, network: shared, tenant: guest, mac: "00:00:5e:00:02:01", ips: ["2001:db8::66"]}
- port: {id: agent, network: shared, tenant: guest, mac: "02:48:46:00:00:43", ips: ["2001:db8::67"]}
- router: {id: in-pair, tenant: guest, gateway: {network: public, ips: [198.51.100.53], hypervisors: [hv-0]}}
`))
	require.NoError(t, err)
	request, earlier := intenttest.NewRequest(), intent.NewStateAt(intent.FeatureVersion5)
	for _, item := range content.Items {
		request.Operations = append(request.Operations, item.Operation)
	}
	require.Nil(t, intenttest.Apply(earlier, request).Result.Error)
	resources, _, err := earlier.Snapshot().List(intent.Filter{}, "", intent.MaxPageSize)
	require.NoError(t, err)
	var export []byte
	for _, resource := range resources {
		export = intentfile.AppendYAML(export, resource)
	}
	for _, batchSize := range []int{1, 1000} {
		running := clustertest.Start(t, cluster.Options{VoterCount: 1})
		runWithInput(t, running, string(export), "import", "-f", "-", fmt.Sprint("--batch-size=", batchSize))
		imported, err := intentfile.Decode("output", []byte(runWithInput(t, running, "", "get", "all", "-o", "yaml")))
		require.NoError(t, err)
		require.Len(t, imported.Items, len(resources))
	}
}
