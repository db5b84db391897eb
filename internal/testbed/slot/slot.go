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
	// exclusiveSuffix follows a pool's name in a file of that directory, which states that the other pools have ended.
	exclusiveSuffix = "-is-exclusive"
	// exclusiveCoresPerSlot then replaces coresPerSlot.
	exclusiveCoresPerSlot = 2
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
		slotCount := p.countSlots(directory, runtime.GOMAXPROCS(0))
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

func (p Pool) countSlots(directory string, coreCount int) int {
	if _, err := os.Stat(filepath.Join(directory, p.name+exclusiveSuffix)); err == nil {
		return max(1, coreCount/exclusiveCoresPerSlot)
	}
	return max(1, coreCount/p.coresPerSlot)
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
