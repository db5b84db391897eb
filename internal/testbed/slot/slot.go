// Package slot limits how many heavy tests run at once, across the test processes of all packages.
package slot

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
	// DirectoryVariable names a directory of lock files that the test processes share.
	DirectoryVariable = "HOLDFAST_TEST_SLOT_DIRECTORY"
	pollInterval      = 100 * time.Millisecond
)

// Pool is a class of tests with one slot for every coresPerSlot cores, and at least one.
type Pool struct {
	name         string
	coresPerSlot int
	// usesRealTime limits the pool to one slot while the host of this virtual machine withholds CPU time.
	usesRealTime bool
}

// The first three pools run side by side, and together use about two thirds of the cores.
var (
	// LoadedClusters is for clusters under load, which use 3.4 cores each.
	LoadedClusters = Pool{name: "loaded", coresPerSlot: 10, usesRealTime: true}
	// IdleClusters is for functional tests, which use about one core each.
	IdleClusters = Pool{name: "idle", coresPerSlot: 6, usesRealTime: true}
	// Guests is for QEMU guests, which use one core each.
	Guests = Pool{name: "guest", coresPerSlot: 5, usesRealTime: true}
	// VirtualTime is for child processes in virtual time, which use one core and up to 1 GB each.
	VirtualTime = Pool{name: "virtual", coresPerSlot: 1}
)

// Acquire waits for one of the pool's lock files in directory, and holds it until the test ends.
func (p Pool) Acquire(t *testing.T, directory string) {
	for ; ; time.Sleep(pollInterval) {
		slotCount := max(1, runtime.GOMAXPROCS(0)/p.coresPerSlot)
		if p.usesRealTime && isHostContended() {
			slotCount = 1
		}
		for index := range slotCount {
			if tryLockFile(t, filepath.Join(directory, fmt.Sprint(p.name, "-", index))) {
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
