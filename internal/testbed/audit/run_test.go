package audit

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/api/holdfast/v1/holdfastv1connect"
	"github.com/nalora-cloud/holdfast/client"
	"github.com/nalora-cloud/holdfast/internal/bench/cluster"
	"github.com/nalora-cloud/holdfast/internal/bench/ovstest"
	"github.com/nalora-cloud/holdfast/internal/testbed/clustertest"
)

const (
	recoveryTimeout = 30 * time.Second
	// startAllowance is that of "Outages" in docs/guarantees.md.
	startAllowance = 3 * time.Second
	stallThreshold = 100 * time.Millisecond
)

// run is one cluster under load. Only the test's goroutine injects faults.
type run struct {
	t      *testing.T
	ctx    context.Context
	seed   uint64
	random *rand.Rand
	origin time.Time

	cluster       *cluster.Cluster
	agentGroups   []*agentGroup
	idleMonitor   *ovstest.Monitor
	client        *client.Client
	directClients []holdfastv1connect.IntentServiceClient
	// binary is the build of the operator's commands.
	binary string

	// savesAgentState gives the fleets a state directory.
	savesAgentState        bool
	skipsLargeTransactions atomic.Bool
	// hasWatches is false while a process may run the previous release.
	hasWatches atomic.Bool

	writeCount atomic.Int64
	calls      sync.WaitGroup
	// gate is held for reading by each recorded call, and for writing while the cluster is a fork.
	gate   sync.RWMutex
	mutex  sync.Mutex
	record record
	// The watchers of the Go client set these three.
	watchPositions  []watchPosition
	watchedVersions map[portFilter]uint64
	watchedStatuses map[int]portStatus
	// failures lists the documented procedures that did not work.
	failures []string
}

func (r *run) getTime() instant { return time.Since(r.origin) }

func (r *run) updateRecord(update func()) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	update()
}

func (r *run) log(format string, arguments ...any) {
	r.t.Helper()
	r.t.Logf("%7.3fs %s %s", r.getTime().Seconds(), time.Now().Format("15:04:05.000"), fmt.Sprintf(format, arguments...))
}

// expectSuccess records err as a violation, so that the rest of the record is still checked.
func (r *run) expectSuccess(err error) {
	if err != nil {
		r.log("failure: %v", err)
		r.updateRecord(func() { r.failures = append(r.failures, err.Error()) })
	}
}

func (r *run) tryCommand(arguments ...string) (exitCode int, output string) {
	command := exec.CommandContext(r.ctx, r.binary, arguments...)
	command.Env = append(os.Environ(), "HOLDFAST_CONFIG="+r.cluster.ClientConfigFile)
	combined, err := command.CombinedOutput()
	return command.ProcessState.ExitCode(), fmt.Sprintf("holdfast %v: %v: %s", arguments, err, combined)
}

func (r *run) runCommand(expectedExitCode int, arguments ...string) {
	if exitCode, output := r.tryCommand(arguments...); exitCode != expectedExitCode {
		r.expectSuccess(fmt.Errorf("expected exit code %d from %s", expectedExitCode, output))
	}
}

func (r *run) waitUntil(check func(ctx context.Context) error) {
	ctx, cancel := context.WithTimeout(r.ctx, recoveryTimeout)
	defer cancel()
	r.expectSuccess(cluster.WaitUntil(ctx, func() error { return check(ctx) }))
}

func (r *run) observeStalls(ctx context.Context) {
	for previous := r.getTime(); ctx.Err() == nil; {
		time.Sleep(5 * time.Millisecond)
		now := r.getTime()
		if now-previous > stallThreshold {
			r.updateRecord(func() { r.record.stalls = append(r.record.stalls, interval{previous, now}) })
		}
		previous = now
	}
}

func startRun(t *testing.T, options cluster.Options, seed uint64) *run {
	options.Directory = t.TempDir()
	if *outputDirectory != "" {
		options.Directory = filepath.Join(*outputDirectory, t.Name())
		require.NoError(t, os.RemoveAll(options.Directory))
	}
	r := &run{t: t, seed: seed, random: rand.New(rand.NewPCG(seed, 0)), origin: time.Now(), binary: clustertest.GetBinary(t)}
	r.watchedVersions = map[portFilter]uint64{}
	r.cluster = clustertest.Start(t, options)
	config, err := client.LoadConfig(r.cluster.ClientConfigFile)
	require.NoError(t, err)
	r.client, err = client.New(config)
	require.NoError(t, err)
	t.Cleanup(r.client.Close)
	transport := r.cluster.HTTPClient.Transport.(*http.Transport).Clone()
	transport.MaxIdleConnsPerHost = 16
	t.Cleanup(transport.CloseIdleConnections)
	for _, controller := range r.cluster.Controllers {
		r.directClients = append(r.directClients, holdfastv1connect.NewIntentServiceClient(&http.Client{Transport: transport}, controller.GetAPIURL(), client.WithSchemaVersion()))
	}
	return r
}

// recordFaults injects each fault in turn under load, and repeats them until the duration has passed.
func (r *run) recordFaults(faults []faultStep, duration time.Duration) {
	ctx, cancel := context.WithCancel(r.t.Context())
	var observers sync.WaitGroup
	defer observers.Wait()
	defer r.calls.Wait()
	defer cancel()
	r.ctx = ctx
	r.createIntent()
	r.startAgents()
	observers.Go(func() { r.observeStalls(ctx) })
	for _, group := range r.agentGroups {
		observers.Go(func() { r.observeAgents(ctx, group) })
	}
	r.waitUntil(func(context.Context) error { return r.checkConverged() })
	var err error
	r.idleMonitor, err = r.agentGroups[len(r.agentGroups)-1].host.StartMonitor()
	require.NoError(r.t, err)
	defer r.idleMonitor.Close()

	for _, filter := range followedFilters {
		observers.Go(func() { r.followIntent(ctx, filter) })
	}
	observers.Go(func() { r.followStatuses(ctx) })
	loadContext, stopLoad := context.WithCancel(ctx)
	defer stopLoad()
	r.record.load.start = r.getTime()
	r.startLoad(loadContext)
	for index := 0; len(r.failures) == 0 && (index < len(faults) || r.getTime() < duration); index++ {
		r.sleepBetween(200*time.Millisecond, 1200*time.Millisecond)
		fault := faults[index%len(faults)]
		r.log("%s", fault.name)
		fault.inject(r)
		r.waitUntilReady()
	}
	time.Sleep(time.Second)
	stopLoad()
	r.record.load.end = r.getTime()

	recoveryTimer := time.AfterFunc(recoveryTimeout, cancel)
	r.calls.Wait()
	recoveryTimer.Stop()
	r.expectSuccess(r.readFinalIntent(r.t.Context()))
	r.waitUntil(func(context.Context) error { return r.checkConverged() })
	if r.hasWatches.Load() {
		r.waitUntil(func(context.Context) error { return r.checkWatchersAreCurrent() })
	}
	// The agents on Open vSwitch have no underlay to report healthy.
	r.runCommand(0, "verify", "hv-0", "hv-1", "hv-2", "hv-3", "hv-4", "hv-5", "hv-6", "hv-7", "hv-8", "hv-9")
	r.compareReplicas()
	r.record.idleWrites = append(r.record.idleWrites, r.takeIdleWrites()...)
	for _, group := range r.agentGroups {
		r.expectSuccess(group.process.GetExitError())
	}
}

// compareReplicas covers the allocated numbers, which the model lacks: every controller must desire the same flows.
func (r *run) compareReplicas() {
	for hypervisor := range hypervisorCount {
		request := &holdfastv1.ListFlowsRequest{Hypervisor: fmt.Sprintf("hv-%d", hypervisor), Desired: true}
		tables := map[string][]string{}
		for _, controller := range r.cluster.Controllers {
			if len(r.failures) > 0 {
				return // A cluster that has not recovered would cost a timeout for each call.
			}
			r.waitUntil(func(ctx context.Context) error {
				response, err := holdfastv1connect.NewSwitchServiceClient(r.cluster.HTTPClient, controller.GetAPIURL()).ListFlows(ctx, connect.NewRequest(request))
				if err == nil {
					table := strings.Join(response.Msg.GetFlows(), "\n")
					tables[table] = append(tables[table], controller.Name)
				}
				return err
			})
		}
		if len(tables) != 1 {
			r.expectSuccess(fmt.Errorf("the controllers desire different flows for hv-%d: %v", hypervisor, slices.Collect(maps.Values(tables))))
			return
		}
	}
}

func (r *run) takeIdleWrites() (writes []string) {
	events, err := r.idleMonitor.TakeEvents()
	r.expectSuccess(err)
	for _, event := range events {
		writes = append(writes, fmt.Sprint(event))
	}
	return writes
}

func (r *run) sleepBetween(shortest, longest time.Duration) {
	time.Sleep(shortest + time.Duration(r.random.Int64N(int64(longest-shortest))))
}

// waitUntilReady waits for the given controllers, by default all.
func (r *run) waitUntilReady(controllers ...*cluster.Controller) {
	ctx, cancel := context.WithTimeout(r.ctx, recoveryTimeout)
	defer cancel()
	r.expectSuccess(r.cluster.WaitUntilReady(ctx, controllers...))
}

// drawControllers returns all controllers in random order, except that the leader is at leaderIndex.
func (r *run) drawControllers(leaderIndex int) []*cluster.Controller {
	ctx, cancel := context.WithTimeout(r.ctx, recoveryTimeout)
	defer cancel()
	leader, err := r.cluster.WaitForLeader(ctx)
	r.expectSuccess(err)
	var controllers []*cluster.Controller
	for _, index := range r.random.Perm(len(r.cluster.Controllers)) {
		controllers = append(controllers, r.cluster.Controllers[index])
	}
	for index, controller := range controllers {
		if controller == leader {
			controllers[index], controllers[leaderIndex] = controllers[leaderIndex], leader
			break
		}
	}
	r.log("leader at index %d of %v", leaderIndex, listIndexes(controllers))
	return controllers
}

// drawAnyControllers is drawControllers with the leader first in half of the draws.
func (r *run) drawAnyControllers() []*cluster.Controller {
	return r.drawControllers(r.random.IntN(2) * r.random.IntN(len(r.cluster.Controllers)))
}

func listIndexes(controllers []*cluster.Controller) (indexes []int) {
	for _, controller := range controllers {
		indexes = append(indexes, controller.Index)
	}
	return indexes
}

// beginOutage suspends the 5 s bounds until an allowance after end is called.
func (r *run) beginOutage() (end func(allowance time.Duration)) {
	return r.beginInterval(&r.record.outages)
}

func (r *run) beginInterval(intervals *[]interval) (end func(allowance time.Duration)) {
	start := r.getTime()
	return func(allowance time.Duration) {
		*intervals = append(*intervals, interval{start, r.getTime() + allowance})
	}
}

// holdMajorityLoss sleeps while no majority exists and the responsive controllers run.
func (r *run) holdMajorityLoss(duration time.Duration, responsive []*cluster.Controller) {
	time.Sleep(100 * time.Millisecond) // SIGSTOP is asynchronous, and a proxy may hold a message.
	start := r.getTime()
	time.Sleep(duration)
	r.record.majorityLosses = append(r.record.majorityLosses, majorityLoss{interval{start, r.getTime()}, listIndexes(responsive)})
}

func (r *run) applyToEach(controllers []*cluster.Controller, action func(*cluster.Controller) error) {
	for _, controller := range controllers {
		r.expectSuccess(action(controller))
	}
}

func (r *run) start(controllers ...*cluster.Controller) {
	r.applyToEach(controllers, (*cluster.Controller).Start)
}

func (r *run) kill(controllers ...*cluster.Controller) {
	for _, controller := range controllers {
		r.expectSuccess(controller.GetCrashError())
		controller.Kill()
	}
}

func (r *run) stop(controllers ...*cluster.Controller) {
	r.applyToEach(controllers, func(controller *cluster.Controller) error { return controller.Stop(r.ctx) })
}

func (r *run) powerOff(controllers ...*cluster.Controller) {
	r.kill(controllers...)
	r.applyToEach(controllers, (*cluster.Controller).PowerOff)
}

// saveDisks copies the data directories, and lets the load make the copies old.
func (r *run) saveDisks(controllers ...*cluster.Controller) {
	r.applyToEach(controllers, (*cluster.Controller).SaveDisk)
	r.sleepBetween(500*time.Millisecond, 1500*time.Millisecond)
}

func (r *run) restoreDisks(reboot bool, controllers ...*cluster.Controller) {
	r.kill(controllers...)
	if reboot {
		r.powerOff(controllers...)
	}
	r.applyToEach(controllers, (*cluster.Controller).RestoreDisk)
}
