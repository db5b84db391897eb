// Package virtualtime runs a test in a child process whose clock jumps to the next timer
// when all goroutines are blocked. Computation and disk access take no time there, so
// the load of the machine cannot change the outcome. The test's sockets are on package simnet.
//
// The child has the Go runtime's faketime clock. That of testing/synctest would stop for good once
// a goroutine waits for a mutex whose holder waits for a full socket, as in crypto/tls and HTTP/2.
//
// A test package needs
//
//	func TestMain(m *testing.M) { virtualtime.Main(m) }
//
// and each of its tests in virtual time begins with
//
//	if virtualtime.Delegate(t) {
//		return
//	}
package virtualtime

import (
	"bytes"
	"context"
	"flag"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/testbed/simnet"
	"github.com/nalora-cloud/holdfast/internal/testbed/slot"
	"github.com/nalora-cloud/holdfast/internal/transport/sockets"
)

const (
	// childVariable is set in a child process.
	childVariable = "HOLDFAST_TEST_VIRTUAL_TIME"
	// realTimeout and virtualTimeout end a child that hangs, with the stacks of its goroutines.
	realTimeout    = 15 * time.Minute
	virtualTimeout = 30 * time.Minute
)

var (
	usesRealTime = flag.Bool("real-time", false, "run the tests of virtual time on the real clock, sockets and processes")
	// temporaryDirectory has the child's binary.
	temporaryDirectory string
	// slotDirectory has the lock files that limit the number of children.
	slotDirectory = os.Getenv(slot.DirectoryVariable)
)

// IsActive reports whether this process runs in virtual time.
func IsActive() bool { return os.Getenv(childVariable) != "" }

// Main runs the tests, and then removes the child's binary.
func Main(m *testing.M) {
	if IsActive() {
		http.DefaultTransport.(*http.Transport).DialContext = GetDialer().DialContext
	}
	defer func() { _ = os.RemoveAll(temporaryDirectory) }() // It is empty unless a test has built the binary.
	m.Run()
}

var buildChildBinary = sync.OnceValues(func() (path string, err error) {
	if temporaryDirectory, err = os.MkdirTemp("", "holdfast-test-"); err != nil {
		return "", err
	}
	if slotDirectory == "" {
		slotDirectory = temporaryDirectory
	}
	path = filepath.Join(temporaryDirectory, "virtual.test")
	command := exec.Command("go", "test", "-c", "-vet=off", "-tags", "faketime", "-o", path)
	command.Env = append(os.Environ(), "CGO_ENABLED=0") // With cgo, the runtime never concludes that all goroutines are blocked.
	if output, err := command.CombinedOutput(); err != nil {
		return "", fmt.Errorf("build the tests with faketime: %w\n%s", err, output)
	}
	return path, nil
})

// Delegate reruns t in a child process, in parallel with other tests, and returns true once it has passed there.
// It returns false if the caller is to run the test itself: in that child, with -real-time, and
// under the race detector, which needs cgo. In real time, no other test then competes with t for its process.
func Delegate(t *testing.T) bool {
	t.Helper()
	if IsActive() || *usesRealTime || HasRaceDetector {
		return false
	}
	t.Parallel()
	runChild(t)
	return true
}

// Run is Delegate for a test that has no meaning in real time.
func Run(t *testing.T, test func()) {
	t.Helper()
	if IsActive() {
		test()
		return
	}
	t.Parallel()
	runChild(t)
}

func runChild(t *testing.T) {
	t.Helper()
	binary, err := buildChildBinary()
	require.NoError(t, err)
	slot.VirtualTime.Acquire(t, slotDirectory)

	ctx, cancel := context.WithTimeout(t.Context(), realTimeout)
	defer cancel()
	command := exec.CommandContext(ctx, binary, buildChildArguments(t)...)
	command.Env = append(os.Environ(), childVariable+"=1", "TMPDIR="+createDirectory(t), "GOMAXPROCS=1") // More threads would mostly wake each other.
	command.Cancel = func() error { return command.Process.Signal(syscall.SIGQUIT) }
	command.WaitDelay = 10 * time.Second
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	runtime.LockOSThread() // Pdeathsig fires when the forking thread exits.
	defer runtime.UnlockOSThread()
	output, err := command.CombinedOutput()
	text := removePlaybackHeaders(output)
	t.Logf("output in virtual time:\n%s", text)
	require.NoError(t, err)
	if strings.Contains(text, "--- SKIP: "+t.Name()+" (") {
		t.SkipNow()
	}
	require.Contains(t, text, "--- PASS: "+t.Name()+" (")
}

func buildChildArguments(t *testing.T) []string {
	pattern := "^" + strings.ReplaceAll(regexp.QuoteMeta(t.Name()), "/", "$/^") + "$"
	arguments := []string{"-test.v", "-test.run=" + pattern, fmt.Sprint("-test.timeout=", virtualTimeout), fmt.Sprint("-test.short=", testing.Short())}
	flag.Visit(func(option *flag.Flag) {
		if !strings.HasPrefix(option.Name, "test.") {
			arguments = append(arguments, fmt.Sprintf("-%s=%s", option.Name, option.Value))
		}
	})
	return append(arguments, "-test.parallel=64") // The default of one would serialize parallel subtests.
}

// createDirectory prefers a tmpfs, because each fsync takes real time.
func createDirectory(t *testing.T) string {
	directory, err := os.MkdirTemp("/dev/shm", "holdfast-test-")
	if err != nil {
		return t.TempDir()
	}
	t.Cleanup(func() { require.NoError(t, os.RemoveAll(directory)) })
	return directory
}

// removePlaybackHeaders removes the marker, time and length that faketime puts before each write to standard output.
func removePlaybackHeaders(output []byte) string {
	const marker, fieldsSize = "\x00\x00PB", 12
	var text strings.Builder
	for isFound := true; isFound; output = output[min(fieldsSize, len(output)):] {
		var before []byte
		before, output, isFound = bytes.Cut(output, []byte(marker))
		text.Write(before)
	}
	return text.String()
}

// GetLoopbackHost returns the simulated host 127.0.0.1 of a child process.
var GetLoopbackHost = sync.OnceValue(func() *simnet.Host { return simnet.New().AddLoopbackHost() })

var getTestProcess = sync.OnceValue(func() *simnet.Process { return GetLoopbackHost().StartProcess() })

// GetNetwork returns the network of the test's own sockets, in virtual or real time.
func GetNetwork() sockets.Network {
	if IsActive() {
		return AdaptProcess(getTestProcess())
	}
	return sockets.System
}

// WithNetwork puts the result of GetNetwork into ctx.
func WithNetwork(ctx context.Context) context.Context { return sockets.WithNetwork(ctx, GetNetwork()) }
