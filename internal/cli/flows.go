package cli

import (
	"io"

	"connectrpc.com/connect"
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
		response, err := o.readFlows(&holdfastv1.ListFlowsRequest{Hypervisor: arguments[0], Desired: *desired})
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

// readFlows returns the whole table or an error, so that no part of a table is printed as if it were all.
func (o *operator) readFlows(request *holdfastv1.ListFlowsRequest) (*holdfastv1.ListFlowsResponse, error) {
	ctx, cancel := o.newCallContext()
	defer cancel()
	stream, err := o.client.Switches().StreamFlows(ctx, connect.NewRequest(request))
	if err != nil {
		return nil, err
	}
	defer stream.Close()
	table := &holdfastv1.ListFlowsResponse{}
	for stream.Receive() {
		table.Flows, table.Version = append(table.Flows, stream.Msg().GetFlows()...), stream.Msg().GetVersion()
	}
	// Only a unary call fails over after a refusal.
	if len(table.Flows) == 0 && connect.CodeOf(stream.Err()) == connect.CodeUnavailable {
		return callAPI(o, o.client.Switches().ListFlows, request)
	}
	return table, stream.Err()
}
