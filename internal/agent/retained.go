package agent

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/protocol"
	"github.com/nalora-cloud/holdfast/internal/reconcile"
)

const (
	// retainedFileName carries the version of the format.
	retainedFileName   = "input.v1"
	rolledBackFileName = "rolled-back"
	// maxAppendedSize is the size of the deltas after which the file is rewritten.
	maxAppendedSize = 4 << 20
)

// retainedInput keeps the input in the runtime directory, as the frames of one
// full snapshot and of the changes after it. Loading replays them, so their digests
// protect the file. It needs no fsync: a reboot empties the switch as well.
type retainedInput struct {
	directory    string
	file         *os.File // nil until the first save, and after a failure.
	appendedSize int
	failed       bool
	// frames has the received part of a delta, or is nil.
	frames *[]byte
}

var framePool = sync.Pool{New: func() any { return new([]byte) }}

// addFrame keeps a frame of a delta until that is verified.
func (r *retainedInput) addFrame(frame protocol.Frame) {
	if r.frames == nil {
		r.frames = framePool.Get().(*[]byte)
	}
	*r.frames = frame.AppendTo(*r.frames)
}

func (r *retainedInput) discardFrames() {
	if r.frames != nil {
		*r.frames = (*r.frames)[:0]
		framePool.Put(r.frames)
		r.frames = nil
	}
}

func openRetainedInput(directory string) (*retainedInput, error) {
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, fmt.Errorf("create the runtime directory: %w", err)
	}
	return &retainedInput{directory: directory}, nil
}

func (r *retainedInput) getPath() string { return filepath.Join(r.directory, retainedFileName) }

func (r *retainedInput) close() {
	if r.file != nil {
		r.file.Close()
		r.file = nil
	}
}

// load returns the input as of the last whole delta. Without a file it is empty.
func (r *retainedInput) load() (*reconcile.Input, error) {
	input := &reconcile.Input{}
	file, err := os.Open(r.getPath())
	if errors.Is(err, fs.ErrNotExist) {
		return input, nil
	} else if err != nil {
		return nil, err
	}
	defer file.Close()
	defer input.Detach()
	reader := protocol.NewReader(file, protocol.MaxControllerFrameSize)
	for {
		frame, err := reader.ReadFrame()
		if errors.Is(err, io.EOF) {
			return input, nil
		}
		if frame.Type == protocol.TypeSnapshotBegin {
			input.Detach()
		}
		if err == nil {
			_, err = input.Receive(frame, func(*reconcile.Change) {})
		}
		if err != nil {
			return nil, fmt.Errorf("%s: %w", r.getPath(), err)
		}
	}
}

// save appends change, or rewrites the file if change is nil or the file has grown.
// After a failure no older input remains. It returns only the first of
// consecutive failures.
func (r *retainedInput) save(input *reconcile.Input, change *reconcile.Change) error {
	defer r.discardFrames()
	var err error
	switch {
	case r.file == nil || change == nil || r.appendedSize > maxAppendedSize:
		err = r.rewrite(input)
	case change.IsSnapshot:
		// A snapshot's own frames may depend on an earlier session. Its change is saved as a delta, and
		// an unchanged snapshot records the new epoch, so that a failover does not wait for all entries to be saved.
		fence := input.GetFence()
		frames := protocol.AppendDelta(encodeChange(change), change.BaseVersion, fence.Version, fence.History, input.GetSummary())
		err = r.appendFrames(appendSnapshot(frames, input, encodeUnchanged(input)))
	default:
		err = r.appendFrames(*r.frames)
	}
	if err != nil {
		r.close()
		err = errors.Join(err, os.RemoveAll(r.getPath()))
	}
	wasFailed := r.failed
	if r.failed = err != nil; wasFailed {
		return nil
	}
	return err
}

func (r *retainedInput) appendFrames(frames []byte) error {
	r.appendedSize += len(frames)
	_, err := r.file.Write(frames)
	return err
}

func (r *retainedInput) rewrite(input *reconcile.Input) error {
	r.close()
	file, err := os.OpenFile(r.getPath()+".tmp", os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	r.file, r.appendedSize = file, 0
	if _, err := file.Write(appendSnapshot(nil, input, input.Encode())); err != nil {
		return err
	}
	return os.Rename(file.Name(), r.getPath())
}

func appendSnapshot(frames []byte, input *reconcile.Input, chunks []entry.Chunk) []byte {
	fence := input.GetFence()
	begin := &protocol.SnapshotBegin{Cluster: fence.Cluster, Hypervisor: fence.Hypervisor, Epoch: fence.Epoch}
	frames = appendAllBlocks(protocol.AppendMessage(frames, begin), chunks)
	return protocol.AppendSnapshotEnd(frames, begin, fence.Version, fence.History, input.GetSummary())
}

func encodeUnchanged(input *reconcile.Input) []entry.Chunk {
	var encoder entry.Encoder
	partitions, _ := input.GetInventory()
	for _, partition := range partitions {
		encoder.Keep(entry.PartitionID(partition))
	}
	return encoder.Finish()
}

func encodeChange(change *reconcile.Change) []byte {
	var encoder entry.Encoder
	for _, record := range change.Removed {
		encoder.Delete(record.Partition, []uint64{record.Key})
	}
	for _, record := range change.Added {
		encoder.Put(record.Partition, []entry.Entry{record.Entry})
	}
	return appendAllBlocks(nil, encoder.Finish())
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

func (r *retainedInput) isRolledBack() bool {
	_, err := os.Stat(filepath.Join(r.directory, rolledBackFileName))
	return err == nil
}

func (r *retainedInput) setRolledBack(rolledBack bool) error {
	path := filepath.Join(r.directory, rolledBackFileName)
	if rolledBack {
		return os.WriteFile(path, nil, 0o600)
	}
	return os.RemoveAll(path)
}
