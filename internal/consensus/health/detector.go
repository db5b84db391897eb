package health

import (
	"cmp"
	"slices"
	"time"

	"github.com/nalora-cloud/holdfast/internal/consensus/schema"
)

const (
	// DefaultFailureTimeout is the silence after which a member is suspected on a network without jitter or loss.
	DefaultFailureTimeout = 60 * time.Millisecond
	// MinFailureTimeout spans three probes.
	MinFailureTimeout = 4 * probeInterval
	// MaxFailureTimeout is when a leader steps down that has no contact with a majority.
	MaxFailureTimeout = 250 * time.Millisecond
	// DefaultHoldDown is how long a suspect must be healthy after its first fault.
	DefaultHoldDown = 5 * time.Second

	// probeInterval applies between voters. A tick or a probe that is later by more than that is a stall.
	probeInterval = 10 * time.Millisecond
	// The interval between a voter and a non-voter grows by probeInterval for every
	// nonVotersPerInterval non-voters, so that a voter sends them at most 1,600 probes/s.
	nonVotersPerInterval = 16
	// paddedProbeRatio is the number of probes per padded probe.
	paddedProbeRatio = 3
	// samplingInterval replaces probeInterval while a loss score is inconclusive.
	samplingInterval = probeInterval / 5
	// The interval is throttlingFactor times as long once the round trip exceeds its baseline by throttlingDelay.
	throttlingFactor, throttlingDelay = 4, MaxFailureTimeout
	// Throttling continues for throttlingDuration. The queue would otherwise stay at throttlingDelay, too long for an election.
	throttlingDuration = time.Second
)

// Host performs a detector's I/O. No method may block or call the detector.
type Host interface {
	// Send queues message for the member called name, or drops it.
	Send(name string, message schema.Message) bool
	// TakeSegmentCounts returns the TCP segments sent to the member called name since the last call.
	TakeSegmentCounts(name string) SegmentCounts
	// GetCPUTime returns the CPU time that this process has used.
	GetCPUTime() time.Duration
}

// SegmentCounts counts TCP segments. Lost is negative after a retransmission has proved spurious.
type SegmentCounts struct{ Sent, Lost int }

// Progress describes this member's replica at one instant.
type Progress struct {
	// SyncDelay and ApplyDelay are the ages of the oldest unfinished write, and of the oldest committed entry that is not applied.
	SyncDelay, ApplyDelay time.Duration
	// SyncDurations are those of the last log writes that did not overlap, or 0.
	SyncDurations [3]time.Duration
	// ReplicationDelay is the time since the replica last had every committed entry, as a leader confirmed it.
	ReplicationDelay time.Duration
	// IsTransferring is set while large entries, a catch-up, a checkpoint or snapshots may fill the member's link.
	IsTransferring bool
	// IsOverloaded is set while the member's link or CPU is too slow for its present agents.
	IsOverloaded bool
	// CanVote is set if the member could vote in an election now.
	CanVote bool
	// CommitIndex shows whether the cluster is idle.
	CommitIndex uint64
}

// Config configures a Detector.
type Config struct {
	Name string
	Host Host
	// Nonce is random for each process.
	Nonce uint64
	// FailureTimeout and HoldDown replace their defaults unless they are zero.
	FailureTimeout, HoldDown time.Duration
	// GetDeliveryState, unless nil, returns what the last datagrams of the member called name show: that it sends
	// new versions to its agents, and that those overflow its link. It must not block.
	GetDeliveryState func(name string) (isAdvancing, isOverflowing bool)
}

// Detector is one member's failure detector. Every member measures itself and its links,
// and sends the results in its probes (link.go). Every voter finds faults in them
// (triggers.go), and sends its votes in its probes too (votes.go). Every member then
// counts the same votes (verdicts.go), so no leader is needed.
//
// It is used from one goroutine. Times are monotonic and include stalls of the process.
type Detector struct {
	Config
	now, tickedAt, nextTickAt, probedAt time.Duration
	tickCount                           int
	cpuTime                             time.Duration
	canVote, hasNewLoss                 bool
	// hasSlowerDisk is the result of HasSlowerDisk.
	hasSlowerDisk bool

	// members is sorted by name, and includes self if that is a member.
	members           []*member
	membersByName     map[string]*member
	self              *member
	voters, nonVoters group

	// needsUpdate is set by an event that cannot wait for the next tick.
	needsUpdate bool
	// voteChangeCount counts the changes of this voter's votes since the last tick.
	voteChangeCount int
	suspects        []Suspect
	leader          leaderWatch
}

// member is the state kept per member name, this detector's included.
type member struct {
	name    string
	isVoter bool
	group   *group
	// report is the member's last probe. It is nil until the first.
	report *schema.HealthProbe
	link
	signals       [signalCount]signalHistory
	observedFault fault
	history
}

// New returns a detector at time 0, without members.
func New(config Config) *Detector {
	config.FailureTimeout = cmp.Or(config.FailureTimeout, DefaultFailureTimeout)
	config.HoldDown = cmp.Or(config.HoldDown, DefaultHoldDown)
	return &Detector{Config: config, self: &member{name: config.Name, report: &schema.HealthProbe{}}, voters: group{timeout: config.FailureTimeout}}
}

// SetMembers replaces the members, which are sorted by name.
func (d *Detector) SetMembers(members []*schema.Member) {
	previous := d.membersByName
	d.members, d.membersByName, d.self.isVoter, d.needsUpdate = nil, map[string]*member{}, false, true
	d.voters.members, d.nonVoters.members = nil, nil
	for _, listed := range members {
		m := previous[listed.Name]
		if listed.Name == d.Name {
			m = d.self
		} else if m == nil {
			m = &member{name: listed.Name, link: link{lastContactAt: d.now + connectTimeout}}
		}
		m.isVoter, m.group = listed.Voter, &d.nonVoters
		if m.isVoter {
			m.group = &d.voters
		}
		d.members, d.membersByName[m.name], m.group.members = append(d.members, m), m, append(m.group.members, m)
	}
	// A majority of the voters must remain to elect a leader. The other non-voters can take the agents of a quarter that is
	// slow, and must take those of a half that is unresponsive. Voters may have no agents, so non-voters have all members as peers.
	minority, nonVoterCount := (len(d.voters.members)-1)/2, len(d.nonVoters.members)
	d.voters.peers, d.voters.maxSuspectCount, d.voters.maxFaultyCount = d.voters.members, minority, minority
	d.nonVoters.peers, d.nonVoters.maxSuspectCount, d.nonVoters.maxFaultyCount = d.members, (nonVoterCount+1)/2, (nonVoterCount+3)/4
}

// Receive handles a HealthProbe or a PaddedProbe from the member called name.
func (d *Detector) Receive(now time.Duration, name string, control *schema.Control) {
	m := d.membersByName[name]
	if m == nil || m == d.self {
		return
	}
	d.now = now
	probe := control.GetHealthProbe()
	if probe == nil {
		m.paddedTimestamp, m.paddedReceivedAt = control.GetPaddedProbe().GetTimestamp(), now
		return
	}
	d.needsUpdate = d.needsUpdate || (m.isVoter && (!d.isReportCurrent(m) || !slices.EqualFunc(m.report.Votes, probe.Votes, (*schema.SuspicionVote).EqualVT)))
	d.measureLink(m, probe)
	m.report = probe
}

// ReportDisconnected reports that the member called name has closed a connection, as after a crash.
func (d *Detector) ReportDisconnected(name string) {
	if m := d.membersByName[name]; m != nil && m != d.self {
		m.isDisconnected, d.needsUpdate = true, true
	}
}

// maxVoteChangesPerTick ends a feedback loop: votes prefer the current suspects, which follow from the others' delayed votes,
// so two sets of suspects could alternate with every round trip. See journal/alternating-verdicts.md.
const maxVoteChangesPerTick = 8

// Advance sends the probes that are due and updates the suspects. It returns the
// time by which it must be called again. It calls getProgress once per tick.
func (d *Detector) Advance(now time.Duration, getProgress func() Progress) (deadline time.Duration) {
	d.now = now
	isTick, hasNewVotes := now >= d.nextTickAt, false
	if isTick {
		progress := getProgress()
		d.measureSelf(progress)
		d.measureGroups()
		d.updateLeaderMargin(progress)
		d.voteChangeCount = 0
		d.tickedAt, d.nextTickAt, d.tickCount = now, (now + probeInterval).Truncate(probeInterval), d.tickCount+1
	}
	if isTick || d.needsUpdate {
		d.diagnoseMembers()
		hasNewVotes, d.needsUpdate = d.voteChangeCount < maxVoteChangesPerTick && d.castVotes(), false
		if hasNewVotes {
			d.voteChangeCount++
		}
		d.countVotes()
	}
	if hasNewVotes || isTick || now >= d.getNextProbeTime() {
		d.sendProbes(isTick, hasNewVotes)
	}
	return d.getNextProbeTime()
}

// getNextProbeTime samples faster after a few losses. Followers exchange so few
// segments that the loss test would otherwise take hundreds of milliseconds to decide.
// An overloaded link explains its losses, and has no room for those probes.
func (d *Detector) getNextProbeTime() time.Duration {
	if score := d.self.report.LossScore; score > maxLinkLossScore-1 && score < 2*maxLinkLossScore && !d.self.isSuspected && !d.self.report.IsOverloaded {
		return min(d.nextTickAt, d.probedAt+samplingInterval)
	}
	return d.nextTickAt
}

// getProbeInterval returns 0 for a member with which no probes are exchanged.
func (d *Detector) getProbeInterval(m *member) time.Duration {
	switch {
	case m == d.self || (!m.isVoter && !d.self.isVoter):
		return 0
	case m.isVoter && d.self.isVoter:
		return probeInterval
	}
	return probeInterval * time.Duration(1+(len(d.nonVoters.members)-1)/nonVotersPerInterval)
}

// sendProbes spreads a voter's probes of the non-voters over the ticks. New votes go to all at once.
func (d *Detector) sendProbes(isTick, hasNewVotes bool) {
	d.probedAt = d.now
	for index, m := range d.members {
		period := int(d.getProbeInterval(m) / probeInterval)
		if period == 0 {
			continue
		}
		// Probes that a full link cannot carry would queue without limit, in front of the votes of an election.
		if m.roundTrip-m.baseline > throttlingDelay {
			m.throttledUntil = d.now + throttlingDuration
		}
		isThrottled := d.now < m.throttledUntil
		if isThrottled {
			period *= throttlingFactor
		}
		if !d.self.isVoter {
			index = 0 // One burst of losses then shows in one sample.
		}
		isDue := isTick && (d.tickCount+index)%period == 0
		if isDue || hasNewVotes || (!isTick && m.isVoter && !isThrottled) {
			d.Host.Send(m.name, schema.Message{Control: &schema.Control{Body: &schema.Control_HealthProbe{HealthProbe: d.buildProbe(m)}}})
		}
		if isDue {
			d.countLosses(m, d.Host.TakeSegmentCounts(m.name))
		}
		if isDue && (d.tickCount+index)%(period*paddedProbeRatio) == 0 {
			padded := &schema.PaddedProbe{Timestamp: d.encodeTime(d.now)}
			d.Host.Send(m.name, schema.Message{Control: &schema.Control{Body: &schema.Control_PaddedProbe{PaddedProbe: padded}}})
		}
	}
}

func (d *Detector) buildProbe(to *member) *schema.HealthProbe {
	probe := d.self.report.CloneVT()
	probe.Timestamp, probe.EchoedPaddedTimestamp = d.encodeTime(d.now), to.paddedTimestamp
	probe.EchoedTimestamp, probe.EchoDelay = to.report.GetTimestamp(), int64(d.now-to.receivedAt)
	return probe
}

// encodeTime adds the nonce, so that the echo of an earlier process's timestamp is out of range.
func (d *Detector) encodeTime(at time.Duration) uint64 { return d.Nonce + uint64(at) }

func (d *Detector) decodeTime(timestamp uint64) (at time.Duration, isValid bool) {
	return time.Duration(timestamp - d.Nonce), timestamp != 0 && timestamp-d.Nonce <= uint64(d.now)
}
