package cli

import (
	"io"
	"time"

	"github.com/spf13/cobra"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
)

func newVerifyCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "verify [HYPERVISOR...]",
		Short: "Compare installed flow tables with the desired ones",
		Long: `Have each agent read its table back and compare it with the desired one, and
examine its interfaces, its tunnel and its host. The default is every registered
hypervisor that is not in maintenance. verify writes no flow. The exit code is 7
if a table differs or cannot be checked, or if an agent reports a problem.`,
	}
	return defineOperatorCommand(command, operatorOptions{timeout: 2 * time.Minute}, func(o *operator, hypervisors []string) error {
		response, err := callAPI(o, o.client.Switches().Verify, &holdfastv1.VerifyRequest{Hypervisors: hypervisors})
		if err != nil {
			return err
		}
		differenceCount := len(response.GetDifferences())
		err = o.printResult(response, func(output io.Writer) {
			printSwitchDifferences(output, response.GetDifferences())
			printSkippedHypervisors(output, response.GetSkippedHypervisors())
			printLine(output, "%d of %d switches match", response.GetMatchingCount(), int(response.GetMatchingCount())+differenceCount)
		})
		if err == nil && differenceCount > 0 {
			return newExitError(exitCheckFailed, "verification failed on %s", formatCount(differenceCount, "switch"))
		}
		return err
	})
}

func printSwitchDifferences(output io.Writer, differences []*holdfastv1.SwitchDifference) {
	if len(differences) == 0 {
		return
	}
	switches := newTable(output, "HYPERVISOR", "ADDS", "MODIFIES", "DELETES", "ERROR")
	for _, difference := range differences {
		if difference.GetError() != "" {
			switches.addRow(difference.GetHypervisor(), "", "", "", difference.GetError())
		} else {
			switches.addRow(difference.GetHypervisor(), difference.GetAdds(), difference.GetModifies(), difference.GetDeletes(), "")
		}
	}
	switches.Flush()
	for _, difference := range differences {
		for _, problem := range difference.GetProblems() {
			printLine(output, "problem: %s: %s", problem.GetHypervisor(), describeProblem(problem))
		}
		for _, change := range difference.GetSetupChanges() {
			printLine(output, "setup: %s: %s", difference.GetHypervisor(), change)
		}
	}
}

func describeProblem(problem *holdfastv1.SwitchProblem) string {
	if problem.GetPort() == "" {
		return problem.GetMessage()
	}
	return "port " + problem.GetPort() + ": " + problem.GetMessage()
}
