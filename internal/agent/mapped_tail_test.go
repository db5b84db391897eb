package agent

import (
	"bytes"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/protocol"
)

func TestMappedTailLeavesExactlyTheAppendedFramesToAReader(t *testing.T) {
	path := filepath.Join(t.TempDir(), retainedFileName)
	file, err := os.Create(path)
	require.NoError(t, err)
	defer file.Close()
	var tail mappedTail
	var expected []byte
	random := rand.New(rand.NewPCG(1, 2))
	sizes := []int{0, 1, 300, 4000, maxMappedAppendSize - 5, maxMappedAppendSize, mappedWindowSize}
	for step := range 150 {
		size := sizes[random.IntN(len(sizes))]
		if step%10 == 9 {
			size = max(0, len(tail.free)-2*len(terminator)+step/10%3-1) // The window's end is one byte before, at, or after the terminator's.
		}
		frames := protocol.Frame{Type: protocol.TypeDelta, Payload: bytes.Repeat([]byte{byte(step)}, size)}.AppendTo(nil)
		require.NoError(t, tail.appendFrames(file, frames))
		expected = append(expected, frames...)

		content, err := os.ReadFile(path)
		require.NoError(t, err)
		reader := protocol.NewReader(bytes.NewReader(content), protocol.MaxControllerFrameSize)
		var found []byte
		frame, err := reader.ReadFrame()
		for ; err == nil; frame, err = reader.ReadFrame() {
			found = frame.AppendTo(found)
		}
		require.ErrorIs(t, err, io.EOF)
		require.True(t, bytes.Equal(expected, found), "step %d", step)
	}
	require.NoError(t, tail.release(file))
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.True(t, bytes.Equal(expected, content))
}

func TestMappedInputLoadsWithoutAClose(t *testing.T) {
	source, directory := &frameSource{records: map[uint64]entry.Record{}}, t.TempDir()
	saving := openTestTable(t, directory)
	saving.retained.isMapped = true
	require.NoError(t, receiveFrames(saving, source.encodeSnapshot()))
	for saving.retained.appendedSize < 2*mappedWindowSize {
		require.NoError(t, receiveFrames(saving, source.encodeDelta()))
	}
	require.NotNil(t, saving.retained.tail.window)
	require.ElementsMatch(t, source.listRecords(), slices.Collect(openTestTable(t, directory).input.All()))
}
