package health

import (
	"slices"
	"time"
)

// slowerDiskFactor keeps disks of equal speed from counting as slower.
const slowerDiskFactor = 2

// HasSlowerDisk reports whether each of this member's last log syncs took over slowerDiskFactor times as long as each of a
// majority of the voters, so that no commit waits for its disk. Unlike a verdict, it needs no write rate and moves nothing.
func (d *Detector) HasSlowerDisk() bool { return d.hasSlowerDisk }

func (d *Detector) compareDisks(syncDurations []time.Duration) {
	d.self.report.MaxSyncDuration = int64(slices.Max(syncDurations))
	fasterCount := 0
	for _, m := range d.voters.members {
		if duration := time.Duration(m.report.GetMaxSyncDuration()); duration > 0 && slowerDiskFactor*duration < slices.Min(syncDurations) && d.isReportCurrent(m) {
			fasterCount++
		}
	}
	d.hasSlowerDisk = fasterCount > len(d.voters.members)/2
}
