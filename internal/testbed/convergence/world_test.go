package convergence

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"net/netip"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/agent"
	"github.com/nalora-cloud/holdfast/internal/consensus"
	"github.com/nalora-cloud/holdfast/internal/controller"
	"github.com/nalora-cloud/holdfast/internal/controller/logbuffer"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/pki"
	"github.com/nalora-cloud/holdfast/internal/testbed/simnet"
	"github.com/nalora-cloud/holdfast/internal/testbed/virtualtime"
	"github.com/nalora-cloud/holdfast/internal/transport/sockets"
	"github.com/nalora-cloud/holdfast/internal/vswitch/memory"
)

const apiPort, peerPort, agentPort = 7400, 7401, 7402

// world is a cluster, its hypervisors and their network.
type world struct {
	shape
	intentSize
	t         *testing.T
	network   *simnet.Network
	authority *pki.Authority
	logger    *slog.Logger
	directory string

	controllers []*controllerNode
	hypervisors []*hypervisor
	load        *load
	// linkRate is that of each controller's link without a fault, in bytes per second.
	linkRate  float64
	elections *electionTracker
}

// node is a host that runs one process at a time.
type node struct {
	*world
	name        string
	host        *simnet.Host
	credentials *pki.Credentials

	process      *simnet.Process
	cancel       context.CancelFunc
	running      sync.WaitGroup
	isRestarting atomic.Bool
}

func (w *world) newNode(role pki.Role, name string) *node {
	credentials, err := w.authority.Issue(pki.Identity{Role: role, Name: name})
	require.NoError(w.t, err)
	return &node{world: w, name: name, host: w.network.AddHost(), credentials: credentials}
}

func (n *node) getAddress(port uint16) string {
	return netip.AddrPortFrom(n.host.Address, port).String()
}

func (n *node) getPath(name string) string { return filepath.Join(n.directory, n.name, name) }

func (n *node) startProcess(run func(context.Context) error) {
	ctx, cancel := context.WithCancel(context.Background())
	process := n.host.StartProcess()
	n.process, n.cancel = process, cancel
	n.running.Go(func() { assert.NoError(n.t, run(sockets.WithNetwork(ctx, virtualtime.AdaptProcess(process))), n.name) })
}

// stop is SIGTERM, and returns when the process has exited.
func (n *node) stop() {
	n.cancel()
	n.running.Wait()
	n.process.Kill()
}

// kill closes the process's sockets at once, so that no peer sees its shutdown.
func (n *node) kill() {
	n.process.Kill()
	n.stop()
}

func (n *node) removeDirectories(names ...string) {
	for _, name := range names {
		assert.NoError(n.t, os.RemoveAll(n.getPath(name)))
	}
}

type controllerNode struct {
	*node
	isVoter bool
	// cpu is nil if computation takes no time.
	cpu *cpuModel
	// syncDuration is the time that each sync of a file takes.
	syncDuration atomic.Int64
}

// delaySync implements errorfs.InjectorFunc.
func (c *controllerNode) delaySync(operation errorfs.Op) error {
	if operation.Kind == errorfs.OpFileSync || operation.Kind == errorfs.OpFileSyncData {
		time.Sleep(time.Duration(c.syncDuration.Load()))
	}
	return nil
}

func (w *world) createControllers(voterCount, nonVoterCount int) {
	var members []consensus.Member
	for index := range voterCount + nonVoterCount {
		c := &controllerNode{node: w.newNode(pki.RoleController, fmt.Sprint("controller-", index)), isVoter: index < voterCount}
		if w.hasCPUCosts {
			c.cpu = newCPUModel(func() int { return w.countAgents(c) })
		}
		w.controllers = append(w.controllers, c)
		members = append(members, consensus.Member{
			Name: c.name, Voter: c.isVoter, PeerAddress: c.getAddress(peerPort), APIAddress: c.getAddress(apiPort), AgentAddress: c.getAddress(agentPort),
		})
	}
	for _, c := range w.controllers {
		options := consensus.CreateOptions{ClusterID: "simulated", Members: members, Name: c.name, RuntimeDirectory: c.getPath("runtime")}
		require.NoError(w.t, controller.Initialize(c.getPath("data"), options, intent.SupportedFeatureVersion))
	}
}

func (c *controllerNode) start() {
	logger := c.logger.With("node", c.name)
	config := controller.Config{
		Name: c.name, DataDirectory: c.getPath("data"), RuntimeDirectory: c.getPath("runtime"), Credentials: c.credentials,
		APIAddress: c.getAddress(apiPort), PeerAddress: c.getAddress(peerPort), AgentAddress: c.getAddress(agentPort),
		MaxConcurrentWrites: controller.DefaultMaxConcurrentWrites, Logger: logger, AuditLogger: slog.New(slog.DiscardHandler),
		AuditLog:           logbuffer.NewAuditLog(nil, logbuffer.NewLazyFile(os.DevNull, 0), logbuffer.NewWriter(io.Discard)),
		GetDroppedLogCount: func() uint64 { return 0 }, OnStarted: func() {}, FileSystem: errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(c.delaySync)),
	}
	for _, peer := range c.controllers {
		config.Seeds = append(config.Seeds, peer.getAddress(peerPort))
	}
	c.startProcess(func(ctx context.Context) error {
		if c.cpu != nil {
			config.SimulatedCPU, ctx = c.cpu, sockets.WithNetwork(ctx, meteredNetwork{sockets.GetNetwork(ctx), c.cpu})
		}
		return controller.Run(ctx, config)
	})
}

type hypervisor struct {
	*node
	table *memory.Switch
	agent atomic.Pointer[agent.Agent]
}

// getAgentStatus returns the zero value before the first start.
func (h *hypervisor) getAgentStatus() agent.Status {
	if started := h.agent.Load(); started != nil {
		return started.GetStatus()
	}
	return agent.Status{}
}

func (w *world) countAgents(master *controllerNode) (count int) {
	for _, h := range w.hypervisors {
		if h.getAgentStatus().Master == master.name {
			count++
		}
	}
	return count
}

func (w *world) countMoves() (count int) {
	for _, h := range w.hypervisors {
		count += int(h.getAgentStatus().Moves)
	}
	return count
}

func (h *hypervisor) start() {
	h.startProcess(func(ctx context.Context) error {
		config := agent.Config{
			Hypervisor: h.name, Credentials: h.credentials, Switch: h.table, RuntimeDirectory: h.getPath("runtime"), Logger: h.logger,
		}
		for _, c := range h.controllers {
			config.Controllers = append(config.Controllers, agent.Controller{Name: c.name, Address: c.getAddress(agentPort)})
		}
		started, err := agent.New(config)
		if err != nil {
			return err
		}
		h.agent.Store(started)
		return started.Run(ctx)
	})
}

// forEach calls action on all elements concurrently, and waits for the calls.
func forEach[Element any](elements []Element, action func(Element)) {
	var group sync.WaitGroup
	for _, element := range elements {
		group.Go(func() { action(element) })
	}
	group.Wait()
}
