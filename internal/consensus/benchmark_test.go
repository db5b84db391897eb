package consensus

import (
	"fmt"
	"io"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// discardMachine has no state, so that a benchmark measures consensus alone.
type discardMachine struct{}

func (discardMachine) Apply(entries []Entry) [][]byte    { return make([][]byte, len(entries)) }
func (discardMachine) Checkpoint() (io.WriterTo, func()) { return strings.NewReader(""), func() {} }
func (discardMachine) Restore(uint64, io.Reader) error   { return nil }

func configureBenchmark(config *Config) {
	config.Logger, config.StateMachine = slog.New(slog.DiscardHandler), discardMachine{}
}

func getCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func reportLatencies(b *testing.B, latencies []time.Duration) {
	slices.Sort(latencies)
	b.ReportMetric(0, "ns/op")
	for name, percentile := range map[string]int{"p50-ms": 50, "p99-ms": 99, "max-ms": 100} {
		b.ReportMetric(latencies[(len(latencies)-1)*percentile/100].Seconds()*1000, name)
	}
}

// BenchmarkCommit sends 200-byte commands to five voters in turn, open loop, for
// 3 s. The cores figure covers all members and the load. Run it with -benchtime 1x.
func BenchmarkCommit(b *testing.B) {
	for _, c := range []struct{ rate, learnerCount int }{{200, 0}, {2000, 0}, {20000, 0}, {50000, 0}, {20000, 20}} {
		b.Run(fmt.Sprintf("rate=%d,learners=%d", c.rate, c.learnerCount), func(b *testing.B) {
			cluster := startTestCluster(b, 5, configureBenchmark)
			for range c.learnerCount {
				learner := cluster.newMember()
				require.NoError(b, cluster.members[0].AddMember(b.Context(), learner.describe(false)))
				learner.start()
				waitUntil(b, "the learner is current", func() bool { return learner.GetReplicaLag().CurrentFor > 0 })
			}
			command, latencies := make([]byte, 200), make([]time.Duration, 3*c.rate)
			var failureCount atomic.Int64
			var group sync.WaitGroup
			startedAt, cpuTime := time.Now(), getCPUTime(b)
			for i := range latencies {
				time.Sleep(time.Until(startedAt.Add(time.Duration(i) * time.Second / time.Duration(c.rate))))
				sentAt := time.Now()
				group.Go(func() {
					if _, err := cluster.members[i%5].Propose(b.Context(), command); err != nil {
						failureCount.Add(1)
					}
					latencies[i] = time.Since(sentAt)
				})
			}
			group.Wait()
			b.ReportMetric(float64(getCPUTime(b)-cpuTime)/float64(time.Since(startedAt)), "cores")
			b.ReportMetric(float64(failureCount.Load()), "failures")
			reportLatencies(b, latencies)
		})
	}
}

// BenchmarkFailover times the first commit after the leader's connections close.
func BenchmarkFailover(b *testing.B) {
	for _, isFast := range []bool{true, false} {
		b.Run(fmt.Sprintf("fast=%t", isFast), func(b *testing.B) {
			cluster := startTestCluster(b, 5, func(config *Config) {
				configureBenchmark(config)
				config.DisableFastElection = !isFast
			})
			var outages []time.Duration
			for b.Loop() {
				time.Sleep(100 * time.Millisecond)
				leader, followers := cluster.waitForLeader()
				term, startedAt := leader.GetStatus().Term, time.Now()
				leader.cancel(ErrClosed)
				for follower := followers[len(outages)%4]; ; {
					if _, err := follower.Propose(b.Context(), nil); err == nil && follower.GetStatus().Term > term {
						break
					}
				}
				outages = append(outages, time.Since(startedAt))
				leader.stop()
				leader.start()
			}
			reportLatencies(b, outages)
		})
	}
}

// BenchmarkCatchUp starts 18 non-voting members that lack 200,000 entries, most of
// which have left the leader's cache. It times queries of the leader's Raft loop
// until they have caught up or the term changes. Run it with -benchtime 1x.
func BenchmarkCatchUp(b *testing.B) {
	cluster := startTestCluster(b, 3, func(config *Config) {
		configureBenchmark(config)
		config.CheckpointLogBytes = 1 << 30
	})
	leader, _ := cluster.waitForLeader()
	for range 18 {
		learner := cluster.newMember()
		require.NoError(b, leader.AddMember(b.Context(), learner.describe(false)))
		learner.start()
		waitUntil(b, "the learner is current", func() bool { return learner.GetReplicaLag().CurrentFor > 0 })
		learner.stop()
	}
	var group sync.WaitGroup
	for range 1000 {
		group.Go(func() {
			for range 200 {
				if _, err := leader.Propose(b.Context(), make([]byte, 100)); err != nil {
					b.Error(err)
				}
			}
		})
	}
	group.Wait()

	learners, before := cluster.members[3:], leader.GetStatus()
	startedAt := time.Now()
	group.Go(func() { startMembers(learners...) })
	var latencies []time.Duration
	for isBehind := true; isBehind; time.Sleep(time.Millisecond) {
		sentAt := time.Now()
		status := leader.GetStatus()
		latencies = append(latencies, time.Since(sentAt))
		isBehind = status.Term == before.Term && slices.ContainsFunc(status.Peers, func(peer PeerStatus) bool { return peer.MatchIndex < before.CommitIndex })
	}
	b.ReportMetric(time.Since(startedAt).Seconds(), "catch-up-s")
	b.ReportMetric(float64(leader.GetStatus().Term-before.Term), "elections")
	group.Wait()
	reportLatencies(b, latencies)
}
