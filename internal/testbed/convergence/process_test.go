package convergence

import (
	"bytes"
	"context"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const (
	// directoryVariable is set in a child process, and names the directory for its disks.
	directoryVariable = "HOLDFAST_TEST_VIRTUAL_TIME_DIRECTORY"
	// childTimeout is in real time.
	childTimeout = 15 * time.Minute
)

var (
	binaryDirectory string
	// A child takes one core and 1 GB.
	childSlots = make(chan struct{}, runtime.GOMAXPROCS(0))
)

func TestMain(m *testing.M) {
	if os.Getenv(directoryVariable) == "" {
		var err error
		if binaryDirectory, err = os.MkdirTemp("", "holdfast-test-"); err != nil {
			fmt.Fprintln(os.Stderr, err)
			os.Exit(1)
		}
		defer os.RemoveAll(binaryDirectory)
	}
	m.Run()
}

var buildChildBinary = sync.OnceValues(func() (string, error) {
	path := filepath.Join(binaryDirectory, "convergence.test")
	command := exec.Command("go", "test", "-c", "-tags", "faketime", "-o", path)
	command.Env = append(os.Environ(), "CGO_ENABLED=0") // With cgo, the runtime never concludes that all goroutines are blocked.
	output, err := command.CombinedOutput()
	if err != nil {
		return "", fmt.Errorf("build the tests with faketime: %w\n%s", err, output)
	}
	return path, nil
})

// runInVirtualTime reruns t in a child process, where it calls test. The child has the Go
// runtime's faketime clock, which jumps to the next timer when all goroutines are blocked.
// That of testing/synctest would stop for good once one waits for a mutex whose holder
// waits for a full socket, as in crypto/tls and HTTP/2.
func runInVirtualTime(t *testing.T, test func(directory string)) {
	if directory := os.Getenv(directoryVariable); directory != "" {
		test(directory)
		return
	}
	if testing.Short() {
		t.Skip("a case takes a core for 20 to 80 s")
	}
	t.Parallel()
	binary, err := buildChildBinary()
	require.NoError(t, err)
	childSlots <- struct{}{}
	defer func() { <-childSlots }()

	arguments := []string{"-test.v", "-test.run", "^" + strings.ReplaceAll(t.Name(), "/", "$/^") + "$"}
	flag.Visit(func(option *flag.Flag) {
		if !strings.HasPrefix(option.Name, "test.") {
			arguments = append(arguments, fmt.Sprintf("-%s=%s", option.Name, option.Value))
		}
	})
	ctx, cancel := context.WithTimeout(t.Context(), childTimeout)
	defer cancel()
	command := exec.CommandContext(ctx, binary, arguments...)
	command.Env = append(os.Environ(), directoryVariable+"="+createDirectory(t), "GOMAXPROCS=1") // More threads would mostly wake each other.
	command.Cancel = func() error { return command.Process.Signal(syscall.SIGQUIT) }             // A hung child prints its stacks.
	command.WaitDelay = 10 * time.Second
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	runtime.LockOSThread() // Pdeathsig fires when the forking thread exits.
	defer runtime.UnlockOSThread()
	output, err := command.CombinedOutput()
	text := removePlaybackHeaders(output)
	t.Logf("output of the child process:\n%s", text)
	require.NoError(t, err)
	require.Contains(t, text, "--- PASS: "+t.Name()+" (")
}

// createDirectory prefers a tmpfs, because each fsync takes real time.
func createDirectory(t *testing.T) string {
	directory, err := os.MkdirTemp("/dev/shm", "holdfast-convergence-")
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
