package cli

import (
	"bytes"
	"fmt"
	"io"
	"os"
)

// maxSpoolMemoryBytes is the size above which a spool moves to a temporary file.
const maxSpoolMemoryBytes = 16 << 20

// spool holds output of any size until it is known to be complete.
type spool struct {
	buffer bytes.Buffer
	// file has no name, so that nothing remains if the process is killed.
	file *os.File
	size int64
}

func (s *spool) Write(data []byte) (int, error) {
	s.size += int64(len(data))
	if s.size <= maxSpoolMemoryBytes {
		return s.buffer.Write(data)
	}
	if err := s.writeFile(data); err != nil {
		return 0, fmt.Errorf("keep the output in a temporary file, whose directory TMPDIR selects: %w", err)
	}
	return len(data), nil
}

func (s *spool) writeFile(data []byte) (err error) {
	if s.file == nil {
		if s.file, err = os.CreateTemp("", "holdfast-"); err != nil {
			return err
		}
		if err := os.Remove(s.file.Name()); err != nil {
			return err
		}
		if _, err := s.buffer.WriteTo(s.file); err != nil {
			return err
		}
	}
	_, err = s.file.Write(data)
	return err
}

// copyRange writes the bytes from start to end to output.
func (s *spool) copyRange(output io.Writer, start, end int64) error {
	var source io.ReaderAt = bytes.NewReader(s.buffer.Bytes())
	if s.file != nil {
		source = s.file
	}
	_, err := io.Copy(output, io.NewSectionReader(source, start, end-start))
	return err
}

// reset empties the spool and releases its file.
func (s *spool) reset() {
	if s.file != nil {
		_ = s.file.Close() // Its content is discarded.
	}
	*s = spool{}
}
