package cli

import (
	"io"

	"github.com/spf13/cobra"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
)

func newMaintenanceCommand() *cobra.Command {
	return newParentCommand("maintenance", "Declare that hypervisors may be down",
		defineMaintenanceCommand(&cobra.Command{
			Use:   "start HYPERVISOR...",
			Short: "Leave hypervisors out of --wait, verify, warnings and alerts",
			Long:  "Leave hypervisors out of --wait, verify, warnings and alerts. Their agents still get every change while they run.",
		}, false, "maintenance started: %s"),
		defineMaintenanceCommand(&cobra.Command{Use: "end HYPERVISOR...", Short: "Expect hypervisors to be up again"}, true, "maintenance ended: %s"))
}

func defineMaintenanceCommand(command *cobra.Command, undo bool, summaryFormat string) *cobra.Command {
	command.Args = cobra.MinimumNArgs(1)
	return defineOperatorCommand(command, operatorOptions{}, func(o *operator, hypervisors []string) error {
		response, err := callAPI(o, o.client.Switches().SetMaintenance, &holdfastv1.SetMaintenanceRequest{Hypervisors: hypervisors, Undo: undo})
		if err != nil {
			return err
		}
		return o.printSummary(response, summaryFormat, summarizeNames(hypervisors, len(hypervisors)))
	})
}

func printSkippedHypervisors(output io.Writer, hypervisors []string) {
	if len(hypervisors) > 0 {
		printLine(output, "skipped, in maintenance: %s", summarizeNames(hypervisors, len(hypervisors)))
	}
}
