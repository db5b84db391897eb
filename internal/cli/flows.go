package cli

import (
	"io"

	"github.com/spf13/cobra"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
)

func newFlowsCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "flows HYPERVISOR",
		Short:   "Print a switch's flow table in ovs-ofctl syntax",
		Example: "  holdfast flows hv-7\n  diff <(holdfast flows hv-7) <(holdfast flows hv-7 --desired)",
		Args:    cobra.ExactArgs(1),
	}
	desired := command.Flags().Bool("desired", false, "compile the table from the intent instead of reading it from the switch")
	return defineOperatorCommand(command, operatorOptions{}, func(o *operator, arguments []string) error {
		response, err := callAPI(o, o.client.Switches().ListFlows, &holdfastv1.ListFlowsRequest{Hypervisor: arguments[0], Desired: *desired})
		if err != nil {
			return err
		}
		return o.printResult(response, func(output io.Writer) {
			for _, flow := range response.GetFlows() {
				printLine(output, "%s", flow)
			}
		})
	})
}
