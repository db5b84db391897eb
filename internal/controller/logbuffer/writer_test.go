package logbuffer

import (
	"bufio"
	"fmt"
	"io"
	"testing"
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
