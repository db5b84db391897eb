package health

import (
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/nalora-cloud/holdfast/internal/consensus/schema"
)

const ms = time.Millisecond

// simulation runs detectors in steps of 1 ms of virtual time, over a model of TCP.
type simulation struct {
	random *rand.Rand
	now    time.Duration
	nodes  []*simulatedNode
	byName map[string]*simulatedNode
	// packetCount counts the probes sent.
	packetCount int
	// verdicts lists every start of a suspicion that the last voter has seen.
	verdicts []verdict
	observer *simulatedNode
}

type verdict struct {
	Suspect
	at time.Duration
}

// simulatedNode implements Host.
type simulatedNode struct {
	*simulation
	name      string
	detector  *Detector
	progress  Progress
	cpuCores  float64
	cpuTime   time.Duration
	isStopped bool
	// The node does not run before pausedUntil. With runInterval, it is paused for so long after each step.
	pausedUntil, runInterval time.Duration
	deadline                 time.Duration
	outbound                 map[string]*path
	inbound                  []*path
}

// path is one direction between two nodes.
type path struct {
	from, to                     *simulatedNode
	isBlocked, dropsLargePackets bool
	delay                        time.Duration
	lossRate                     float64
	// segmentsPerProbe stands for the replication on this path.
	segmentsPerProbe int
	counts           SegmentCounts
	// streams holds the probes and the padded probes in flight, each in order.
	streams [2][]packet
}

type packet struct {
	arrivesAt time.Duration
	control   *schema.Control
}

// newSimulation returns a cluster whose detectors have measured the jitter.
func newSimulation(seed uint64, voterCount, nonVoterCount int, configure func(*simulation)) *simulation {
	s := &simulation{random: rand.New(rand.NewPCG(seed, 0)), byName: map[string]*simulatedNode{}}
	var members []*schema.Member
	for index := range voterCount + nonVoterCount {
		n := &simulatedNode{simulation: s, name: fmt.Sprintf("node-%02d", index), cpuCores: 0.4, outbound: map[string]*path{}}
		n.progress = Progress{CanVote: true, SyncDelay: ms}
		n.detector = New(Config{Name: n.name, Host: n, Nonce: s.random.Uint64()})
		s.nodes, s.byName[n.name] = append(s.nodes, n), n
		members = append(members, &schema.Member{Name: n.name, Voter: index < voterCount})
	}
	for _, from := range s.nodes {
		from.detector.SetMembers(members)
		for _, to := range s.nodes {
			if from != to && (from.detector.self.isVoter || from.detector.membersByName[to.name].isVoter) {
				p := &path{from: from, to: to}
				if from == s.nodes[0] || to == s.nodes[0] {
					p.segmentsPerProbe = 10
				}
				from.outbound[to.name], to.inbound = p, append(to.inbound, p)
			}
		}
	}
	s.observer = s.nodes[voterCount-1]
	if configure != nil {
		configure(s)
	}
	s.runFor(4*time.Second + time.Duration(s.random.IntN(30))*ms)
	return s
}

func (s *simulation) forEachPath(change func(*path)) {
	for _, n := range s.nodes {
		for _, p := range n.inbound {
			change(p)
		}
	}
}

func (s *simulation) runFor(duration time.Duration) {
	s.runUntil(duration, func() bool { return false })
}

// runUntil returns the time until condition held, or timeout.
func (s *simulation) runUntil(timeout time.Duration, condition func() bool) (elapsed time.Duration) {
	for ; elapsed < timeout && !condition(); elapsed += ms {
		s.now += ms
		previous := s.observer.detector.GetSuspects()
		for _, n := range s.nodes {
			n.runStep()
		}
		for _, suspect := range s.observer.detector.GetSuspects() {
			if _, found := FindSuspect(previous, suspect.Name); !found {
				s.verdicts = append(s.verdicts, verdict{suspect, s.now})
			}
		}
	}
	return elapsed
}

func (n *simulatedNode) runStep() {
	n.cpuTime += time.Duration(n.cpuCores * float64(ms))
	if n.isStopped || n.now < n.pausedUntil {
		return
	}
	n.pausedUntil = n.now + n.runInterval
	// The timer runs before the sockets are read, which is the worse order after a stall.
	if n.now >= n.deadline {
		n.advance()
	}
	for _, p := range n.inbound {
		for lane := range p.streams {
			for len(p.streams[lane]) > 0 && p.streams[lane][0].arrivesAt <= n.now && !p.isBlocked && (lane == 0 || !p.dropsLargePackets) {
				n.detector.Receive(n.now, p.from.name, p.streams[lane][0].control)
				p.streams[lane] = p.streams[lane][1:]
				n.advance()
			}
		}
	}
}

func (n *simulatedNode) advance() {
	n.deadline = n.detector.Advance(n.now, func() Progress { return n.progress })
}

func (n *simulatedNode) Send(name string, message schema.Message) bool {
	p, lane, repairDelay := n.outbound[name], 0, probeInterval
	if p.to.isStopped {
		return false
	}
	if message.Control.GetPaddedProbe() != nil {
		lane, repairDelay = 1, paddedProbeRatio*probeInterval
	} else {
		for range p.segmentsPerProbe {
			n.drawLoss(p)
		}
	}
	// The next segment on the stream reveals a loss.
	arrivesAt := n.now + p.delay
	for n.drawLoss(p) {
		arrivesAt += repairDelay
	}
	n.packetCount++
	p.streams[lane] = append(p.streams[lane], packet{arrivesAt, message.Control})
	return true
}

func (n *simulatedNode) drawLoss(p *path) (isLost bool) {
	p.counts.Sent++
	isLost = p.lossRate > 0 && n.random.Float64() < p.lossRate
	if isLost {
		p.counts.Lost++
	}
	return isLost
}

func (n *simulatedNode) TakeSegmentCounts(name string) (counts SegmentCounts) {
	p := n.outbound[name]
	counts, p.counts = p.counts, SegmentCounts{}
	return counts
}

func (n *simulatedNode) GetCPUTime() time.Duration { return n.cpuTime }

func (n *simulatedNode) changeOutbound(change func(*path)) {
	for _, p := range n.outbound {
		change(p)
	}
}

func (n *simulatedNode) changeInbound(change func(*path)) {
	for _, p := range n.inbound {
		change(p)
	}
}

func (n *simulatedNode) setBlocked(isBlocked bool) {
	n.changeOutbound(func(p *path) { p.isBlocked = isBlocked })
	n.changeInbound(func(p *path) { p.isBlocked = isBlocked })
}

func (n *simulatedNode) pause(duration time.Duration) { n.pausedUntil = n.now + duration }

// stallHost pauses the node with its kernel, for duration. Every connection in both
// directions then retransmits, and the queues have overflowed, so no duplicate is reported.
func (n *simulatedNode) stallHost(duration time.Duration) {
	retransmit := func(p *path) { p.counts.Lost += 2 }
	n.pause(duration)
	n.runFor(duration - ms)
	n.changeInbound(retransmit)
	n.changeOutbound(retransmit)
	n.runFor(probeInterval)
	n.changeOutbound(retransmit)
}

func (n *simulatedNode) isSuspected() bool {
	_, found := FindSuspect(n.observer.detector.GetSuspects(), n.name)
	return found
}

// heal ends every fault.
func (s *simulation) heal() {
	s.forEachPath(func(p *path) { p.isBlocked, p.dropsLargePackets, p.delay, p.lossRate = false, false, 0, 0 })
	for _, n := range s.nodes {
		n.pausedUntil, n.runInterval, n.progress = 0, 0, Progress{CanVote: true, SyncDelay: ms}
	}
}
