package consensus

import (
	"errors"
	"fmt"
	"io"
	"sync"
	"syscall"

	"github.com/nalora-cloud/holdfast/internal/consensus/checkpoint"
	"github.com/nalora-cloud/holdfast/internal/consensus/logstore"
	"github.com/nalora-cloud/holdfast/internal/consensus/replica"
	"github.com/nalora-cloud/holdfast/internal/consensus/schema"
	"github.com/nalora-cloud/holdfast/internal/platform/durable"
)

const (
	lockFileName            = "lock"
	logDirectoryName        = "log"
	checkpointDirectoryName = "checkpoints"
)

// ErrCorrupt marks a failure from damage in the data directory. The next Start repairs it or sets it aside.
var ErrCorrupt = schema.ErrCorrupt

// dataDirectory is a locked, verified data directory.
type dataDirectory struct {
	path        string
	options     logstore.Options
	lock        io.Closer
	log         *logstore.Store
	checkpoints *checkpoint.Store
	disk        replica.Disk
	// unselectedIncrements has all intact increments, from load until selectIncrements.
	unselectedIncrements map[uint64]checkpoint.Increment
	// first is for the first restore of the process. If machine is not nil, earlyRestore guesses it while the log is opened.
	first        restorePoint
	machine      IncrementalMachine
	earlyRestore *preparedRestore
}

func isDiskFull(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}

// openDataDirectory opens or creates path. If that fails with an error for which shouldReplace
// holds, the content moves to a subdirectory and the result is empty. shouldReplace and machine may be nil.
func openDataDirectory(path string, options logstore.Options, shouldReplace func(error) bool, machine IncrementalMachine) (*dataDirectory, error) {
	fileSystem := options.FileSystem
	if err := durable.CreateDirectory(fileSystem, path); err != nil {
		return nil, fmt.Errorf("create the data directory: %w", err)
	}
	lock, err := fileSystem.Lock(fileSystem.PathJoin(path, lockFileName))
	if err != nil {
		return nil, fmt.Errorf("lock data directory %s, which a running controller may hold: %w", path, err)
	}
	directory := &dataDirectory{path: path, options: options, lock: lock, machine: machine}
	err = directory.load()
	if err == nil && shouldReplace != nil && directory.disk.State.IsDiverged {
		err = errors.Join(fmt.Errorf("%w: the log has diverged from the cluster's", schema.ErrCorrupt), directory.log.Close())
	}
	if err != nil && shouldReplace != nil && shouldReplace(err) {
		directory.takeEarlyRestore()
		if err = directory.quarantine(err); err == nil {
			err = directory.load()
		}
	}
	if err != nil {
		directory.takeEarlyRestore()
		return nil, errors.Join(fmt.Errorf("open data directory %s: %w", path, err), lock.Close())
	}
	return directory, nil
}

func (d *dataDirectory) load() (err error) {
	fileSystem := d.options.FileSystem
	checkpointDirectory := fileSystem.PathJoin(d.path, checkpointDirectoryName)
	d.checkpoints, err = checkpoint.Open(fileSystem, checkpointDirectory)
	if err != nil {
		return err
	}
	// The log, the checkpoint and the increments each take about a second to read at ten times the reference size.
	var readers sync.WaitGroup
	var verificationErr error
	latestIndex := d.checkpoints.FindLatest()
	readers.Go(func() {
		var incrementReader sync.WaitGroup
		incrementReader.Go(d.readIncrements)
		_, verificationErr = d.checkpoints.Read(latestIndex, nil)
		incrementReader.Wait()
		if verificationErr == nil {
			d.startEarlyRestore(latestIndex)
		}
	})
	d.log, d.disk, err = logstore.Open(fileSystem.PathJoin(d.path, logDirectoryName), d.options)
	readers.Wait()
	if err != nil {
		return err
	}
	if index := d.disk.State.CheckpointIndex; index > 0 && (index != latestIndex || verificationErr != nil) {
		_, err = d.checkpoints.Read(index, nil)
	} else if d.disk.State.Sequence == 0 {
		err = logstore.CheckAbsence(fileSystem, checkpointDirectory, "the log", ".checkpoint")
	}
	if err == nil && d.disk.SyncedSequence <= d.disk.State.Sequence {
		err = d.checkpoints.ResolveTentative(d.disk.State.CheckpointIndex)
	}
	if err != nil {
		return errors.Join(err, d.log.Close())
	}
	return nil
}

func (d *dataDirectory) quarantine(cause error) error {
	target, err := logstore.Quarantine(d.options.FileSystem, d.path, logDirectoryName, checkpointDirectoryName)
	if err != nil {
		return fmt.Errorf("set aside the content, which has %v: %w", cause, err) //nolint:errorlint // Only err prevents the start.
	}
	d.options.Logger.Error("data directory is corrupt; continuing with an empty one", "moved_to", target, "error", cause)
	return nil
}

func (d *dataDirectory) close() error {
	d.takeEarlyRestore()
	return errors.Join(d.log.Close(), d.lock.Close())
}
