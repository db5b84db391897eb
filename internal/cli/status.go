package cli

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
)

func newStatusCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "status",
		Short:   "Show the controllers, the leader and the agents",
		Long:    "Show the controllers, the leader and the agents. The exit code is 4 if the cluster has no quorum,\nand 7 if the endpoints belong to two clusters.",
		Example: "  holdfast status\n  holdfast status --agents\n  holdfast status --safe-to-stop controller-2 && systemctl restart holdfast-controller",
		Args:    cobra.NoArgs,
	}
	listAgents := command.Flags().Bool("agents", false, "list each agent instead")
	stopCandidate := command.Flags().String("safe-to-stop", "", "exit with code 7 unless this `controller` is safe to stop")
	command.MarkFlagsMutuallyExclusive("agents", "safe-to-stop")
	return defineOperatorCommand(command, operatorOptions{}, func(o *operator, _ []string) error {
		status, err := o.getClusterStatus()
		if err != nil {
			return err
		}
		if *listAgents {
			err = o.printAgents()
		} else {
			err = o.printResult(status, func(output io.Writer) { printClusterStatus(output, status) })
		}
		if err != nil {
			return err
		}
		if err := o.client.CheckEndpoints(); err != nil {
			return exitError{exitCheckFailed, err}
		}
		if slices.ContainsFunc(status.GetWarnings(), func(warning string) bool {
			return strings.HasSuffix(warning, holdfastv1.WarningOtherClusterAcceptsWrites)
		}) {
			return newExitError(exitCheckFailed, "the members belong to two clusters")
		}
		if !status.GetHasQuorum() {
			return newExitError(exitUnavailable, "the cluster has no quorum: writes are refused")
		}
		if command.Flags().Changed("safe-to-stop") {
			if err := checkSafeToStop(status, *stopCandidate); err != nil {
				return err
			}
			o.printNotice("%s is safe to stop", *stopCandidate)
		}
		return nil
	})
}

func (o *operator) getClusterStatus() (*holdfastv1.GetStatusResponse, error) {
	return callAPI(o, o.client.Cluster().GetStatus, &holdfastv1.GetStatusRequest{})
}

func checkSafeToStop(status *holdfastv1.GetStatusResponse, name string) error {
	for _, controller := range status.GetControllers() {
		if controller.GetMember().GetName() != name {
			continue
		}
		if !controller.GetSafeToStop() {
			return newExitError(exitCheckFailed, "%s is not safe to stop: %s", name, controller.GetUnsafeReason())
		}
		return nil
	}
	return newExitError(exitNotFound, "controller %q is not a member", name)
}

func printClusterStatus(output io.Writer, status *holdfastv1.GetStatusResponse) {
	printLine(output, "cluster %s: leader %s, term %d, version %d", status.GetClusterId(), cmp.Or(status.GetLeader(), "none"), status.GetTerm(), status.GetVersion())
	printLine(output, "")
	controllers := newTable(output, "CONTROLLER", "ROLE", "STATE", "LAG", "AGENTS", "SAFE_TO_STOP", "BUILD")
	for _, controller := range status.GetControllers() {
		if local := controller.GetStatus(); local != nil {
			controllers.addRow(local.GetName(), local.GetRole(), controller.DescribeState(), controller.GetLag(),
				local.GetSessionCount(), controller.GetSafeToStop(), local.GetBuildVersion())
		} else {
			controllers.addRow(controller.GetMember().GetName(), "", controller.DescribeState(), "", "", controller.GetSafeToStop(), "")
		}
	}
	controllers.Flush()

	agents := status.GetAgents()
	printLine(output, "")
	printLine(output, "agents: %d connected; %s registered", agents.GetConnectedCount(), formatCount(agents.GetRegisteredCount(), "hypervisor"))
	printGroup := func(state string, names []string, count uint32) {
		if count > 0 {
			printLine(output, "%s (%d): %s", state, count, summarizeNames(names, int(count)))
		}
	}
	printGroup("stale", agents.GetStale(), agents.GetStaleCount())
	printGroup("degraded", agents.GetDegraded(), agents.GetDegradedCount())
	printGroup("held", agents.GetHeld(), agents.GetHeldCount())
	printGroup("outdated", agents.GetOutdated(), agents.GetOutdatedCount())
	printGroup("unconnected", agents.GetUnconnected(), agents.GetUnconnectedCount())
	printGroup("duplicate", agents.GetDuplicates(), agents.GetDuplicateCount())
	printGroup("unregistered", agents.GetUnregistered(), agents.GetUnregisteredCount())
	printGroup("maintenance", agents.GetMaintenance(), agents.GetMaintenanceCount())
	var expiring []string
	for _, certificate := range status.GetExpiringCertificates() {
		expiring = append(expiring, fmt.Sprintf("%s (%s)", certificate.GetIdentity(), certificate.GetNotAfter().AsTime().Format(time.DateOnly)))
	}
	printGroup("expiring certificates", expiring, status.GetExpiringCertificateCount())
	printFeatureVersions(output, status)
	if revoked := status.GetRevokedIdentities(); len(revoked) > 0 {
		printLine(output, "revoked identities: %s", summarizeNames(revoked, len(revoked)))
	}
	for _, warning := range status.GetWarnings() {
		printLine(output, "warning: %s", warning)
	}
}

func (o *operator) printAgents() error {
	response, err := callAPI(o, o.client.Switches().ListAgents, &holdfastv1.ListAgentsRequest{})
	if err != nil {
		return err
	}
	return o.printResult(response, func(output io.Writer) {
		agents := newTable(output, "HYPERVISOR", "STATE", "MASTER", "EPOCH", "VERSION", "FLOWS", "REGISTERED", "ADDRESS", "BUILD", "PROBLEM")
		for _, agent := range response.GetAgents() {
			agents.addRow(agent.GetHypervisor(), agent.GetState(), agent.GetMaster(), agent.GetEpoch(), agent.GetVersion(),
				agent.GetFlowCount(), agent.GetRegistered(), agent.GetRemoteAddress(), agent.GetBuildVersion(), cmp.Or(agent.GetHoldReason(), agent.GetSwitchError(), summarizeProblems(agent.GetProblems())))
		}
		agents.Flush()
		if unreachable := response.GetUnreachableControllers(); len(unreachable) > 0 {
			o.printNotice("warning: agents of unreachable controllers are listed as unconnected: %s", strings.Join(unreachable, ", "))
		}
	})
}

// summarizeProblems describes the most severe problem and counts the others.
func summarizeProblems(problems []*holdfastv1.SwitchProblem) string {
	switch len(problems) {
	case 0:
		return ""
	case 1:
		return describeProblem(problems[0])
	}
	return fmt.Sprintf("%s (and %d more; see verify)", describeProblem(problems[0]), len(problems)-1)
}
