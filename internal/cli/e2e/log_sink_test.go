package e2e

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/nalora-cloud/holdfast/internal/bench/cluster"
	"github.com/nalora-cloud/holdfast/internal/pki"
	"github.com/nalora-cloud/holdfast/internal/testbed/clustertest"
	"github.com/nalora-cloud/holdfast/internal/wait"
)

// openFailedSink returns a pipe whose reader has closed it or, if isBlocked is set, has let it fill up.
func openFailedSink(t *testing.T, isBlocked bool) *os.File {
	reader, writer, err := os.Pipe()
	require.NoError(t, err)
	t.Cleanup(func() { reader.Close(); writer.Close() })
	if !isBlocked {
		require.NoError(t, reader.Close())
		return writer
	}
	descriptor := int(writer.Fd())
	require.NoError(t, syscall.SetNonblock(descriptor, true))
	for err == nil {
		_, err = syscall.Write(descriptor, make([]byte, os.Getpagesize()))
	}
	require.ErrorIs(t, err, syscall.EAGAIN)
	require.NoError(t, syscall.SetNonblock(descriptor, false))
	return writer
}

// startWithSink starts a process that is killed when ctx ends.
func startWithSink(ctx context.Context, t *testing.T, sink *os.File, arguments []string) *exec.Cmd {
	command := exec.CommandContext(ctx, arguments[0], arguments[1:]...)
	command.Stderr = sink
	require.NoError(t, command.Start())
	t.Cleanup(func() { _ = command.Process.Kill(); _ = command.Wait() })
	return command
}

func waitForDroppedRecords(ctx context.Context, t *testing.T, address string) {
	require.NoError(t, cluster.WaitUntil(ctx, func() error {
		response, err := http.Get("http://" + address + "/metrics")
		if err != nil {
			return err
		}
		defer response.Body.Close()
		metrics, err := io.ReadAll(response.Body)
		if !regexp.MustCompile(`(?m)^holdfast_log_records_dropped_total [1-9]`).Match(metrics) {
			return errors.Join(err, fmt.Errorf("%s counts no dropped log record", address))
		}
		return nil
	}))
}

func TestDaemonsSurviveAFailedLogSinkAndSIGHUP(t *testing.T) {
	for name, isBlocked := range map[string]bool{"closed": false, "blocked": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			running := clustertest.Start(t, cluster.Options{VoterCount: 1})
			ctx, cancel := context.WithTimeout(t.Context(), stepTimeout)
			defer cancel()
			authority, err := pki.LoadAuthority(running.Topology.GetAuthorityFiles())
			require.NoError(t, err)
			credentials, err := authority.Issue(pki.Identity{Role: pki.RoleAgent, Name: "hv-0"})
			require.NoError(t, err)
			files, err := credentials.Save(t.TempDir())
			require.NoError(t, err)
			agentAddress, err := running.ReserveAddress()
			require.NoError(t, err)
			controller, sink := running.Controllers[0], openFailedSink(t, isBlocked)
			require.NoError(t, controller.Stop(ctx))
			daemons := []*exec.Cmd{
				startWithSink(ctx, t, sink, slices.Concat(controller.Command, []string{"--log-level=debug"})),
				startWithSink(ctx, t, sink, []string{
					running.Binary, "agent", "--switch=memory", "--log-level=debug", "--controllers", controller.AgentAddress, "--listen", agentAddress,
					"--ca-file", files.CAFile, "--certificate-file", files.CertificateFile, "--key-file", files.KeyFile,
				}),
			}
			waitUntilLive := func(tunnelIP string) {
				require.NoError(t, cluster.WaitUntil(ctx, func() error {
					command := exec.CommandContext(ctx, running.Binary, "import", "-f", "-", "--wait", "--config", running.ClientConfigFile)
					command.Stdin = strings.NewReader("hypervisor: {id: hv-0, tunnel_ip: " + tunnelIP + "}")
					if output, err := command.CombinedOutput(); err != nil || !strings.Contains(string(output), "live on 1 ") {
						time.Sleep(100 * time.Millisecond)
						return errors.Join(err, fmt.Errorf("the change is not live: %s", output))
					}
					return nil
				}))
			}
			waitUntilLive("192.0.2.1")
			for _, daemon := range daemons {
				require.NoError(t, daemon.Process.Signal(syscall.SIGHUP))
			}
			waitUntilLive("192.0.2.2")
			if !isBlocked {
				waitForDroppedRecords(ctx, t, controller.MetricsAddress)
				waitForDroppedRecords(ctx, t, agentAddress)
			}
			for _, daemon := range daemons {
				require.NoError(t, daemon.Process.Signal(syscall.SIGTERM))
				require.NoError(t, daemon.Wait())
			}
		})
	}
}

func TestFailedDaemonExitsDespiteABlockedLogSink(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), stepTimeout)
	defer cancel()
	missing := filepath.Join(t.TempDir(), "missing")
	daemon := startWithSink(ctx, t, openFailedSink(t, true), []string{
		clustertest.GetBinary(t), "agent", "--switch=memory", "--controllers=127.0.0.1:1", "--ca-file", missing, "--certificate-file", missing, "--key-file", missing,
	})
	require.EqualError(t, daemon.Wait(), "exit status 1")
}

// crashController runs a controller on sink, calls prepare, and requires that it exits after SIGABRT.
// That makes the Go runtime write its stack traces and exit, as a panic does.
func crashController(t *testing.T, sink *os.File, prepare func(ctx context.Context, running *cluster.Cluster, processID int)) {
	crashControllerWithin(t, 5*time.Second, sink, prepare)
}

func crashControllerWithin(t *testing.T, exitTimeout time.Duration, sink *os.File, prepare func(ctx context.Context, running *cluster.Cluster, processID int)) {
	running := clustertest.Start(t, cluster.Options{VoterCount: 1})
	ctx, cancel := context.WithTimeout(t.Context(), stepTimeout+exitTimeout)
	defer cancel()
	controller := running.Controllers[0]
	require.NoError(t, controller.Stop(ctx))
	daemon := startWithSink(ctx, t, sink, slices.Concat(controller.Command, []string{"--audit-log="}))
	require.NoError(t, cluster.WaitUntil(ctx, func() error {
		return exec.CommandContext(ctx, running.Binary, "get", "all", "--config", running.ClientConfigFile).Run()
	}))
	if prepare != nil {
		prepare(ctx, running, daemon.Process.Pid)
	}
	require.NoError(t, daemon.Process.Signal(syscall.SIGABRT))
	go func() {
		waitWhileBlocked(ctx, daemon.Process.Pid, exitTimeout)
		cancel()
	}()
	require.EqualError(t, daemon.Wait(), "exit status 2", "the crashed daemon has not exited")
}

// waitWhileBlocked returns once every thread of the process has slept for duration, or ctx ends. It counts its samples,
// so neither a stall of the machine nor a wait of the process for a CPU adds to that time.
func waitWhileBlocked(ctx context.Context, processID int, duration time.Duration) {
	const interval = 100 * time.Millisecond
	for duration > 0 && wait.Sleep(ctx, interval) == nil {
		threads, _ := procfs.AllThreads(processID) // If the process has exited, ctx is about to end.
		if !slices.ContainsFunc(threads, func(thread procfs.Proc) bool {
			statistics, err := thread.Stat()
			return err != nil || statistics.State != "S"
		}) {
			duration -= interval
		}
	}
}

func TestCrashedDaemonExitsDespiteABlockedLogSink(t *testing.T) {
	t.Parallel()
	crashController(t, openFailedSink(t, true), nil)
}

func openPipe(t *testing.T) (reader, writer *os.File) {
	reader, writer, err := os.Pipe()
	require.NoError(t, err)
	t.Cleanup(func() { reader.Close(); writer.Close() })
	_, err = unix.FcntlInt(writer.Fd(), unix.F_SETPIPE_SZ, 4*os.Getpagesize())
	require.NoError(t, err)
	return reader, writer
}

func TestLogSinkGetsACrashReportAfterItHasBlocked(t *testing.T) {
	t.Parallel()
	reader, writer := openPipe(t)
	output := make(chan []byte, 1)
	crashController(t, writer, func(ctx context.Context, running *cluster.Cluster, processID int) {
		checkTarget := func(prefix string) error {
			target, err := os.Readlink(fmt.Sprintf("/proc/%d/fd/2", processID))
			if !strings.HasPrefix(target, prefix) {
				return errors.Join(err, fmt.Errorf("standard error is %q, expected %q", target, prefix))
			}
			return nil
		}
		require.NoError(t, cluster.WaitUntil(ctx, func() error {
			var groups []string
			for index := range 16 { // They give a long audit record.
				groups = append(groups, fmt.Sprintf("g%0200d", index))
			}
			runWithInput(t, running, formatGroups(groups...), "apply", "-f", "-")
			return checkTarget(os.DevNull)
		}))
		go func() {
			content, _ := io.ReadAll(reader) // The test checks the content.
			output <- content
		}()
		runWithInput(t, running, formatGroups("last"), "apply", "-f", "-")
		require.NoError(t, cluster.WaitUntil(ctx, func() error { return checkTarget("pipe:") }))
	})
	require.NoError(t, writer.Close())
	require.Contains(t, string(<-output), "SIGABRT: abort")
}

func TestCrashedDaemonExitsIfItsReportFillsTheLogSink(t *testing.T) {
	t.Run("pipe", func(t *testing.T) {
		t.Parallel()
		_, writer := openPipe(t)
		crashController(t, writer, nil)
	})
	t.Run("socket", func(t *testing.T) { // The journal of systemd is one.
		t.Parallel()
		descriptors, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
		require.NoError(t, err)
		writer := os.NewFile(uintptr(descriptors[0]), "socket")
		t.Cleanup(func() { writer.Close(); unix.Close(descriptors[1]) })
		crashController(t, writer, nil)
	})
}

func TestCrashedDaemonExitsIfAnotherProcessHasFilledTheLogSink(t *testing.T) {
	t.Parallel()
	_, writer := openPipe(t)
	crashControllerWithin(t, time.Minute, writer, func(context.Context, *cluster.Cluster, int) {
		// This opens the pipe again, so the daemon's descriptor stays blocking.
		descriptor, err := unix.Open(fmt.Sprint("/proc/self/fd/", writer.Fd()), unix.O_WRONLY|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
		require.NoError(t, err)
		defer unix.Close(descriptor)
		for err == nil {
			_, err = unix.Write(descriptor, []byte{'\n'})
		}
		require.ErrorIs(t, err, unix.EAGAIN)
	})
}

func TestCrashWatchdogDoesNotDelayACoreDump(t *testing.T) {
	t.Parallel()
	running := clustertest.Start(t, cluster.Options{VoterCount: 1})
	ctx, cancel := context.WithTimeout(t.Context(), stepTimeout)
	defer cancel()
	controller := running.Controllers[0]
	require.NoError(t, controller.Stop(ctx))
	sink, err := os.Create(filepath.Join(t.TempDir(), "log"))
	require.NoError(t, err)
	defer sink.Close()
	daemon := startWithSink(ctx, t, sink, slices.Concat([]string{"env", "GOTRACEBACK=crash"}, controller.Command))
	// Unlike a limit of 0, that of 1 byte also prevents a dump to a core_pattern pipe.
	if err := unix.Prlimit(daemon.Process.Pid, unix.RLIMIT_CORE, &unix.Rlimit{Cur: 1, Max: 1}, nil); err != nil {
		t.Skipf("set RLIMIT_CORE: %v", err)
	}
	require.NoError(t, cluster.WaitUntil(ctx, func() error {
		return exec.CommandContext(ctx, running.Binary, "get", "all", "--config", running.ClientConfigFile).Run()
	}))
	require.NoError(t, daemon.Process.Signal(syscall.SIGQUIT))
	require.ErrorContains(t, daemon.Wait(), "signal: aborted")
	report, err := os.ReadFile(sink.Name())
	require.NoError(t, err)
	// The runtime prints a separator before it passes the signal to the next thread, and waits 10 s if none takes it.
	const separator = "\n-----\n\n"
	require.True(t, strings.Contains(string(report), separator), "no thread has passed the signal on")
	require.False(t, strings.HasSuffix(string(report), separator), "a thread has not taken the signal")
}

func TestCrashedDaemonExitsDespiteRepeatedSignalsAndAFullLogSink(t *testing.T) {
	t.Parallel()
	_, writer := openPipe(t)
	crashControllerWithin(t, time.Minute, writer, func(_ context.Context, _ *cluster.Cluster, processID int) {
		process, err := os.FindProcess(processID)
		require.NoError(t, err)
		go func() {
			for process.Signal(syscall.SIGQUIT) == nil { // Each one stops another thread.
				time.Sleep(30 * time.Millisecond)
			}
		}()
	})
}

func TestCrashedDaemonExitsDespiteRepeatedSignalsAndASinkThatFillsLater(t *testing.T) {
	t.Parallel()
	reader, writer := openPipe(t)
	crashControllerWithin(t, time.Minute, writer, func(_ context.Context, _ *cluster.Cluster, processID int) {
		process, err := os.FindProcess(processID)
		require.NoError(t, err)
		// While the daemon is paused, the test takes a part of the report. The watchdog then finds a writable sink and a pending signal.
		go func() {
			for signalCount := 0; process.Signal(syscall.SIGQUIT) == nil; signalCount++ {
				time.Sleep(10 * time.Millisecond)
				if signalCount == 50 && process.Signal(syscall.SIGSTOP) == nil {
					time.Sleep(500 * time.Millisecond)
					_, _ = reader.Read(make([]byte, 2*os.Getpagesize())) // The test checks only the exit.
					_ = process.Signal(syscall.SIGCONT)
				}
			}
		}()
	})
}

func TestDaemonWithABlockedLogSinkSurvivesAPause(t *testing.T) {
	t.Parallel()
	const duration = 22 * time.Second // It exceeds both timeouts of the crash watchdog.
	for name, signal := range map[string]syscall.Signal{"paused": syscall.SIGSTOP, "running": syscall.SIGCONT} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			crashController(t, openFailedSink(t, true), func(ctx context.Context, running *cluster.Cluster, processID int) {
				require.NoError(t, syscall.Kill(processID, signal))
				time.Sleep(duration)
				require.NoError(t, syscall.Kill(processID, syscall.SIGCONT))
				require.NoError(t, cluster.WaitUntil(ctx, func() error {
					return exec.CommandContext(ctx, running.Binary, "get", "all", "--config", running.ClientConfigFile).Run()
				}))
			})
		})
	}
}
