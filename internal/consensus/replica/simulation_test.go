package replica

import (
	"container/heap"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/nalora-cloud/holdfast/internal/consensus/health"
	"github.com/nalora-cloud/holdfast/internal/consensus/schema"
)

// simulation runs replicas on a virtual clock, network and disks. It panics on
// the first broken invariant. Its only randomness is the seed.
type simulation struct {
	random     *rand.Rand
	logger     *slog.Logger
	now        time.Duration
	events     eventQueue
	eventCount uint64
	nodes      []*simulatedNode
	links      map[[2]*simulatedNode]*link

	oneWayDelay, syncDuration time.Duration
	lossRate                  float64
	disableFastElection       bool
	failureTimeout            time.Duration
	rule                      wrongRule
	// overlapsSyncs starts each write's sync at once. alwaysSharesSyncs replaces the distance, which getVerdicts leaves unmeasured.
	overlapsSyncs, alwaysSharesSyncs bool
	isBelowFeatureVersion5           bool
	// hasStaleReceipts lets every recovery proceed at once on receipts that miss every write.
	hasStaleReceipts bool
	// resumesOnReceipts sets Config.ResumeOnReceipts, as hasStaleReceipts does.
	resumesOnReceipts bool
	// getVerdicts, if set, replaces the detector of every node.
	getVerdicts func(*simulatedNode) []health.Suspect
	// checkpointInterval is the number of entries between checkpoints.
	checkpointInterval uint64
	// onSend, if set, observes every message and checkpoint.
	onSend            func(from, to *simulatedNode, message schema.Message)
	maxEntriesPerLoad uint64
	// commandPadding lengthens every command.
	commandPadding string

	// history holds every entry that any state machine has applied.
	history      map[uint64]appliedEntry
	highestIndex uint64
	// commandIndexes has the index of each applied command, or 0 if it was refused.
	commandIndexes    map[string]uint64
	proposalCount     int
	acknowledgedIndex uint64
}

type appliedEntry struct {
	term uint64
	data string
}

// link is one direction between two nodes. It keeps messages in order.
type link struct {
	isBlocked         bool
	dropsLargePackets bool
	// hasNoConnection makes Send fail, as it does once TCP has given up on a blocked link.
	hasNoConnection    bool
	extraDelay         time.Duration
	lastArrivalAt      time.Duration
	lastProbeArrivalAt time.Duration
	messageCount       int
}

type event struct {
	at       time.Duration
	sequence uint64
	run      func()
}

type eventQueue []*event

func (q eventQueue) Len() int      { return len(q) }
func (q eventQueue) Swap(i, j int) { q[i], q[j] = q[j], q[i] }
func (q *eventQueue) Push(x any)   { *q = append(*q, x.(*event)) }
func (q eventQueue) Less(i, j int) bool {
	return q[i].at < q[j].at || (q[i].at == q[j].at && q[i].sequence < q[j].sequence)
}

func (q *eventQueue) Pop() any {
	last := (*q)[len(*q)-1]
	*q = (*q)[:len(*q)-1]
	return last
}

// newSimulation creates a cluster whose nodes are not started yet.
func newSimulation(seed uint64, voterCount, learnerCount int) *simulation {
	s := &simulation{
		random:      rand.New(rand.NewPCG(seed, 0)),
		logger:      slog.New(slog.DiscardHandler),
		links:       map[[2]*simulatedNode]*link{},
		oneWayDelay: 100 * time.Microsecond, syncDuration: 500 * time.Microsecond,
		checkpointInterval: simulatedCheckpointInterval, maxEntriesPerLoad: simulatedEntriesPerLoad,
		history: map[uint64]appliedEntry{}, commandIndexes: map[string]uint64{},
	}
	membership := &schema.Membership{Index: 1}
	for i := range voterCount + learnerCount {
		name := fmt.Sprintf("node-%02d", i)
		membership.Members = append(membership.Members, &schema.Member{Name: name, PeerAddress: name + ":1", Id: uint64(i + 1), Voter: i < voterCount})
	}
	for _, member := range membership.Members {
		disk := simulatedDisk{state: NewFoundingState("simulated", member, 1, NewID(s.random.Uint64())), membership: membership}
		record, _ := NewRecord(disk.state)
		s.nodes = append(s.nodes, &simulatedNode{simulation: s, name: member.Name, disk: disk, foundingDisk: disk, savedDisk: disk, record: &record})
	}
	return s
}

func (s *simulation) schedule(delay time.Duration, run func()) {
	s.eventCount++
	heap.Push(&s.events, &event{s.now + delay, s.eventCount, run})
}

// runUntil returns false if condition is still false after timeout.
func (s *simulation) runUntil(timeout time.Duration, condition func() bool) bool {
	deadline := s.now + timeout
	for !condition() {
		if len(s.events) == 0 || s.events[0].at > deadline {
			s.now = deadline
			return false
		}
		next := heap.Pop(&s.events).(*event)
		s.now = next.at
		next.run()
	}
	return true
}

func (s *simulation) runFor(duration time.Duration) {
	s.runUntil(duration, func() bool { return false })
}

func (s *simulation) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(s.random.Int64N(int64(limit) + 1))
}

// addJitter returns 0.75 to 1.25 times duration.
func (s *simulation) addJitter(duration time.Duration) time.Duration {
	return duration*3/4 + s.drawDuration(duration/2)
}

func (s *simulation) getLink(from, to *simulatedNode) *link {
	key := [2]*simulatedNode{from, to}
	if s.links[key] == nil {
		s.links[key] = &link{}
	}
	return s.links[key]
}

// transmit runs deliver in the process that is up at to when the message arrives.
func (s *simulation) transmit(from, to *simulatedNode, deliver func()) bool {
	l := s.getLink(from, to)
	l.messageCount++
	if l.isBlocked || (s.lossRate > 0 && s.random.Float64() < s.lossRate) {
		return false
	}
	l.lastArrivalAt = max(l.lastArrivalAt, s.now+l.extraDelay+s.addJitter(s.oneWayDelay))
	s.schedule(l.lastArrivalAt-s.now, func() { to.runStep(deliver) })
	return true
}

// transmitProbe is transmit for health probes. It draws no random number, so the
// rest of a schedule is the same with and without them. TCP would repeat a lost probe.
func (s *simulation) transmitProbe(from, to *simulatedNode, deliver func()) bool {
	l := s.getLink(from, to)
	if !l.isBlocked {
		l.lastProbeArrivalAt = max(l.lastProbeArrivalAt, s.now+l.extraDelay+s.oneWayDelay)
		s.schedule(l.lastProbeArrivalAt-s.now, func() { to.runStep(deliver) })
	}
	return !l.isBlocked
}

// partition blocks both directions between side and the other nodes, and opens all other links.
func (s *simulation) partition(side ...*simulatedNode) {
	for _, from := range s.nodes {
		for _, to := range s.nodes {
			s.getLink(from, to).isBlocked = slices.Contains(side, from) != slices.Contains(side, to)
		}
	}
}

func (s *simulation) findNode(name string) *simulatedNode {
	return s.nodes[slices.IndexFunc(s.nodes, func(n *simulatedNode) bool { return n.name == name })]
}

// findLeader returns the leader of the highest term, or nil.
func (s *simulation) findLeader() (leader *simulatedNode) {
	for _, n := range s.nodes {
		if r := n.replica; r != nil && r.leader == r.self && (leader == nil || r.term > leader.replica.term) {
			leader = n
		}
	}
	return leader
}

func (s *simulation) startAll() {
	for _, n := range s.nodes {
		n.start()
	}
}

// request is the outcome of a proposal or a read.
type request struct {
	isFinished bool
	err        error
}

func (s *simulation) propose(n *simulatedNode, change *schema.Change) *request {
	s.proposalCount++
	command, outcome := fmt.Sprint(s.proposalCount)+s.commandPadding, &request{}
	proposal := &Proposal{Command: []byte(command), Change: change}
	proposal.Finish = func(_ []byte, err error) {
		checkInvariant(!outcome.isFinished, "command %s finished twice", command)
		outcome.isFinished, outcome.err = true, err
		n.unfinishedCount--
		if err == nil {
			checkInvariant(change != nil || s.commandIndexes[command] == proposal.Index, "command %s is not at index %d", command, proposal.Index)
			s.acknowledgedIndex = max(s.acknowledgedIndex, proposal.Index)
		} else if errors.Is(err, ErrRefused) {
			checkInvariant(s.commandIndexes[command] == 0, "command %s was applied and then refused", command)
			s.commandIndexes[command] = 0
		}
	}
	n.runStep(func() {
		n.unfinishedCount++
		n.replica.Propose(proposal)
	})
	return outcome
}

func (s *simulation) read(n *simulatedNode) *request {
	expectedIndex, outcome := s.acknowledgedIndex, &request{}
	n.runStep(func() {
		n.unfinishedCount++
		n.replica.Read(&Read{Finish: func(index uint64, err error) {
			outcome.isFinished, outcome.err = true, err
			n.unfinishedCount--
			checkInvariant(err != nil || index >= expectedIndex, "%s read at index %d after index %d was acknowledged", n.name, index, expectedIndex)
		}})
	})
	return outcome
}

// startLoad submits a proposal or a read to a random node about once per interval, until the result is called.
func (s *simulation) startLoad(interval time.Duration) (stop func()) {
	isStopped := false
	var submit func()
	submit = func() {
		if isStopped {
			return
		}
		if n := s.nodes[s.random.IntN(len(s.nodes))]; s.random.IntN(4) == 0 {
			s.read(n)
		} else {
			s.propose(n, nil)
		}
		s.schedule(s.drawDuration(2*interval), submit)
	}
	submit()
	return func() { isStopped = true }
}

// invariantViolation distinguishes a wrong result from a panic inside Raft.
type invariantViolation struct{ error }

func checkInvariant(holds bool, format string, arguments ...any) {
	if !holds {
		panic(invariantViolation{fmt.Errorf(format, arguments...)})
	}
}
