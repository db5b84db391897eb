package main

import (
	"context"
	"encoding/json"
	"fmt"
	"os/exec"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/nalora-cloud/holdfast/internal/bench/cluster"
	"github.com/nalora-cloud/holdfast/internal/bench/ovstest"
	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/platform/netns"
	"github.com/nalora-cloud/holdfast/internal/testbed/ovscluster"
	"github.com/nalora-cloud/holdfast/internal/wait"
)

const (
	underlayDevice           = "eth1"
	bridgeMAC      entry.MAC = 0x02ff00000020
	gatewayMAC     entry.MAC = 0x02ff00000001
)

// hypervisor is one Open vSwitch with the userspace datapath, its agent and one controller.
type hypervisor struct {
	*topology
	*ovscluster.Deployment
	host    *ovstest.Host
	packets *packetSockets
	output  *json.Encoder
	// fail ends the run from a background task.
	fail context.CancelCauseFunc
	// vnis has the network number of each guest's network.
	vnis map[string]uint32

	pairs                              [][2]port
	traffic, probes, updates, movement task
	// labels holds the arguments of the steps whose effect lasts.
	labels struct{ updateRate, migrationRate int }
	// temporaryCount numbers the ports and rules that updates creates, and probeCount those of measureLatency.
	temporaryCount, probeCount int
	cleanups                   []func()
}

// task is a background goroutine that a later step can replace.
type task struct {
	cancel context.CancelFunc
	group  sync.WaitGroup
}

func (t *task) stop() {
	if t.cancel != nil {
		t.cancel()
	}
	t.group.Wait()
}

func (h *hypervisor) startTask(ctx context.Context, t *task, run func(context.Context) error) {
	t.stop()
	ctx, t.cancel = context.WithCancel(ctx)
	t.group.Go(func() {
		if err := run(ctx); err != nil && ctx.Err() == nil {
			h.fail(err)
		}
	})
}

func (h *hypervisor) close() {
	for _, running := range []*task{&h.traffic, &h.probes, &h.updates, &h.movement} {
		running.stop()
	}
	for index := range h.cleanups {
		h.cleanups[len(h.cleanups)-1-index]()
	}
}

func (h *hypervisor) start(ctx context.Context, directory string) error {
	if err := h.startSwitch(); err != nil {
		return err
	}
	running, err := cluster.Start(ctx, cluster.Options{Directory: directory, Binary: *binaryPath, VoterCount: 1})
	if err != nil {
		return err
	}
	h.cleanups = append(h.cleanups, func() { running.Close() })
	h.Deployment, err = ovscluster.New(running)
	if err != nil {
		return err
	}
	h.cleanups = append(h.cleanups, h.Client.Close)
	for _, quota := range []string{intent.QuotaEntries, intent.BudgetHypervisorEntries} {
		if output, err := exec.CommandContext(ctx, *binaryPath, "quota", "set", quota, "2000000", "--config", running.ClientConfigFile).CombinedOutput(); err != nil {
			return fmt.Errorf("raise the quota %s: %w: %s", quota, err, output)
		}
	}
	if err := h.ApplyAndWait(ctx, h.buildIntent()...); err != nil {
		return err
	}
	agent, err := h.AddAgent(h.host)
	if err == nil {
		err = h.WaitForVersion(ctx, 1)
	}
	if err == nil {
		err = h.readVNIs()
	}
	if err != nil {
		return err
	}
	state, err := agent.GetSwitch(ctx)
	if err != nil {
		return err
	}
	h.startProbes(ctx)
	if err := wait.Sleep(ctx, time.Second); err != nil {
		return err
	}
	return h.output.Encode(map[string]any{"step": "start", "ports": len(h.ports), "flows": state.FlowCount})
}

func (h *hypervisor) startSwitch() error {
	created, err := netns.New()
	if err != nil {
		return fmt.Errorf("create a network namespace, which needs root: %w", err)
	}
	namespace := &ovstest.Namespace{Namespace: created}
	h.cleanups = append(h.cleanups, func() { _ = namespace.Close() })
	h.host, err = ovstest.StartHost(namespace)
	if err != nil {
		return err
	}
	h.cleanups = append(h.cleanups, h.host.Close)
	devices := []string{underlayDevice}
	bridges := fmt.Sprintf("ovs-vsctl set Open_vSwitch . other_config:n-revalidator-threads=%d"+
		" -- add-br br-phy -- add-port br-phy %s -- set Bridge br-phy datapath_type=netdev fail_mode=secure other_config:hwaddr=%s"+
		" -- add-br br-int -- set Bridge br-int datapath_type=netdev fail_mode=secure other_config:disable-in-band=true", *revalidatorCount, underlayDevice, bridgeMAC)
	for _, guest := range h.guests {
		devices = append(devices, guest.getID())
		bridges += fmt.Sprintf(" -- add-port br-int %[1]s -- set Interface %[1]s external_ids:iface-id=%[1]s", guest.getID())
	}
	commands := []string{"ip link set lo up", "sysctl -w net.ipv6.conf.default.disable_ipv6=1"}
	for _, device := range devices {
		commands = append(commands, fmt.Sprintf("ip link add %s up type veth peer name %s", device, getPeerDevice(device)), "ip link set up dev "+getPeerDevice(device))
	}
	commands = append(commands, bridges, fmt.Sprintf("ip address add %s/24 dev br-phy", localTunnelIP), "ip link set br-phy up",
		"ip route add 100.64.0.0/16 via 192.0.2.1", "ip neighbor add 192.0.2.1 dev br-phy lladdr "+gatewayMAC.String(),
		"ovs-ofctl add-flow br-phy in_port=LOCAL,actions="+underlayDevice, "ovs-ofctl add-flow br-phy in_port="+underlayDevice+",actions=LOCAL",
		"ovs-appctl tnl/neigh/aging 3600", "ovs-appctl tnl/neigh/set br-phy 192.0.2.1 "+gatewayMAC.String())
	for _, command := range commands {
		if _, err := h.runCommand(command); err != nil {
			return err
		}
	}
	h.packets, err = openPacketSockets(namespace, devices, h.receiver, h.latecomer)
	if err == nil {
		h.cleanups = append(h.cleanups, h.packets.close)
	}
	return err
}

// runCommand runs commandLine, whose words are separated by spaces, on the hypervisor.
func (h *hypervisor) runCommand(commandLine string) (string, error) {
	if words := strings.Fields(commandLine); strings.HasPrefix(commandLine, "ovs-") {
		return h.host.Run(words[0], words[1:]...)
	}
	return h.host.Namespace.Run("%s", commandLine)
}

// readNumber returns the first group of pattern in the output of commandLine.
func (h *hypervisor) readNumber(commandLine, pattern string) (float64, error) {
	output, err := h.runCommand(commandLine)
	if err != nil {
		return 0, err
	}
	match := regexp.MustCompile(pattern).FindStringSubmatch(output)
	if match == nil {
		return 0, fmt.Errorf("the output of %q lacks %q: %s", commandLine, pattern, output)
	}
	number, err := strconv.ParseUint(match[1], 0, 64)
	return float64(number), err
}

func (h *hypervisor) readVNIs() error {
	h.vnis = map[string]uint32{}
	for _, guest := range h.guests {
		vni, err := h.readNumber("ovs-ofctl dump-flows br-int table=60,dl_dst="+guest.getMAC().String(), `metadata=(\w+)`)
		if err != nil {
			return err
		}
		h.vnis[guest.getNetwork()] = uint32(vni)
	}
	return nil
}
