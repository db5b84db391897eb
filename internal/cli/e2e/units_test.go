package e2e

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/testbed/clustertest"
)

func TestUnitsRestartAPanicButNoUsageError(t *testing.T) {
	const panicExitCode = "2" // Fixed by the Go runtime.
	getExitCode := func(notifySocket string, arguments ...string) string {
		command := exec.Command(clustertest.GetBinary(t), arguments...)
		command.Env = append(os.Environ(), "NOTIFY_SOCKET="+notifySocket)
		require.Error(t, command.Run())
		return strconv.Itoa(command.ProcessState.ExitCode())
	}
	socket, config := filepath.Join(t.TempDir(), "notify"), filepath.Join(t.TempDir(), "daemon.yaml")
	require.NoError(t, os.WriteFile(config, []byte("unknown_setting: 1\n"), 0o644))
	for _, daemon := range []string{"controller", "agent"} {
		unit, err := os.ReadFile("../../../packaging/systemd/holdfast-" + daemon + ".service")
		require.NoError(t, err)
		require.Contains(t, string(unit), "\nType=notify\n")
		require.Contains(t, string(unit), "\nRestart=always\n", "on-failure takes SIGHUP and SIGPIPE for a clean exit")
		finalCodes := strings.Fields(string(regexp.MustCompile(`(?m)^RestartPreventExitStatus=(.*)$`).FindSubmatch(unit)[1]))
		require.NotContains(t, finalCodes, panicExitCode)
		require.Contains(t, finalCodes, getExitCode(socket, daemon, "--config", config))
		require.Contains(t, finalCodes, getExitCode(socket, daemon, "--unknown-flag"))
		require.Equal(t, "2", getExitCode("", daemon, "--config", config), "outside systemd")
	}
	require.Equal(t, "2", getExitCode(socket, "controller", "init", "--unknown-flag"), "a command that another service runs")
}
