// Package cli implements the holdfast command line, one file per command.
package cli

import (
	"context"
	"os"
	"os/signal"
	"strings"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/nalora-cloud/holdfast/internal/buildinfo"
	"github.com/nalora-cloud/holdfast/internal/controller/logbuffer"
)

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:           "holdfast",
		Short:         "A replicated network controller whose failovers rewrite no flows",
		Long:          "Holdfast is a replicated network controller whose failovers rewrite no flows.\n\n" + exitCodeHelp,
		Version:       buildinfo.GetVersion(),
		SilenceUsage:  true,
		SilenceErrors: true,

		PersistentPreRunE: rejectEmptyValues,
	}
	addCommandGroup(root, "Intent:",
		newApplyCommand(),
		newImportCommand(),
		newGetCommand(),
		newDeleteCommand(),
	)
	addCommandGroup(root, "Inspection:",
		newStatusCommand(),
		newFlowsCommand(),
		newTraceCommand(),
		newVerifyCommand(),
		newWaitCommand(),
	)
	addCommandGroup(root, "Servers and testing:",
		newControllerCommand(),
		newAgentCommand(),
		newFleetCommand(),
		newDevCommand(),
		newBenchCommand(),
	)
	addCommandGroup(root, "Administration:",
		newPKICommand(),
		newMemberCommand(),
		newQuotaCommand(),
		newDrainCommand(),
		newUndrainCommand(),
		newMaintenanceCommand(),
		newResumeCommand(),
		newBackupCommand(),
		newRestoreCommand(),
		newAdoptCommand(),
		newFeatureVersionCommand(),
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

// newParentCommand returns a command that prints its help, and rejects an unknown subcommand.
func newParentCommand(name, description string, children ...*cobra.Command) *cobra.Command {
	parent := &cobra.Command{
		Use: name, Short: description, Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	parent.AddCommand(children...)
	return parent
}

// Main runs the command that os.Args names and returns its exit code. The
// first SIGINT or SIGTERM cancels the command's context; a second one
// terminates the process.
func Main() int {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	context.AfterFunc(ctx, stop)
	return execute(ctx, newRootCommand())
}

func execute(ctx context.Context, root *cobra.Command) (exitCode int) {
	hasStarted := false
	observeRun(root, func() { hasStarted = true })
	command, err := root.ExecuteContextC(ctx)
	errorOutput := command.ErrOrStderr()
	if logWriter, isBuffered := errorOutput.(*logbuffer.Writer); isBuffered {
		defer logWriter.Close()
	}
	if err == nil {
		return 0
	}
	for line := range strings.Lines("holdfast: " + err.Error()) {
		printLine(errorOutput, "%s", strings.ReplaceAll(strings.TrimSuffix(line, "\n"), "\t", "  "))
	}
	if !hasStarted {
		printLine(errorOutput, "Run '%s --help' for usage.", command.CommandPath())
		return adaptExitCode(command, exitInvalid)
	}
	return adaptExitCode(command, getExitCode(err))
}

// observeRun calls onRun before the RunE of command or of any descendant. An
// error without it comes from the arguments, the flags or the configuration file.
func observeRun(command *cobra.Command, onRun func()) {
	if run := command.RunE; run != nil {
		command.RunE = func(command *cobra.Command, arguments []string) error {
			onRun()
			return run(command, arguments)
		}
	}
	for _, child := range command.Commands() {
		observeRun(child, onRun)
	}
}
