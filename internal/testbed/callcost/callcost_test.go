// Package callcost measures what waits, status and port status cost the controllers of fleets of several sizes.
package callcost

import (
	"context"
	"flag"
	"fmt"
	"slices"
	"strconv"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	api "github.com/nalora-cloud/holdfast/api/holdfast/v1/holdfastv1connect"
	"github.com/nalora-cloud/holdfast/client"
	"github.com/nalora-cloud/holdfast/internal/bench/cluster"
	"github.com/nalora-cloud/holdfast/internal/intent/intenttest"
)

var (
	binary          = flag.String("binary", "", "the holdfast binary to measure")
	hypervisorCount = flag.Int("hypervisors", 400, "the number of hypervisors, each with an agent and one port")
	nonVoterCount   = flag.Int("non-voters", 12, "the number of controllers that master the agents")
	window          = flag.Duration("window", 2*time.Second, "the duration of each measurement")
)

const (
	// agentsPerFleet keeps a fleet within 20,000 file descriptors.
	agentsPerFleet  = 4000
	portsPerNetwork = 20
)

func listOperations() (operations []*holdfastv1.Operation) {
	for index := range *hypervisorCount {
		hypervisor, network := fmt.Sprint("hv-", index), fmt.Sprint("net-", index/portsPerNetwork)
		if index%portsPerNetwork == 0 {
			operations = append(operations, intenttest.Put(&holdfastv1.Network{Id: network, Tenant: network}))
		}
		operations = append(operations,
			intenttest.Put(&holdfastv1.Hypervisor{Id: hypervisor, TunnelIp: fmt.Sprintf("10.1.%d.%d", (index+1)>>8, (index+1)&255)}),
			intenttest.Put(&holdfastv1.Port{Id: fmt.Sprint("port-", index), Network: network, Hypervisor: hypervisor, Mac: fmt.Sprintf("02:00:00:00:%02x:%02x", index>>8, index&255)}))
	}
	return operations
}

// startCluster returns a cluster whose three voters have no agents, and the version of its last transaction.
func startCluster(b *testing.B) (c *cluster.Cluster, version uint64) {
	c, err := cluster.Start(b.Context(), cluster.Options{Directory: b.TempDir(), Binary: *binary, VoterCount: 3, NonVoterCount: *nonVoterCount})
	require.NoError(b, err)
	b.Cleanup(c.Close)
	config, err := client.LoadConfig(c.ClientConfigFile)
	require.NoError(b, err)
	administrator, err := client.New(config)
	require.NoError(b, err)
	defer administrator.Close()
	for _, voter := range c.Controllers[:3] {
		_, err := administrator.Cluster().SetWeight(b.Context(), connect.NewRequest(&holdfastv1.SetWeightRequest{Controller: voter.Name}))
		require.NoError(b, err)
	}
	for operations := range slices.Chunk(listOperations(), 2000) {
		version, err = administrator.Apply(b.Context(), client.NewApplyRequest(operations...))
		require.NoError(b, err)
	}
	for first := 0; first < *hypervisorCount; first += agentsPerFleet {
		caFile, caKeyFile := c.Topology.GetAuthorityFiles()
		_, err := c.StartChild(fmt.Sprint("fleet-", first), []string{
			"fleet", "--controllers", c.Topology.FormatAgentSeeds(), "--ca-file", caFile, "--ca-key-file", caKeyFile, "--listen=", "--log-level=error",
			"--first-index", strconv.Itoa(first), "--hypervisors", strconv.Itoa(min(agentsPerFleet, *hypervisorCount-first)),
		}, "GOMAXPROCS=3")
		require.NoError(b, err)
	}
	require.NoError(b, cluster.WaitUntil(b.Context(), func() error {
		response, err := administrator.Intent().WaitForVersion(b.Context(), connect.NewRequest(&holdfastv1.WaitForVersionRequest{Version: version, AllHypervisors: true}))
		if err == nil && !response.Msg.Reached {
			return fmt.Errorf("%d switches lag", len(response.Msg.LaggingHypervisors))
		}
		return err
	}))
	time.Sleep(8 * time.Second) // The agents return to their first choices, and dial their standbys.
	return c, version
}

// measureCores returns the cores that the called controller and the masters use while run runs.
func measureCores(b *testing.B, c *cluster.Cluster, run func(context.Context)) (called, masters float64) {
	readSeconds := func(controllers []*cluster.Controller) (seconds float64) {
		for _, controller := range controllers {
			used, err := controller.GetProcess().GetCPUTime()
			require.NoError(b, err)
			seconds += used.Seconds()
		}
		return seconds
	}
	ctx, cancel := context.WithTimeout(b.Context(), *window)
	defer cancel()
	start := time.Now()
	called, masters = readSeconds(c.Controllers[:1]), readSeconds(c.Controllers[3:])
	run(ctx)
	seconds := time.Since(start).Seconds()
	return (readSeconds(c.Controllers[:1]) - called) / seconds, (readSeconds(c.Controllers[3:]) - masters) / seconds
}

// BenchmarkCalls makes one call at a time. Run it with -benchtime 1x and -binary.
func BenchmarkCalls(b *testing.B) {
	c, version := startCluster(b)
	intentService := api.NewIntentServiceClient(c.HTTPClient, c.Controllers[0].GetAPIURL(), client.WithSchemaVersion())
	clusterService := api.NewClusterServiceClient(c.HTTPClient, c.Controllers[0].GetAPIURL())
	waitIdly := func(ctx context.Context) { <-ctx.Done() }
	idleCalled, idleMasters := measureCores(b, c, waitIdly)
	fmt.Printf("%d hypervisors; idle: %.3f cores on the called controller, %.2f on the masters\n", *hypervisorCount, idleCalled, idleMasters)
	measureCall := func(name string, call func() error) {
		callCount, start := 0, time.Now()
		called, masters := measureCores(b, c, func(ctx context.Context) {
			for ; ctx.Err() == nil; callCount++ {
				require.NoError(b, call())
			}
		})
		interval := float64(time.Since(start).Milliseconds()) / float64(callCount)
		fmt.Printf("  %s: %.2f ms per call; CPU %.2f ms, and %.2f on the masters\n", name, interval, (called-idleCalled)*interval, (masters-idleMasters)*interval)
	}
	port := fmt.Sprint("port-", *hypervisorCount-1)
	measureCall("wait", func() error {
		response, err := intentService.WaitForVersion(b.Context(), connect.NewRequest(&holdfastv1.WaitForVersionRequest{
			Version: version, OnlyResources: true, Resources: []*holdfastv1.ResourceReference{{Kind: "port", Id: port}},
		}))
		require.True(b, err != nil || response.Msg.Reached)
		return err
	})
	measureCall("status", func() error {
		_, err := clusterService.GetStatus(b.Context(), connect.NewRequest(&holdfastv1.GetStatusRequest{}))
		return err
	})
	waitForPort := func() error {
		_, err := intentService.WaitForPort(b.Context(), connect.NewRequest(&holdfastv1.WaitForPortRequest{Id: port}))
		return err
	}
	require.NoError(b, waitForPort())
	measureCall("port", waitForPort)

	stream, err := intentService.WatchPortStatus(b.Context(), connect.NewRequest(&holdfastv1.WatchRequest{}))
	require.NoError(b, err)
	for stream.Receive() && stream.Msg().IsIncomplete {
	}
	require.NoError(b, stream.Err())
	called, masters := measureCores(b, c, waitIdly)
	fmt.Printf("  watch of all ports: %.3f cores, and %.2f on the masters\n", called-idleCalled, masters-idleMasters)
}
