package cli

import (
	"github.com/spf13/cobra"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
)

func newResumeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "resume --disks-not-restored",
		Short: "Resume a cluster that waits for absent controllers after a reboot",
		Long: `Resume a cluster that waits for absent controllers after a reboot.

A rebooted controller cannot tell its disk from an old copy, so without a leader
it waits for those that may hold later writes. This command asserts that no
running controller's data directory was restored from a copy or a snapshot. If
that is true, nothing is lost and no switch needs adoption. It needs a majority
of the voters with intact disks, and does nothing if the cluster has a quorum.`,
		Args: cobra.NoArgs,
	}
	isAsserted := command.Flags().Bool("disks-not-restored", false, "assert that no running controller's data directory is an old copy")
	return defineOperatorCommand(command, operatorOptions{}, func(o *operator, _ []string) error {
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
