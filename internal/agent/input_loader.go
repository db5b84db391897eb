package agent

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/nalora-cloud/holdfast/internal/protocol"
	"github.com/nalora-cloud/holdfast/internal/reconcile"
)

// InputLoader replays the retained input. Its first snapshot takes longest, and does not depend on the switch.
type InputLoader struct {
	path   string
	file   *os.File
	reader *protocol.Reader
	input  *reconcile.Input
	// readSize is the size of the frames so far. firstSize and appliedSize are its values after the first and the last change.
	readSize, firstSize, appliedSize int
	// isStarted is closed after the first snapshot, or with err. It is nil for a loader that has not been started.
	isStarted chan struct{}
	err       error
}

// StartInputLoader reads the first snapshot of runtimeDirectory while the caller opens the switch. See Config.InputLoader.
func StartInputLoader(runtimeDirectory string) *InputLoader {
	if runtimeDirectory == "" {
		return nil
	}
	l := &InputLoader{path: filepath.Join(runtimeDirectory, retainedFileName), isStarted: make(chan struct{})}
	go func() {
		defer close(l.isStarted)
		l.err = l.readFirstSnapshot()
	}()
	return l
}

func (l *InputLoader) readFirstSnapshot() (err error) {
	l.input = &reconcile.Input{}
	if l.file, err = os.Open(l.path); err != nil {
		return err
	}
	l.reader = protocol.NewReader(l.file, protocol.MaxControllerFrameSize)
	for err == nil && l.appliedSize == 0 {
		err = l.readFrame(nil)
	}
	l.firstSize = l.appliedSize
	return err
}

// readFrame passes each change to resumed, unless that is nil.
func (l *InputLoader) readFrame(resumed *resumption) error {
	frame, err := l.reader.ReadFrame()
	if err != nil {
		return err
	}
	l.readSize += frame.GetSize()
	switch frame.Type {
	case protocol.TypeHello:
		return checkFeatureMarker(frame.Payload)
	case protocol.TypeSnapshotBegin:
		l.input.Detach()
	}
	_, err = l.input.Receive(frame, func(change *reconcile.Change) {
		if l.appliedSize = l.readSize; resumed != nil {
			resumed.addChange(change, l.input.GetFence())
		}
	})
	return err
}

// hasCurrentFile reports false if an earlier agent, which still had the directory's lock, has replaced the file since the start.
func (l *InputLoader) hasCurrentFile() bool {
	opened, openedErr := l.file.Stat()
	current, currentErr := os.Stat(l.path)
	return openedErr == nil && currentErr == nil && os.SameFile(opened, current)
}

// finishLoading returns the input as of the last whole delta. Without a file it is empty.
func (l *InputLoader) finishLoading(resumed *resumption) (*reconcile.Input, error) {
	if l.isStarted != nil {
		<-l.isStarted
	}
	if l.err != nil || !l.hasCurrentFile() {
		_ = l.file.Close() // It may be nil.
		*l = InputLoader{path: l.path}
		l.err = l.readFirstSnapshot()
	}
	defer l.file.Close()
	defer l.input.Detach()
	if l.err == nil {
		resumed.addChange(&reconcile.Change{}, l.input.GetFence())
	}
	for l.err == nil {
		l.err = l.readFrame(resumed)
	}
	if !errors.Is(l.err, io.EOF) && !errors.Is(l.err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%s: %w", l.path, l.err)
	}
	return l.input, nil
}
