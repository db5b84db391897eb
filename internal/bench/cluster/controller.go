package cluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/nalora-cloud/holdfast/internal/bench/process"
	"github.com/nalora-cloud/holdfast/internal/bench/topology"
	"github.com/nalora-cloud/holdfast/internal/bench/underlay"
	"github.com/nalora-cloud/holdfast/internal/consensus/logstore/logstoretest"
	"github.com/nalora-cloud/holdfast/internal/phasetrace"
)

// stopTimeout bounds a graceful stop, which hands over leadership and agents.
const stopTimeout = 60 * time.Second

// Controller is one controller of a Cluster, across its restarts.
type Controller struct {
	topology.Controller
	Index            int
	DataDirectory    string
	RuntimeDirectory string
	LogFile          string
	// Command starts the controller. A test may change it while the controller is down.
	Command []string
	// Launcher runs Command. Default: process.System.
	Launcher process.Launcher
	// Host is nil without Options.Underlay.
	Host *underlay.Host

	environment  []string
	preparations []func() error
	syncDelay    process.SyncDelay
	disk         simulatedDisk

	mutex      sync.Mutex
	process    *process.Process
	expectExit bool
}

// Start starts the process, or fails if it is running. It does not wait for readiness.
func (c *Controller) Start() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.process != nil && c.process.IsRunning() {
		return fmt.Errorf("%s is already running", c.Name)
	}
	if err := c.disk.beginObservation(c.DataDirectory); err != nil {
		return err
	}
	started, err := cmp.Or(c.Launcher, process.System).Start(c.preparations, c.Command, c.LogFile, c.environment...)
	if err != nil {
		return err
	}
	c.process, c.expectExit = started, false
	return nil
}

// enableTrace makes the controller record its phases to a new file of size bytes, from its next start.
// The file is beside the runtime directory, so that it survives a simulated reboot.
func (c *Controller) enableTrace(size int) error {
	path := c.RuntimeDirectory + ".phases"
	if err := phasetrace.CreateFile(path, size); err != nil {
		return fmt.Errorf("create the phase trace of %s: %w", c.Name, err)
	}
	c.environment = append(c.environment, phasetrace.FileVariable+"="+path)
	return nil
}

// GetProcess returns the latest process.
func (c *Controller) GetProcess() *process.Process {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.process
}

// announceExit returns the process and records that its exit is not a crash.
func (c *Controller) announceExit() *process.Process {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.expectExit = c.expectExit || c.process.IsRunning()
	return c.process
}

// GetPID returns the ID of the latest process.
func (c *Controller) GetPID() int { return c.GetProcess().GetPID() }

// IsRunning reports whether the process exists, paused or not.
func (c *Controller) IsRunning() bool { return c.GetProcess().IsRunning() }

// GetCrashError returns an error if the latest process exited without Kill or Stop.
func (c *Controller) GetCrashError() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.expectExit || c.process.IsRunning() {
		return nil
	}
	return fmt.Errorf("%s: %w", c.Name, c.process.GetExitError())
}

// Kill sends SIGKILL and waits for the exit.
func (c *Controller) Kill() { c.announceExit().Kill() }

// Stop sends SIGTERM and waits for the exit. It fails unless the exit code is 0.
func (c *Controller) Stop(ctx context.Context) error { return c.announceExit().Stop(ctx, stopTimeout) }

// Pause sends SIGSTOP and waits for the stop.
func (c *Controller) Pause() { c.GetProcess().Pause() }

// Resume sends SIGCONT.
func (c *Controller) Resume() { c.GetProcess().Resume() }

// DelaySyncs adds delay to each of the controller's syncs. It requires Options.InterceptSyncs.
func (c *Controller) DelaySyncs(delay time.Duration) (undo func() error) {
	remove := c.syncDelay.Add(delay)
	return func() error { remove(); return nil }
}

// PowerOff kills the controller and removes its runtime directory, and with
// DiskOptions.LosesUnsyncedWrites those writes. With a following Start it is a reboot.
func (c *Controller) PowerOff() error {
	c.Kill()
	return errors.Join(c.disk.dropUnsyncedWrites(c.DataDirectory), os.RemoveAll(c.RuntimeDirectory))
}

// WipeDisk kills the controller and empties its data directory.
func (c *Controller) WipeDisk() error {
	c.Kill()
	if err := os.RemoveAll(c.DataDirectory); err != nil {
		return err
	}
	return os.Mkdir(c.DataDirectory, 0o700)
}

// CorruptDisk kills the controller and inverts up to 64 bytes in the middle of every data file.
func (c *Controller) CorruptDisk() error {
	c.Kill()
	paths, err := listFiles(c.DataDirectory)
	if err != nil {
		return err
	}
	for _, path := range paths {
		data, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		for offset := len(data) / 2; offset < min(len(data), len(data)/2+64); offset++ {
			data[offset] ^= 0xff
		}
		if err := os.WriteFile(path, data, 0o600); err != nil {
			return err
		}
	}
	return nil
}

// SaveDisk copies the data directory for RestoreDisk. The controller may be
// running: the copy is repeated until no file appears or vanishes during it.
func (c *Controller) SaveDisk() error {
	for range 50 {
		before, listErr := listFiles(c.DataDirectory)
		copyErr := replaceDirectory(c.getSavedDirectory(), c.DataDirectory)
		after, relistErr := listFiles(c.DataDirectory)
		err := errors.Join(listErr, copyErr, relistErr)
		if err == nil && slices.Equal(before, after) {
			return nil
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return fmt.Errorf("the files in %s changed during every copy", c.DataDirectory)
}

// RestoreDisk kills the controller and replaces its data directory with the copy that SaveDisk made.
func (c *Controller) RestoreDisk() error {
	c.Kill()
	return replaceDirectory(c.DataDirectory, c.getSavedDirectory())
}

// HideCopy makes a data directory that was restored from files pass for a snapshot of its block device, which no file shows to be a copy.
func (c *Controller) HideCopy() error {
	return logstoretest.HideCopy(filepath.Join(c.DataDirectory, "log"))
}

func (c *Controller) getSavedDirectory() string { return c.DataDirectory + ".saved" }

func replaceDirectory(destination, source string) error {
	if err := os.RemoveAll(destination); err != nil {
		return err
	}
	return os.CopyFS(destination, os.DirFS(source))
}

func listFiles(directory string) (paths []string, err error) {
	err = filepath.WalkDir(directory, func(path string, file fs.DirEntry, err error) error {
		if err == nil && file.Type().IsRegular() {
			paths = append(paths, path)
		}
		return err
	})
	return paths, err
}
