package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/nalora-cloud/holdfast/internal/consensus"
)

func newForceQuorumCommand() *cobra.Command {
	var dataDirectory string
	var options consensus.ForceOptions
	var confirmed bool
	command := &cobra.Command{
		Use:   "force-quorum",
		Short: "Make a stopped controller the only voter of a new cluster incarnation",
		Long: `Make a stopped controller the only voter of a new cluster incarnation.

Use it only when a majority is lost for good. Acknowledged changes that this
disk lacks are lost, so choose the controller with the highest version. Stop all
others, add them again with empty data directories, and run "holdfast adopt":
agents keep their tables until then.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if !confirmed {
				return newExitError(exitInvalid, "forcing a quorum can lose acknowledged changes: confirm with --accept-data-loss")
			}
			if err := consensus.ForceQuorum(dataDirectory, options); err != nil {
				return err
			}
			fmt.Fprintf(command.OutOrStdout(), "The member in %s is now the only voter of cluster %s.\n", dataDirectory, options.ClusterID)
			return nil
		},
	}
	flags := command.Flags()
	addDirectoryFlags(flags, &dataDirectory, &options.RuntimeDirectory)
	flags.StringVar(&options.ClusterID, "cluster-id", "", "`ID` of the new incarnation; it must differ from all earlier ones")
	flags.BoolVar(&confirmed, "accept-data-loss", false, "confirm that changes that are not on this disk may be lost")
	requireFlags(command, "data-directory", "cluster-id")
	return command
}
