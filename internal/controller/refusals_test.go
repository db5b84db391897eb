package controller_test

import (
	"net"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/bench/cluster"
)

func TestRefusedConnectionsAreNamedByStatusAndBoundedInTheLog(t *testing.T) {
	t.Parallel()
	const connectionCount = 60
	f := startFixture(t, cluster.Options{VoterCount: 1})
	controller := f.Controllers[0]
	member := mustCall(f, f.client.Cluster().GetStatus, &holdfastv1.GetStatusRequest{}).Controllers[0].Member
	for listener, address := range map[string]string{"agent": member.AgentAddress, "API": member.ApiAddress} {
		for range connectionCount {
			connection, err := net.Dial("tcp", address)
			require.NoError(t, err)
			defer connection.Close()
			_, err = connection.Write([]byte("this is no TLS record\n"))
			require.NoError(t, err)
		}
		f.waitForStatus(controller, func(status *holdfastv1.GetStatusResponse) bool {
			return slices.ContainsFunc(status.Warnings, func(warning string) bool {
				return strings.Contains(warning, "refused on its "+listener+" address: 60,") && strings.Contains(warning, "does not look like a TLS handshake")
			})
		})
	}
	log, err := os.ReadFile(controller.LogFile)
	require.NoError(t, err)
	require.Less(t, strings.Count(string(log), "does not look like a TLS handshake"), connectionCount)
}
