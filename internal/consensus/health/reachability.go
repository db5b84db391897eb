package health

import "time"

// maxUsableSyncDelay is the age of an unfinished write at which a voter no longer counts towards a commit.
const maxUsableSyncDelay = time.Second

// ListUnreachableVoters returns the other voters with which this member could not commit
// full-size entries now. Unlike a verdict, it describes single links, needs no majority, and
// has no exemptions or limits: only a recent exchange of padded probes counts as proof.
func (d *Detector) ListUnreachableVoters() (names []string) {
	for _, m := range d.members {
		if m.isVoter && m != d.self && !d.canCommitWith(m) {
			names = append(names, m.name)
		}
	}
	return names
}

func (d *Detector) canCommitWith(m *member) bool {
	sentAt, isEchoed := d.decodeTime(m.report.GetEchoedPaddedTimestamp())
	// A leader steps down after MaxFailureTimeout without a majority.
	maxAge := MaxFailureTimeout + m.baseline + paddedProbeRatio*d.getProbeInterval(m)
	isSending := isEchoed && d.now-sentAt <= maxAge
	isReceiving := m.paddedTimestamp != 0 && d.now-m.paddedReceivedAt <= maxAge
	return isSending && isReceiving && !m.isDisconnected && time.Duration(m.report.SyncDelay) < maxUsableSyncDelay
}
