package cli

import (
	"io"
	"strings"

	"github.com/spf13/cobra"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
)

func newTraceCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "trace SOURCE_PORT DESTINATION",
		Short: "Show a packet's path and verdict, with the intent behind each step",
		Long: `Follow the first packet of a connection through the flow tables that the current
intent calls for. DESTINATION is a port ID or an IP address. The verdict also
reflects what the agents on the path report about their switches. The exit code
is 7 if the packet is dropped or its verdict is unknown.`,
		Example: "  holdfast trace web-1 db-1 --protocol tcp --port 5432\n  holdfast trace web-1 10.0.1.5 --flows",
		Args:    cobra.ExactArgs(2),
	}
	var request holdfastv1.TraceRequest
	flags := command.Flags()
	flags.StringVar(&request.Protocol, "protocol", "", "tcp, udp, icmp, icmpv6, sctp or a number (default: tcp with --port, otherwise icmp)")
	flags.Uint32Var(&request.DestinationPortNumber, "port", 0, "TCP or UDP destination port")
	flags.Uint32Var(&request.SourcePortNumber, "source-port", 0, "TCP or UDP source port")
	flags.StringVar(&request.SourceIp, "source-ip", "", "source address (default: the first address of SOURCE_PORT)")
	flags.StringVar(&request.SourceMac, "source-mac", "", "source MAC (default: that of SOURCE_PORT)")
	showFlows := flags.Bool("flows", false, "also print the flow that each step matches")
	return defineOperatorCommand(command, operatorOptions{}, func(o *operator, arguments []string) error {
		request.SourcePort, request.Destination, request.Protocol = arguments[0], arguments[1], strings.ToLower(request.Protocol)
		if request.Protocol == "" && request.DestinationPortNumber != 0 {
			request.Protocol = "tcp"
		}
		response, err := callAPI(o, o.client.Switches().Trace, &request)
		if err != nil {
			return err
		}
		if err := o.printResult(response, func(output io.Writer) { printTrace(output, response, *showFlows) }); err != nil {
			return err
		}
		if response.GetVerdict() == "unknown" {
			return newExitError(exitCheckFailed, "the intent alone does not say what happens to the packet")
		}
		if response.GetVerdict() == "dropped" {
			return newExitError(exitCheckFailed, "the packet is %s", response.GetVerdict())
		}
		return nil
	})
}

func printTrace(output io.Writer, response *holdfastv1.TraceResponse, showFlows bool) {
	steps := newTable(output, "HYPERVISOR", "TABLE", "STAGE", "ACTION")
	for _, hop := range response.GetHops() {
		for _, step := range hop.GetSteps() {
			action := step.GetExplanation()
			if resources := step.GetResources(); len(resources) > 0 {
				action += " [" + summarizeNames(resources, len(resources)) + "]"
			}
			steps.addRow(hop.GetHypervisor(), step.GetTable(), step.GetStage(), action)
			if showFlows && step.GetFlow() != "" {
				steps.addRow(" ", " ", " ", "  "+step.GetFlow())
			}
		}
	}
	steps.Flush()
	printLine(output, "")
	for _, status := range response.GetPortStatuses() {
		printLine(output, "%s", describePortStatus(status))
	}
	for _, warning := range response.GetWarnings() {
		printLine(output, "warning: %s", warning)
	}
	printLine(output, "%s at version %d: %s", response.GetVerdict(), response.GetVersion(), response.GetReason())
}
