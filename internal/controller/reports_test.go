package controller_test

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/bench/cluster"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/intent/intenttest"
	"github.com/nalora-cloud/holdfast/internal/testbed/clustertest"
)

// tableClaim is a successful report: the switch of hypervisor has the desired table of minVersion, or of a later version.
type tableClaim struct {
	// source is verify, trace or status.
	source, detail string
	hypervisor     string
	minVersion     uint64
}

// claimCollector makes concurrent calls. One that fails claims nothing.
type claimCollector struct {
	*fixture
	calls  sync.WaitGroup
	mutex  sync.Mutex
	claims []tableClaim
}

func (c *claimCollector) addClaim(claim tableClaim) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.claims = append(c.claims, claim)
}

// addStatuses takes the version of each port from ports, so that the status of an earlier form is no excuse.
func (c *claimCollector) addStatuses(method string, ports map[string]*holdfastv1.Resource, statuses ...*holdfastv1.PortStatus) {
	for _, status := range statuses {
		if status.GetState() == "active" {
			c.addClaim(tableClaim{"status", method + " of " + status.Id, ports[status.Id].GetPort().GetHypervisor(), ports[status.Id].GetVersion()})
		}
	}
}

// startVerify asks for all switches, and for each alone. A call waits for a paused agent for as long as that has a session, so it has a timeout.
func (c *claimCollector) startVerify(registered []string, version uint64, timeout time.Duration) {
	for _, hypervisors := range append(slices.Collect(slices.Chunk(registered, 1)), registered) {
		c.calls.Go(func() {
			ctx, cancel := context.WithTimeout(c.ctx, timeout)
			defer cancel()
			response, err := c.client.Switches().Verify(ctx, connect.NewRequest(&holdfastv1.VerifyRequest{Hypervisors: hypervisors}))
			for _, hypervisor := range hypervisors {
				if err == nil && !slices.ContainsFunc(response.Msg.Differences, func(other *holdfastv1.SwitchDifference) bool { return other.Hypervisor == hypervisor }) {
					c.addClaim(tableClaim{"verify", fmt.Sprint("of ", hypervisors), hypervisor, version})
				}
			}
		})
	}
}

func (c *claimCollector) startTrace(request *holdfastv1.TraceRequest, ports map[string]*holdfastv1.Resource, version uint64) {
	c.calls.Go(func() {
		response, err := tryCall(c.fixture, c.client.Switches().Trace, request)
		c.addStatuses("Trace", ports, response.GetPortStatuses()...)
		if err != nil || response.Verdict == "unknown" {
			return
		}
		for _, hop := range response.Hops {
			c.addClaim(tableClaim{"trace", fmt.Sprint(response.Verdict, " for ", request), hop.Hypervisor, version})
		}
	})
}

func (c *claimCollector) startStatusReads(ports map[string]*holdfastv1.Resource) {
	c.calls.Go(func() {
		response, _ := tryCall(c.fixture, c.client.Intent().List, &holdfastv1.ListRequest{Kind: "port", IncludeStatus: true})
		c.addStatuses("List", ports, response.GetPortStatuses()...)
	})
	c.calls.Go(func() {
		_ = c.client.WatchPortStatus(c.ctx, &holdfastv1.WatchRequest{}, func(statuses []*holdfastv1.PortStatus) error {
			c.addStatuses("WatchPortStatus", ports, statuses...)
			return errors.New("the first batch has every port")
		})
	})
	for id := range ports {
		c.calls.Go(func() {
			response, _ := tryCall(c.fixture, c.client.Intent().Get, &holdfastv1.GetRequest{Kind: "port", Id: id, IncludeStatus: true})
			c.addStatuses("Get", ports, response.GetPortStatus())
			status, _ := tryCall(c.fixture, c.client.Intent().WaitForPort, &holdfastv1.WaitForPortRequest{Id: id, TimeoutMs: 1})
			c.addStatuses("WaitForPort", ports, status)
		})
	}
}

// reportCheck has one fleet for each half of the hypervisors, and the desired tables since the start of a round.
type reportCheck struct {
	*fixture
	fleets    [2]*cluster.Fleet
	generator *intenttest.Generator
	model     *intent.State
	version   uint64
	// desiredTables maps a hypervisor to its tables, and each of those to the last version that has it.
	desiredTables map[string]map[string]uint64
	// pausedTables has the actual tables of the paused fleet.
	pausedTables map[string]string
	// claimCounts has the number of checked claims by source.
	claimCounts map[string]int
}

func (c *reportCheck) applyNextRequest() (kinds []string) {
	request := c.generator.GenerateValidRequest()
	intenttest.Apply(c.model, request)
	c.version = c.apply(request.Operations...)
	for _, reference := range listReferences(request.Operations...) {
		kinds = append(kinds, reference.Kind)
	}
	return kinds
}

func (c *reportCheck) recordDesiredTables() {
	for _, hypervisor := range listRegistered(c.model) {
		if c.desiredTables[hypervisor] == nil {
			c.desiredTables[hypervisor] = map[string]uint64{}
		}
		c.desiredTables[hypervisor][c.readDesiredTable(hypervisor)] = c.version
	}
}

func getFleetIndex(hypervisor string) int {
	return slices.Index(intenttest.ListHypervisors(), hypervisor) * 2 / intenttest.HypervisorCount
}

func (c *reportCheck) getActualTable(hypervisor string) string {
	if table, isPaused := c.pausedTables[hypervisor]; isPaused {
		return table
	}
	flows, err := c.fleets[getFleetIndex(hypervisor)].ListFlows(c.ctx, hypervisor)
	c.requireNoError(err)
	return strings.TrimSpace(flows)
}

func (c *reportCheck) listPorts() map[string]*holdfastv1.Resource {
	ports := map[string]*holdfastv1.Resource{}
	c.waitUntil(func() error {
		listed, err := c.client.List(c.ctx, &holdfastv1.ListRequest{Kind: "port"})
		for _, port := range listed.GetResources() {
			ports[port.GetID()] = port
		}
		return err
	})
	return ports
}

// checkReports asks every source once. No write follows, so a switch that has agreed still does when its table is read.
func (c *reportCheck) checkReports(phase string, ports map[string]*holdfastv1.Resource, traces []*holdfastv1.TraceRequest, verifyTimeout time.Duration) {
	collector := &claimCollector{fixture: c.fixture}
	collector.startVerify(listRegistered(c.model), c.version, verifyTimeout)
	collector.startStatusReads(ports)
	for _, request := range traces {
		collector.startTrace(request, ports, c.version)
	}
	collector.calls.Wait()
	heldVersions := map[string]uint64{}
	for _, hypervisor := range listRegistered(c.model) {
		heldVersions[hypervisor] = c.desiredTables[hypervisor][c.getActualTable(hypervisor)]
	}
	for _, claim := range collector.claims {
		c.claimCounts[claim.source]++
		require.GreaterOrEqual(c.t, heldVersions[claim.hypervisor], claim.minVersion, "%s: %s (%s) disagrees with the table of %s", phase, claim.source, claim.detail, claim.hypervisor)
	}
}

// generateTraces returns a trace from each bound port to the other ports of its network, and to a random port.
func generateTraces(random *rand.Rand, ports map[string]*holdfastv1.Resource) (traces []*holdfastv1.TraceRequest) {
	ids := slices.Sorted(maps.Keys(ports))
	for _, source := range ids {
		if ports[source].GetPort().Hypervisor == "" {
			continue
		}
		destinations := slices.DeleteFunc(slices.Clone(ids), func(id string) bool {
			return id == source || ports[id].GetPort().Network != ports[source].GetPort().Network
		})
		for _, destination := range append(destinations, ids[random.IntN(len(ids))]) {
			traces = append(traces, &holdfastv1.TraceRequest{SourcePort: source, Destination: destination, Protocol: []string{"icmp", "tcp", "udp"}[random.IntN(3)]})
		}
	}
	return traces
}

// Each round pauses half of the agents, and applies transactions until one has the round's kind. Every third round restarts the controller.
func TestSwitchesAgreeWheneverVerifyTraceOrPortStatusSucceeds(t *testing.T) {
	const minTransactionCount, restartInterval = 10, 3
	for seed := range uint64(2) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			clustertest.RunInParallel(t)
			f := startFixture(t, cluster.Options{VoterCount: 1})
			var cancel context.CancelFunc
			f.ctx, cancel = context.WithTimeout(t.Context(), testTimeout*5)
			defer cancel()
			c := &reportCheck{fixture: f, generator: intenttest.NewGenerator(seed), model: intent.NewState(), claimCounts: map[string]int{}}
			for index := range c.fleets {
				var err error
				c.fleets[index], err = f.StartFleet(f.ctx, intenttest.HypervisorCount/2, fmt.Sprint("--first-index=", index*intenttest.HypervisorCount/2))
				f.requireNoError(err)
			}
			for range 300 {
				c.applyNextRequest()
			}
			random, outdatedCount := rand.New(rand.NewPCG(seed, 1)), 0
			for round, kind := range intent.ListKinds() {
				pausedIndex := random.IntN(len(c.fleets))
				f.fleet = c.fleets[pausedIndex]
				for _, fleet := range c.fleets {
					f.requireNoError(fleet.WaitForVersion(f.ctx, c.version))
				}
				c.desiredTables, c.pausedTables = map[string]map[string]uint64{}, map[string]string{}
				c.recordDesiredTables()
				for _, hypervisor := range intenttest.ListHypervisors() {
					if getFleetIndex(hypervisor) == pausedIndex {
						c.pausedTables[hypervisor] = c.getActualTable(hypervisor)
					}
				}
				f.pauseFleet()
				for count, hasKind := 0, false; count < minTransactionCount || !hasKind; count++ {
					hasKind = slices.Contains(c.applyNextRequest(), kind.String()) || hasKind
					c.recordDesiredTables()
				}
				ports := c.listPorts()
				for _, port := range ports {
					hypervisor := port.GetPort().Hypervisor
					if table, isPaused := c.pausedTables[hypervisor]; isPaused && c.desiredTables[hypervisor][table] < port.Version {
						outdatedCount++
					}
				}
				traces := generateTraces(random, ports)
				verifyTimeout := 500 * time.Millisecond
				c.checkReports(fmt.Sprint("round ", round, ", first call"), ports, traces, verifyTimeout)
				if round%restartInterval == 1 {
					f.Controllers[0].Kill()
					f.startControllers(f.Controllers[0])
					verifyTimeout = testTimeout
				}
				c.checkReports(fmt.Sprint("round ", round, ", repeated call"), ports, traces, verifyTimeout)
				f.fleet.Resume()
				c.pausedTables = nil
				c.checkReports(fmt.Sprint("round ", round, ", while the agents return"), ports, traces, testTimeout)
			}
			require.Positive(t, outdatedCount, "no paused switch has lacked a port's change")
			require.Len(t, c.claimCounts, 3, "a source has never reported success")
			t.Log("checked claims:", c.claimCounts)
		})
	}
}
