// Package clustertest is the fixture of end-to-end tests. A test package that
// uses it needs
//
//	func TestMain(m *testing.M) { clustertest.Main(m) }
package clustertest

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/nalora-cloud/holdfast/internal/bench/cluster"
	"github.com/nalora-cloud/holdfast/internal/testbed/slot"
	"github.com/nalora-cloud/holdfast/internal/testbed/virtualtime"
)

// startTimeout allows for a machine that many test packages share.
const startTimeout = 2 * time.Minute

// binaryVariable names a binary of holdfast that the tests use instead of building one.
const binaryVariable = "HOLDFAST_TEST_BINARY"

var binaryDirectory string

// Main runs the tests and then removes the binary that GetBinary built. Under
// the race detector that binary has it too, and a race in any child process fails the package.
func Main(m *testing.M) {
	if err := runTests(m); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func runTests(m *testing.M) (err error) {
	binaryDirectory, err = os.MkdirTemp("", "holdfast-test-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(binaryDirectory)
	slotDirectory = cmp.Or(os.Getenv(slot.DirectoryVariable), binaryDirectory)
	reportPrefix := filepath.Join(binaryDirectory, "race")
	// A test process that a test starts runs within its parent's slot.
	if err := errors.Join(os.Unsetenv(slot.DirectoryVariable), os.Setenv("GORACE", "atexit_sleep_ms=0 log_path="+reportPrefix)); err != nil {
		return err
	}
	virtualtime.Main(m)
	reportPaths, _ := filepath.Glob(reportPrefix + ".*") // The pattern is valid.
	for _, path := range reportPaths {
		report, readErr := os.ReadFile(path)
		err = errors.Join(err, readErr, fmt.Errorf("a child process has a data race:\n%s", report))
	}
	return err
}

// HasRaceDetector reports whether this process, and the binary that GetBinary builds, have the race detector.
func HasRaceDetector() bool { return virtualtime.HasRaceDetector }

var buildBinary = sync.OnceValues(func() (string, error) {
	if path := os.Getenv(binaryVariable); path != "" {
		return filepath.Abs(path)
	}
	path := filepath.Join(binaryDirectory, "holdfast")
	output, err := exec.Command("go", "build", "-buildvcs=false", fmt.Sprint("-race=", HasRaceDetector()), "-o", path,
		"github.com/nalora-cloud/holdfast/cmd/holdfast").CombinedOutput()
	if err != nil {
		return "", fmt.Errorf("build holdfast: %w\n%s", err, output)
	}
	return path, nil
})

// GetBinary returns the path of holdfast, which the first call builds.
func GetBinary(t testing.TB) string {
	t.Helper()
	if binaryDirectory == "" {
		t.Fatal("TestMain must call clustertest.Main")
	}
	if virtualtime.IsActive() {
		return embeddedBinary
	}
	path, err := buildBinary()
	if err != nil {
		t.Fatal(err)
	}
	return path
}

// GetBinaryVariable returns the NAME=VALUE that makes another test process use this one's binary.
func GetBinaryVariable(t testing.TB) string { return binaryVariable + "=" + GetBinary(t) }

// Start starts a cluster that ends with the test. It fills in options.Binary
// and options.Directory if they are empty. In virtual time, its programs are goroutines. The test fails if a controller
// exits by itself or finds that its state differs, and a failed test prints the end of each log.
func Start(t testing.TB, options cluster.Options) *cluster.Cluster {
	t.Helper()
	if options.Binary == "" {
		options.Binary = GetBinary(t)
	}
	if options.Directory == "" {
		options.Directory = t.TempDir()
	}
	options.Launcher = GetLauncher()
	t.Cleanup(func() { PrintLogsOnFailure(t, options.Directory) })
	ctx, cancel := context.WithTimeout(virtualtime.WithNetwork(t.Context()), startTimeout)
	defer cancel()
	started, err := cluster.Start(ctx, options)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if err := started.GetCrashError(); err != nil {
			t.Error(err)
		}
		started.Close()
		checkStatesWereEqual(t, started)
	})
	return started
}

// PrintLogsOnFailure prints the end of each log in directory if the test has failed.
func PrintLogsOnFailure(t testing.TB, directory string) {
	if !t.Failed() {
		return
	}
	const maxTailBytes = 4000
	paths, _ := filepath.Glob(filepath.Join(directory, "*.log")) // The pattern is valid.
	for _, path := range paths {
		if log, err := os.ReadFile(path); err == nil {
			t.Logf("end of %s:\n%s", filepath.Base(path), log[max(0, len(log)-maxTailBytes):])
		}
	}
}
