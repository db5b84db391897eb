package cli

import (
	"bufio"
	"cmp"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
)

func newAdoptCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "adopt [HYPERVISOR...]",
		Short: "Let agents that hold their tables accept this cluster",
		Long: `After a restore or a forced quorum, agents keep their tables and write nothing.
adopt previews the writes that this cluster's intent would cause on each switch,
asks for confirmation, and then lets the previewed agents perform them. The
default is every agent that holds its table.

Adoption is refused for a hypervisor that is not registered, and for a switch
with attached interfaces that have no port. The exit code is then 7.`,
		Example: "  holdfast adopt --dry-run\n  holdfast adopt hv-7\n  holdfast adopt --yes",
	}
	isDryRun := command.Flags().Bool("dry-run", false, "print the preview only")
	isConfirmed := command.Flags().Bool("yes", false, "do not ask for confirmation")
	isForced := command.Flags().Bool("force", false, "also adopt switches with interfaces that have no port, and drop their traffic")
	command.MarkFlagsMutuallyExclusive("dry-run", "yes")
	return defineOperatorCommand(command, operatorOptions{timeout: 2 * time.Minute}, func(o *operator, hypervisors []string) error {
		var previewError error
		if !*isConfirmed {
			preview, err := callAPI(o, o.client.Switches().Adopt, &holdfastv1.AdoptRequest{Hypervisors: hypervisors, Preview: true, Force: *isForced})
			if err != nil {
				return err
			}
			o.warnOfUnreachableAgents(preview)
			if *isDryRun || len(preview.GetSwitches()) == 0 {
				return o.printAdoption(preview, "would adopt")
			}
			previewError = findAdoptionError(preview)
			hypervisors, err = o.confirmAdoption(preview)
			if err != nil {
				return err
			}
		}
		response, err := callAPI(o, o.client.Switches().Adopt, &holdfastv1.AdoptRequest{Hypervisors: hypervisors, Force: *isForced})
		if err != nil {
			return err
		}
		o.warnOfUnreachableAgents(response)
		return cmp.Or(o.printAdoption(response, "adopted"), previewError)
	})
}

func (o *operator) warnOfUnreachableAgents(response *holdfastv1.AdoptResponse) {
	if unreachable := response.GetUnreachableHypervisors(); len(unreachable) > 0 {
		o.printNotice("warning: these agents could not be asked and may hold their tables; run adopt again once they are connected: %s", summarizeNames(unreachable, len(unreachable)))
	}
}

// confirmAdoption shows preview on standard error and returns the hypervisors that it covers.
func (o *operator) confirmAdoption(preview *holdfastv1.AdoptResponse) (hypervisors []string, err error) {
	printAdoptionText(o.command.ErrOrStderr(), preview, "would adopt")
	for _, difference := range preview.GetSwitches() {
		if difference.GetError() == "" {
			hypervisors = append(hypervisors, difference.GetHypervisor())
		}
	}
	if len(hypervisors) == 0 {
		return nil, newExitError(exitCheckFailed, "no switch can be adopted; nothing was adopted")
	}
	fmt.Fprint(o.command.ErrOrStderr(), `Type "yes" to perform these writes: `)
	answers := make(chan string, 1)
	go func() {
		answer, _ := bufio.NewReader(o.command.InOrStdin()).ReadString('\n') // A read error is not a confirmation.
		answers <- strings.TrimSpace(answer)
	}()
	select {
	case answer := <-answers:
		if answer == "yes" {
			return hypervisors, nil
		}
	case <-o.command.Context().Done():
	}
	return nil, newExitError(exitInvalid, "not confirmed; nothing was adopted (--yes skips the confirmation)")
}

func (o *operator) printAdoption(response *holdfastv1.AdoptResponse, verb string) error {
	if err := o.printResult(response, func(output io.Writer) { printAdoptionText(output, response, verb) }); err != nil {
		return err
	}
	return findAdoptionError(response)
}

func findAdoptionError(response *holdfastv1.AdoptResponse) error {
	for _, difference := range response.GetSwitches() {
		if difference.GetError() != "" {
			return newExitError(exitCheckFailed, "%s: %s", difference.GetHypervisor(), difference.GetError())
		}
	}
	return nil
}

// printAdoptionText lists the switches with writes, other changes, problems or errors, and totals the writes.
func printAdoptionText(output io.Writer, response *holdfastv1.AdoptResponse, verb string) {
	if len(response.GetSwitches()) == 0 {
		if len(response.GetUnreachableHypervisors()) > 0 {
			printLine(output, "no connected agent holds its table")
		} else {
			printLine(output, "no agent holds its table")
		}
		return
	}
	var listed []*holdfastv1.SwitchDifference
	var switchCount, adds, modifies, deletes uint64
	for _, difference := range response.GetSwitches() {
		if difference.GetError() != "" || difference.GetAdds()+difference.GetModifies()+difference.GetDeletes() > 0 ||
			len(difference.GetProblems())+len(difference.GetSetupChanges()) > 0 {
			listed = append(listed, difference)
		}
		if difference.GetError() == "" {
			switchCount++
			adds, modifies, deletes = adds+difference.GetAdds(), modifies+difference.GetModifies(), deletes+difference.GetDeletes()
		}
	}
	printSwitchDifferences(output, listed)
	printLine(output, "%s %s: %d adds, %d modifies, %d deletes", verb, formatCount(switchCount, "switch"), adds, modifies, deletes)
}
