package clustertest

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"syscall"
	"testing"
	"time"
)

const (
	// slotVariable names a directory of lock files that the test processes of several packages share.
	slotVariable = "HOLDFAST_TEST_SLOT_DIRECTORY"
	// coresPerSlot covers the 2.5 cores that a small loaded cluster uses on average, also while a host takes a quarter of them.
	coresPerSlot     = 4
	slotPollInterval = 100 * time.Millisecond
)

var slotDirectory string

// RunInParallel is t.Parallel for a test that puts load on a cluster. It limits
// their number, because no delivery bound holds for processes that do not run.
// Call it in a test or in its subtests, not in both.
func RunInParallel(t *testing.T) {
	t.Parallel()
	if slotDirectory == "" {
		t.Fatal("TestMain must call clustertest.Main")
	}
	for ; ; time.Sleep(slotPollInterval) {
		for index := range max(1, runtime.GOMAXPROCS(0)/coresPerSlot) {
			if tryLockFile(t, filepath.Join(slotDirectory, fmt.Sprint("slot-", index))) {
				return
			}
		}
	}
}

// tryLockFile holds the lock until the test ends.
func tryLockFile(t *testing.T, path string) bool {
	file, err := os.Create(path)
	if err != nil {
		t.Fatal(err)
	}
	err = syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB)
	if err == nil {
		t.Cleanup(func() { file.Close() })
		return true
	}
	file.Close()
	if !errors.Is(err, syscall.EWOULDBLOCK) {
		t.Fatalf("lock %s: %v", path, err)
	}
	return false
}
