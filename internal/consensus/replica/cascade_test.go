package replica

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/nalora-cloud/holdfast/internal/consensus/cascade"
	"github.com/nalora-cloud/holdfast/internal/consensus/health"
	"github.com/nalora-cloud/holdfast/internal/consensus/schema"
)

const (
	cascadeVoterCount = 5
	// A late entry shows at the next read round, and the failure timeout starts then.
	timeoutLag = tickInterval + health.DefaultFailureTimeout + 10*time.Millisecond
)

// sentCounts counts what one node has sent to non-voters.
type sentCounts struct{ entryCount, byteCount, checkpointCount int }

// cascadeSimulation has five voters and a load of 500 proposals a second.
type cascadeSimulation struct {
	*simulation
	nonVoters []*simulatedNode
	sent      map[*simulatedNode]*sentCounts
}

func startCascade(t *testing.T, nonVoterCount int, configure func(*simulation)) *cascadeSimulation {
	s := &cascadeSimulation{simulation: newSimulation(1, cascadeVoterCount, nonVoterCount)}
	s.nonVoters, s.checkpointInterval = s.nodes[cascadeVoterCount:], 1000
	s.resetCounts()
	s.onSend = func(from, to *simulatedNode, message schema.Message) {
		if slices.Contains(s.nonVoters, to) {
			s.sent[from].byteCount += message.GetPayloadSize()
			s.sent[from].entryCount += len(message.Raft.GetEntries())
			if message.Raft.GetType() == raftpb.MsgSnap {
				s.sent[from].checkpointCount++
			}
		}
	}
	if configure != nil {
		configure(s.simulation)
	}
	s.startAll()
	// A detector starts with its longest timeout, until it has observed the jitter.
	require.True(t, s.runUntil(time.Minute, func() bool {
		return s.nonVoters[0].replica.detector.GetTimeout() == health.DefaultFailureTimeout && s.now > time.Second
	}))
	var submit func()
	submit = func() {
		if leader := s.findLeader(); leader != nil {
			s.propose(leader, nil)
		}
		s.schedule(2*time.Millisecond, submit)
	}
	submit()
	s.runFor(500 * time.Millisecond)
	require.NotNil(t, s.findLeader())
	s.resetCounts()
	return s
}

func (s *cascadeSimulation) resetCounts() {
	s.sent = map[*simulatedNode]*sentCounts{}
	for _, n := range s.nodes {
		s.sent[n] = &sentCounts{}
	}
}

func (s *cascadeSimulation) findUpstream(n *simulatedNode) *simulatedNode {
	return s.findNode(n.replica.GetStatus().Upstream)
}

// measureLag runs for duration, and returns the longest that one of nodes lacked an entry that another had applied.
func (s *cascadeSimulation) measureLag(duration time.Duration, nodes []*simulatedNode) (maxLag time.Duration) {
	var highestIndexes []uint64
	for range duration / time.Millisecond {
		highestIndexes = append(highestIndexes, s.highestIndex)
		s.runFor(time.Millisecond)
		for _, n := range nodes {
			firstMissed, _ := slices.BinarySearch(highestIndexes, n.appliedIndex+1)
			maxLag = max(maxLag, time.Duration(len(highestIndexes)-firstMissed)*time.Millisecond)
		}
	}
	return maxLag
}

func TestLeaderSendsNoEntryToSubscribers(t *testing.T) {
	s := startCascade(t, 12, nil)
	leader, firstIndex := s.findLeader(), s.highestIndex
	require.LessOrEqual(t, s.measureLag(time.Second, s.nonVoters), 4*time.Millisecond)
	require.Zero(t, *s.sent[leader])
	for _, voter := range s.nodes[:cascadeVoterCount] {
		if voter != leader {
			require.InEpsilon(t, 3*(s.highestIndex-firstIndex), s.sent[voter].entryCount, 0.02, "%s serves 3 of the 12", voter.name)
		}
	}
	for _, peer := range leader.replica.GetStatus().Peers {
		require.InDelta(t, s.highestIndex, peer.MatchIndex, 20, peer.Name)
	}
}

func TestFewNonVotersReplicateFromLeader(t *testing.T) {
	s := startCascade(t, minCascadedNonVoters-1, nil)
	s.runFor(100 * time.Millisecond)
	for n, sent := range s.sent {
		require.Equal(t, n == s.findLeader(), sent.entryCount > 0, n.name)
	}
}

func TestSubscribersSurviveUpstreamFaults(t *testing.T) {
	forEachLink := func(s *cascadeSimulation, from *simulatedNode, nodes []*simulatedNode, alter func(*link)) {
		for _, to := range nodes {
			alter(s.getLink(from, to))
		}
	}
	for name, c := range map[string]struct {
		inject func(s *cascadeSimulation, upstream *simulatedNode)
		maxLag time.Duration
	}{
		"crash":      {func(_ *cascadeSimulation, n *simulatedNode) { n.crash(true) }, 5 * time.Millisecond},
		"power loss": {func(_ *cascadeSimulation, n *simulatedNode) { n.crash(false) }, timeoutLag},
		"pause":      {func(_ *cascadeSimulation, n *simulatedNode) { n.pause(time.Second) }, timeoutLag},
		"slow disk":  {func(s *cascadeSimulation, n *simulatedNode) { n.diskStalledUntil = s.now + time.Second }, 5 * time.Millisecond},
		"lags behind the leader": {func(s *cascadeSimulation, n *simulatedNode) {
			s.getLink(s.findLeader(), n).extraDelay = 400 * time.Millisecond
		}, timeoutLag},
		"slow links to subscribers": {func(s *cascadeSimulation, n *simulatedNode) {
			forEachLink(s, n, s.nonVoters, func(l *link) { l.extraDelay = 400 * time.Millisecond })
		}, timeoutLag},
		"every follower drops large packets to subscribers": {func(s *cascadeSimulation, _ *simulatedNode) {
			for _, n := range s.nodes[:cascadeVoterCount] {
				forEachLink(s, n, s.nonVoters, func(l *link) { l.dropsLargePackets = n != s.findLeader() })
			}
		}, timeoutLag},
	} {
		for verdicts, configure := range map[string]func(*simulation){
			"verdicts":    nil,
			"no verdicts": func(s *simulation) { s.getVerdicts = func(*simulatedNode) []health.Suspect { return nil } },
		} {
			t.Run(name+"/"+verdicts, func(t *testing.T) {
				t.Parallel()
				s := startCascade(t, 4, configure)
				c.inject(s, s.findUpstream(s.nonVoters[0]))
				lag := s.measureLag(1500*time.Millisecond, s.nonVoters)
				t.Logf("longest lag: %v", lag)
				require.LessOrEqual(t, lag, c.maxLag)
				require.Zero(t, s.sent[s.findLeader()].checkpointCount)
			})
		}
	}
}

func TestReturningSiteCatchesUpFromFollowers(t *testing.T) {
	for name, outage := range map[string]time.Duration{"from the log": 2500 * time.Millisecond, "from checkpoints": 5 * time.Second} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := startCascade(t, 10, nil)
			lost, remaining := s.nonVoters[:4], s.nonVoters[4:]
			site := append([]*simulatedNode{s.findLeader(), s.findUpstream(remaining[0])}, lost...)
			s.partition(site...)
			require.Less(t, s.measureLag(outage, remaining), 20*time.Millisecond, "the election delays the commits, and nothing delays their delivery")

			// The connections to the leader are the first to work again.
			leader := s.findLeader()
			for _, n := range s.nodes[:cascadeVoterCount] {
				n.replica.log.cache, n.replica.log.cacheBytes = nil, 0
				for _, subscriber := range lost {
					subscriber.runStep(func() { subscriber.replica.ReportDisconnected(n.name) })
				}
			}
			s.resetCounts()
			for _, n := range site {
				s.getLink(leader, n).isBlocked, s.getLink(n, leader).isBlocked = false, false
			}
			s.schedule(300*time.Millisecond, func() {
				s.partition()
				for _, n := range site {
					n.connect()
				}
			})
			// The hold-down ends in this time, and the returned voters serve again.
			require.LessOrEqual(t, s.measureLag(7*time.Second, remaining), 5*time.Millisecond)
			require.LessOrEqual(t, s.measureLag(100*time.Millisecond, lost), 5*time.Millisecond)
			require.Zero(t, s.sent[leader].checkpointCount)
			require.LessOrEqual(t, s.sent[leader].entryCount, len(lost)*simulatedEntriesPerLoad)
			checkpointCount := 0
			for _, sent := range s.sent {
				checkpointCount += sent.checkpointCount
			}
			require.Equal(t, outage > 4*time.Second, checkpointCount > 0)
			require.LessOrEqual(t, checkpointCount, len(lost))
			require.NotZero(t, s.sent[site[0]].entryCount)
		})
	}
}

// Each slice waits 300 ms for its sync, and the log passes several checkpoints meanwhile.
func TestSlowCatchUpNeedsNeitherTheLeaderNorACheckpoint(t *testing.T) {
	s := startCascade(t, 6, nil)
	s.checkpointInterval, s.maxEntriesPerLoad = 2000, 200
	for _, n := range s.nonVoters {
		n.crash(true)
	}
	s.runFor(3 * time.Second)
	for _, n := range s.nonVoters {
		n.extraSyncDuration = 300 * time.Millisecond
		n.start()
	}
	s.runFor(100 * time.Millisecond)
	s.resetCounts()
	s.runFor(31 * time.Second)
	require.Zero(t, *s.sent[s.findLeader()])
	for _, sent := range s.sent {
		require.Zero(t, sent.checkpointCount)
	}
	require.LessOrEqual(t, s.measureLag(100*time.Millisecond, s.nonVoters), 5*time.Millisecond)
}

func TestSubscribersStayBehindAGrowingQueue(t *testing.T) {
	s := startCascade(t, 8, nil)
	for range 150 {
		for _, voter := range s.nodes[:cascadeVoterCount] {
			for _, n := range s.nonVoters {
				if voter != s.findLeader() {
					s.getLink(voter, n).extraDelay += time.Millisecond
				}
			}
		}
		s.runFor(5 * time.Millisecond)
	}
	s.runFor(time.Second)
	require.Zero(t, *s.sent[s.findLeader()])
}

func TestLeaderServesFewFallbacks(t *testing.T) {
	s := startCascade(t, 12, nil)
	leader := s.findLeader()
	s.commandPadding = strings.Repeat("x", 1000)
	setBlackHole := func(isSet bool) {
		for _, voter := range s.nodes[:cascadeVoterCount] {
			for _, n := range s.nonVoters {
				s.getLink(voter, n).dropsLargePackets = isSet && voter != leader
			}
		}
	}
	setBlackHole(true)
	require.Less(t, s.measureLag(2*time.Second, s.nonVoters), 200*time.Millisecond)
	require.InDelta(t, cascade.LeaderFanOut*1e6, s.sent[leader].byteCount, 0.4e6, "the log grows by 1 MB, and the non-voters need 12")
	setBlackHole(false)
	s.commandPadding = ""
	eventCount := 0
	s.runUntil(12*time.Second, func() bool {
		eventCount++
		return eventCount > 2_000_000
	})
	require.Less(t, eventCount, 2_000_000, "the votes for the slots of the non-voters do not settle")
	s.resetCounts()
	require.LessOrEqual(t, s.measureLag(100*time.Millisecond, s.nonVoters), 5*time.Millisecond)
	require.Zero(t, *s.sent[leader])
}

func TestFallbackAfterCompactionNeedsNoCheckpoint(t *testing.T) {
	s := startCascade(t, 4, nil)
	leader := s.findLeader()
	s.runFor(5 * time.Second)
	require.Greater(t, leader.replica.GetStatus().FirstIndex, uint64(1000))
	for _, n := range s.nonVoters {
		n.replica.DisableCascading = true
	}
	require.LessOrEqual(t, s.measureLag(200*time.Millisecond, s.nonVoters), 5*time.Millisecond)
	require.Zero(t, s.sent[leader].checkpointCount)
	require.NotZero(t, s.sent[leader].entryCount)
}

func TestSubscriberIsPromotedAndReplaced(t *testing.T) {
	s := startCascade(t, 6, nil)
	promoted, replaced := s.nonVoters[0], s.nonVoters[1]
	s.propose(promoted, &schema.Change{Action: &schema.Change_Promote{Promote: promoted.name}})
	replaced.crash(true)
	replaced.disk = simulatedDisk{state: &schema.DiskState{}}
	replaced.start()
	require.True(t, s.runUntil(5*time.Second, func() bool {
		return promoted.replica.self.isVoter && promoted.isHealthy() && replaced.isHealthy() && replaced.replica.GetStatus().Upstream != ""
	}))
	require.Empty(t, promoted.replica.GetStatus().Upstream)
	s.runFor(500 * time.Millisecond)
	require.LessOrEqual(t, s.measureLag(100*time.Millisecond, s.nonVoters), 5*time.Millisecond)
}

func TestCascadedEntriesOfAnotherLeaderAreIgnored(t *testing.T) {
	s := startCascade(t, 4, nil)
	r := s.nonVoters[0].replica
	commitIndex := r.state.CommitIndex
	send := func(sender string, leaderID, term uint64) {
		entry := &raftpb.Entry{Index: new(commitIndex + 1), Term: new(r.term)}
		r.Receive(sender, schema.Message{Raft: &raftpb.Message{
			Type: raftpb.MsgApp.Enum(), From: &leaderID, To: new(r.self.id), Term: &term, Context: schema.CascadedContext,
			Index: &commitIndex, LogTerm: new(r.term), Entries: []*raftpb.Entry{entry}, Commit: entry.Index,
		}})
	}
	upstream := r.GetStatus().Upstream
	send(upstream, r.leader.id, r.term+1)
	send(upstream, r.leader.id+100, r.term)
	send("non-member", r.leader.id, r.term)
	require.Equal(t, commitIndex, r.state.CommitIndex)
	send(upstream, r.leader.id, r.term)
	require.Equal(t, commitIndex+1, r.state.CommitIndex)
}

// TestRandomCascadeSchedules has enough non-voters for cascading, also after one is promoted.
func TestRandomCascadeSchedules(t *testing.T) {
	runSchedules(t, 400, func(seed uint64) (*simulation, func() error) {
		s := newScheduleWithLearners(seed, correctRules, minCascadedNonVoters+int(seed/4%2))
		return s.simulation, s.run
	})
}

// TestRandomTreeSchedules has more non-voters than two followers can serve.
func TestRandomTreeSchedules(t *testing.T) {
	runSchedules(t, 100, func(seed uint64) (*simulation, func() error) {
		s := newTreeSchedule(seed, correctRules)
		return s.simulation, s.run
	})
}

func newTreeSchedule(seed uint64, rule wrongRule) *schedule {
	return newScheduleWithLearners(seed, rule, 3*cascade.FanOut)
}
