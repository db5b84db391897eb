// Package backup defines the format of a backup file:
//
//	"holdfast-backup\n"
//	a Header, as one line of JSON
//	the intent checkpoint, compressed with gzip
//	the SHA-256 of all preceding bytes
package backup

import (
	"bufio"
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/klauspost/compress/gzip"

	"github.com/nalora-cloud/holdfast/internal/intent"
)

const (
	magic         = "holdfast-backup\n"
	formatVersion = 1
)

// Header describes a backup.
type Header struct {
	// Format is set by Write.
	Format    int       `json:"format"`
	ClusterID string    `json:"cluster_id"`
	Version   uint64    `json:"version"`
	CreatedAt time.Time `json:"created_at"`
}

// Write writes a backup of checkpoint to output.
func Write(output io.Writer, header Header, checkpoint io.WriterTo) error {
	checksum := sha256.New()
	content := io.MultiWriter(output, checksum)
	if _, err := io.WriteString(content, magic); err != nil {
		return err
	}
	header.Format = formatVersion
	if err := json.NewEncoder(content).Encode(header); err != nil {
		return err
	}
	compressor, _ := gzip.NewWriterLevel(content, gzip.BestSpeed) // The level is valid.
	if _, err := checkpoint.WriteTo(compressor); err != nil {
		return err
	}
	if err := compressor.Close(); err != nil {
		return err
	}
	_, err := output.Write(checksum.Sum(nil))
	return err
}

// Open verifies the whole of file and returns its header and its checkpoint.
func Open(file []byte) (Header, io.Reader, error) {
	if !bytes.HasPrefix(file, []byte(magic)) {
		return Header{}, nil, errors.New("not a Holdfast backup")
	}
	end := len(file) - sha256.Size
	if end < len(magic) || sha256.Sum256(file[:end]) != [sha256.Size]byte(file[end:]) {
		return Header{}, nil, errors.New("checksum mismatch: the backup is truncated or corrupt")
	}
	line, compressed, _ := bytes.Cut(file[len(magic):end], []byte{'\n'})
	var header Header
	if err := json.Unmarshal(line, &header); err != nil {
		return Header{}, nil, fmt.Errorf("decode backup header: %w", err)
	}
	if header.Format != formatVersion {
		return Header{}, nil, fmt.Errorf("backup has format %d, expected %d", header.Format, formatVersion)
	}
	checkpoint, err := gzip.NewReader(bytes.NewReader(compressed))
	if err != nil {
		return Header{}, nil, fmt.Errorf("decompress backup: %w", err)
	}
	return header, bufio.NewReader(checkpoint), nil
}

// Read returns the header and the intent of file.
func Read(file []byte) (Header, *intent.State, error) {
	header, checkpoint, err := Open(file)
	if err != nil {
		return header, nil, err
	}
	state, err := intent.ReadCheckpoint(checkpoint)
	return header, state, err
}
