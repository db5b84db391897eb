// Package ovstest runs private Open vSwitch instances for tests and benchmarks.
// An instance has its own run directory and never uses the system's daemons.
package ovstest

import (
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"syscall"
	"testing"
	"time"
)

// Bridge is the name of the integration bridge of every Host.
const Bridge = "br-int"

const startTimeout = 30 * time.Second

// Host is one ovsdb-server and one ovs-vswitchd.
type Host struct {
	// Directory holds the sockets, the database and the logs.
	Directory string
	// Namespace is nil for the dummy datapath.
	Namespace *Namespace

	database, vswitchd *exec.Cmd
}

// RequirePrograms skips the test unless programs are on PATH. With CI=true it fails instead.
func RequirePrograms(t testing.TB, programs ...string) {
	t.Helper()
	for _, program := range programs {
		if _, err := exec.LookPath(program); err != nil {
			SkipOutsideCI(t, fmt.Sprintf("%s is not on PATH; install openvswitch-switch, iproute2, iputils-ping and ethtool", program))
		}
	}
}

// SkipOutsideCI skips the test, or fails it with CI=true.
func SkipOutsideCI(t testing.TB, reason string) {
	t.Helper()
	if os.Getenv("CI") == "true" {
		t.Fatalf("this test must run when CI=true, but %s", reason)
	}
	t.Skip(reason)
}

// NewHost starts a Host that stops with the test. See StartHost for namespace.
func NewHost(t testing.TB, namespace *Namespace) *Host {
	t.Helper()
	RequirePrograms(t, "ovsdb-tool", "ovsdb-server", "ovs-vswitchd", "ovs-vsctl", "ovs-ofctl", "ovs-appctl")
	host, err := StartHost(namespace)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if t.Failed() {
			log, _ := os.ReadFile(filepath.Join(host.Directory, "ovs-vswitchd.log"))
			t.Logf("end of ovs-vswitchd.log:\n%s", log[max(0, len(log)-2000):])
		}
		host.Close()
	})
	return host
}

// StartHost starts a Host without bridges. It forwards real packets in
// namespace, or uses the dummy datapath, which needs no privileges, if namespace is nil.
func StartHost(namespace *Namespace) (*Host, error) {
	// Not testing.TB.TempDir: the path of a Unix socket is limited to 108 bytes.
	directory, err := os.MkdirTemp("", "holdfast-ovs-")
	if err != nil {
		return nil, err
	}
	host := &Host{Directory: directory, Namespace: namespace}
	if err := host.start(); err != nil {
		host.Close()
		return nil, err
	}
	return host, nil
}

func (h *Host) start() error {
	if _, err := h.Run("ovsdb-tool", "create"); err != nil {
		return err
	}
	if err := h.StartDatabase(); err != nil {
		return err
	}
	if _, err := h.Run("ovs-vsctl", "--no-wait", "init", "--", "set", "Open_vSwitch", ".",
		"other_config:n-handler-threads=1", "other_config:n-revalidator-threads=1"); err != nil {
		return err
	}
	return h.StartSwitch()
}

// StartDatabase starts ovsdb-server and waits until it listens.
func (h *Host) StartDatabase() (err error) {
	h.database, err = h.startDaemon("ovsdb-server", "--remote=punix:db.sock")
	if err != nil {
		return err
	}
	return h.waitForSocket("db.sock")
}

// StartSwitch starts ovs-vswitchd and waits until it listens.
func (h *Host) StartSwitch() (err error) {
	arguments := map[string][]string{
		DummyDatapath:     {"--disable-system", "--enable-dummy=system", "--disable-system-route"},
		UserspaceDatapath: {"--disable-system"},
	}[h.GetDatapathType()]
	h.vswitchd, err = h.startDaemon("ovs-vswitchd", arguments...)
	if err != nil {
		return err
	}
	return h.waitForSocket(fmt.Sprintf("ovs-vswitchd.%d.ctl", h.vswitchd.Process.Pid))
}

// KillDatabase ends ovsdb-server with SIGKILL.
func (h *Host) KillDatabase() { killProcess(h.database) }

// KillSwitch ends ovs-vswitchd with SIGKILL, which loses all flows.
func (h *Host) KillSwitch() { killProcess(h.vswitchd) }

// Close ends the daemons and removes Directory.
func (h *Host) Close() {
	h.KillSwitch()
	h.KillDatabase()
	_ = os.RemoveAll(h.Directory)
}

func killProcess(command *exec.Cmd) {
	if command != nil && command.Process != nil {
		_ = command.Process.Kill()
		_ = command.Wait()
	}
}

func (h *Host) startDaemon(program string, arguments ...string) (*exec.Cmd, error) {
	command := h.NewCommand(program, append(arguments, "--pidfile", "--log-file", "-vconsole:off", "-vsyslog:off")...)
	return command, runOnParentThread(func() error { return h.Namespace.Enter(command.Start) })
}

func (h *Host) waitForSocket(name string) error {
	for deadline := time.Now().Add(startTimeout); ; time.Sleep(5 * time.Millisecond) {
		connection, err := net.Dial("unix", filepath.Join(h.Directory, name))
		if err == nil {
			return connection.Close()
		}
		if time.Now().After(deadline) {
			return fmt.Errorf("no listener after %s: %w", startTimeout, err)
		}
	}
}

// NewCommand returns a command that uses the host's directory and ends with this process.
func (h *Host) NewCommand(program string, arguments ...string) *exec.Cmd {
	command := exec.Command(program, arguments...)
	command.Env = os.Environ()
	for _, name := range []string{"OVS_RUNDIR", "OVS_DBDIR", "OVS_LOGDIR", "OVS_SYSCONFDIR"} {
		command.Env = append(command.Env, name+"="+h.Directory)
	}
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	return command
}

// Run runs an Open vSwitch tool against the host and returns its standard output.
func (h *Host) Run(program string, arguments ...string) (string, error) {
	return getOutput(h.NewCommand(program, arguments...))
}

// MustRun runs commandLine, whose words are separated by spaces, and fails the test on error.
func (h *Host) MustRun(t testing.TB, commandLine string, arguments ...any) string {
	t.Helper()
	words := strings.Fields(fmt.Sprintf(commandLine, arguments...))
	output, err := h.Run(words[0], words[1:]...)
	if err != nil {
		t.Fatal(err)
	}
	return output
}

func getOutput(command *exec.Cmd) (string, error) {
	runtime.LockOSThread() // See runOnParentThread.
	defer runtime.UnlockOSThread()
	output, err := command.Output()
	if exit, ok := errors.AsType[*exec.ExitError](err); ok {
		err = fmt.Errorf("%s: %w: %s", command, err, exit.Stderr)
	}
	return string(output), err
}

// WaitUntil polls condition and fails the test if it is still false after 60 s.
func WaitUntil(t testing.TB, description string, condition func() bool) {
	t.Helper()
	const timeout = 60 * time.Second
	for deadline := time.Now().Add(timeout); !condition(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timeout after %s waiting until %s", timeout, description)
		}
	}
}
