package process

import (
	"context"
	"os/exec"
)

// Launcher runs commands: System as child processes, and that of a test in virtual time as goroutines.
type Launcher interface {
	// Start is StartPrepared.
	Start(preparations []func() error, command []string, logFile string, environment ...string) (*Process, error)
	// Run waits for command, and returns its standard output and standard error.
	// The error of an exit code other than 0 has the method ExitCode.
	Run(ctx context.Context, command []string) (output []byte, err error)
}

// System starts child processes.
var System Launcher = systemLauncher{}

type systemLauncher struct{}

func (systemLauncher) Start(preparations []func() error, command []string, logFile string, environment ...string) (*Process, error) {
	return StartPrepared(preparations, command, logFile, environment...)
}

func (systemLauncher) Run(ctx context.Context, command []string) ([]byte, error) {
	return exec.CommandContext(ctx, command[0], command[1:]...).CombinedOutput()
}
