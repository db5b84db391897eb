package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/nalora-cloud/holdfast/internal/bench/cluster"
	"github.com/nalora-cloud/holdfast/internal/bench/topology"
)

const devStartTimeout = 2 * time.Minute

// devDescription is the content of cluster.json.
type devDescription struct {
	CAFile          string          `json:"ca_file"`
	CertificateFile string          `json:"certificate_file"`
	KeyFile         string          `json:"key_file"`
	Controllers     []devController `json:"controllers"`
	FleetURL        string          `json:"fleet_url"`
}

type devController struct {
	Name             string   `json:"name"`
	PID              int      `json:"pid"`
	APIURL           string   `json:"api_url"`
	MetricsURL       string   `json:"metrics_url"`
	DataDirectory    string   `json:"data_directory"`
	RuntimeDirectory string   `json:"runtime_directory"`
	Command          []string `json:"command"`
}

func newDevCommand() *cobra.Command {
	var options cluster.Options
	var hypervisorCount int
	command := &cobra.Command{
		Use:   "dev --directory DIR",
		Short: "Run a whole local cluster until interrupted",
		Long: `Run one process per controller and a fleet of agents (hv-0, hv-1, ...) on free
loopback ports, with generated certificates. A new DIR starts with empty intent;
an existing one resumes. A controller that is killed is not restarted.

When the cluster is ready, dev writes DIR/client.yaml (for --config) and then
DIR/cluster.json, which lists each controller's process ID and command.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if options.VoterCount < 1 || hypervisorCount < 1 {
				return fmt.Errorf("--controllers (%d) and --hypervisors (%d) must be at least 1", options.VoterCount, hypervisorCount)
			}
			existing, err := topology.Load(options.Directory)
			if err == nil && command.Flags().Changed("controllers") && existing.GetVoterCount() != options.VoterCount {
				return fmt.Errorf("--controllers is %d, but %s holds a cluster of %d", options.VoterCount, options.Directory, existing.GetVoterCount())
			}
			err = runDevCluster(command.Context(), options, hypervisorCount, command.OutOrStdout())
			if errors.Is(err, context.Canceled) {
				return nil
			}
			return err
		},
	}
	command.Flags().StringVar(&options.Directory, "directory", "", "directory for certificates, data and logs")
	command.Flags().IntVar(&options.VoterCount, "controllers", 5, "number of controllers")
	command.Flags().IntVar(&hypervisorCount, "hypervisors", 20, "number of agents")
	requireFlags(command, "directory")
	return command
}

func runDevCluster(ctx context.Context, options cluster.Options, hypervisorCount int, output io.Writer) error {
	// cluster.json signals readiness, so one that a killed dev left must go first.
	descriptionFile := filepath.Join(options.Directory, "cluster.json")
	options.OnReserved = func() { os.Remove(descriptionFile) }

	startContext, cancel := context.WithTimeout(ctx, devStartTimeout)
	defer cancel()
	running, err := cluster.Start(startContext, options)
	if err != nil {
		return err
	}
	defer running.Close()
	fleet, err := running.StartFleet(startContext, hypervisorCount)
	if err != nil {
		return err
	}

	files := running.Topology.GetAdminFiles()
	description := devDescription{CAFile: files.CAFile, CertificateFile: files.CertificateFile, KeyFile: files.KeyFile, FleetURL: fleet.URL}
	for _, controller := range running.Controllers {
		description.Controllers = append(description.Controllers, devController{
			Name: controller.Name, PID: controller.GetPID(), APIURL: controller.GetAPIURL(), MetricsURL: "http://" + controller.MetricsAddress,
			DataDirectory: controller.DataDirectory, RuntimeDirectory: controller.RuntimeDirectory, Command: controller.Command,
		})
	}
	if err := topology.WriteJSONFile(descriptionFile, description); err != nil {
		return err
	}
	defer os.Remove(descriptionFile)

	fmt.Fprintf(output, `%d controllers and %d agents are ready. Press Ctrl-C to stop them.

  export HOLDFAST_CONFIG=%s
  holdfast status

Status page:  %s
Switches:     %s/switches
Logs:         %s/*.log
`, len(running.Controllers), hypervisorCount, running.ClientConfigFile, description.Controllers[0].MetricsURL, fleet.URL, running.Topology.Directory)

	select {
	case <-ctx.Done():
		return nil
	case <-fleet.Done():
		return fmt.Errorf("fleet: %w", fleet.GetExitError())
	}
}
