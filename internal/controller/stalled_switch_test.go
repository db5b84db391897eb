package controller_test

import (
	"crypto/tls"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/pki"
	"github.com/nalora-cloud/holdfast/internal/protocol"
	"github.com/nalora-cloud/holdfast/internal/testbed/cluster"
	"github.com/nalora-cloud/holdfast/internal/testbed/clustertest"
)

// acquireSession takes the next epoch of hv-0 at controller, as an agent whose switch has switchVersion.
func (f *fixture) acquireSession(controller *cluster.Controller, switchVersion uint64) (epoch uint64, closeSession func() error) {
	authority, err := pki.LoadAuthority(f.Topology.GetAuthorityFiles())
	f.requireNoError(err)
	credentials, err := authority.Issue(pki.Identity{Role: pki.RoleAgent, Name: "hv-0"})
	f.requireNoError(err)
	connection, err := tls.Dial("tcp", controller.AgentAddress, credentials.NewClientConfig(""))
	f.requireNoError(err)
	f.requireNoError(connection.SetDeadline(time.Now().Add(testTimeout)))
	sendHello := func(expectedEpoch uint64) {
		hello := protocol.NewHello("hv-0", expectedEpoch)
		hello.SwitchVersion, hello.LastResort = switchVersion, true
		_, err := connection.Write(protocol.AppendMessage(nil, hello))
		f.requireNoError(err)
	}
	sendHello(0)
	for reader := protocol.NewReader(connection, 1<<20); ; {
		frame, err := reader.ReadFrame()
		f.requireNoError(err)
		switch frame.Type { //nolint:exhaustive // The other frames are ignored.
		case protocol.TypeRefusal:
			var refusal protocol.Refusal
			f.requireNoError(refusal.UnmarshalVT(frame.Payload))
			sendHello(refusal.Epoch)
		case protocol.TypeSnapshotBegin:
			var begin protocol.SnapshotBegin
			f.requireNoError(begin.UnmarshalVT(frame.Payload))
			return begin.Epoch, connection.Close
		}
	}
}

func TestSwitchStaysStaleWhileItsAgentChangesMasters(t *testing.T) {
	clustertest.RunInParallel(t)
	f := startFixture(t, cluster.Options{VoterCount: 3})
	f.apply(putHypervisor(0))
	sessionCount := 0
	// sampleState returns the state of hv-0 in a new session at the next controller.
	sampleState := func(switchVersion uint64) (epoch uint64, state string) {
		sessionCount++
		master := f.Controllers[sessionCount%len(f.Controllers)]
		epoch, closeSession := f.acquireSession(master, switchVersion)
		defer closeSession() //nolint:errcheck // The session is abandoned.
		return epoch, mustCall(f, f.dial(master).ListAgents, &holdfastv1.ListAgentsRequest{}).Agents[0].State
	}
	var epoch uint64
	for range 12 {
		epoch, _ = sampleState(1)
		time.Sleep(500 * time.Millisecond)
	}
	var state string
	for range f.Controllers {
		epoch, state = sampleState(1)
		require.Contains(t, []string{"stale", "unconnected"}, state)
	}
	// A switch that has reached the last session's epoch is only changing masters.
	require.Eventually(t, func() bool {
		epoch, state = sampleState(epoch)
		return state == "current"
	}, testTimeout, time.Millisecond)
}
