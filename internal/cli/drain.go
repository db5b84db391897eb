package cli

import (
	"time"

	"github.com/spf13/cobra"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
)

func newDrainCommand() *cobra.Command {
	return defineDrainCommand(&cobra.Command{
		Use:   "drain CONTROLLER",
		Short: "Move a controller's agents and leadership to the others",
		Long:  "Move a controller's agents and leadership to the others, and return when it has neither.\nIt keeps the leadership only if no other voter is ready and undrained.\nIt keeps voting, and stays drained across restarts until undrain.",
	}, false, "%s is drained")
}

func newUndrainCommand() *cobra.Command {
	return defineDrainCommand(&cobra.Command{
		Use:   "undrain CONTROLLER",
		Short: "Let a drained controller serve agents again",
	}, true, "%s is no longer drained; its agents return gradually")
}

func defineDrainCommand(command *cobra.Command, undo bool, summaryFormat string) *cobra.Command {
	command.Args = cobra.ExactArgs(1)
	return defineOperatorCommand(command, operatorOptions{timeout: 2 * time.Minute}, func(o *operator, arguments []string) error {
		response, err := callAPI(o, o.client.Cluster().Drain, &holdfastv1.DrainRequest{Controller: arguments[0], Undo: undo})
		if err != nil {
			return err
		}
		return o.printSummary(response, summaryFormat, arguments[0])
	})
}
