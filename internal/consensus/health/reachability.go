package health

import "time"

// maxUsableSyncDelay is the age of an unfinished write at which a voter no longer counts towards a commit.
const maxUsableSyncDelay = time.Second

// ListUnreachableVoters returns the other voters with which this member could not commit
// full-size entries now. Unlike a verdict, it describes single links, needs no majority, and
// has no exemptions or limits: only a recent exchange of padded probes counts as proof.
func (d *Detector) ListUnreachableVoters() (names []string) {
	for _, m := range d.voters.members {
		sentAt, isEchoed := d.decodeTime(m.report.GetEchoedPaddedTimestamp())
		// A leader steps down after MaxFailureTimeout without a majority.
		maxAge := MaxFailureTimeout + m.baseline + paddedProbeRatio*d.getProbeInterval(m)
		isReached := isEchoed && m.paddedTimestamp != 0 && d.now-min(sentAt, m.paddedReceivedAt) <= maxAge && !m.isDisconnected
		if m != d.self && (!isReached || time.Duration(m.report.SyncDelay) >= maxUsableSyncDelay) {
			names = append(names, m.name)
		}
	}
	return names
}
