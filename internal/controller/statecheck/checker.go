// Package statecheck finds out whether a controller has computed the same state from the
// log as the other controllers and as before its restart, and which side of a difference
// was acknowledged. See docs/internals/state-comparison.md.
package statecheck

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nalora-cloud/holdfast/internal/controller/peerapi"
	"github.com/nalora-cloud/holdfast/internal/loghistory"
	"github.com/nalora-cloud/holdfast/internal/wait"
)

// Checker is the consensus.StateChecker. Its methods are safe for concurrent use, and none blocks.
type Checker struct {
	// Changed is signaled when the members should be compared at once, and when CheckState has a new result.
	Changed chan struct{}
	// stopCause is nil while the controller may serve.
	stopCause atomic.Pointer[error]

	mutex sync.Mutex
	log   *outcomeLog
	// stateID is peerapi.StateReport.state_id.
	stateID uint64
	// isFromDisk is set until a checkpoint of another controller replaces the state, unless the data directory was empty.
	isFromDisk bool
	// earlierRecord is that of the previous process, until the replay has reproduced it.
	earlierRecord *Record
	// refutation says why the state is not the acknowledged one, or is "".
	refutation string
	// confirmedVersion is that of peerapi.StateReport.
	confirmedVersion uint64
	// soleCopyVersion, unless 0, is a version at which this state may have acknowledged writes that the
	// others lack. Only an operator replaces it, until a majority has confirmed it at that or a later version.
	soleCopyVersion     uint64
	lastAnsweredVersion uint64
	// disputedWrite is that of peerapi.StateReport. It is nil until a sole copy has been searched for one.
	disputedWrite *string
	peers         map[string]*peer
	stoppedAt     time.Time
	// chosenSource is the member whose state an operator has chosen in place of this one.
	chosenSource string
}

// New returns the checker of an empty state.
func New() *Checker {
	return &Checker{Changed: make(chan struct{}, 1), log: new(outcomeLog), stateID: rand.Uint64(), peers: map[string]*peer{}}
}

// ExpectStoredState precedes the first Reset or Append, unless the data directory is empty. record is nil if that has none.
func (c *Checker) ExpectStoredState(record *Record) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isFromDisk, c.earlierRecord, c.soleCopyVersion = true, record, 1
}

// Reset follows the loading of a checkpoint.
func (c *Checker) Reset(version, digest uint64, history *loghistory.Table) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isFromDisk = c.isFromDisk && c.log.lastVersion == 0; !c.isFromDisk {
		c.refutation, c.chosenSource, c.soleCopyVersion, c.confirmedVersion, c.lastAnsweredVersion = "", "", 0, 0, 0
	}
	c.stateID, c.log.lastVersion, c.disputedWrite = rand.Uint64(), 0, nil
	clear(c.peers)
	c.log.append(version, digest, history, 0)
	c.checkEarlierRecord()
	c.updateStopCause()
}

// Append follows the execution of each log entry.
func (c *Checker) Append(version, digest uint64, history *loghistory.Table, outcome Outcome) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.stopCause.Load() != nil {
		outcome &^= outcomeAnswered
	} else if outcome&outcomeAnswered != 0 {
		c.lastAnsweredVersion = version
	}
	c.log.append(version, digest, history, outcome)
	if c.earlierRecord != nil && version == c.earlierRecord.Version {
		c.checkEarlierRecord()
	}
}

// checkEarlierRecord drops a record that the state has passed, unless it differs. It then stays on the disk, for the next process.
func (c *Checker) checkEarlierRecord() {
	record := c.earlierRecord
	if record == nil || record.Version > c.log.lastVersion {
		return
	}
	// An earlier release may have continued after a record that precedes the checkpoint.
	if record.Version == c.log.lastVersion && !record.IsSoleCopy {
		c.soleCopyVersion = 0
	}
	if _, isDifferent := c.log.compare(&peerapi.StateDigest{Version: record.Version, HistoryId: record.HistoryID, Digest: record.Digest}); isDifferent {
		c.refutation = fmt.Sprintf("at version %d from the one that it had before its restart", record.Version)
		c.updateStopCause()
	} else {
		c.earlierRecord = nil
	}
}

// GetRecord returns what the next process must reproduce, or false if the stored record must stay.
func (c *Checker) GetRecord() (record Record, isValid bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	latest := c.log.export(c.log.lastVersion)
	record = Record{Version: latest.Version, HistoryID: latest.HistoryId, IsSoleCopy: c.soleCopyVersion != 0}
	if c.refutation == "" {
		record.Digest = latest.Digest
	}
	return record, c.earlierRecord == nil && latest.Version > 0
}

// FinishReplacement follows the durable replacement of a refuted state, which no record concerns any more.
func (c *Checker) FinishReplacement() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.earlierRecord = nil
}

// CheckState implements consensus.StateChecker. It takes no lock.
func (c *Checker) CheckState() error {
	if cause := c.stopCause.Load(); cause != nil {
		return *cause
	}
	return nil
}

// GetDigest implements consensus.StateChecker. A leader that has stopped serving delays no other member's reads.
func (c *Checker) GetDigest(maxIndex uint64) (index, digest uint64) {
	if c.stopCause.Load() != nil {
		return 0, 0
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	index = min(maxIndex, c.log.lastVersion)
	digest, _ = c.log.get(index)
	return index, digest
}

// CompareWithLeader implements consensus.StateChecker.
func (c *Checker) CompareWithLeader(leader string, index, digest uint64) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if own, _ := c.log.get(index); own == 0 || own == digest {
		return true
	}
	p := c.getPeer(leader)
	c.recordDifference(p, index)
	return c.prevailsOver(p)
}

// NewQuery returns the request for the state of the member called name.
func (c *Checker) NewQuery(name string) *peerapi.StateQuery {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	query := &peerapi.StateQuery{Digest: c.log.export(c.log.lastVersion)}
	if p := c.peers[name]; p != nil && p.differingVersion != 0 && !p.isRefuted {
		query.FirstOutcomeVersion = max(p.equalVersion, p.examinedVersion, c.log.firstVersion)
	}
	return query
}

// AnswerQuery takes the result of another member's NewQuery.
func (c *Checker) AnswerQuery(query *peerapi.StateQuery) *peerapi.StateReport {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	report := &peerapi.StateReport{
		StateId: c.stateID, Digest: c.log.export(query.GetDigest().GetVersion()), ConfirmedVersion: c.confirmedVersion,
		IsRefuted: c.refutation != "", IsSettled: c.refutation == "" && len(c.listOpponents()) == 0,
	}
	if c.disputedWrite != nil {
		report.DisputedWrite = *c.disputedWrite
	}
	if _, isDifferent := c.log.compare(query.GetDigest()); isDifferent && !c.hasDifference() {
		wait.Signal(c.Changed)
	}
	if query.FirstOutcomeVersion != 0 {
		report.FirstOutcomeVersion = max(query.FirstOutcomeVersion, c.log.firstVersion)
		for version := report.FirstOutcomeVersion; version <= c.log.lastVersion; version++ {
			digest, outcome := c.log.get(version)
			report.OutcomeDigests, report.Outcomes = append(report.OutcomeDigests, digest), append(report.Outcomes, byte(outcome))
		}
	}
	return report
}
