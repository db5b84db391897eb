package cli

import (
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/nalora-cloud/holdfast/internal/controller"
)

func newRestoreCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "restore FILE",
		Short: "Create the data directory of a founding member from a backup",
		Long: `Create the data directory of a founding member from a backup.

Run it on each founding member, with the same FILE, --cluster-id and --member
flags and an empty data directory. The result is a new cluster incarnation,
whose ID is --cluster-id followed by a digest of FILE. Agents keep their tables
until "holdfast adopt".`,
		Args: cobra.ExactArgs(1),
	}
	founding := addFoundingFlags(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		options, err := founding.parseOptions()
		if err != nil {
			return err
		}
		file, err := os.ReadFile(arguments[0])
		if err != nil {
			return err
		}
		clusterID, header, err := controller.Restore(founding.dataDirectory, options, file)
		if err != nil {
			return fmt.Errorf("restore %s: %w", arguments[0], err)
		}
		fmt.Fprintf(command.OutOrStdout(), "Restored version %d of cluster %s, backed up at %s, into %s as member %s of cluster %s.\n",
			header.Version, header.ClusterID, header.CreatedAt.Format(time.RFC3339), founding.dataDirectory, options.Name, clusterID)
		return nil
	}
	return command
}
