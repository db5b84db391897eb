// Package qemutest reruns a test in a QEMU guest with Debian's kernel, for
// kernel features that the host may lack, such as the Open vSwitch datapath.
//
// The guest has no network device. It sees the host's file system read-only,
// and has a tmpfs on /run, which holds $TMPDIR. Its one CPU is emulated and 10 to
// 30 times slower than the host's, so its clock is slowed too. It tests function, not timing.
package qemutest

import (
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/bench/ovstest"
	"github.com/nalora-cloud/holdfast/internal/testbed/slot"
)

// The default clock source, an emulated HPET, makes every clock read a system call.
// Without address randomization, QEMU reuses the code that it translated for a program.
const kernelParameters = "console=ttyS0 quiet panic=-1 tsc=reliable clocksource=tsc no_timer_check norandmaps mitigations=off cryptomgr.notests"

// slowClockParameter states 20 GHz for the time stamp counter, which is the host's. At 2.5 GHz, a second in the guest then takes 8 s.
// QEMU's -icount is no alternative: with it, version 7.2 can corrupt the guest's flags register.
const slowClockParameter = "tsc_early_khz=20000000"

// slotDirectory is read before TestMain removes the variable. Without it, only the flag -parallel limits the guests.
var slotDirectory = os.Getenv(slot.DirectoryVariable)

// IsGuest reports whether this process runs in a guest that Run has started.
func IsGuest() bool { return os.Getenv(ovstest.GuestVariable) != "" }

// Run calls test in a new guest, and fails t if it fails there. The guest
// executes the test binary again, with the same flags, so the code before this
// call runs twice. environment holds additional NAME=VALUE variables.
//
// A boot takes several seconds: make short tests subtests of one call, and give a long one a parallel test of its own.
func Run(t *testing.T, test func(t *testing.T), environment ...string) {
	t.Helper()
	if IsGuest() {
		test(t)
		return
	}
	kernel := requireKernel(t)
	if slotDirectory != "" {
		slot.Guests.Acquire(t, slotDirectory)
	}
	outputDirectory, initrd := t.TempDir(), filepath.Join(t.TempDir(), "initrd")
	require.NoError(t, kernel.writeInitrd(initrd, initScript, buildJob(t, environment), "virtio_pci", "9pnet_virtio", "9p"))
	// QEMU's option parser reads a doubled comma as a comma.
	outputOption := strings.ReplaceAll(outputDirectory, ",", ",,")
	command := exec.CommandContext(t.Context(), "qemu-system-x86_64", "-accel", "tcg", "-m", "2048",
		"-nodefaults", "-display", "none", "-serial", "stdio", "-no-reboot",
		"-kernel", kernel.image, "-initrd", initrd, "-append", kernelParameters+" "+slowClockParameter,
		"-virtfs", "local,path=/,mount_tag=root,security_model=none,readonly=on,multidevs=remap",
		"-virtfs", "local,path="+outputOption+",mount_tag=output,security_model=none")
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	runtime.LockOSThread() // Pdeathsig fires when the forking thread exits.
	defer runtime.UnlockOSThread()
	console, err := command.CombinedOutput()
	require.NoError(t, err, "QEMU printed:\n%s", console)

	log, err := os.ReadFile(filepath.Join(outputDirectory, "log"))
	require.NoError(t, err, "the guest did not start the test; its console:\n%s", console)
	t.Logf("output of the guest:\n%s", log)
	status, err := os.ReadFile(filepath.Join(outputDirectory, "status"))
	require.NoError(t, err, "the guest did not finish the test; its console:\n%s", console)
	require.Equal(t, "0\n", string(status), "exit status in the guest; its console:\n%s", console)
	require.True(t, strings.Contains(string(log), "--- PASS: "+t.Name()+" ("), "the guest skipped %s", t.Name())
}

// RunOnBothDatapaths runs test as the subtests "userspace" and "kernel". See
// Run for the second, and for environment.
func RunOnBothDatapaths(t *testing.T, test func(t *testing.T), environment ...string) {
	t.Run("userspace", test)
	t.Run("kernel", func(t *testing.T) { Run(t, test, environment...) })
}

// requireKernel skips the test if the host cannot start a guest. With CI=true it fails instead.
func requireKernel(t *testing.T) kernel {
	t.Helper()
	kernel, err := findKernel()
	for _, program := range []string{"qemu-system-x86_64", "busybox", "modprobe", "cpio"} {
		if _, lookupErr := exec.LookPath(program); lookupErr != nil {
			err = fmt.Errorf("%s is not on PATH; install qemu-system-x86, busybox-static, kmod and cpio", program)
		}
	}
	if runtime.GOARCH != "amd64" {
		err = fmt.Errorf("GOARCH is %s, and the guest is amd64", runtime.GOARCH)
	}
	if err != nil && os.Getenv("CI") == "true" {
		t.Fatalf("this test must run when CI=true, but %v", err)
	}
	if err != nil {
		t.Skip(err)
	}
	return kernel
}

// buildJob returns the shell command that runs t in the guest.
func buildJob(t *testing.T, environment []string) string {
	executable, err := os.Executable()
	require.NoError(t, err)
	workingDirectory, err := os.Getwd()
	require.NoError(t, err)
	words := append([]string{"env", ovstest.GuestVariable + "=true", "CI=true", "TMPDIR=/run/tmp", "PATH=" + os.Getenv("PATH")}, environment...)
	words = append(words, executable, "-test.v", "-test.run="+buildRunPattern(t.Name(), flag.Lookup("test.run").Value.String()))
	if deadline, hasDeadline := t.Deadline(); hasDeadline {
		// The guest times out first on its slow clock, so that its stack traces are reported.
		words = append(words, fmt.Sprint("-test.timeout=", time.Until(deadline)/10))
	}
	flag.Visit(func(option *flag.Flag) {
		if !strings.HasPrefix(option.Name, "test.") || option.Name == "test.short" || option.Name == "test.skip" {
			words = append(words, fmt.Sprintf("-%s=%s", option.Name, option.Value))
		}
	})
	for index, word := range words {
		words[index] = quoteWord(word)
	}
	return fmt.Sprintf("cd %s && exec %s", quoteWord(workingDirectory), strings.Join(words, " "))
}

// buildRunPattern selects the test testName, and those of its subtests that hostPattern selects.
func buildRunPattern(testName, hostPattern string) string {
	levels, hostLevels := strings.Split(testName, "/"), strings.Split(hostPattern, "/")
	for index, level := range levels {
		levels[index] = "^" + regexp.QuoteMeta(level) + "$"
	}
	return strings.Join(append(levels, hostLevels[min(len(levels), len(hostLevels)):]...), "/")
}
