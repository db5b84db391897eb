package logstore

import (
	"fmt"
	"os"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

func readFileMetadata(file *os.File) (fileMetadata, error) {
	bootID, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	if err != nil {
		return fileMetadata{}, fmt.Errorf("read the boot ID: %w", err)
	}
	var uptime unix.Timespec
	if err := unix.ClockGettime(unix.CLOCK_BOOTTIME, &uptime); err != nil {
		return fileMetadata{}, fmt.Errorf("read the time since boot: %w", err)
	}
	var status unix.Statx_t
	if err := unix.Statx(int(file.Fd()), "", unix.AT_EMPTY_PATH, unix.STATX_BASIC_STATS|unix.STATX_BTIME, &status); err != nil {
		return fileMetadata{}, fmt.Errorf("statx %s: %w", file.Name(), err)
	}
	metadata := fileMetadata{
		bootID: string(bootID), inode: status.Ino, bootedAt: time.Now().Add(-time.Duration(uptime.Nano())),
		modifiedAt: convertTimestamp(status.Mtime), changedAt: convertTimestamp(status.Ctime),
	}
	if status.Mask&unix.STATX_BTIME != 0 {
		metadata.createdAt = convertTimestamp(status.Btime)
	}
	return metadata, nil
}

func convertTimestamp(timestamp unix.StatxTimestamp) time.Time {
	return time.Unix(timestamp.Sec, int64(timestamp.Nsec))
}

// dropCachedPages is only advice, so its failure is ignored.
func dropCachedPages(file vfs.File) {
	if file.Fd() != vfs.InvalidFd {
		_ = unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED)
	}
}
