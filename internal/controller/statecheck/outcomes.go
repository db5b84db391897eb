package statecheck

import (
	"github.com/nalora-cloud/holdfast/internal/controller/peerapi"
	"github.com/nalora-cloud/holdfast/internal/loghistory"
)

// retainedVersionCount is about a minute of 2,000 changes/s, in 1.1 MiB.
const retainedVersionCount = 1 << 17

// Outcome says how a log entry ended on one controller. The values are part of peerapi.StateReport.
type Outcome uint8

const (
	outcomeAccepted Outcome = 1 << iota
	// outcomeAnswered is set on the controller that told the caller the result.
	outcomeAnswered
)

// NewOutcome returns the Outcome of an entry that succeeded if isAccepted, and for whose result a local caller waits if isAwaited.
func NewOutcome(isAccepted, isAwaited bool) (outcome Outcome) {
	if isAccepted {
		outcome |= outcomeAccepted
	}
	if isAwaited {
		outcome |= outcomeAnswered
	}
	return outcome
}

// outcomeLog has the outcome of each version from firstVersion to lastVersion, and the digest of the state after it. It is empty while lastVersion is 0.
type outcomeLog struct {
	firstVersion, lastVersion uint64
	history                   *loghistory.Table
	digests                   [retainedVersionCount]uint64
	outcomes                  [retainedVersionCount]Outcome
}

func (l *outcomeLog) append(version, digest uint64, history *loghistory.Table, outcome Outcome) {
	if l.lastVersion == 0 || version != l.lastVersion+1 {
		l.firstVersion = version
	} else if version-l.firstVersion == retainedVersionCount {
		l.firstVersion++
	}
	l.lastVersion, l.history = version, history
	l.digests[version%retainedVersionCount], l.outcomes[version%retainedVersionCount] = digest, outcome
}

// get returns a digest of 0 if version is not retained.
func (l *outcomeLog) get(version uint64) (digest uint64, outcome Outcome) {
	if version < l.firstVersion || version > l.lastVersion {
		return 0, 0
	}
	return l.digests[version%retainedVersionCount], l.outcomes[version%retainedVersionCount]
}

// export returns the digest at version if that is retained, and otherwise the latest.
func (l *outcomeLog) export(version uint64) *peerapi.StateDigest {
	if version < l.firstVersion || version > l.lastVersion {
		version = l.lastVersion
	}
	digest, _ := l.get(version)
	return &peerapi.StateDigest{Version: version, HistoryId: uint64(l.history.GetID(version)), Digest: digest}
}

// compare cannot tell if the version of other is not retained. Nor can it if other belongs to a fork of the log, which package consensus handles.
func (l *outcomeLog) compare(other *peerapi.StateDigest) (isEqual, isDifferent bool) {
	digest, _ := l.get(other.GetVersion())
	if digest == 0 || other.Digest == 0 || other.HistoryId != uint64(l.history.GetID(other.Version)) {
		return false, false
	}
	return digest == other.Digest, digest != other.Digest
}
