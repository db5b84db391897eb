package statecheck

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/nalora-cloud/holdfast/internal/consensus"
	"github.com/nalora-cloud/holdfast/internal/controller/peerapi"
	"github.com/nalora-cloud/holdfast/internal/wait"
)

const (
	// decisionTimeout is how long a controller keeps serving while it asks the other voters about a difference.
	decisionTimeout = time.Second
	// replacementDelay lets every member find a difference that its periodic comparison shows, before any counts as a source.
	replacementDelay = 2 * time.Second
)

// peer is what this controller knows about the state of another member.
type peer struct {
	// These are from its last report. isSettled is false if it did not answer the last query.
	stateID, confirmedVersion uint64
	isRefuted, isSettled      bool
	disputedWrite             string
	// equalVersion is the highest at which both states were seen to be equal.
	equalVersion uint64
	// differingVersion is the first after that at which they were seen to differ, at foundAt, or 0.
	differingVersion uint64
	foundAt          time.Time
	// examinedVersion is the last whose outcomes were compared.
	examinedVersion uint64
}

// MemberState is the answer of another member to NewQuery.
type MemberState struct {
	Name    string
	IsVoter bool
	// Report is nil if the member did not answer, or if its answer had none.
	Report     *peerapi.StateReport
	IsAnswered bool
}

func (c *Checker) getPeer(name string) *peer {
	if c.peers[name] == nil {
		c.peers[name] = new(peer)
	}
	return c.peers[name]
}

func (c *Checker) recordDifference(p *peer, version uint64) {
	if p.differingVersion == 0 {
		p.differingVersion, p.foundAt = version, time.Now()
		wait.Signal(c.Changed)
	}
}

func (c *Checker) hasDifference() bool {
	for _, p := range c.peers {
		if p.differingVersion != 0 {
			return true
		}
	}
	return false
}

// Compare takes the answers of all other members. isVoter describes this one.
func (c *Checker) Compare(members []MemberState, isVoter bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	maps.DeleteFunc(c.peers, func(name string, _ *peer) bool {
		return !slices.ContainsFunc(members, func(member MemberState) bool { return member.Name == name })
	})
	// equalVersions has one element for each voter.
	var equalVersions []uint64
	if isVoter {
		equalVersions = append(equalVersions, c.log.lastVersion)
	}
	for _, member := range members {
		p := c.getPeer(member.Name)
		p.isSettled = false
		if member.Report != nil {
			c.readReport(member.Name, p, member.Report)
		} else if member.IsAnswered {
			*p = peer{}
		}
		if member.IsVoter && p.isRefuted {
			equalVersions = append(equalVersions, 0)
		} else if member.IsVoter {
			equalVersions = append(equalVersions, p.equalVersion)
		}
		// Each step of a decision needs an answer that follows the previous one.
		if p.differingVersion != 0 && time.Since(p.foundAt) < decisionTimeout+replacementDelay {
			wait.Signal(c.Changed)
		}
	}
	if c.refutation == "" && len(equalVersions) > 0 {
		slices.Sort(equalVersions)
		c.confirmedVersion = max(c.confirmedVersion, equalVersions[(len(equalVersions)-1)/2])
		// While the log is replayed, a later entry may still differ.
		if c.confirmedVersion >= c.soleCopyVersion && c.earlierRecord == nil && len(c.listOpponents()) == 0 {
			c.soleCopyVersion, c.disputedWrite = 0, nil
		}
	}
	c.updateStopCause()
}

func (c *Checker) readReport(name string, p *peer, report *peerapi.StateReport) {
	if p.stateID != report.StateId {
		*p = peer{stateID: report.StateId}
	}
	p.confirmedVersion, p.isRefuted, p.isSettled = max(p.confirmedVersion, report.ConfirmedVersion), report.IsRefuted, report.IsSettled
	p.disputedWrite = report.DisputedWrite
	// Concurrent queries may end in any order.
	switch isEqual, isDifferent := c.log.compare(report.Digest); {
	case isEqual && report.Digest.Version >= p.differingVersion:
		p.equalVersion, p.differingVersion = max(p.equalVersion, report.Digest.Version), 0
	case isDifferent && report.Digest.Version > p.equalVersion:
		c.recordDifference(p, report.Digest.Version)
	}
	if p.differingVersion != 0 && !p.isRefuted {
		c.examineOutcomes(name, p, report)
	}
}

// examineOutcomes looks for transactions that one side accepted and the other rejected, and for the side that told the caller.
func (c *Checker) examineOutcomes(name string, p *peer, report *peerapi.StateReport) {
	wasEqual := false
	for position := range min(len(report.Outcomes), len(report.OutcomeDigests)) {
		version, other := report.FirstOutcomeVersion+uint64(position), Outcome(report.Outcomes[position])
		digest, own := c.log.get(version)
		if digest == 0 {
			continue
		}
		isEqual := digest == report.OutcomeDigests[position]
		// The first version of either log may be that of a checkpoint, which has no outcome.
		if position > 0 && version > c.log.firstVersion && !isEqual && (own^other)&outcomeAccepted != 0 {
			// An answer from a state that differed already shows nothing about which state is right.
			if wasEqual && other&outcomeAnswered != 0 {
				c.refutation = cmp.Or(c.refutation, fmt.Sprintf("from that of %s, which has answered the request at version %d with another outcome", name, version))
			}
			if own&outcomeAnswered != 0 && (wasEqual || own&outcomeAccepted != 0) {
				c.soleCopyVersion = max(c.soleCopyVersion, version)
			}
		}
		wasEqual, p.examinedVersion = isEqual, max(p.examinedVersion, version)
	}
}

// prevailsOver reports whether the difference from p is decided in favor of this controller.
func (c *Checker) prevailsOver(p *peer) bool {
	return p.isRefuted || p.disputedWrite == "" && c.confirmedVersion >= p.differingVersion && c.confirmedVersion > p.confirmedVersion
}

func (c *Checker) isOutvotedBy(p *peer) bool {
	return p.confirmedVersion >= p.differingVersion && p.confirmedVersion > c.confirmedVersion
}

// listOpponents returns the sorted names of the members that differ, and over which this controller does not prevail.
func (c *Checker) listOpponents() (names []string) {
	for name, p := range c.peers {
		if p.differingVersion != 0 && !c.prevailsOver(p) {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names
}

// describeDifference continues "its state differs", or returns "" if the controller may serve.
func (c *Checker) describeDifference() string {
	if c.refutation != "" {
		return c.refutation
	}
	opponents, description := c.listOpponents(), ""
	for _, name := range opponents {
		if p := c.peers[name]; c.isOutvotedBy(p) {
			return fmt.Sprintf("at version %d from that of %s and a majority of the voters", p.differingVersion, name)
		} else if p.disputedWrite != "" {
			return fmt.Sprintf("from that of %s, which has %s that may have been acknowledged and that the majority lacks", name, p.disputedWrite)
		} else if time.Since(p.foundAt) >= decisionTimeout {
			description = fmt.Sprintf("at version %d from that of %s, and neither has a majority of the voters", p.differingVersion, strings.Join(opponents, ", "))
		}
	}
	return description
}

func (c *Checker) updateStopCause() {
	previous, description := c.CheckState(), c.describeDifference()
	if description == "" {
		if c.stopCause.Store(nil); previous != nil {
			wait.Signal(c.Changed)
		}
		return
	}
	const command = "`holdfast resume --state-of CONTROLLER`"
	remedy := "it waits for a controller with the acknowledged state, or for " + command
	if c.soleCopyVersion != 0 {
		remedy = "either side may have acknowledged writes that the other lacks, so choose one with " + command
	}
	cause := fmt.Errorf("%w %s; %s", consensus.ErrStateDiffers, description, remedy)
	if previous == nil {
		c.stoppedAt = time.Now()
	}
	if previous == nil || previous.Error() != cause.Error() {
		c.stopCause.Store(&cause)
		wait.Signal(c.Changed)
	}
}

// IsSoleCopy reports whether the state may have acknowledged writes that the other members lack.
func (c *Checker) IsSoleCopy() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.soleCopyVersion != 0
}

// FindMajorityMember returns a member that has outvoted this sole copy, or "". It does so until SetDisputedWrite.
func (c *Checker) FindMajorityMember() string {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, name := range c.listOpponents() {
		if p := c.peers[name]; c.soleCopyVersion != 0 && c.refutation == "" && c.disputedWrite == nil && p.isSettled && c.isOutvotedBy(p) {
			return name
		}
	}
	return ""
}

// SetDisputedWrite takes "", or describes a write that the result of FindMajorityMember lacks. The majority then stops too.
func (c *Checker) SetDisputedWrite(description string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.disputedWrite = &description
}

// BeginReplacement returns the member whose state must replace this one, or "". After it has returned a name, the controller never serves this state again unless an operator chooses it.
func (c *Checker) BeginReplacement() (source string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.chosenSource != "" {
		return c.chosenSource
	}
	if c.CheckState() == nil || c.soleCopyVersion != 0 || time.Since(c.stoppedAt) < replacementDelay {
		return ""
	}
	var sources []string
	for name, p := range c.peers {
		isExamined := p.examinedVersion >= max(p.differingVersion, c.lastAnsweredVersion)
		if p.differingVersion != 0 && p.isSettled && isExamined && (c.refutation != "" || c.isOutvotedBy(p)) {
			sources = append(sources, name)
		}
	}
	if len(sources) == 0 {
		return ""
	}
	c.refutation = c.describeDifference()
	return slices.Min(sources)
}

// ChooseOwnState records an operator's decision that this controller's state is the valid one.
func (c *Checker) ChooseOwnState() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.refutation != "" {
		c.refutation, c.chosenSource, c.earlierRecord = "", "", nil
	}
	if c.hasDifference() {
		c.soleCopyVersion = c.log.lastVersion
	}
	c.forgetDifferences()
}

// ChooseStateOf records an operator's decision that the state of the other member called source is the valid one.
func (c *Checker) ChooseStateOf(source string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.refutation != "" || c.getPeer(source).differingVersion != 0 {
		c.refutation, c.chosenSource, c.soleCopyVersion = fmt.Sprintf("from that of %s, which an operator has chosen", source), source, 0
	}
	c.forgetDifferences()
}

// forgetDifferences ends the wait for a member that is absent. The next comparison finds each difference with the others again.
func (c *Checker) forgetDifferences() {
	for _, p := range c.peers {
		p.differingVersion = 0
	}
	c.updateStopCause()
}
