// Package ovscluster adds agent processes on private Open vSwitch instances to
// a local cluster. Its tests send real packets between network namespaces.
package ovscluster

import (
	"context"
	"errors"
	"fmt"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/client"
	"github.com/nalora-cloud/holdfast/internal/agent"
	"github.com/nalora-cloud/holdfast/internal/bench/cluster"
	"github.com/nalora-cloud/holdfast/internal/bench/ovstest"
	"github.com/nalora-cloud/holdfast/internal/pki"
)

// Deployment is a cluster, a client and the agents.
type Deployment struct {
	*cluster.Cluster
	Client *client.Client
	Agents []*Agent
}

// Agent is one hypervisor's `holdfast agent`, across its restarts.
type Agent struct {
	// Fleet is the latest process and its inspection endpoint.
	cluster.Fleet
	Name             string
	Host             *ovstest.Host
	RuntimeDirectory string

	cluster   *cluster.Cluster
	arguments []string
}

// New returns a Deployment without agents. The caller closes its Client.
func New(running *cluster.Cluster) (*Deployment, error) {
	config, err := client.LoadConfig(running.ClientConfigFile)
	if err != nil {
		return nil, err
	}
	api, err := client.New(config)
	return &Deployment{Cluster: running, Client: api}, err
}

// AddAgent starts an agent for host, named hv-0, hv-1 and so on. It ends with the cluster.
func (d *Deployment) AddAgent(host *ovstest.Host, flags ...string) (*Agent, error) {
	name := fmt.Sprintf("hv-%d", len(d.Agents))
	files, err := d.Topology.IssueCertificate(pki.Identity{Role: pki.RoleAgent, Name: name})
	if err != nil {
		return nil, err
	}
	address, err := d.ReserveAddress()
	if err != nil {
		return nil, err
	}
	agent := &Agent{Fleet: cluster.Fleet{URL: "http://" + address}, Name: name, Host: host,
		RuntimeDirectory: filepath.Join(host.Directory, "agent"), cluster: d.Cluster}
	agent.arguments = []string{"agent", "--hypervisor", name, "--controllers", d.Topology.FormatAgentSeeds(),
		"--ca-file", files.CAFile, "--certificate-file", files.CertificateFile, "--key-file", files.KeyFile,
		"--runtime-directory", agent.RuntimeDirectory, "--listen", address,
		"--switch", "ovs", "--bridge", ovstest.Bridge, "--ovs-run-directory", host.Directory, "--datapath-type", host.GetDatapathType()}
	agent.arguments = append(agent.arguments, flags...)
	d.Agents = append(d.Agents, agent)
	return agent, agent.Start()
}

// Start starts the agent's process. The previous one must have exited.
func (a *Agent) Start() (err error) {
	a.Process, err = a.cluster.StartChild(a.Name, a.arguments)
	return err
}

// GetSwitch returns the agent's element of GET /switches.
func (a *Agent) GetSwitch(ctx context.Context) (agent.SwitchReport, error) {
	switches, err := a.ListSwitches(ctx)
	if err != nil {
		return agent.SwitchReport{}, err
	}
	return switches[0], nil
}

// Commit applies operations as one transaction, and repeats it while it is refused.
func (d *Deployment) Commit(ctx context.Context, operations ...*holdfastv1.Operation) (version uint64, err error) {
	request := client.NewApplyRequest(operations...)
	for {
		version, err = d.Client.Apply(ctx, request)
		if !errors.Is(err, client.ErrRefused) || ctx.Err() != nil {
			return version, err
		}
	}
}

// silentControllerPattern matches the refusal of a raise, which needs every controller.
var silentControllerPattern = regexp.MustCompile(`cannot raise .*: controller \S+ does not answer`)

// RunClient runs binary with the client's configuration, and repeats it while the cluster refuses it because controllers are stalled.
// exitCode is -1 once ctx has ended.
func (d *Deployment) RunClient(ctx context.Context, binary string, arguments ...string) (output string, exitCode int) {
	const exitUnavailable = 4
	for {
		command := exec.CommandContext(ctx, binary, arguments...)
		command.Env = append(command.Environ(), "HOLDFAST_CONFIG="+d.ClientConfigFile)
		text, err := command.CombinedOutput()
		if command.ProcessState == nil {
			return err.Error(), -1
		}
		if exitCode = command.ProcessState.ExitCode(); exitCode != exitUnavailable && !silentControllerPattern.Match(text) {
			return string(text), exitCode
		}
	}
}

// CheckClient is RunClient for a command that must succeed.
func (d *Deployment) CheckClient(ctx context.Context, binary string, arguments ...string) error {
	if output, exitCode := d.RunClient(ctx, binary, arguments...); exitCode != 0 {
		return fmt.Errorf("holdfast %v: exit code %d: %s", arguments, exitCode, output)
	}
	return nil
}

// ApplyAndWait commits operations, in several transactions if there are many,
// and waits until every agent's switch has them.
func (d *Deployment) ApplyAndWait(ctx context.Context, operations ...*holdfastv1.Operation) (err error) {
	const transactionSize = 2000
	var version uint64
	for part := range slices.Chunk(operations, transactionSize) {
		version, err = d.Commit(ctx, part...)
		if err != nil {
			return err
		}
	}
	return d.WaitForVersion(ctx, version)
}

// WaitForVersion waits until every agent has a master and at least version.
func (d *Deployment) WaitForVersion(ctx context.Context, version uint64) error {
	for _, agent := range d.Agents {
		if err := agent.WaitForVersion(ctx, version); err != nil {
			return err
		}
	}
	return nil
}
