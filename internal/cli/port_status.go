package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
)

func newWaitCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "wait PORT",
		Short: "Wait until a port forwards",
		Long: `Wait until the port's switch has its flows and a working interface for it.
A port with a migration_target needs both on that hypervisor too.
The exit code is 7 if that has not happened within --timeout.`,
		Example: "  holdfast wait web-1 --timeout 2m && start-the-service",
		Args:    cobra.ExactArgs(1),
	}
	defineOperatorCommand(command, operatorOptions{timeout: time.Minute}, func(o *operator, arguments []string) error {
		ctx, cancel := o.newCallContext()
		defer cancel()
		status, err := o.client.WaitForPort(ctx, arguments[0])
		if status == nil || err != nil && !errors.Is(ctx.Err(), context.DeadlineExceeded) {
			return err
		}
		if err != nil {
			err = newExitError(exitCheckFailed, "port %s is not active after %s", status.Id, o.timeout)
		}
		return cmp.Or(o.printSummary(status, "%s", describePortStatus(status)), err)
	})
	command.Flags().Lookup("timeout").Usage = "timeout of the whole wait"
	return command
}

func describePortStatus(status *holdfastv1.PortStatus) string {
	text := fmt.Sprintf("port %s is %s", status.GetId(), status.GetState())
	if status.GetHypervisor() != "" {
		text += " on " + status.GetHypervisor()
	}
	if status.GetReason() != "" {
		text += ": " + status.GetReason()
	}
	if status.GetTargetState() != "" {
		text += "; " + describeTargetStatus(status)
	}
	return text
}

// describeTargetStatus returns "" for a port without a migration target.
func describeTargetStatus(status *holdfastv1.PortStatus) string {
	if status.GetTargetState() == "" {
		return ""
	}
	text := fmt.Sprintf("%s on migration target %s", status.TargetState, status.MigrationTarget)
	if status.TargetReason != "" {
		text += ": " + status.TargetReason
	}
	return text
}

// printPortStatuses prints a table, or one JSON object per line.
func (o *operator) printPortStatuses(statuses []*holdfastv1.PortStatus, hasHeadings bool) error {
	slices.SortStableFunc(statuses, func(a, b *holdfastv1.PortStatus) int { return strings.Compare(a.Id, b.Id) })
	rows := newTable(o.output)
	if hasHeadings && o.format == formatTable {
		rows.addRow("PORT", "STATUS", "HYPERVISOR", "VERSION", "REASON")
	}
	for _, status := range statuses {
		if o.format == formatTable {
			reasons := slices.DeleteFunc([]string{status.Reason, describeTargetStatus(status)}, func(reason string) bool { return reason == "" })
			rows.addRow(status.Id, status.State, status.Hypervisor, status.PortVersion, strings.Join(reasons, "; "))
		} else if err := printJSONLine(o.output, status); err != nil {
			return err
		}
	}
	rows.Flush()
	return o.output.Flush()
}

func (o *operator) listPortStatuses(filter *holdfastv1.ListRequest) error {
	ctx, cancel := o.newCallContext()
	defer cancel()
	filter.IncludeStatus = true
	listed, err := o.client.List(ctx, filter)
	switch {
	case err != nil:
		return err
	case len(listed.Resources) == 0 && filter.Id != "":
		return newExitError(exitNotFound, "port %q does not exist", filter.Id)
	case len(listed.PortStatuses) != len(listed.Resources):
		return newExitError(exitFailure, "the controller's release reports no port status")
	}
	return o.printPortStatuses(listed.PortStatuses, true)
}

func (o *operator) watchPortStatuses(filter *holdfastv1.ListRequest) error {
	batchCount := 0
	return o.explainWatchEnd(o.client.WatchPortStatus(o.command.Context(), newWatchRequest(filter), func(statuses []*holdfastv1.PortStatus) error {
		batchCount++
		return o.printPortStatuses(statuses, batchCount == 1)
	}))
}
