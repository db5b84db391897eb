package logstore

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// MirrorFileName names the file with a second copy of the ring, at the same offset. Releases 4 and 5 ignore it.
//
// A disk that confirms a sync and drops its write leaves the same sectors as a power cut before that write.
// Only another sync can show the difference, so each record is synced in both files. See journal/dropped-last-write.md.
const MirrorFileName = MarkerFileName + "-mirror"

// ringFile is a descriptor of the marker's file, and one of the mirror.
type ringFile struct {
	vfs.File
	mirror vfs.File
}

// openRingFile creates the mirror if it is absent.
func openRingFile(fileSystem vfs.FS, directory string) (ringFile, error) {
	file, err := fileSystem.OpenReadWrite(fileSystem.PathJoin(directory, MarkerFileName), vfs.WriteCategoryUnspecified)
	if err != nil {
		return ringFile{}, err
	}
	mirror, err := fileSystem.OpenReadWrite(fileSystem.PathJoin(directory, MirrorFileName), vfs.WriteCategoryUnspecified)
	if err != nil {
		return ringFile{}, errors.Join(err, file.Close())
	}
	return ringFile{file, mirror}, nil
}

// writeCopies writes blocks at offset within the ring.
func (f ringFile) writeCopies(blocks []byte, offset int64) error {
	_, err := f.WriteAt(blocks, ringOffset+offset)
	if err == nil {
		_, err = f.mirror.WriteAt(blocks, ringOffset+offset)
	}
	return err
}

// syncCopies syncs both files concurrently.
func (f ringFile) syncCopies() error {
	mirrorErrors := make(chan error, 1)
	go func() { mirrorErrors <- f.mirror.SyncData() }()
	return errors.Join(f.SyncData(), <-mirrorErrors)
}

// decodeMirroredRecord is ringImage.decodeRecord for the first copy that is complete. A mirror without a
// valid sector at position is no evidence of damage, because release 5 leaves it absent or with an earlier epoch.
func decodeMirroredRecord(ring, mirror ringImage, position uint64) (recordHeader, []byte, error) {
	header, payload, err := ring.decodeRecord(position)
	if err != nil {
		if mirrorHeader, mirrorPayload, mirrorErr := mirror.decodeRecord(position); mirrorHeader.position == position {
			return mirrorHeader, mirrorPayload, mirrorErr
		}
	}
	return header, payload, err
}
