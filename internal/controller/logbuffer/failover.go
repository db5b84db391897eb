package logbuffer

import (
	"errors"
	"io"
)

// FailoverSink passes to Fallback the lines that Sink fails to take. Unlike with Writer.SetFallback, a slow Sink does
// not fill Fallback, and a slow Fallback delays nothing while Sink works.
type FailoverSink struct {
	Sink     io.Writer
	Fallback *Writer
}

// Write returns the result of Sink.
func (s FailoverSink) Write(lines []byte) (int, error) {
	count, err := s.Sink.Write(lines)
	if err != nil && !errors.Is(err, errNotSynced) {
		_, _ = s.Fallback.Write(getUnwrittenLines(lines, count)) // It always succeeds.
		s.Fallback.Flush()
	}
	return count, err
}
