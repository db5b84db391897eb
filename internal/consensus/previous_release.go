package consensus

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"iter"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nalora-cloud/holdfast/internal/consensus/logstore"
	"github.com/nalora-cloud/holdfast/internal/platform/durable"
)

// The entries of releases 4 and 5 are alike, but the files that each leaves at a start are not. This
// release overwrites that evidence, and so stores its conclusion first. See journal/disputed-entries.md.

const previousReleaseFileName = "previous-release"

// IsFromEarlierRelease reports whether release 5 or an earlier one has proposed e. Their nonces are odd.
func (e *Entry) IsFromEarlierRelease() bool { return e.Nonce%2 == 1 }

// IsFromSuccessorOfRelease4 reports whether this release has proposed e, on a data directory that release 4 has run on last.
func (e *Entry) IsFromSuccessorOfRelease4() bool { return e.Nonce%4 == 2 }

// Provenance is what a data directory shows about the outcomes of an earlier release's entries.
type Provenance struct {
	// PreviousRelease is the last release before this one that ran on the data
	// directory: 5, or 4 for any earlier one. It is 0 if there was none, or if that is unknown.
	PreviousRelease int
	// ScanEntries iterates from firstIndex over the log as it was when the directory was opened, unless it has been truncated since.
	ScanEntries func(firstIndex uint64) iter.Seq[Entry]
}

// GetProvenance may precede the start of the node.
func (n *Node) GetProvenance() Provenance { return n.provenance }

func (d *dataDirectory) loadProvenance(evidence releaseEvidence) (Provenance, error) {
	release, err := d.updatePreviousRelease(evidence)
	lastIndex := d.disk.State.LastIndex
	return Provenance{PreviousRelease: release, ScanEntries: func(firstIndex uint64) iter.Seq[Entry] {
		return func(yield func(Entry) bool) {
			for index := firstIndex; index <= lastIndex; index++ {
				stored, err := d.log.ReadEntries(index, index+1, replayBatchBytes)
				if err != nil || !yield(appendDecodedEntries(nil, stored)[0]) {
					return
				}
			}
		}
	}}, err
}

// releaseEvidence is what the directories show before this process writes to them.
type releaseEvidence struct {
	// hasRing is set once release 5 or a later one has started, and stays set after a downgrade.
	hasRing bool
	// hasUnmirroredRing is set if release 5 may have run since this release.
	hasUnmirroredRing bool
	clock             logstore.RecordClock
}

func readReleaseEvidence(fileSystem vfs.FS, dataDirectory, runtimeDirectory string) releaseEvidence {
	logDirectory := fileSystem.PathJoin(dataDirectory, logDirectoryName)
	clock := logstore.ReadRecordClock(runtimeDirectory)
	if clock == logstore.RecordClockMicroseconds && logstore.IsRecordOfEarlierStart(fileSystem, logDirectory, runtimeDirectory) {
		clock = logstore.RecordClockUnknown // Release 4 may have run since, without a write.
	}
	return releaseEvidence{logstore.HasRing(fileSystem, logDirectory), logstore.HasUnmirroredRing(fileSystem, logDirectory), clock}
}

// updatePreviousRelease returns Provenance.PreviousRelease, after it has stored it.
func (d *dataDirectory) updatePreviousRelease(evidence releaseEvidence) (release int, err error) {
	fileSystem := d.options.FileSystem
	path := fileSystem.PathJoin(d.path, previousReleaseFileName)
	stored, err := readNumberFile(fileSystem, path)
	isStored, hasRun := err == nil, d.disk.State.Sequence > 1
	switch {
	case !isStored && !errors.Is(err, fs.ErrNotExist):
		return 0, err
	case evidence.clock == logstore.RecordClockNanoseconds:
		release = 4
	case isStored && stored == 4 && evidence.hasUnmirroredRing:
		release = 0
	case isStored:
		release = stored
	case hasRun && !evidence.hasRing:
		release = 4
	case hasRun && evidence.clock == logstore.RecordClockMicroseconds:
		release = 5
	}
	if isStored && release == stored {
		return release, nil
	}
	return release, writeNumberFile(fileSystem, path, release)
}

// readNumberFile returns 0 for a file that holds no number.
func readNumberFile(fileSystem vfs.FS, path string) (int, error) {
	file, err := fileSystem.Open(path)
	if err != nil {
		return 0, err
	}
	defer file.Close()
	text, err := io.ReadAll(file)
	number, _ := strconv.Atoi(strings.TrimSpace(string(text)))
	return number, err
}

func writeNumberFile(fileSystem vfs.FS, path string, number int) error {
	temporaryPath := path + ".new"
	file, err := fileSystem.Create(temporaryPath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = fmt.Fprintln(file, number)
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := fileSystem.Rename(temporaryPath, path); err != nil {
		return err
	}
	return durable.SyncDirectory(fileSystem, fileSystem.PathDir(path))
}
