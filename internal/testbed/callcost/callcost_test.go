// Package callcost measures what waits, status and port status cost the controllers of fleets of several sizes.
package callcost

import (
	"bytes"
	"context"
	"errors"
	"flag"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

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
	// measuredPattern matches the API's calls, those between controllers, and what runs each second.
	measuredPattern = `internal/controller\.|internal/controller/(peers|portstatus|switchstate)\.|net/http\.`
	ignoredPattern  = `session\.\(\*Server\)\.Serve|session\.\(\*connection\)\.(serve|run|read|handle)|internal/consensus\.\(\*applier\)|runtime/pprof`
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

// measureSeconds returns the CPU time of measuredPattern, on the called controller and on all masters, while
// run runs. It takes that from profiles, because the agents' heartbeats cost far more, and vary by more than the calls cost.
func measureSeconds(b *testing.B, c *cluster.Cluster, run func(context.Context)) (called, masters float64) {
	controllers, directory := append(c.Controllers[:1:1], c.Controllers[3:]...), b.TempDir()
	var profiles errgroup.Group
	var paths []string
	for _, controller := range controllers {
		path := filepath.Join(directory, controller.Name)
		paths = append(paths, path)
		profiles.Go(func() error {
			var profile bytes.Buffer
			url := fmt.Sprintf("http://%s/debug/pprof/profile?seconds=%.0f", controller.MetricsAddress, window.Seconds())
			return errors.Join(cluster.DownloadURL(b.Context(), http.DefaultClient, url, &profile), os.WriteFile(path, profile.Bytes(), 0o600))
		})
	}
	ctx, cancel := context.WithTimeout(b.Context(), *window)
	defer cancel()
	run(ctx)
	require.NoError(b, profiles.Wait())
	sumSeconds := func(paths []string) (seconds float64) {
		output, err := exec.Command("go", append([]string{"tool", "pprof", "-top", "-nodefraction=0", "-unit=s", "-focus", measuredPattern, "-ignore", ignoredPattern}, paths...)...).Output()
		require.NoError(b, err)
		_, total, _ := strings.Cut(string(output), "accounting for ")
		_, err = fmt.Sscanf(total, "%f", &seconds)
		require.NoError(b, err)
		return seconds
	}
	return sumSeconds(paths[:1]), sumSeconds(paths[1:])
}

// BenchmarkCalls makes one call at a time. Run it with -benchtime 1x and -binary.
func BenchmarkCalls(b *testing.B) {
	c, version := startCluster(b)
	intentService := api.NewIntentServiceClient(c.HTTPClient, c.Controllers[0].GetAPIURL(), client.WithSchemaVersion())
	clusterService := api.NewClusterServiceClient(c.HTTPClient, c.Controllers[0].GetAPIURL())
	waitIdly := func(ctx context.Context) { <-ctx.Done() }
	idleCalled, idleMasters := measureSeconds(b, c, waitIdly)
	perSecond := 1000 / window.Seconds()
	fmt.Printf("%d hypervisors, CPU ms on the called controller + on all masters: idle %.1f+%.1f/s", *hypervisorCount, idleCalled*perSecond, idleMasters*perSecond)
	measureCall := func(name string, call func() error) {
		callCount := 0.0
		called, masters := measureSeconds(b, c, func(ctx context.Context) {
			for ; ctx.Err() == nil; callCount++ {
				require.NoError(b, call())
			}
		})
		fmt.Printf("; %s %.2f+%.2f", name, 1000*(called-idleCalled)/callCount, 1000*(masters-idleMasters)/callCount)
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
	defer stream.Close()
	for stream.Receive() && stream.Msg().IsIncomplete {
	}
	require.NoError(b, stream.Err())
	called, masters := measureSeconds(b, c, waitIdly)
	fmt.Printf("; watch of all ports %.1f+%.1f/s\n", (called-idleCalled)*perSecond, (masters-idleMasters)*perSecond)
}
