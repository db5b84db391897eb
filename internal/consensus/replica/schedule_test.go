package replica

import (
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"runtime"
	"runtime/debug"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/consensus/health"
	"github.com/nalora-cloud/holdfast/internal/consensus/recovery"
	"github.com/nalora-cloud/holdfast/internal/consensus/schema"
)

var (
	replaySeed    = flag.Uint64("seed", 0, "replay only this schedule, with logs")
	scheduleCount = flag.Uint64("schedules", 0, "number of schedules; the default is 20 times lower under the race detector")
)

func TestMain(m *testing.M) {
	debug.SetGCPercent(1000) // The live heap is a few megabytes.
	m.Run()
}

// schedule is one random sequence of faults. It stays within the fault model:
// at most one disk at a time is old without the runtime record showing it.
type schedule struct {
	*simulation
	voterCount int
	// undetected is the node with such a disk, if any.
	undetected *simulatedNode
	// mayNeedForce is set once so many disks were damaged together that waiting is correct.
	mayNeedForce bool
}

func (s *schedule) drawNode() *simulatedNode {
	if leader := s.findLeader(); leader != nil && s.random.IntN(4) == 0 {
		return leader
	}
	return s.nodes[s.random.IntN(len(s.nodes))]
}

func (s *schedule) restartLater(n *simulatedNode) {
	delay := s.drawDuration(20 * time.Millisecond)
	if s.random.IntN(2) == 0 {
		delay = s.drawDuration(1500 * time.Millisecond)
	}
	s.schedule(delay, n.start)
}

func (s *schedule) reboot(n *simulatedNode) {
	// An old disk that has not been marked yet becomes undetectable without the record.
	if n.isDamaged && n.disk.state.Condition != schema.Condition_CONDITION_LOST && n != s.undetected {
		if s.undetected != nil {
			return
		}
		s.undetected = n
	}
	n.crash(false)
	n.record = nil
	s.restartLater(n)
}

func (s *schedule) replaceDisk(n *simulatedNode, disk simulatedDisk, losesRecord bool) {
	if disk.state.ClusterId != "" && (losesRecord || n.record == nil || n.isDamaged) {
		if s.undetected != nil && s.undetected != n {
			return
		}
		s.undetected = n
	}
	n.crash(s.random.IntN(2) == 0)
	n.disk, n.isDamaged = disk, true
	if losesRecord {
		n.record = nil
	}
	damagedCount := 0
	for _, other := range s.nodes {
		if other.isDamaged {
			damagedCount++
		}
	}
	s.mayNeedForce = s.mayNeedForce || damagedCount > s.voterCount-recovery.GetRecoveryQuorumSize(s.voterCount)
	s.restartLater(n)
}

func (s *schedule) partitionRandomly() {
	var side []*simulatedNode
	for _, i := range s.random.Perm(len(s.nodes))[:1+s.random.IntN(2)] {
		side = append(side, s.nodes[i])
	}
	s.partition(side...)
}

func (s *schedule) heal() {
	for _, l := range s.links {
		l.isBlocked, l.extraDelay = false, 0
	}
}

func (s *schedule) injectFault() {
	n := s.drawNode()
	switch s.random.IntN(17) {
	case 0:
		n.crash(s.random.IntN(2) == 0)
		s.restartLater(n)
	case 1, 2:
		s.reboot(n)
	case 3:
		for _, other := range s.nodes {
			s.reboot(other)
		}
	case 4:
		s.replaceDisk(n, simulatedDisk{state: &schema.DiskState{}}, s.random.IntN(2) == 0)
	case 5:
		s.replaceDisk(n, n.savedDisk, s.random.IntN(2) == 0)
	case 6:
		s.exposeOldDisk()
	case 7, 8:
		s.partitionRandomly()
	case 9:
		s.getLink(n, s.drawNode()).isBlocked = true
	case 10:
		s.getLink(n, s.drawNode()).extraDelay = s.drawDuration(time.Second)
	case 11:
		n.pause(s.drawDuration(time.Second))
	case 12:
		n.diskStalledUntil = s.now + s.drawDuration(time.Second)
	case 13:
		n.runStep(func() { n.replica.RequestTransfer(s.drawNode().name) })
	case 14:
		s.propose(n, &schema.Change{Action: &schema.Change_Promote{Promote: s.nodes[len(s.nodes)-1].name}})
	default:
		s.heal()
	}
}

// exposeOldDisk lets a few nodes acknowledge entries that the rest lack, rolls
// one of them back, and then separates it and the rest from the leader.
func (s *schedule) exposeOldDisk() {
	leader := s.findLeader()
	if leader == nil {
		return
	}
	followers := slices.DeleteFunc(slices.Clone(s.nodes[:s.voterCount]), func(n *simulatedNode) bool { return n == leader })
	s.random.Shuffle(len(followers), func(i, j int) { followers[i], followers[j] = followers[j], followers[i] })
	faulty, holder, oldDisk := followers[0], followers[1], followers[0].disk
	s.partition(leader, faulty, holder)
	if s.random.IntN(2) == 0 {
		// The acknowledgement that completes the majority is still to come.
		s.getLink(leader, holder).extraDelay = s.drawDuration(400 * time.Millisecond)
	}
	s.propose(leader, nil)
	s.runFor(s.drawDuration(60 * time.Millisecond))
	s.replaceDisk(faulty, oldDisk, true)
	if s.random.IntN(2) == 0 {
		s.partition(leader, holder)
	} else {
		s.partition(leader)
		s.getLink(holder, leader).isBlocked = false
	}
	if s.random.IntN(4) == 0 {
		s.replaceDisk(holder, simulatedDisk{state: &schema.DiskState{}}, true)
	}
	s.runFor(s.drawDuration(time.Second))
}

// noteRepairs forgets the damage to nodes that have rejoined, and saves a copy of one disk.
func (s *schedule) noteRepairs() {
	for _, n := range s.nodes {
		if n.isDamaged && n.isHealthy() && n.appliedIndex == s.highestIndex && len(n.pendingWrites) == 0 {
			n.isDamaged = false
			if s.undetected == n {
				s.undetected = nil
			}
		}
	}
	n := s.drawNode()
	n.savedDisk = n.disk
}

func (s *schedule) run() error {
	s.startAll()
	stopLoad := s.startLoad(20 * time.Millisecond)
	s.runFor(200 * time.Millisecond)
	for range 4 + s.random.IntN(8) {
		s.injectFault()
		s.runFor(s.drawDuration([]time.Duration{5, 100, 500}[s.random.IntN(3)] * time.Millisecond))
		s.noteRepairs()
	}
	return s.checkRecovery(stopLoad)
}

// checkRecovery ends all faults and waits until every node has made progress.
func (s *schedule) checkRecovery(stopLoad func()) error {
	s.heal()
	s.lossRate = 0
	for _, n := range s.nodes {
		n.start()
		n.connect()
	}
	// Progress past every committed index shows that none of them was overwritten.
	targetIndex, timeout := s.highestIndex+1, 15*time.Second
	if s.mayNeedForce {
		timeout = 2 * time.Second
	}
	isUnfinished := func(n *simulatedNode) bool { return n.appliedIndex < targetIndex || !n.isHealthy() }
	for deadline := s.now + timeout; slices.ContainsFunc(s.nodes, isUnfinished); s.runFor(50 * time.Millisecond) {
		if s.now > deadline && s.mayNeedForce {
			return nil
		} else if s.now > deadline {
			return errors.New("the cluster did not recover:" + s.describeNodes())
		}
	}
	stopLoad()
	if !s.runUntil(2*requestTimeout, func() bool {
		return !slices.ContainsFunc(s.nodes, func(n *simulatedNode) bool { return n.unfinishedCount > 0 })
	}) {
		return errors.New("a request never finished:" + s.describeNodes())
	}
	return nil
}

func (s *schedule) describeNodes() (text string) {
	for _, n := range s.nodes {
		status := n.replica.GetStatus()
		status.Peers, status.Membership = nil, nil
		text += fmt.Sprintf("\n%s: %+v; %v", n.name, status, n.replica.membership.BuildConfState())
	}
	return text
}

func newSchedule(seed uint64, rule wrongRule) *schedule {
	return newScheduleWithLearners(seed, rule, int(seed/4%2))
}

func newScheduleWithLearners(seed uint64, rule wrongRule, learnerCount int) *schedule {
	voterCount := []int{5, 5, 5, 3}[seed%4]
	s := &schedule{simulation: newSimulation(seed, voterCount, learnerCount), voterCount: voterCount}
	// With one old disk, recoveries must be safe whatever the agents have seen.
	s.rule, s.hasStaleReceipts = rule, true
	s.oneWayDelay = []time.Duration{100, 1000, 5000}[s.random.IntN(3)] * time.Microsecond
	s.syncDuration = []time.Duration{500, 2000, 20000}[s.random.IntN(3)] * time.Microsecond
	s.lossRate = []float64{0, 0, 0.02, 0.2}[s.random.IntN(4)]
	s.disableFastElection = s.random.IntN(10) == 0
	// Probes are most of a schedule's events, so only some schedules run the real detector.
	switch seed / 8 % 4 {
	case 1, 2:
		s.startWrongVerdicts(seed)
	case 3:
		s.getVerdicts = func(*simulatedNode) []health.Suspect { return nil }
	}
	return s
}

func catchPanic(run func() error) (err error) {
	defer func() {
		if value := recover(); value != nil {
			if violation, ok := value.(invariantViolation); ok {
				err = violation
			} else {
				err = fmt.Errorf("panic: %v\n%s", value, debug.Stack())
			}
		}
	}()
	return run()
}

// findFailure runs the seeds 1 to count, and returns the first error found that isFailure accepts.
func findFailure(count uint64, run func(seed uint64) error, isFailure func(error) bool) error {
	var lastSeed atomic.Uint64
	var failure atomic.Pointer[error]
	var group sync.WaitGroup
	for range min(8, runtime.GOMAXPROCS(0)) {
		group.Go(func() {
			for seed := lastSeed.Add(1); seed <= count && failure.Load() == nil; seed = lastSeed.Add(1) {
				if err := catchPanic(func() error { return run(seed) }); err != nil && isFailure(err) {
					failure.CompareAndSwap(nil, new(fmt.Errorf("-seed %d: %w", seed, err)))
				}
			}
		})
	}
	group.Wait()
	if err := failure.Load(); err != nil {
		return *err
	}
	return nil
}

func isRaceDetectorEnabled() bool {
	info, ok := debug.ReadBuildInfo()
	return ok && slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"})
}

func TestRandomSchedules(t *testing.T) {
	runSchedules(t, 2000, func(seed uint64) (*simulation, func() error) {
		s := newSchedule(seed, correctRules)
		return s.simulation, s.run
	})
}

// runSchedules runs defaultCount schedules from create, or those that the flags select.
func runSchedules(t *testing.T, defaultCount uint64, create func(seed uint64) (s *simulation, run func() error)) {
	if *replaySeed != 0 {
		s, run := create(*replaySeed)
		s.logger = slog.New(slog.NewTextHandler(t.Output(), &slog.HandlerOptions{ReplaceAttr: func(_ []string, attribute slog.Attr) slog.Attr {
			if attribute.Key == slog.TimeKey {
				return slog.Duration(slog.TimeKey, s.now)
			}
			return attribute
		}}))
		require.NoError(t, catchPanic(run))
		return
	}
	count := *scheduleCount
	if count == 0 && isRaceDetectorEnabled() {
		count = defaultCount / 20
	} else if count == 0 {
		count = defaultCount
	}
	require.NoError(t, findFailure(count, func(seed uint64) error {
		_, run := create(seed)
		return run()
	}, func(error) bool { return true }))
}

func TestScheduleIsDeterministic(t *testing.T) {
	for seed := range uint64(8) {
		first, second := newSchedule(seed, correctRules), newSchedule(seed, correctRules)
		require.NoError(t, errors.Join(catchPanic(first.run), catchPanic(second.run)))
		require.Equal(t, first.eventCount, second.eventCount)
		require.Equal(t, first.history, second.history)
	}
}
