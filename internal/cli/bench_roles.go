package cli

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/nalora-cloud/holdfast/internal/bench/benchfleet"
	"github.com/nalora-cloud/holdfast/internal/bench/topology"
	"github.com/nalora-cloud/holdfast/internal/controller/logbuffer"
	"github.com/nalora-cloud/holdfast/internal/phasetrace"
)

func newBenchPrepareCommand() *cobra.Command {
	var directory string
	var hosts topology.Hosts
	command := &cobra.Command{
		Use:   "prepare --directory DIR --controllers HOST,... --fleets HOST,...",
		Short: "Write the certificates and addresses of a run on separate machines",
		Long: `Write the certificates and addresses of a run on separate machines into DIR.
Copy DIR, which holds private keys, to every machine. A host may be listed
several times; its processes then get consecutive ports.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			created, err := topology.CreateForHosts(directory, hosts)
			if err != nil {
				return err
			}
			roles := newTable(command.OutOrStdout(), "ROLE", "INDEX", "ADDRESS", "ZONE")
			for index, controller := range created.Controllers {
				roles.addRow("controller", index, controller.APIAddress, controller.Zone)
			}
			for index, fleet := range created.Fleets {
				roles.addRow("fleet", index, fleet.Address, "")
			}
			return roles.Flush()
		},
	}
	flags := command.Flags()
	flags.StringVar(&directory, "directory", "", "`directory` to create")
	flags.StringSliceVar(&hosts.Voters, "controllers", nil, "`hosts` of the voting controllers")
	flags.StringSliceVar(&hosts.NonVoters, "non-voters", nil, "`hosts` of the non-voting controllers")
	flags.StringSliceVar(&hosts.Fleets, "fleets", nil, "`hosts` of the fleet processes")
	flags.IntVar(&hosts.ZoneCount, "zones", 0, "number of zones, which the voters and the non-voters each take in turn; region and zone-loss need 3")
	flags.IntVar(&hosts.FirstPort, "first-port", 7400, "first `port` on each host; a controller takes four and a fleet one")
	requireFlags(command, "directory", "controllers", "fleets")
	return command
}

// addBenchRoleFlags adds --directory and --index, and sets RunE to call run with their values.
func addBenchRoleFlags(command *cobra.Command, run func(cluster *topology.Topology, index int, arguments []string) error) {
	directory := command.Flags().String("directory", "", "`directory` that bench prepare wrote")
	index := command.Flags().Int("index", 0, "index of this process among those of its role")
	requireFlags(command, "directory", "index")
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		cluster, err := topology.Load(*directory)
		if err != nil {
			return err
		}
		return run(cluster, *index, arguments)
	}
}

func newBenchFleetCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "fleet --directory DIR --index N",
		Short: "Run a share of one run's agents on this machine",
		Args:  cobra.NoArgs,
	}
	addBenchRoleFlags(command, func(cluster *topology.Topology, index int, _ []string) error {
		if err := startFloorRole(cluster, index); err != nil {
			return err
		}
		// A thousand agents log a failover at once, and would wait for each other's writes.
		logWriter := logbuffer.NewWriter(command.ErrOrStderr())
		defer logWriter.Close()
		slog.SetDefault(slog.New(slog.NewTextHandler(logWriter, nil)))
		limitHeapToMachine()
		return benchfleet.Serve(command.Context(), cluster, index)
	})
	return command
}

func newBenchControllerCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "controller --directory DIR --index N --data-directory DIR [--create] [-- CONTROLLER_FLAG...]",
		Short: "Run one of a run's controllers on this machine",
	}
	flags := command.Flags()
	dataDirectory := flags.String("data-directory", "", "`directory` for the log and the checkpoints")
	runtimeDirectory := flags.String("runtime-directory", "", "`directory` that a reboot empties (default /dev/shm/holdfast-CLUSTER_ID-NAME)")
	create := flags.Bool("create", false, "create the data directory first; give it on the first start only")
	traceMebibytes := flags.Uint16("trace-size", phasetrace.MaxFileSize>>20, "`MiB` of the runtime directory for the phase trace; 0 records no phases")
	requireFlags(command, "data-directory")
	addBenchRoleFlags(command, func(cluster *topology.Topology, index int, controllerFlags []string) error {
		if index < 0 || index >= len(cluster.Controllers) {
			return newExitError(exitInvalid, "--index %d is out of range: the topology has %d controllers", index, len(cluster.Controllers))
		}
		binary, err := os.Executable()
		if err != nil {
			return err
		}
		if *runtimeDirectory == "" {
			*runtimeDirectory = filepath.Join("/dev/shm", "holdfast-"+cluster.ClusterID+"-"+cluster.Controllers[index].Name)
		}
		if *create {
			if output, err := exec.Command(binary, cluster.BuildInitArguments(index, *dataDirectory, *runtimeDirectory)...).CombinedOutput(); err != nil {
				return fmt.Errorf("create the data directory: %w: %s", err, output)
			}
		}
		environment := os.Environ()
		if *traceMebibytes > 0 {
			variable, err := prepareTrace(*runtimeDirectory, int(*traceMebibytes)<<20, *create)
			if err != nil {
				return err
			}
			environment = append(environment, variable)
		}
		// The voters come first in a topology.
		if cluster.Controllers[index].Voter {
			if err := startFloorRole(cluster, index, "--sync-directory", filepath.Dir(filepath.Clean(*dataDirectory))); err != nil {
				return err
			}
		}
		// The process becomes the plain controller, so that signals reach it directly.
		arguments := cluster.BuildControllerArguments(index, *dataDirectory, *runtimeDirectory)
		return syscall.Exec(binary, slices.Concat([]string{binary}, arguments, controllerFlags), environment)
	})
	return command
}

// prepareTrace returns the environment variable that makes a controller record its phases, after those
// of its earlier starts unless isFirstStart. The file is in the runtime directory, so a reboot loses it.
func prepareTrace(runtimeDirectory string, size int, isFirstStart bool) (variable string, err error) {
	path := filepath.Join(runtimeDirectory, "phases")
	if _, err := os.Stat(path); err != nil || isFirstStart {
		if err := errors.Join(os.MkdirAll(runtimeDirectory, 0o700), phasetrace.CreateFile(path, size)); err != nil {
			return "", fmt.Errorf("create the phase trace, which --trace-size 0 leaves out: %w", err)
		}
	}
	return phasetrace.FileVariable + "=" + path, nil
}
