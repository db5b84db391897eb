package e2e

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/pki"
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

func TestEveryInvalidSettingExitsWithTheCodeThatIsNotRestarted(t *testing.T) {
	t.Parallel()
	authority, err := pki.NewAuthority()
	require.NoError(t, err)
	for role, settings := range map[pki.Role][]string{
		pki.RoleController: {
			"--failure-timeout=1s", "--api-address=7400", "--metrics-address=:99999", "--max-concurrent-writes=0", "--hold-down=-1s", "--name=other",
			"--peers=127.0.0.9", "--peer-route=c1=127.0.0.9",
		},
		pki.RoleAgent: {
			"--switch=openvswitch", "--controllers=127.0.0.1", "--bridge-mappings=br-ex", "--master-timeout=100ms", "--datapath-type=kernel", "--hypervisor=other", "--listen=7404",
			"--bridge=a/b",
		},
	} {
		directory := t.TempDir()
		credentials, err := authority.Issue(pki.Identity{Role: role, Name: "daemon"})
		require.NoError(t, err)
		files, err := credentials.Save(directory)
		require.NoError(t, err)
		arguments := []string{string(role), "--ca-file", files.CAFile, "--certificate-file", files.CertificateFile, "--key-file", files.KeyFile, "--runtime-directory", directory}
		arguments = append(arguments, map[pki.Role][]string{
			pki.RoleController: {"--data-directory", directory, "--api-address=127.0.0.1:0", "--peer-address=127.0.0.1:0", "--agent-address=127.0.0.1:0", "--metrics-address="},
			pki.RoleAgent:      {"--controllers=127.0.0.1:1", "--ovs-run-directory", directory, "--listen="},
		}[role]...)
		for _, setting := range settings {
			ctx, cancel := context.WithTimeout(t.Context(), stepTimeout)
			command := exec.CommandContext(ctx, clustertest.GetBinary(t), append(arguments, setting)...)
			command.Env = append(os.Environ(), "NOTIFY_SOCKET="+filepath.Join(directory, "notify"))
			output, err := command.CombinedOutput()
			cancel()
			require.EqualError(t, err, "exit status 78", "%s: %s", setting, output)
		}
	}
}
