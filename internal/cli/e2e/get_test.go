package e2e

import (
	"bufio"
	"bytes"
	"fmt"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/bench/cluster"
	"github.com/nalora-cloud/holdfast/internal/testbed/clustertest"
	"github.com/nalora-cloud/holdfast/internal/testbed/knownbug"
)

func TestPrintedPageTokenContinuesAfterAnyID(t *testing.T) {
	t.Parallel()
	running := clustertest.Start(t, cluster.Options{VoterCount: 1})
	ids := []string{"a%41", "b c", "cz", "c\u3000d", `d\u3000`, "e"}
	for _, id := range ids {
		runWithInput(t, running, fmt.Sprintf(`{"security_group": {"id": %q, "tenant": "acme"}}`, id), "apply", "-f", "-")
	}
	token := ""
	for index := range ids {
		command := exec.Command(running.Binary, "get", "security_groups", "--limit=1", "--output=json", "--page-token="+token, "--config", running.ClientConfigFile)
		var notice bytes.Buffer
		command.Stderr = &notice
		output, err := command.Output()
		require.NoError(t, err, notice.String())
		require.Contains(t, string(output), `"`+strings.ReplaceAll(ids[index], `\`, `\\`)+`"`)
		_, token, _ = strings.Cut(strings.TrimSpace(notice.String()), "--page-token ")
	}
	require.Empty(t, token)
}

const floatingIPOfAnotherTenant = `- network: {id: public, tenant: operator, cidrs: [203.0.113.0/24], provider: {physical_network: external}}
- network: {id: web, tenant: acme, cidrs: [10.0.0.0/24]}
- port: {id: p, network: web, mac: "02:00:00:00:00:01", ips: [10.0.0.5], labels: {app: web}}
- floating_ip: {id: address, network: public, ip: 203.0.113.5, port: p}
`

func TestFilteredListingOfATenantHasTheFloatingIPsOfItsPorts(t *testing.T) {
	t.Parallel()
	running := clustertest.Start(t, cluster.Options{VoterCount: 1})
	runWithInput(t, running, floatingIPOfAnotherTenant, "apply", "-f", "-")
	for _, filter := range []string{"--label=app=web", "--network=web"} {
		require.Contains(t, runWithInput(t, running, "", "get", "all", "--tenant=acme", filter), "203.0.113.5")
	}
}

func TestWatchOfATenantHasTheFloatingIPsOfItsPorts(t *testing.T) {
	knownbug.ExpectFailure(t, `does not contain "203.0.113.5"`, func(t *testing.T) {
		running := clustertest.Start(t, cluster.Options{VoterCount: 1})
		runWithInput(t, running, floatingIPOfAnotherTenant, "apply", "-f", "-")
		command := exec.Command(running.Binary, "get", "all", "--tenant=acme", "--watch", "--output=json", "--config", running.ClientConfigFile)
		output, err := command.StdoutPipe()
		require.NoError(t, err)
		require.NoError(t, command.Start())
		defer func() { _, _ = command.Process.Kill(), command.Wait() }()
		listing, err := bufio.NewReader(output).ReadString('\n')
		require.NoError(t, err)
		require.Contains(t, listing, "203.0.113.5")
	})
}
