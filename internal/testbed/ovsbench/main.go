// Ovsbench measures the latency from a change's submission to the flow monitors
// of 30 Open vSwitch instances, in steady state and during a failover. It
// prints one JSON object for each trial; docs/ovn-comparison.md gives the method.
package main

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"os/signal"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/pflag"

	"github.com/nalora-cloud/holdfast/internal/bench/cluster"
	"github.com/nalora-cloud/holdfast/internal/bench/ovstest"
	"github.com/nalora-cloud/holdfast/internal/testbed/ovscluster"
)

var (
	binary       = pflag.String("binary", "./holdfast", "path of the holdfast binary")
	paddingCount = pflag.Int("padding", 0, "flows to add to every switch")
	faults       = pflag.StringSlice("faults", []string{"kill", "pause"}, "faults of the leader, one trial each")
	failoverRate = pflag.Int("failover-rate", 20, "changes per second in a failover trial")
	rates        = pflag.IntSlice("rates", []int{4, 1000, 10000}, "changes per second, one steady trial each")
	duration     = pflag.Duration("duration", 20*time.Second, "duration of a steady trial")
	seed         = pflag.Uint64("seed", 1, "seed of the changes")
)

func main() {
	pflag.Parse()
	if err := runBenchmark(); err != nil {
		fmt.Fprintln(os.Stderr, "ovsbench:", err)
		os.Exit(1)
	}
}

func checkFlags() error {
	for _, fault := range *faults {
		if fault != "kill" && fault != "pause" {
			return fmt.Errorf("--faults contains %q, expected kill or pause", fault)
		}
	}
	if lowest := slices.Min(append([]int{*failoverRate}, *rates...)); lowest < 1 || *duration < time.Second || *paddingCount < 0 {
		return fmt.Errorf("rate %d must be at least 1, --duration %s at least 1s and --padding %d at least 0", lowest, *duration, *paddingCount)
	}
	return nil
}

func runBenchmark() error {
	if err := checkFlags(); err != nil {
		return err
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	directory, err := os.MkdirTemp("", "holdfast-ovsbench-")
	if err != nil {
		return err
	}
	if err := runInDirectory(ctx, directory); err != nil {
		return fmt.Errorf("%w (logs are in %s)", err, directory)
	}
	return os.RemoveAll(directory)
}

func runInDirectory(ctx context.Context, directory string) (err error) {
	b := &benchmark{random: rand.New(rand.NewPCG(*seed, 0)), lastMarker: markerBase}
	b.topology, err = loadTopology()
	if err != nil {
		return err
	}
	var hosts []*ovstest.Host
	for _, ports := range b.topology.hostPorts {
		host, err := ovstest.StartHost(nil)
		if err != nil {
			return err
		}
		defer host.Close()
		monitor, err := createBridge(host, ports)
		if err != nil {
			return err
		}
		defer monitor.Close()
		hosts, b.monitors = append(hosts, host), append(b.monitors, monitor)
	}
	running, err := cluster.Start(ctx, cluster.Options{Directory: directory, Binary: *binary})
	if err != nil {
		return err
	}
	defer running.Close()
	b.Deployment, err = ovscluster.New(running)
	if err != nil {
		return err
	}
	defer b.Client.Close()
	for _, host := range hosts {
		if _, err := b.AddAgent(host); err != nil {
			return err
		}
	}
	if err := b.ApplyAndWait(ctx, b.topology.buildIntent(*paddingCount)...); err != nil {
		return err
	}
	return b.runTrials(ctx, json.NewEncoder(os.Stdout))
}

func createBridge(host *ovstest.Host, ports []int) (*ovstest.Monitor, error) {
	command := "add-br br-int -- set Bridge br-int fail_mode=secure datapath_type=dummy"
	for _, port := range ports {
		command += fmt.Sprintf(" -- add-port br-int vif%[1]d -- set Interface vif%[1]d type=dummy external_ids:iface-id=%s", port, getPortID(getPortIP(port)))
	}
	if _, err := host.Run("ovs-vsctl", strings.Fields(command)...); err != nil {
		return nil, err
	}
	return host.StartMonitor()
}

func (b *benchmark) runTrials(ctx context.Context, output *json.Encoder) error {
	var flowCounts []uint64
	for _, agent := range b.Agents {
		state, err := agent.GetSwitch(ctx)
		if err != nil {
			return err
		}
		flowCounts = append(flowCounts, state.FlowCount)
	}
	slices.Sort(flowCounts)
	if err := output.Encode(map[string]any{"experiment": "idle",
		"flows_min_median_max": []uint64{flowCounts[0], flowCounts[len(flowCounts)/2], slices.Max(flowCounts)}}); err != nil {
		return err
	}
	reportTrial := func(experiment string, rate int) error {
		summary, err := b.runTrial(ctx, experiment, rate, *duration)
		if err != nil {
			return err
		}
		return output.Encode(summary)
	}
	for _, fault := range *faults {
		if err := reportTrial(fault, *failoverRate); err != nil {
			return err
		}
	}
	for _, rate := range *rates {
		if err := reportTrial("rate", rate); err != nil {
			return err
		}
	}
	return nil
}
