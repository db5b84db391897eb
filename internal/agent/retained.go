package agent

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/platform/prefetch"
	"github.com/nalora-cloud/holdfast/internal/protocol"
	"github.com/nalora-cloud/holdfast/internal/reconcile"
)

const (
	// retainedFileName carries the version of the format.
	retainedFileName   = "input.v1"
	rolledBackFileName = "rolled-back"
	// maxAppendedSize is the size of the appended frames after which the file is rewritten.
	maxAppendedSize = 4 << 20
)

// retainedInput keeps the input in the runtime directory, as the frames of one
// full snapshot and of the changes after it. Loading replays them, so their digests
// protect the file. It needs no fsync: a reboot empties the switch as well.
type retainedInput struct {
	directory    string // If it is empty, nothing is saved.
	logger       *slog.Logger
	file         *os.File // nil until continueFile or the first save, and after a failure.
	appendedSize int
	failed       bool
	// frames has the received part of a snapshot or a delta, or is nil.
	frames *[]byte
	// tail is used only if isMapped.
	isMapped bool
	tail     mappedTail
}

var framePool = sync.Pool{New: func() any { return new([]byte) }}

// addFrame keeps a frame of a snapshot or a delta until that is verified.
func (r *retainedInput) addFrame(frame protocol.Frame) {
	if r.frames == nil {
		prefetch.Slice(r.tail.free[:min(len(r.tail.free), frame.GetSize()+prefetch.LineSize)])
		r.frames = framePool.Get().(*[]byte)
	}
	*r.frames = frame.AppendTo(*r.frames)
}

// addDeltaEnd ends the frames of a delta that has led input from baseVersion, which may be later than its sender's base.
func (r *retainedInput) addDeltaEnd(baseVersion uint64, input *reconcile.Input) {
	if r.frames == nil {
		r.frames = framePool.Get().(*[]byte)
	}
	fence := input.GetFence()
	*r.frames = protocol.AppendDelta(*r.frames, baseVersion, fence.Version, fence.History, input.GetSummary())
}

func (r *retainedInput) discardFrames() {
	if r.frames != nil {
		*r.frames = (*r.frames)[:0]
		framePool.Put(r.frames)
		r.frames = nil
	}
}

func (r *retainedInput) getPath() string { return filepath.Join(r.directory, retainedFileName) }

func (r *retainedInput) close() {
	if r.file != nil {
		_ = r.tail.release(r.file) // The file is valid with the unused part of the window too.
		r.file.Close()
		r.file = nil
	}
}

// remove leaves no input for a restart.
func (r *retainedInput) remove() {
	r.close()
	if r.directory == "" {
		return
	}
	if err := os.RemoveAll(r.getPath()); err != nil {
		r.logger.Error("cannot remove the retained input", "error", err)
	}
}

// continueFile lets save append to what loader has applied. After a failure, save rewrites the file.
func (r *retainedInput) continueFile(loader *InputLoader) {
	file, err := os.OpenFile(r.getPath(), os.O_RDWR, 0)
	if err != nil {
		return
	}
	r.file, r.appendedSize = file, loader.appliedSize-loader.firstSize
	if _, err := file.Seek(int64(loader.appliedSize), io.SeekStart); err != nil || file.Truncate(int64(loader.appliedSize)) != nil {
		r.close()
	}
}

// save appends the frames of change, or a patch if they do not suffice, or rewrites a file that has grown. It precedes
// the write to the switch, so the saved input is never older than the table. After a failure no older input remains.
func (r *retainedInput) save(input *reconcile.Input, change *reconcile.Change) {
	defer r.discardFrames()
	var err error
	switch canAppend := r.file != nil && r.appendedSize <= maxAppendedSize && !slices.ContainsFunc(change.Added, isHost); {
	case r.directory == "":
	case change.IsReplayable && change.IsFirst:
		err = r.replaceFile(encodeFeatureMarker(input), *r.frames)
	case change.IsReplayable && canAppend:
		err = r.appendFrames(*r.frames)
	case canAppend && len(change.Removed)+len(change.Added) <= int(input.GetSummary().Count)/2:
		err = r.appendFrames(encodeSnapshot(input, encodePatch(input, change)))
	default:
		err = r.replaceFile(encodeFeatureMarker(input), encodeInput(input))
	}
	if err != nil {
		r.close()
		err = errors.Join(err, os.RemoveAll(r.getPath()))
	}
	if err != nil && !r.failed {
		r.logger.Error("cannot retain the input; a restart will need a controller", "error", err)
	}
	r.failed = err != nil
}

func (r *retainedInput) appendFrames(frames []byte) error {
	r.appendedSize += len(frames)
	if r.isMapped {
		return r.tail.appendFrames(r.file, frames)
	}
	_, err := r.file.Write(frames)
	return err
}

func isHost(record entry.Record) bool { return record.Kind() == entry.KindHost }

// encodeFeatureMarker returns the frame that starts the file of an input from feature version 4 on, or nil. That version adds
// bits to known entries, which an earlier release would misread and write to the switch. It rejects a file with this frame instead.
func encodeFeatureMarker(input *reconcile.Input) []byte {
	for record := range input.Select(func(id entry.PartitionID) bool { return id.Kind() == entry.PartitionLocalPorts }) {
		if isHost(record) && record.Host().HasVersion4Flows {
			return protocol.AppendMessage(nil, &protocol.Hello{SupportedFeatureVersion: 4})
		}
	}
	return nil
}

func checkFeatureMarker(payload []byte) error {
	var marker protocol.Hello
	err := marker.UnmarshalVT(payload)
	if err == nil && marker.SupportedFeatureVersion > protocol.SupportedFeatureVersion {
		return fmt.Errorf("the input has feature version %d, expected at most %d", marker.SupportedFeatureVersion, protocol.SupportedFeatureVersion)
	}
	return err
}

func (r *retainedInput) replaceFile(marker, frames []byte) error {
	r.close()
	if err := os.MkdirAll(r.directory, 0o700); err != nil {
		return err
	}
	file, err := os.OpenFile(r.getPath()+".tmp", os.O_RDWR|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	r.file, r.appendedSize = file, 0
	for _, part := range [...][]byte{marker, frames} {
		if _, err := file.Write(part); err != nil {
			return err
		}
	}
	return os.Rename(file.Name(), r.getPath())
}

// encodeInput returns the frames of a full snapshot.
func encodeInput(input *reconcile.Input) []byte { return encodeSnapshot(input, input.Encode()) }

// encodePatch returns the blocks of a snapshot that makes change, which has led to input.
func encodePatch(input *reconcile.Input, change *reconcile.Change) []entry.Chunk {
	var encoder entry.Encoder
	for range input.Select(func(id entry.PartitionID) bool { encoder.Keep(id); return false }) {
	}
	for _, removed := range change.Removed {
		if removed.IsWide() {
			encoder.DeleteWide(removed.Partition, []entry.Entry{removed.Entry})
		} else {
			encoder.Delete(removed.Partition, []uint64{removed.Key})
		}
	}
	for _, added := range change.Added {
		encoder.Put(added.Partition, []entry.Entry{added.Entry})
	}
	return encoder.Finish()
}

// encodeSnapshot returns the frames of a snapshot with chunks that leads to input.
func encodeSnapshot(input *reconcile.Input, chunks []entry.Chunk) []byte {
	fence := input.GetFence()
	begin := &protocol.SnapshotBegin{Cluster: fence.Cluster, Hypervisor: fence.Hypervisor, Epoch: fence.Epoch}
	frames := appendAllBlocks(protocol.AppendMessage(nil, begin), chunks)
	return protocol.AppendSnapshotEnd(frames, begin, fence.Version, fence.History, input.GetSummary())
}

func appendAllBlocks(frames []byte, chunks []entry.Chunk) []byte {
	// The room is for the frame headers and the end marker.
	size := entry.GetSize(chunks)
	frames = slices.Grow(frames, size+size/1024+128)
	for len(chunks) > 0 {
		frames, chunks = protocol.AppendBlocks(frames, chunks)
	}
	return frames
}
