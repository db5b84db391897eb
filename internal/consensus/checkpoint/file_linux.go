package checkpoint

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// setDirectIO has no effect on a file that does not support O_DIRECT.
func setDirectIO(file vfs.File, isDirect bool) {
	if file.Fd() == vfs.InvalidFd {
		return
	}
	flags, err := unix.FcntlInt(file.Fd(), unix.F_GETFL, 0)
	if err != nil {
		return
	}
	flags &^= unix.O_DIRECT
	if isDirect {
		flags |= unix.O_DIRECT
	}
	_, _ = unix.FcntlInt(file.Fd(), unix.F_SETFL, flags)
}

func isDirectIORefused(err error) bool { return errors.Is(err, unix.EINVAL) }

// getUnlinkedSize returns 0 for a file that still has a name, such as an operator's hard link.
func getUnlinkedSize(file vfs.File) int64 {
	var status unix.Stat_t
	if file.Fd() == vfs.InvalidFd || unix.Fstat(int(file.Fd()), &status) != nil || status.Nlink > 0 {
		return 0
	}
	return status.Size
}

func truncateFile(file vfs.File, size int64) (succeeded bool) {
	return unix.Ftruncate(int(file.Fd()), size) == nil
}
