package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"

	"github.com/nalora-cloud/holdfast/client"
	"github.com/nalora-cloud/holdfast/internal/pki"
)

// The exit codes, which docs/operations.md and `holdfast --help` list.
const (
	exitFailure        = 1
	exitInvalid        = 2
	exitNotFound       = 3
	exitUnavailable    = 4
	exitOutcomeUnknown = 5
	exitDenied         = 6
	exitCheckFailed    = 7
)

const exitCodeHelp = `Exit codes:
  0  success
  1  any other failure
  2  invalid usage, file or transaction
  3  resource not found
  4  cluster unavailable; a transaction was refused and never takes effect
  5  outcome of a transaction or another change unknown; also a refusal with --request-id
  6  permission denied
  7  check failed: --wait timed out, tables differ, packet dropped, unsafe to stop`

// exitConfiguration is EX_CONFIG of sysexits.h, which the systemd units do not restart.
const exitConfiguration = 78

// adaptExitCode replaces exitInvalid for a daemon in a Type=notify unit. The Go
// runtime exits with the same 2 on a panic, and systemd must restart that.
func adaptExitCode(command *cobra.Command, code int) int {
	isDaemon := slices.Contains([]string{"holdfast controller", "holdfast agent"}, command.CommandPath())
	if code == exitInvalid && isDaemon && os.Getenv("NOTIFY_SOCKET") != "" {
		return exitConfiguration
	}
	return code
}

// exitError is an error with an explicit exit code.
type exitError struct {
	code int
	error
}

func (e exitError) Unwrap() error { return e.error }

func newExitError(code int, format string, arguments ...any) error {
	return exitError{code, fmt.Errorf(format, arguments...)}
}

func getExitCode(err error) int {
	var explicit exitError
	switch {
	case errors.As(err, &explicit):
		return explicit.code
	case errors.Is(err, client.ErrOutcomeUnknown):
		return exitOutcomeUnknown
	case errors.As(err, new(*pki.ExpiredError)):
		return exitDenied
	case errors.Is(err, client.ErrRefused):
		return exitUnavailable
	}
	switch connect.CodeOf(err) {
	case connect.CodeInvalidArgument, connect.CodeFailedPrecondition, connect.CodeResourceExhausted, connect.CodeAlreadyExists:
		return exitInvalid
	case connect.CodeNotFound:
		return exitNotFound
	case connect.CodeUnavailable, connect.CodeDeadlineExceeded:
		return exitUnavailable
	case connect.CodePermissionDenied, connect.CodeUnauthenticated:
		return exitDenied
	}
	if errors.Is(err, context.DeadlineExceeded) {
		return exitUnavailable
	}
	return exitFailure
}
