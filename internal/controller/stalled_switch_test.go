package controller_test

import (
	"crypto/tls"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/bench/cluster"
	"github.com/nalora-cloud/holdfast/internal/pki"
	"github.com/nalora-cloud/holdfast/internal/protocol"
	"github.com/nalora-cloud/holdfast/internal/testbed/virtualtime"
)

// acquireSession takes the next epoch of hypervisor at controller, as an agent whose switch has switchVersion.
func (f *fixture) acquireSession(controller *cluster.Controller, hypervisor string, switchVersion uint64) (epoch uint64, reader *protocol.Reader, connection *tls.Conn) {
	authority, err := pki.LoadAuthority(f.Topology.GetAuthorityFiles())
	f.requireNoError(err)
	credentials, err := authority.Issue(pki.Identity{Role: pki.RoleAgent, Name: hypervisor})
	f.requireNoError(err)
	connection, err = virtualtime.DialTLS(controller.AgentAddress, credentials.NewClientConfig(""))
	f.requireNoError(err)
	f.t.Cleanup(func() { connection.Close() })
	f.requireNoError(connection.SetDeadline(time.Now().Add(testTimeout)))
	sendHello := func(expectedEpoch uint64) {
		hello := protocol.NewHello(hypervisor, expectedEpoch)
		hello.SwitchVersion, hello.LastResort = switchVersion, true
		_, err := connection.Write(protocol.AppendMessage(nil, hello))
		f.requireNoError(err)
	}
	sendHello(0)
	for reader = protocol.NewReader(connection, 1<<20); ; {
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
			return begin.Epoch, reader, connection
		}
	}
}

func TestSwitchStaysStaleWhileItsAgentChangesMasters(t *testing.T) {
	if virtualtime.Delegate(t) {
		return
	}
	f := startFixture(t, cluster.Options{VoterCount: 3})
	f.apply(putHypervisor(0))
	sessionCount := 0
	// sampleState returns the state of hv-0 in a new session at the next controller.
	sampleState := func(switchVersion uint64) (epoch uint64, state string) {
		sessionCount++
		master := f.Controllers[sessionCount%len(f.Controllers)]
		epoch, _, connection := f.acquireSession(master, "hv-0", switchVersion)
		defer connection.Close()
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

func TestMasterAsksManyAgentsAtOnce(t *testing.T) {
	if virtualtime.Delegate(t) {
		return
	}
	const agentCount = 16
	f := startFixture(t, cluster.Options{VoterCount: 1})
	var readers []*protocol.Reader
	var hypervisors []string
	for index := range agentCount {
		hypervisors = append(hypervisors, fmt.Sprint("hv-", index))
		_, reader, _ := f.acquireSession(f.Controllers[0], hypervisors[index], 0)
		readers = append(readers, reader)
	}
	service := f.dial(f.Controllers[0])
	go func() {
		_ = getCallError(f, service.Adopt, &holdfastv1.AdoptRequest{Hypervisors: hypervisors, Preview: true})
	}()
	// No agent answers, so each must be asked before its session times out.
	for index, reader := range readers {
		for frame := (protocol.Frame{}); frame.Type != protocol.TypeQuery; {
			var err error
			frame, err = reader.ReadFrame()
			require.NoError(t, err, "%s was not asked", hypervisors[index])
		}
	}
}

func TestSwitchThatReturnsWithoutOldChangesIsStaleAtOnce(t *testing.T) {
	if virtualtime.Delegate(t) {
		return
	}
	f := startFixture(t, cluster.Options{VoterCount: 1})
	controller := f.Controllers[0]
	f.apply(putHypervisor(0), putNetwork("shared", "10.0.0.0/24"))
	epoch, _, connection := f.acquireSession(controller, "hv-0", 0)
	f.requireNoError(connection.Close())
	f.apply(putPort(0))
	time.Sleep(6 * time.Second)
	f.acquireSession(controller, "hv-0", epoch)
	state := mustCall(f, f.dial(controller).ListAgents, &holdfastv1.ListAgentsRequest{}).Agents[0].State
	require.NotEqual(t, "current", state, "the switch lacks a change of 6 s ago")
}

func TestSwitchFromBeforeAForcedQuorumIsNeverCurrent(t *testing.T) {
	if virtualtime.Delegate(t) {
		return
	}
	f := startFixture(t, cluster.Options{VoterCount: 1})
	controller := f.Controllers[0]
	f.apply(putHypervisor(0))
	epoch, _, _ := f.acquireSession(controller, "hv-0", 0)
	controller.Kill()
	f.requireNoError(f.forceQuorum(controller, "forced"))
	f.startControllers(controller)
	f.apply(putHypervisor(1))
	f.acquireSession(controller, "hv-0", epoch)
	require.NotEqual(t, "current", mustCall(f, f.dial(controller).ListAgents, &holdfastv1.ListAgentsRequest{}).Agents[0].State)
}
