// Package cluster launches a local cluster of real controller processes and
// injects faults into it from outside: signals, files and proxies. It serves
// `holdfast dev`, `holdfast bench` and, through clustertest, end-to-end tests.
package cluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"time"

	"go.yaml.in/yaml/v3"
	"golang.org/x/sync/errgroup"

	"github.com/nalora-cloud/holdfast/internal/bench/link"
	"github.com/nalora-cloud/holdfast/internal/bench/process"
	"github.com/nalora-cloud/holdfast/internal/bench/topology"
	"github.com/nalora-cloud/holdfast/internal/bench/underlay"
)

// Options configures Start.
type Options struct {
	// Directory holds certificates, data and logs. If it holds a cluster, that
	// cluster resumes at its old addresses and the three counts are ignored.
	Directory string
	// RuntimeDirectory is the parent of the controllers' runtime directories. Default: Directory.
	RuntimeDirectory string
	// Binary is the path of holdfast. Default: the running executable.
	Binary string
	// VoterCount is the number of voting controllers. Default: 5.
	VoterCount    int
	NonVoterCount int
	// ZoneCount is that of topology.AssignZones.
	ZoneCount int
	// BenchmarkFleetCount is the number of fleet addresses to put in the topology.
	BenchmarkFleetCount int
	// FeatureVersion is that of a new cluster. Default: the highest that Binary supports.
	FeatureVersion uint32
	// ControllerArguments is appended to every controller's command.
	ControllerArguments []string
	// ProxyPeers routes peer connections through proxies in this process, for network faults.
	ProxyPeers bool
	// RoundTrip is added between every two controllers that share no zone, and requires ProxyPeers.
	// It applies from their first packet, because a controller takes the least recent round trip for the distance.
	RoundTrip time.Duration
	// ProxySleep is the proxies' link.Path.Sleep.
	ProxySleep func(time.Duration)
	// Underlay, if set, holds a host for each controller of a new cluster.
	Underlay []*underlay.Host
	// InterceptSyncs enables Controller.DelaySyncs, and makes each sync a little slower.
	InterceptSyncs bool
	Disk           DiskOptions
	// Launcher runs the commands. Default: process.System.
	Launcher process.Launcher
	// TraceSize is the size of each controller's phase trace in bytes, or 0 for none.
	TraceSize int
	// OnReserved, if set, is called once no other launcher can be using
	// Directory, before any controller starts.
	OnReserved func()
}

// Cluster is a running local cluster.
type Cluster struct {
	Topology    *topology.Topology
	Controllers []*Controller
	// Binary is the absolute path of holdfast.
	Binary string
	// Launcher runs Binary.
	Launcher process.Launcher
	// ClientConfigFile is the administrator's client.yaml.
	ClientConfigFile string
	// HTTPClient presents the administrator's certificate.
	HTTPClient *http.Client

	ports       topology.PortReservations
	links       [][]link.Link // By source and destination index.
	proxies     sync.WaitGroup
	stopProxies context.CancelFunc
	children    []*process.Process // Other than controllers.
}

// Start creates or resumes a cluster and returns when every controller is
// ready. ctx bounds only the start. The caller must call Close.
func Start(ctx context.Context, options Options) (*Cluster, error) {
	proxyContext, stopProxies := context.WithCancel(context.WithoutCancel(ctx))
	c := &Cluster{Launcher: cmp.Or(options.Launcher, process.System), stopProxies: stopProxies}
	err := c.prepareControllers(ctx, options)
	if err == nil && options.ProxyPeers {
		err = c.startProxies(proxyContext, options.ProxySleep)
	}
	if err == nil && options.RoundTrip > 0 {
		for _, controller := range c.Controllers {
			for _, peer := range c.Controllers {
				if peer.Zone == "" || peer.Zone != controller.Zone {
					c.GetLink(peer, controller).AddDelay(options.RoundTrip / 2)
				}
			}
		}
	}
	for _, controller := range c.Controllers {
		if err == nil {
			err = controller.Start()
		}
	}
	if err == nil {
		err = c.WaitUntilReady(ctx)
	}
	if err != nil {
		c.Close()
		return nil, err
	}
	return c, nil
}

func (c *Cluster) prepareControllers(ctx context.Context, options Options) (err error) {
	c.Binary, err = findBinary(options.Binary)
	if err != nil {
		return err
	}
	c.Topology, err = topology.Load(options.Directory)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		err = c.createTopology(ctx, options)
	case err == nil:
		err = c.reserveRecordedAddresses()
	}
	if err != nil {
		return err
	}
	if options.OnReserved != nil {
		options.OnReserved()
	}
	for index, addresses := range c.Topology.Controllers {
		controller := &Controller{
			Controller:       addresses,
			Index:            index,
			Launcher:         c.Launcher,
			DataDirectory:    c.getDataDirectory(addresses.Name),
			RuntimeDirectory: c.getRuntimeDirectory(options, addresses.Name),
			LogFile:          c.getLogFile(addresses.Name),
		}
		controller.Command = append([]string{c.Binary}, c.Topology.BuildControllerArguments(index, controller.DataDirectory, controller.RuntimeDirectory)...)
		controller.Command = append(controller.Command, options.ControllerArguments...)
		if options.Underlay != nil {
			controller.Host = options.Underlay[index]
			controller.preparations = append(controller.preparations, controller.Host.Namespace.MoveThread)
		}
		if options.TraceSize > 0 {
			if err := controller.enableTrace(options.TraceSize); err != nil {
				return err
			}
		}
		controller.configureDisk(options.Disk, options.InterceptSyncs)
		c.Controllers = append(c.Controllers, controller)
	}
	c.HTTPClient, err = c.Topology.NewAdminHTTPClient(ctx)
	if err != nil {
		return err
	}
	return c.writeClientConfig()
}

func findBinary(path string) (string, error) {
	if path == "" {
		return os.Executable()
	}
	return filepath.Abs(path)
}

func (c *Cluster) getDataDirectory(name string) string {
	return filepath.Join(c.Topology.Directory, name, "data")
}

func (c *Cluster) getRuntimeDirectory(options Options, name string) string {
	return filepath.Join(cmp.Or(options.RuntimeDirectory, c.Topology.Directory), name, "runtime")
}

func (c *Cluster) getLogFile(name string) string {
	return filepath.Join(c.Topology.Directory, name+".log")
}

// createTopology writes topology.json last, so that a directory with that file is complete.
func (c *Cluster) createTopology(ctx context.Context, options Options) (err error) {
	c.Topology, err = topology.New(options.Directory)
	if err != nil {
		return err
	}
	voterCount := cmp.Or(options.VoterCount, 5)
	for index := range voterCount + options.NonVoterCount {
		allocateAddress := c.ports.ReserveFreeAddress
		if options.Underlay != nil {
			allocateAddress = options.Underlay[index].AllocateAddress
		}
		if err := c.Topology.AddController(index < voterCount, allocateAddress); err != nil {
			return err
		}
	}
	c.Topology.AssignZones(options.ZoneCount)
	for range options.BenchmarkFleetCount {
		address, err := c.ports.ReserveFreeAddress()
		if err != nil {
			return err
		}
		c.Topology.AddFleet(address)
	}
	var group errgroup.Group
	for index, controller := range c.Topology.Controllers {
		group.Go(func() error {
			arguments := c.Topology.BuildInitArguments(index, c.getDataDirectory(controller.Name), c.getRuntimeDirectory(options, controller.Name))
			if options.FeatureVersion != 0 {
				arguments = append(arguments, fmt.Sprintf("--feature-version=%d", options.FeatureVersion))
			}
			output, err := c.RunCommand(ctx, arguments...)
			if err != nil {
				return fmt.Errorf("initialize %s: %w: %s", controller.Name, err, output)
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return c.Topology.Create()
}

func (c *Cluster) reserveRecordedAddresses() error {
	for _, controller := range c.Topology.Controllers {
		for _, address := range []string{controller.PeerAddress, controller.APIAddress, controller.AgentAddress, controller.MetricsAddress} {
			if err := c.ports.ReserveAddress(address); err != nil {
				return fmt.Errorf("resume %s from %s (is it still running?): %w", controller.Name, c.Topology.Directory, err)
			}
		}
	}
	return nil
}

func (c *Cluster) writeClientConfig() error {
	var endpoints []string
	for _, controller := range c.Controllers {
		endpoints = append(endpoints, controller.GetAPIURL())
	}
	files := c.Topology.GetAdminFiles()
	data, err := yaml.Marshal(map[string]any{
		"endpoints": endpoints, "ca_file": files.CAFile, "certificate_file": files.CertificateFile, "key_file": files.KeyFile,
	})
	if err != nil {
		return err
	}
	c.ClientConfigFile = filepath.Join(c.Topology.Directory, "client.yaml")
	return os.WriteFile(c.ClientConfigFile, data, 0o644)
}

// ReserveAddress returns a free loopback address that stays reserved until
// Close. It is not safe for concurrent use, nor is StartChild.
func (c *Cluster) ReserveAddress() (string, error) { return c.ports.ReserveFreeAddress() }

// StartChild runs holdfast with arguments, logging to name.log. Close kills it.
func (c *Cluster) StartChild(name string, arguments []string, environment ...string) (*process.Process, error) {
	child, err := c.Launcher.Start(nil, append([]string{c.Binary}, arguments...), c.getLogFile(name), environment...)
	if err == nil {
		c.children = append(c.children, child)
	}
	return child, err
}

// RunCommand runs holdfast with arguments, and returns its standard output and standard error.
func (c *Cluster) RunCommand(ctx context.Context, arguments ...string) ([]byte, error) {
	return c.Launcher.Run(ctx, append([]string{c.Binary}, arguments...))
}

// GetCrashError joins the errors of the controllers that exited by themselves.
func (c *Cluster) GetCrashError() error {
	var crashes []error
	for _, controller := range c.Controllers {
		crashes = append(crashes, controller.GetCrashError())
	}
	return errors.Join(crashes...)
}

// Close kills every process and leaves the directory in place. Acknowledged
// changes are durable, and a graceful stop would have no peer to hand over to.
func (c *Cluster) Close() {
	for _, child := range c.children {
		child.Kill()
	}
	for _, controller := range c.Controllers {
		if controller.GetProcess() != nil {
			controller.Kill()
		}
	}
	if c.HTTPClient != nil {
		c.HTTPClient.CloseIdleConnections()
	}
	c.stopProxies()
	c.proxies.Wait()
	c.ports.Release()
}
