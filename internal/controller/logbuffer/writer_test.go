package logbuffer

import (
	"bufio"
	"fmt"
	"io"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestBlockedSinkDropsWholeLinesAndKeepsOrder(t *testing.T) {
	reader, sink := io.Pipe()
	writer := NewWriter(sink)
	const lineCount = 3 * capacityBytes / 100
	for index := range lineCount { // Nothing reads the pipe yet.
		fmt.Fprintf(writer, "%099d\n", index)
	}
	if writer.GetDroppedCount() == 0 {
		t.Fatal("no line was dropped, expected the buffer to overflow")
	}
	expectedCount := lineCount - int(writer.GetDroppedCount())
	previous := ""
	lines := bufio.NewScanner(reader)
	for range expectedCount {
		if !lines.Scan() || len(lines.Text()) != 99 || lines.Text() <= previous {
			t.Fatalf("line %q follows %q", lines.Text(), previous)
		}
		previous = lines.Text()
	}
	writer.Close()
}

func TestFailingSinkCountsDroppedLines(t *testing.T) {
	reader, sink := io.Pipe()
	reader.Close()
	writer := NewWriter(sink)
	fmt.Fprintln(writer, "first")
	fmt.Fprintln(writer, "second")
	writer.Close()
	if count := writer.GetDroppedCount(); count != 2 {
		t.Fatalf("dropped count is %d, expected 2", count)
	}
}

// slowSink takes delay for each write.
type slowSink struct {
	delay     time.Duration
	byteCount atomic.Int64
}

func (s *slowSink) Write(data []byte) (int, error) {
	time.Sleep(s.delay)
	s.byteCount.Add(int64(len(data)))
	return len(data), nil
}

func TestFlushWaitsForQueuedAndInProgressLines(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		sink := &slowSink{delay: time.Millisecond}
		writer := NewWriter(sink)
		defer writer.Close()
		for index := range int64(4) {
			fmt.Fprintln(writer, "x")
			if index%2 == 0 {
				synctest.Wait() // The write of the first line is then in progress.
			}
			started := time.Now()
			writer.Flush()
			if count, elapsed := sink.byteCount.Load(), time.Since(started); count != 2*(index+1) || elapsed >= flushInterval {
				t.Fatalf("the sink has %d bytes after %s, expected %d within %s", count, elapsed, 2*(index+1), flushInterval)
			}
		}
	})
}

func TestStalledSinkDelaysFlushOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		writer, started := NewWriter(&slowSink{delay: time.Minute}), time.Now()
		for range 10 {
			fmt.Fprintln(writer, "x")
			writer.Flush()
		}
		if elapsed := time.Since(started); elapsed != stallTimeout {
			t.Errorf("10 calls of Flush took %s, expected %s", elapsed, stallTimeout)
		}
		time.Sleep(time.Hour) // The flush goroutine must exit.
	})
}

func TestFlushWaitsForTwoWritesThatEachStayBelowTheStallTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		sink := &slowSink{delay: stallTimeout - time.Millisecond}
		writer := NewWriter(sink)
		defer writer.Close()
		fmt.Fprintln(writer, "x")
		synctest.Wait()
		fmt.Fprintln(writer, "y")
		writer.Flush()
		if count := sink.byteCount.Load(); count != 4 {
			t.Errorf("the sink has %d bytes, expected 4", count)
		}
	})
}
