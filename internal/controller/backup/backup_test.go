package backup

import (
	"bytes"
	"io"
	"strings"
	"testing"
)

func TestOpenReturnsWhatWasWrittenAndDetectsAnyDamage(t *testing.T) {
	var output bytes.Buffer
	content := strings.Repeat("intent ", 100)
	if err := Write(&output, Header{ClusterID: "production", Version: 42}, strings.NewReader(content)); err != nil {
		t.Fatal(err)
	}
	file := output.Bytes()
	header, checkpoint, err := Open(file)
	if err != nil {
		t.Fatal(err)
	}
	restored, err := io.ReadAll(checkpoint)
	if err != nil || string(restored) != content || header.ClusterID != "production" || header.Version != 42 {
		t.Fatalf("header %+v, checkpoint %q, error %v", header, restored, err)
	}
	for offset := range file {
		if _, _, err := Open(file[:offset]); err == nil {
			t.Errorf("a backup truncated to %d bytes was accepted", offset)
		}
		file[offset] ^= 1
		if _, _, err := Open(file); err == nil {
			t.Errorf("a backup with a flipped bit at offset %d was accepted", offset)
		}
		file[offset] ^= 1
	}
}
