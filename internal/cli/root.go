// Package cli implements the holdfast command line, one file per command.
package cli

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"
)

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:           "holdfast",
		Short:         "A replicated network controller whose failovers rewrite no flows",
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	addCommandGroup(root, "Servers and testing:",
		newAgentCommand(),
		newFleetCommand(),
		newDevCommand(),
	)
	addCommandGroup(root, "Administration:",
		newVersionCommand(),
	)
	return root
}

func addCommandGroup(root *cobra.Command, title string, commands ...*cobra.Command) {
	root.AddGroup(&cobra.Group{ID: title, Title: title})
	for _, command := range commands {
		command.GroupID = title
		root.AddCommand(command)
	}
}

// Main runs the command that os.Args names and returns its exit code. The
// first SIGINT or SIGTERM cancels the command's context; a second one
// terminates the process.
func Main() int {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	context.AfterFunc(ctx, stop)
	if err := newRootCommand().ExecuteContext(ctx); err != nil {
		fmt.Fprintln(os.Stderr, "holdfast:", err)
		return 1
	}
	return 0
}
