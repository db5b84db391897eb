package cli

import (
	"runtime"

	"github.com/spf13/cobra"

	"github.com/nalora-cloud/holdfast/internal/buildinfo"
)

func newVersionCommand() *cobra.Command {
	command := &cobra.Command{Use: "version", Short: "Print the version of this binary", Args: cobra.NoArgs}
	format := addFormatFlag(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		platform := runtime.GOOS + "/" + runtime.GOARCH
		if format.value == formatJSON {
			return printJSON(command.OutOrStdout(), map[string]string{"version": buildinfo.GetVersion(), "go_version": runtime.Version(), "platform": platform})
		}
		printLine(command.OutOrStdout(), "holdfast %s %s %s", buildinfo.GetVersion(), runtime.Version(), platform)
		return nil
	}
	return command
}
