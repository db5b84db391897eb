package differential

import (
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"

	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/bench/ovstest"
)

// pollSystemCall starts /proc/PID/syscall while a thread blocks in poll(3).
var pollSystemCall = map[string]string{"amd64": "7 ", "arm64": "73 "}[runtime.GOARCH]

// waitUntilIdle returns when no packet is inside a switch or the underlay, which makes the absence of a frame a drop.
//
// The kernel forwards within the sender's system call, until it queues the
// packet for a thread of ovs-vswitchd and wakes it. So no packet is pending if
// all those threads block in poll at one instant. Two scans between which none
// of them ran prove such an instant.
func (f *fabric) waitUntilIdle() {
	ovstest.WaitUntil(f.t, "the switches are idle", func() bool {
		first := f.scanIdleThreads()
		return first != nil && slices.Equal(first, f.scanIdleThreads())
	})
}

// listForwardingThreads returns the directories in /proc of the threads that forward: each
// ovs-vswitchd's main thread for the userspace datapath, and its handlers for the kernel's.
func (f *fabric) listForwardingThreads() (directories []string) {
	for _, host := range f.hosts {
		mainThread := fmt.Sprintf("/proc/%[1]d/task/%[1]d", host.GetSwitchPID())
		if f.isUserspace() {
			directories = append(directories, mainThread)
			continue
		}
		tasks, err := filepath.Glob(filepath.Dir(mainThread) + "/*")
		require.NoError(f.t, err)
		for _, task := range tasks {
			if name, err := os.ReadFile(task + "/comm"); err == nil && strings.HasPrefix(string(name), "handler") {
				directories = append(directories, task)
			}
		}
	}
	require.GreaterOrEqual(f.t, len(directories), hostCount, "forwarding threads")
	return directories
}

// scanIdleThreads returns each thread's run time and count of time slices, or nil unless all block in poll.
func (f *fabric) scanIdleThreads() (counters []string) {
	if f.threads == nil {
		f.threads = f.listForwardingThreads()
	}
	for _, thread := range f.threads {
		systemCall, firstErr := os.ReadFile(thread + "/syscall")
		scheduling, secondErr := os.ReadFile(thread + "/schedstat")
		if firstErr != nil || secondErr != nil {
			f.threads = nil // ovs-vswitchd replaces its handlers when it is reconfigured.
			return nil
		}
		if !strings.HasPrefix(string(systemCall), pollSystemCall) {
			return nil
		}
		counters = append(counters, string(scheduling))
	}
	return counters
}
