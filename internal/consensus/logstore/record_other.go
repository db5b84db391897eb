//go:build !linux

package logstore

import (
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// readFileMetadata has no boot ID or change time outside Linux, so no record is trusted.
func readFileMetadata(*os.File) (fileMetadata, error) { return fileMetadata{}, nil }

func dropCachedPages(vfs.File) {}
