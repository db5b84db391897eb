package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/netip"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"golang.org/x/sync/errgroup"

	"github.com/nalora-cloud/holdfast/internal/agent"
	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/pki"
	"github.com/nalora-cloud/holdfast/internal/transport/sockets"
)

// agentOptions are the flags that agent and fleet share.
type agentOptions struct {
	seeds  []string
	listen string
	tuning agent.Tuning
}

func addAgentFlags(flags *pflag.FlagSet) *agentOptions {
	options := &agentOptions{}
	flags.StringSliceVar(&options.seeds, "controllers", nil, "agent `addresses` of some controllers, each host:port or name=host:port; the others are learned")
	flags.StringVar(&options.listen, "listen", "127.0.0.1:7404", "`address` of the read-only, unauthenticated switch inspection; empty disables it")
	addAgentTuningFlags(flags, &options.tuning)
	hideFlags(flags, "snapshot-encoding", "disable-standby")
	return options
}

func addAgentTuningFlags(flags *pflag.FlagSet, tuning *agent.Tuning) {
	flags.DurationVar(&tuning.MasterTimeout, "master-timeout", 0,
		"move to another controller after this `duration` of silence, such as 250ms, and ignore the controllers' failure detector")
	flags.StringVar((*string)(&tuning.SnapshotEncoding), "snapshot-encoding", string(agent.DefaultSnapshotEncoding), "shortest snapshot `form` to ask for: full, digest or patch")
	flags.BoolVar(&tuning.DisableStandby, "disable-standby", false, "keep no second connection; a failover then includes a TLS handshake")
}

func (o *agentOptions) parseSeeds() ([]agent.Controller, error) {
	if len(o.seeds) == 0 {
		return nil, newExitError(exitInvalid, "--controllers is required")
	}
	var controllers []agent.Controller
	for _, seed := range o.seeds {
		name, address, isNamed := strings.Cut(strings.TrimSpace(seed), "=")
		if !isNamed {
			name, address = "", name
		}
		if err := checkAddress("controllers", address); err != nil {
			return nil, err
		}
		controllers = append(controllers, agent.Controller{Name: name, Address: address})
	}
	return controllers, nil
}

// parseTunnelIP returns 0 for the empty string.
func parseTunnelIP(text string) (entry.IP, error) {
	if text == "" {
		return 0, nil
	}
	address, err := netip.ParseAddr(text)
	if err != nil || !address.Is4() || !address.IsGlobalUnicast() {
		return 0, newExitError(exitInvalid, "--tunnel-ip %q: expected a unicast IPv4 address such as 192.0.2.20", text)
	}
	return entry.NewIP(address), nil
}

// runAgents runs agents and their inspection endpoint until ctx ends.
func (o *agentOptions) runAgents(ctx context.Context, agents []*agent.Agent, getDroppedLogCount func() uint64) error {
	group, ctx := errgroup.WithContext(ctx)
	if o.listen != "" {
		listener, err := sockets.GetNetwork(ctx).Listen("tcp", o.listen)
		if err != nil {
			return fmt.Errorf("--listen: %w", err)
		}
		server := &http.Server{Handler: agent.NewInspectionHandler(func() []*agent.Agent { return agents }, getDroppedLogCount), ReadHeaderTimeout: 10 * time.Second}
		context.AfterFunc(ctx, func() { server.Close() })
		group.Go(func() error {
			if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
				return err
			}
			return nil
		})
	}
	for _, running := range agents {
		group.Go(func() error { return running.Run(ctx) })
	}
	notifyReady()
	return group.Wait()
}

func newAgentCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "agent",
		Short: "Run one hypervisor's agent",
		Long:  "Run one hypervisor's agent. It leaves the switch's flows in place when it stops.",
		Args:  cobra.NoArgs,
	}
	var config agent.Config
	var files pki.Files
	flags := command.Flags()
	flags.StringVar(&config.Hypervisor, "hypervisor", "", "`ID` of this hypervisor (default: the name in the certificate)")
	flags.StringVar(&config.RuntimeDirectory, "runtime-directory", "", "`directory` that survives restarts but not reboots, such as /run/holdfast-agent")
	flags.StringVar(&config.StateDirectory, "state-directory", "", "`directory` that keeps the learned controllers, the last receipt and the hold of a foreign bridge across reboots (default: $STATE_DIRECTORY, which systemd sets, or --runtime-directory)")
	tunnelIP := flags.String("tunnel-ip", "", "IPv4 `address` of the Geneve endpoint, with which the Neutron driver registers this hypervisor")
	addCredentialFlags(flags, &files)
	options, switchOptions := addAgentFlags(flags), addSwitchFlags(flags)
	logWriter := addDaemonFlags(command)
	command.RunE = func(command *cobra.Command, _ []string) (err error) {
		config.Controllers, err = options.parseSeeds()
		if err != nil {
			return err
		}
		config.TunnelIP, err = parseTunnelIP(*tunnelIP)
		if err != nil {
			return err
		}
		config.PhysicalNetworks = switchOptions.listPhysicalNetworks()
		config.Credentials, err = pki.LoadCredentials(files)
		if err != nil {
			return err
		}
		config.StateDirectory = cmp.Or(config.StateDirectory, os.Getenv("STATE_DIRECTORY"), config.RuntimeDirectory)
		if config.Hypervisor == "" {
			config.Hypervisor = config.Credentials.GetIdentity().Name
		}
		config.Tuning, config.Logger = options.tuning, getLogger(command.Context())
		if err := agent.ValidateConfig(config); err != nil {
			return exitError{exitInvalid, err}
		}
		config.InputLoader = agent.StartInputLoader(config.RuntimeDirectory)
		target, closeSwitch, err := switchOptions.openSwitch(command.Context(), config.RuntimeDirectory, config.StateDirectory)
		if err != nil {
			return err
		}
		defer func() { err = errors.Join(err, closeSwitch()) }()
		config.Switch = target
		created, err := agent.New(config)
		if err != nil {
			return err
		}
		return options.runAgents(command.Context(), []*agent.Agent{created}, logWriter.GetDroppedCount)
	}
	return command
}
