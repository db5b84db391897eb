//go:build !linux

package logstore

import "os"

// readFileMetadata has no boot ID or change time outside Linux, so no record is trusted.
func readFileMetadata(*os.File) (fileMetadata, error) { return fileMetadata{}, nil }
