package health

import (
	"cmp"
	"slices"
	"time"

	"github.com/nalora-cloud/holdfast/internal/consensus/schema"
)

const (
	// DefaultFailureTimeout is the silence after which a member is suspected on a quiet network.
	DefaultFailureTimeout = 60 * time.Millisecond
	// MinFailureTimeout spans three probes.
	MinFailureTimeout = 4 * probeInterval
	// MaxFailureTimeout is when a leader steps down that has heard no majority.
	MaxFailureTimeout = 250 * time.Millisecond
	// DefaultHoldDown is how long a suspect must be free of symptoms after its first fault.
	DefaultHoldDown = 5 * time.Second

	// probeInterval applies between voters.
	probeInterval = 10 * time.Millisecond
	// The interval between a voter and a non-voter grows by probeInterval for every
	// nonVotersPerInterval non-voters, so that a voter sends them at most 1,600 probes/s.
	nonVotersPerInterval = 16
	// paddedProbeRatio is the number of probes per padded probe.
	paddedProbeRatio = 3
	// stallThreshold is the lateness of a tick that counts as a stall of this process.
	stallThreshold = 10 * time.Millisecond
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
	// SyncDelay and ApplyDelay are the ages of the oldest unfinished write and of the oldest unapplied entry.
	SyncDelay, ApplyDelay time.Duration
	// IsTransferring is set while large entries or a checkpoint may fill the member's link.
	IsTransferring bool
	// CanVote is set if the member could vote in an election now.
	CanVote bool
}

// Config configures a Detector.
type Config struct {
	Name string
	Host Host
	// Nonce is random for each process.
	Nonce uint64
	// FailureTimeout and HoldDown replace their defaults unless they are zero.
	FailureTimeout, HoldDown time.Duration
}

// Detector is one member's failure detector. Every member measures itself and its
// links, and sends the results in its probes. Every voter forms opinions from them
// (symptoms.go), damps those (opinions.go), and sends them too. Every member then
// counts the same opinions (verdicts.go), so no leader is needed.
//
// It is used from one goroutine. Times are monotonic and include stalls of the process.
type Detector struct {
	Config
	now, tickedAt, nextTickAt time.Duration
	tickCount                 int

	// members is sorted by name, and includes self if that is a member.
	members       []*member
	membersByName map[string]*member
	self          *member
	voterCount    int

	localState
	opinionState
	verdictState
}

// member is the state kept per member name, this detector's included.
type member struct {
	name    string
	isVoter bool
	// report is the member's last probe. It is nil until the first, so a member
	// of a release without probes is never suspected.
	report *schema.HealthProbe
	link
	// peaks are decaying maxima of the reported delays.
	peaks struct{ sync, apply, scheduling peak }
	// In this voter's view, the member has had some symptom since symptomSince, and this one since causeSince.
	symptom                  Cause
	symptomSince, causeSince time.Duration
	record
}

// New returns a detector at time 0, without members.
func New(config Config) *Detector {
	config.FailureTimeout = cmp.Or(config.FailureTimeout, DefaultFailureTimeout)
	config.HoldDown = cmp.Or(config.HoldDown, DefaultHoldDown)
	d := &Detector{Config: config, self: &member{name: config.Name, report: &schema.HealthProbe{}}}
	d.timeout = config.FailureTimeout
	return d
}

// SetMembers replaces the members, which are sorted by name.
func (d *Detector) SetMembers(members []*schema.Member) {
	previous := d.membersByName
	d.members, d.membersByName, d.voterCount, d.self.isVoter = nil, map[string]*member{}, 0, false
	for _, listed := range members {
		m := previous[listed.Name]
		if listed.Name == d.Name {
			m = d.self
		} else if m == nil {
			m = &member{name: listed.Name}
		}
		m.isVoter = listed.Voter
		if m.isVoter {
			d.voterCount++
		}
		d.members, d.membersByName[m.name] = append(d.members, m), m
	}
	d.needsCount = true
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
	d.needsCount = d.needsCount || !d.hasValidOpinions(m) || !areEqual(m.report.Opinions, probe.Opinions)
	d.measureLink(m, probe)
	m.setReport(now, probe)
}

func (m *member) setReport(now time.Duration, report *schema.HealthProbe) {
	m.report = report
	m.peaks.sync.add(now, time.Duration(report.SyncDelay))
	m.peaks.apply.add(now, time.Duration(report.ApplyDelay))
	m.peaks.scheduling.add(now, time.Duration(report.SchedulingDelay))
}

func areEqual(a, b []*schema.Opinion) bool { return slices.EqualFunc(a, b, (*schema.Opinion).EqualVT) }

// ReportDisconnected reports that the member called name has closed a connection, as after a crash.
func (d *Detector) ReportDisconnected(name string) {
	if m := d.membersByName[name]; m != nil && m != d.self {
		m.isDisconnected, d.needsDiagnosis = true, true
	}
}

// Forget discards all about the member called name, which now runs a release without probes.
func (d *Detector) Forget(name string) {
	if m := d.membersByName[name]; m != nil && m != d.self {
		*m = member{name: name, isVoter: m.isVoter}
		d.needsDiagnosis = true
	}
}

// Advance sends the probes that are due and updates the suspects. It returns the
// time by which it must be called again. It calls getProgress once per tick.
func (d *Detector) Advance(now time.Duration, getProgress func() Progress) (deadline time.Duration) {
	d.now = now
	isTick := now >= d.nextTickAt
	if isTick {
		d.tick(getProgress())
	}
	hasNewOpinions := false
	if isTick || d.needsDiagnosis {
		d.diagnoseMembers()
		hasNewOpinions = d.formOpinions()
		d.needsDiagnosis, d.needsCount = false, true
	}
	if d.needsCount {
		d.countOpinions()
	}
	if isTick || hasNewOpinions {
		d.sendProbes(isTick, hasNewOpinions)
	}
	return d.nextTickAt
}

func (d *Detector) tick(progress Progress) {
	lateness := d.now - d.nextTickAt
	if lateness > stallThreshold {
		for _, m := range d.members {
			m.excuseStall(d.now, lateness)
		}
	}
	d.measureSelf(progress, lateness)
	d.tickedAt, d.nextTickAt = d.now, (d.now + probeInterval).Truncate(probeInterval)
	d.tickCount++
}

// getProbeInterval returns 0 for a member with which no probes are exchanged.
func (d *Detector) getProbeInterval(m *member) time.Duration {
	switch {
	case m == d.self || (!m.isVoter && !d.self.isVoter):
		return 0
	case m.isVoter && d.self.isVoter:
		return probeInterval
	}
	return probeInterval * time.Duration(1+(len(d.members)-d.voterCount-1)/nonVotersPerInterval)
}

// sendProbes spreads the members with long intervals over the ticks. New opinions go to all at once.
func (d *Detector) sendProbes(isTick, hasNewOpinions bool) {
	for index, m := range d.members {
		period := int(d.getProbeInterval(m) / probeInterval)
		if period == 0 {
			continue
		}
		isDue := isTick && (d.tickCount+index)%period == 0
		if isDue || hasNewOpinions {
			d.Host.Send(m.name, schema.Message{Control: &schema.Control{Body: &schema.Control_HealthProbe{HealthProbe: d.buildProbe(m)}}})
		}
		if isDue {
			m.countLosses(d.Host.TakeSegmentCounts(m.name), d.isLinkLoaded(m))
		}
		if isDue && (d.tickCount+index)%(period*paddedProbeRatio) == 0 {
			padded := &schema.PaddedProbe{Timestamp: d.encodeTime(d.now)}
			d.Host.Send(m.name, schema.Message{Control: &schema.Control{Body: &schema.Control_PaddedProbe{PaddedProbe: padded}}})
		}
	}
}

func (d *Detector) buildProbe(to *member) *schema.HealthProbe {
	own := d.self.report
	return &schema.HealthProbe{
		Timestamp: d.encodeTime(d.now), EchoedTimestamp: to.report.GetTimestamp(), EchoDelay: int64(d.now - to.receivedAt),
		EchoedPaddedTimestamp: to.paddedTimestamp,
		SyncDelay:             own.SyncDelay, ApplyDelay: own.ApplyDelay, SchedulingDelay: own.SchedulingDelay, LinkDelay: own.LinkDelay,
		LossScore: own.LossScore, CpuCores: own.CpuCores, IsTransferring: own.IsTransferring, Opinions: own.Opinions,
	}
}

// encodeTime adds the nonce, so that the echo of an earlier process's timestamp is out of range.
func (d *Detector) encodeTime(at time.Duration) uint64 { return d.Nonce + uint64(at) }

func (d *Detector) decodeTime(timestamp uint64) (at time.Duration, isValid bool) {
	return time.Duration(timestamp - d.Nonce), timestamp != 0 && timestamp-d.Nonce <= uint64(d.now)
}

func (d *Detector) getMajoritySize() int { return d.voterCount/2 + 1 }
