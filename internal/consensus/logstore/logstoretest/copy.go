// Package logstoretest alters the log of a stopped member for tests.
package logstoretest

import (
	"errors"
	"log/slog"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nalora-cloud/holdfast/internal/consensus/logstore"
	"github.com/nalora-cloud/holdfast/internal/consensus/replica"
	"github.com/nalora-cloud/holdfast/internal/consensus/schema"
)

func openLog(directory string) (*logstore.Store, replica.Disk, error) {
	return logstore.Open(directory, logstore.Options{FileSystem: vfs.Default, Logger: slog.New(slog.DiscardHandler), OnFailure: func(error) {}})
}

// HideCopy makes the log in directory, which was restored from files, pass for a snapshot of its block device.
func HideCopy(directory string) error {
	store, disk, err := openLog(directory)
	if err != nil {
		return err
	}
	// A proven state binds the marker to its new file.
	proven := disk.State.CloneVT()
	proven.Condition, proven.PreviousIds = schema.Condition_CONDITION_PROVEN, nil
	return errors.Join(store.Write(&replica.Write{State: proven}), store.Write(&replica.Write{State: disk.State}), store.Close())
}

// RestoreRecord gives runtimeDirectory the record that proves the log in directory, as a snapshot that includes the memory would.
func RestoreRecord(directory, runtimeDirectory string) error {
	store, disk, err := openLog(directory)
	if err != nil {
		return err
	}
	record, _, err := logstore.OpenRecordFile(runtimeDirectory)
	if err != nil {
		return errors.Join(err, store.Close())
	}
	return errors.Join(record.Update(disk.State), record.Close(), store.Close())
}
