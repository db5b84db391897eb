package cli

import (
	"github.com/spf13/cobra"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
)

func newResumeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "resume {--disks-not-restored | --state-of CONTROLLER}",
		Short: "Resume controllers that wait after a reboot, or whose states differ",
		Long: `Resume controllers that wait after a reboot, or whose states differ.

A rebooted controller cannot tell its disk from an old copy, so without a leader
it waits for those that may hold later writes. --disks-not-restored asserts that
no running controller's data directory was restored from a copy or a snapshot. If
that is true, nothing is lost and no switch needs adoption. It needs a majority
of the voters with intact disks, and does nothing if the cluster has a quorum.

A controller whose state differs from the others' stops serving, and waits if it
cannot tell which side was acknowledged. With --state-of, each running controller
that differs from the named one takes that one's state. It keeps its own as a
backup in its data directory.`,
		Args: cobra.NoArgs,
	}
	isAsserted := command.Flags().Bool("disks-not-restored", false, "assert that no running controller's data directory is an old copy")
	source := command.Flags().String("state-of", "", "replace every state that differs by that of `CONTROLLER`")
	command.MarkFlagsMutuallyExclusive("disks-not-restored", "state-of")
	return defineOperatorCommand(command, operatorOptions{}, func(o *operator, _ []string) error {
		if *source != "" {
			response, err := callAPI(o, o.client.Cluster().Resume, &holdfastv1.ResumeRequest{StateOf: *source})
			if err != nil {
				return err
			}
			return o.printSummary(response, "each running controller that differs from %s takes its state", *source)
		}
		if !*isAsserted {
			return newExitError(exitInvalid, "resuming with a restored disk can lose acknowledged changes: if none was restored, pass --disks-not-restored")
		}
		response, err := callAPI(o, o.client.Cluster().Resume, &holdfastv1.ResumeRequest{DisksNotRestored: true})
		if err != nil {
			return err
		}
		return o.printSummary(response, "the cluster has a quorum, and %s leads it", response.GetLeader())
	})
}
