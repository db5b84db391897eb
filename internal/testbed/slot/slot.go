// Package slot limits how many heavy tests run at once, across the test processes of all packages.
package slot

import (
	"errors"
	"fmt"
	"os"
	"runtime"
	"syscall"
	"testing"
	"time"
)

const (
	// DirectoryVariable names a directory of lock files that the test processes share.
	DirectoryVariable = "HOLDFAST_TEST_SLOT_DIRECTORY"
	pollInterval      = 100 * time.Millisecond
)

// Acquire waits for one of the lock files that start with pathPrefix, of which
// there is one for every coreCount cores. It holds the lock until the test ends.
func Acquire(t *testing.T, pathPrefix string, coreCount int) {
	for ; ; time.Sleep(pollInterval) {
		for index := range max(1, runtime.GOMAXPROCS(0)/coreCount) {
			if tryLockFile(t, fmt.Sprint(pathPrefix, index)) {
				return
			}
		}
	}
}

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
