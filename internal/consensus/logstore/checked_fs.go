package logstore

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"math/bits"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// minCheckedBlockSize is the size from which Pebble's search takes about a second.
	minCheckedBlockSize = 64 << 10
	// checksumMask is what Pebble's table format adds to the rotated CRC.
	checksumMask = 0xa282ead8
)

// checkedFS verifies the large blocks of tables before Pebble does. After a mismatch, Pebble searches for a flipped
// bit by computing the block's checksum up to 327,680 times, and a block is as large as its log entry.
type checkedFS struct{ vfs.FS }

func (c checkedFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := c.FS.Open(name, options...)
	if err != nil || filepath.Ext(name) != ".sst" {
		return file, err
	}
	return checkedTable{file, name}, nil
}

func (c checkedFS) Unwrap() vfs.FS { return c.FS }

type checkedTable struct {
	vfs.File
	name string
}

// ReadAt relies on Pebble reading a local table by single blocks, each with the checksum at its end.
func (c checkedTable) ReadAt(block []byte, offset int64) (int, error) {
	count, err := c.File.ReadAt(block, offset)
	if err != nil || count < minCheckedBlockSize {
		return count, err
	}
	content, checksum := block[:count-4], binary.LittleEndian.Uint32(block[count-4:])
	if bits.RotateLeft32(crc32.Checksum(content, crc32.MakeTable(crc32.Castagnoli)), -15)+checksumMask != checksum {
		return 0, fmt.Errorf("%w: the block of %d bytes at offset %d of %s has a wrong checksum", pebble.ErrCorruption, count, offset, c.name)
	}
	return count, nil
}
