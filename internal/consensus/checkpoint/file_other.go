//go:build !linux

package checkpoint

import "github.com/cockroachdb/pebble/v2/vfs"

func setDirectIO(vfs.File, bool) {}

func isDirectIORefused(error) bool { return false }

func getUnlinkedSize(vfs.File) int64 { return 0 }

func truncateFile(vfs.File, int64) (succeeded bool) { return false }
