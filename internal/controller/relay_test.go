package controller_test

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/bench/cluster"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/pki"
	"github.com/nalora-cloud/holdfast/internal/testbed/clustertest"
	"github.com/nalora-cloud/holdfast/internal/testbed/release"
	"github.com/nalora-cloud/holdfast/internal/testbed/virtualtime"
)

// proxyAPI restarts controller behind a proxy at its API address, which discards what the controller called blockedName sends.
func (f *fixture) proxyAPI(controller *cluster.Controller, blockedName *atomic.Pointer[string]) {
	authority, err := pki.LoadAuthority(f.Topology.GetAuthorityFiles())
	f.requireNoError(err)
	own, err := authority.Issue(pki.Identity{Role: pki.RoleController, Name: controller.Name})
	f.requireNoError(err)
	innerAddress, err := f.ReserveAddress()
	f.requireNoError(err)
	f.requireNoError(controller.Stop(f.ctx))
	serverConfig := own.NewServerConfig()
	serverConfig.NextProtos = []string{"h2", "http/1.1"}
	listener, err := virtualtime.GetNetwork().Listen("tcp", controller.APIAddress)
	f.requireNoError(err)
	listener = tls.NewListener(listener, serverConfig)
	f.t.Cleanup(func() { listener.Close() })
	forwardConnection := func(outer *tls.Conn) error {
		defer outer.Close()
		if err := outer.Handshake(); err != nil {
			return err
		}
		caller, err := pki.GetPeerIdentity(outer.ConnectionState())
		if err != nil {
			return err
		}
		credentials, err := authority.Issue(caller)
		if err != nil {
			return err
		}
		clientConfig := credentials.NewClientConfig("")
		clientConfig.NextProtos = strings.Fields(outer.ConnectionState().NegotiatedProtocol)
		inner, err := virtualtime.DialTLS(innerAddress, clientConfig)
		if err != nil {
			return err
		}
		defer inner.Close()
		go func() { _, _ = io.Copy(outer, inner); outer.Close() }()
		_, err = io.Copy(blockableWriter{inner, func() bool { return *blockedName.Load() == caller.Name }}, outer)
		return err
	}
	go func() {
		for outer, err := listener.Accept(); err == nil; outer, err = listener.Accept() {
			go func() { _ = forwardConnection(outer.(*tls.Conn)) }() // The caller sees the closed connection.
		}
	}()
	controller.Command = append(controller.Command, "--api-address", innerAddress)
	f.requireNoError(controller.Start())
	f.requireNoError(f.WaitUntilReady(f.ctx))
}

type blockableWriter struct {
	net.Conn
	isBlocked func() bool
}

func (w blockableWriter) Write(data []byte) (int, error) {
	if w.isBlocked() {
		return len(data), nil
	}
	return w.Conn.Write(data)
}

func TestFollowerKnowsThePortsOfAFollowerThatItCannotReach(t *testing.T) {
	if virtualtime.Delegate(t) {
		return
	}
	const hypervisorCount = 3
	f := startFixture(t, cluster.Options{VoterCount: 3})
	var blockedNames [3]atomic.Pointer[string]
	for index, controller := range f.Controllers {
		blockedNames[index].Store(new(""))
		f.proxyAPI(controller, &blockedNames[index])
	}
	f.startFleet(hypervisorCount)
	version := f.apply(putPort(0))
	// Under load the leader may change, so each attempt cuts the link between the current followers.
	f.waitUntil(func() error {
		for index := range blockedNames {
			blockedNames[index].Store(new(""))
		}
		_, followers := f.findRoles()
		asked, master := followers[0], followers[1]
		agents := mustCall(f, f.client.Switches().ListAgents, &holdfastv1.ListAgentsRequest{}).Agents
		if slices.ContainsFunc(agents, func(agent *holdfastv1.AgentStatus) bool { return agent.Master != master.Name }) {
			for _, controller := range f.Controllers {
				weight := map[bool]uint32{true: 100}[controller == master]
				_ = getCallError(f, f.client.Cluster().SetWeight, &holdfastv1.SetWeightRequest{Controller: controller.Name, Weight: weight}) // The next attempt checks it.
			}
			return fmt.Errorf("not every agent has the master %s: %v", master.Name, agents)
		}
		blockedNames[master.Index].Store(&asked.Name)
		stub := f.dial(asked)
		waited, err := tryCall(f, stub.WaitForVersion, &holdfastv1.WaitForVersionRequest{Version: version, AllHypervisors: true})
		if err != nil || !waited.Reached {
			return errors.Join(fmt.Errorf("the wait ended with %v", waited), err)
		}
		listed, err := tryCall(f, stub.List, &holdfastv1.ListRequest{Kind: "port", IncludeStatus: true})
		if err != nil || slices.ContainsFunc(listed.PortStatuses, func(status *holdfastv1.PortStatus) bool { return status.State != "active" }) {
			return errors.Join(fmt.Errorf("the statuses are %v", listed.GetPortStatuses()), err)
		}
		require.Len(t, listed.PortStatuses, hypervisorCount)
		require.Nil(t, findController(mustCall(f, stub.GetStatus, &holdfastv1.GetStatusRequest{}), master.Name).Status, "the link is not cut")
		return nil
	})
}

// waitAcrossACutLink returns a wait through one non-voter for a switch of another, which it cannot reach. The only voter runs the previous release.
func waitAcrossACutLink(t *testing.T, nonVoterCount int, timeoutMs uint32) *holdfastv1.WaitForVersionResponse {
	previousBinary := release.GetBinary(t)
	f := startFixture(t, cluster.Options{VoterCount: 1, NonVoterCount: nonVoterCount, FeatureVersion: intent.FeatureVersion3})
	leader, asked, master := f.Controllers[0], f.Controllers[1], f.Controllers[2]
	for _, controller := range f.Controllers {
		mustCall(f, f.client.Cluster().SetWeight, &holdfastv1.SetWeightRequest{Controller: controller.Name, Weight: map[bool]uint32{true: 100}[controller == master]})
	}
	f.requireNoError(leader.Stop(f.ctx))
	leader.Command[0] = previousBinary
	f.startControllers(leader)
	var blockedName atomic.Pointer[string]
	blockedName.Store(&asked.Name)
	f.proxyAPI(master, &blockedName)
	f.startFleet(1)
	version := f.apply(putPort(0))
	f.waitUntil(func() error {
		listed, err := tryCall(f, f.dial(leader).ListAgents, &holdfastv1.ListAgentsRequest{})
		if err == nil && (listed.Agents[0].Master != master.Name || listed.Agents[0].Version < version) {
			return fmt.Errorf("the agent is %v, expected version %d at %s", listed.Agents[0], version, master.Name)
		}
		return err
	})
	var response *holdfastv1.WaitForVersionResponse
	f.waitUntil(func() (err error) {
		response, err = tryCall(f, f.dial(asked).WaitForVersion, &holdfastv1.WaitForVersionRequest{Version: version, AllHypervisors: true, TimeoutMs: timeoutMs})
		return err
	})
	return response
}

func TestAnotherMemberRelaysForALeaderOfThePreviousRelease(t *testing.T) {
	t.Parallel()
	require.True(t, waitAcrossACutLink(t, 3, 20_000).Reached)
}

func TestDrainWaitsForAFollowerThatItCannotReach(t *testing.T) { requireDrainAcrossACutLink(t, 0) }

func TestDrainTakesNoStallForAFailure(t *testing.T) {
	requireDrainAcrossACutLink(t, 1200*time.Millisecond)
}

// requireDrainAcrossACutLink pauses the drained controller for stallDuration at the start of each drain.
func requireDrainAcrossACutLink(t *testing.T, stallDuration time.Duration) {
	clustertest.RunInParallel(t)
	f := startFixture(t, cluster.Options{VoterCount: 1, NonVoterCount: 2})
	asked, target := f.Controllers[1], f.Controllers[2]
	var cancel context.CancelFunc
	f.ctx, cancel = context.WithTimeout(t.Context(), 3*testTimeout)
	defer cancel()
	var blockedName atomic.Pointer[string]
	blockedName.Store(&asked.Name)
	f.proxyAPI(target, &blockedName)
	f.startFleet(12)
	// drainTarget returns the sessions that target has once its drain has succeeded.
	drainTarget := func() uint32 {
		f.waitUntil(func() error {
			return getCallError(f, f.client.Cluster().Drain, &holdfastv1.DrainRequest{Controller: target.Name, Undo: true})
		})
		f.waitForSessions(target.Name, true)
		f.pauseFleet() // The agents then cannot leave.
		defer f.fleet.Resume()
		defer time.AfterFunc(3*time.Second, f.fleet.Resume).Stop()
		if stallDuration > 0 {
			target.Pause()
			time.AfterFunc(stallDuration, target.Resume)
		}
		f.waitUntil(func() error {
			return getCallError(f, f.dial(asked).Drain, &holdfastv1.DrainRequest{Controller: target.Name})
		})
		return mustCall(f, f.dial(target).GetLocalStatus, &holdfastv1.GetLocalStatusRequest{}).SessionCount
	}
	// A controller that stalls during three polls, about 3 s, rightly counts as down, so two of three drains suffice.
	for successCount, earlyCount := 0, 0; successCount < 2; {
		if drainTarget() == 0 {
			successCount++
		} else {
			earlyCount++
		}
		require.Less(t, earlyCount, 2, "drains that returned while %s had sessions", target.Name)
	}
}
