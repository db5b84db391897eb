package logstore

import (
	"errors"
	"io/fs"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// markerRequirementKey is written once the marker and its flag are durable. It tells a log that has
// lost both files from one of releases 1 to 3. Every release ignores the key, and none deletes a marker.
var markerRequirementKey = []byte("marker")

// provisionalSequence is in a marker that Open stores before it has read the log, and so without the flag.
// Every log that has a state has synced write 1.
const provisionalSequence = 1

// readMarkerRequirement takes a damaged table for one that has the key.
func (s *Store) readMarkerRequirement() bool {
	var value []byte
	err := catchCorruption(func() (err error) {
		value, _, err = s.readValue(markerRequirementKey)
		return err
	})
	return value != nil || err != nil
}

func setMarkerRequirement(batch *pebble.Batch) error {
	return batch.Set(markerRequirementKey, []byte{formatVersion}, nil)
}

// flushMarkerRequirement stores the key in a table, where damage at the end of the WAL cannot drop it. Open has not returned s.
func (s *Store) flushMarkerRequirement() error {
	batch := s.db.NewBatch()
	if err := setMarkerRequirement(batch); err != nil {
		return err
	}
	if err := s.syncBatch(batch); err != nil {
		return err
	}
	return s.runDuringOpen(func() error {
		s.applyMutex.Lock()
		defer s.applyMutex.Unlock()
		return s.db.Flush()
	})
}

// readEffectiveMarker is readMarker with the evidence of the log's content and of its ring.
func (c storeContent) readEffectiveMarker(fileSystem vfs.FS, directory string) (markerContent, error) {
	marker, err := readMarker(fileSystem, directory)
	// Only releases with a marker store the digest.
	if err == nil && (c.requiresMarker || c.disk.State.CompactedDigest != nil) && marker.sequence <= provisionalSequence {
		if _, err = fileSystem.Stat(fileSystem.PathJoin(directory, MarkerFlagFileName)); errors.Is(err, fs.ErrNotExist) {
			return damagedMarker, nil
		}
	}
	marker.sequence = c.tail.getSyncedSequence(marker.sequence)
	return marker, err
}
