// Package clustertest is the fixture of end-to-end tests. A test package that
// uses it needs
//
//	func TestMain(m *testing.M) { clustertest.Main(m) }
package clustertest

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"sync"
	"testing"
	"time"

	"github.com/nalora-cloud/holdfast/internal/testbed/cluster"
)

// startTimeout allows for a machine that many test packages share.
const startTimeout = 2 * time.Minute

// binaryVariable names a binary of holdfast that the tests use instead of building one.
const binaryVariable = "HOLDFAST_TEST_BINARY"

var binaryDirectory string

// Main runs the tests and then removes the binary that GetBinary built.
func Main(m *testing.M) {
	var err error
	if binaryDirectory, err = os.MkdirTemp("", "holdfast-test-"); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
	defer os.RemoveAll(binaryDirectory)
	m.Run()
}

var buildBinary = sync.OnceValues(func() (string, error) {
	if path := os.Getenv(binaryVariable); path != "" {
		return filepath.Abs(path)
	}
	path := filepath.Join(binaryDirectory, "holdfast")
	output, err := exec.Command("go", "build", "-buildvcs=false", "-o", path, "github.com/nalora-cloud/holdfast/cmd/holdfast").CombinedOutput()
	if err != nil {
		return "", fmt.Errorf("build holdfast: %w\n%s", err, output)
	}
	return path, nil
})

// A loaded cluster keeps about three cores busy, and more while it is checked.
var clusterSlots = make(chan struct{}, max(1, runtime.GOMAXPROCS(0)/6))

// RunInParallel is t.Parallel for a test that puts load on a cluster. It limits
// their number, because no delivery bound holds for processes that do not run.
func RunInParallel(t *testing.T) {
	t.Parallel()
	clusterSlots <- struct{}{}
	t.Cleanup(func() { <-clusterSlots })
}

// GetBinary returns the path of holdfast, which the first call builds.
func GetBinary(t testing.TB) string {
	t.Helper()
	if binaryDirectory == "" {
		t.Fatal("TestMain must call clustertest.Main")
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
// and options.Directory if they are empty. The test fails if a controller
// exits by itself, and a failed test prints the end of each log.
func Start(t testing.TB, options cluster.Options) *cluster.Cluster {
	t.Helper()
	if options.Binary == "" {
		options.Binary = GetBinary(t)
	}
	if options.Directory == "" {
		options.Directory = t.TempDir()
	}
	t.Cleanup(func() { PrintLogsOnFailure(t, options.Directory) })
	ctx, cancel := context.WithTimeout(t.Context(), startTimeout)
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
