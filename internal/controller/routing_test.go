package controller_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/client"
	"github.com/nalora-cloud/holdfast/internal/bench/cluster"
	"github.com/nalora-cloud/holdfast/internal/bench/underlay"
	"github.com/nalora-cloud/holdfast/internal/intent/intenttest"
	"github.com/nalora-cloud/holdfast/internal/testbed/clustertest"
	"github.com/nalora-cloud/holdfast/internal/wait"
)

const (
	// stuckCallTimeout is below the 3 s after which a client closes a silent connection.
	stuckCallTimeout = 2500 * time.Millisecond
	// subprocessVariable is set in a test process that may replace itself with one in a private network namespace.
	subprocessVariable = "HOLDFAST_TEST_SUBPROCESS"
)

type stuckFault struct {
	isFollower, needsUnderlay bool
	inject                    func(f *fixture, target *cluster.Controller) (undo func() error, err error)
}

func pauseController(_ *fixture, target *cluster.Controller) (func() error, error) {
	target.Pause()
	return func() error { target.Resume(); return nil }, nil
}

func stallDisk(_ *fixture, target *cluster.Controller) (func() error, error) {
	return target.DelaySyncs(2 * stuckCallTimeout), nil
}

var stuckFaults = map[string]stuckFault{
	"paused_leader":         {inject: pauseController},
	"paused_follower":       {inject: pauseController, isFollower: true},
	"stalled_leader_disk":   {inject: stallDisk},
	"stalled_follower_disk": {inject: stallDisk, isFollower: true},
	"isolated_leader": {inject: func(f *fixture, target *cluster.Controller) (func() error, error) {
		undo := f.Isolate(target)
		return func() error { undo(); return nil }, nil
	}},
	"starved_leader": {inject: func(f *fixture, target *cluster.Controller) (func() error, error) {
		ctx, cancel := context.WithCancel(f.ctx)
		var throttle sync.WaitGroup
		throttle.Go(func() {
			for wait.Sleep(ctx, time.Millisecond) == nil {
				target.Pause()
				time.Sleep(99 * time.Millisecond)
				target.Resume()
			}
		})
		return func() error { cancel(); throttle.Wait(); return nil }, nil
	}},
	"slow_link": {needsUnderlay: true, inject: func(_ *fixture, target *cluster.Controller) (func() error, error) {
		return target.Host.DelaySent(80 * time.Millisecond)
	}},
	"lossy_link": {needsUnderlay: true, inject: func(_ *fixture, target *cluster.Controller) (func() error, error) {
		return target.Host.DropSent(10)
	}},
	"mtu_black_hole": {needsUnderlay: true, inject: func(_ *fixture, target *cluster.Controller) (func() error, error) {
		return target.Host.DropLarge(1400)
	}},
}

func TestCallsDoNotWaitForAStuckController(t *testing.T) {
	for name, fault := range stuckFaults {
		t.Run(name, func(t *testing.T) {
			options := cluster.Options{VoterCount: 3, InterceptSyncs: true, ProxyPeers: !fault.needsUnderlay}
			if fault.needsUnderlay {
				if options.Underlay = buildUnderlayOrRunSubprocess(t, options.VoterCount); options.Underlay == nil {
					return
				}
			}
			f := startFixture(t, options)
			f.startFleet(9)
			for index := range 40 { // The response to List must exceed one packet.
				f.apply(putNetwork(fmt.Sprintf("padding-%d", index), "10.8.0.0/24"))
			}
			target, others := f.findRoles()
			if fault.isFollower {
				target, others[0] = others[0], target
			}
			stop := f.startCallers(append([]*cluster.Controller{target}, others...))
			time.Sleep(300 * time.Millisecond)
			undo, err := fault.inject(f, target)
			f.requireNoError(err)
			time.Sleep(time.Second)
			stop()
			f.requireNoError(undo())
		})
	}
}

// buildUnderlayOrRunSubprocess returns nil after it has run t in a process of its own, which an underlay needs.
func buildUnderlayOrRunSubprocess(t *testing.T, hostCount int) []*underlay.Host {
	if err := underlay.CheckAvailable(); err != nil && os.Getenv("CI") != "true" {
		t.Skip(err)
	}
	if os.Getenv(subprocessVariable) == "" {
		clustertest.RunInParallel(t)
		command := exec.CommandContext(t.Context(), os.Args[0], "-test.v", "-test.run=^"+t.Name()+"$")
		command.Env = append(os.Environ(), subprocessVariable+"=1", clustertest.GetBinaryVariable(t))
		output, err := command.CombinedOutput()
		t.Logf("%s", output)
		require.NoError(t, err)
		return nil
	}
	if !underlay.IsIsolated() {
		t.Fatal(underlay.Isolate())
	}
	hosts, err := underlay.Build(hostCount, underlay.Conditions{})
	require.NoError(t, err)
	return hosts
}

// startCallers repeats each kind of call until stop, and fails the test if one fails or reaches
// stuckCallTimeout. The command's endpoints are controllers, in that order.
func (f *fixture) startCallers(controllers []*cluster.Controller) (stop func()) {
	var endpoints []string
	for _, controller := range controllers {
		endpoints = append(endpoints, controller.APIAddress)
	}
	calls := map[string]func(ctx context.Context, index int) error{
		"write": func(ctx context.Context, _ int) error {
			_, err := f.client.Apply(ctx, client.NewApplyRequest(putNetwork("load", "10.9.0.0/24")))
			return err
		},
		"read": func(ctx context.Context, _ int) error {
			_, err := f.client.Intent().List(ctx, connect.NewRequest(&holdfastv1.ListRequest{}))
			return err
		},
		"status": func(ctx context.Context, _ int) error {
			_, err := f.client.Cluster().GetStatus(ctx, connect.NewRequest(&holdfastv1.GetStatusRequest{}))
			return err
		},
		"write and wait": func(ctx context.Context, index int) error {
			version, err := f.client.Apply(ctx, client.NewApplyRequest(intenttest.Put(&holdfastv1.Port{
				Id: "moving", Network: "shared", Hypervisor: fmt.Sprintf("hv-%d", index%2), Mac: "02:00:00:00:01:00", Ips: []string{"10.0.0.100"},
			})))
			if err != nil {
				return err
			}
			response, err := f.client.Intent().WaitForVersion(ctx, connect.NewRequest(&holdfastv1.WaitForVersionRequest{Version: version}))
			if err == nil && (!response.Msg.Reached || response.Msg.AffectedCount != 9) {
				return fmt.Errorf("expected 9 switches to be reached: %v", response.Msg)
			}
			return err
		},
		"apply --wait": func(ctx context.Context, index int) error {
			command := exec.CommandContext(ctx, f.Binary, "apply", "--wait", "--config", f.ClientConfigFile, "--endpoints", strings.Join(endpoints, ","), "-f", "-")
			command.Stdin = strings.NewReader(fmt.Sprintf(
				"port: {id: command, network: shared, hypervisor: hv-%d, mac: '02:00:00:00:01:01', ips: [10.0.0.101]}", index%2))
			if output, err := command.CombinedOutput(); err != nil {
				return errors.Join(err, errors.New(string(output)))
			}
			return nil
		},
	}
	running, cancel := context.WithCancel(f.ctx)
	var callers sync.WaitGroup
	for name, call := range calls {
		callers.Go(func() {
			var maxLatency time.Duration
			for index := 0; wait.Sleep(running, 10*time.Millisecond) == nil; index++ {
				ctx, cancel := context.WithTimeout(f.ctx, stuckCallTimeout)
				start, err := time.Now(), call(ctx, index)
				cancel()
				assert.NoError(f.t, err, name)
				maxLatency = max(maxLatency, time.Since(start))
			}
			f.t.Logf("slowest %s: %v", name, maxLatency.Round(time.Millisecond))
		})
	}
	stop = func() { cancel(); callers.Wait() }
	f.t.Cleanup(stop)
	return stop
}

func TestRoutingNamesTheNewLeaderAndEndsAtShutdown(t *testing.T) {
	f := startFixture(t, cluster.Options{VoterCount: 3})
	leader, followers := f.findRoles()
	stream, err := f.dial(followers[0]).WatchRouting(f.ctx, connect.NewRequest(&holdfastv1.WatchRoutingRequest{}))
	f.requireNoError(err)
	receiveUntil := func(isExpected func(*holdfastv1.Routing) bool) *holdfastv1.Routing {
		for stream.Receive() {
			if isExpected(stream.Msg()) {
				return stream.Msg()
			}
		}
		return nil
	}
	first := receiveUntil(func(routing *holdfastv1.Routing) bool { return routing.Leader == leader.Name })
	require.NotNil(t, first, stream.Err())
	leader.Pause()
	require.NotNil(t, receiveUntil(func(routing *holdfastv1.Routing) bool {
		return routing.Term > first.Term && routing.Leader != "" && len(routing.Suspects) == 1 && routing.Suspects[0].Name == leader.Name
	}), stream.Err())
	leader.Resume()
	f.requireNoError(followers[0].Stop(f.ctx))
	receiveUntil(func(*holdfastv1.Routing) bool { return false })
	require.NoError(t, stream.Err(), "the stream must end before the connection is closed")
}
