package commit

import (
	"bytes"
	"context"
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/consensus"
	"github.com/nalora-cloud/holdfast/internal/controller/statemachine"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/intent/intenttest"
	"github.com/nalora-cloud/holdfast/internal/testbed/knownbug"
)

// localLog applies each proposal at once, with the time of a leader whose clock has leaderOffset.
type localLog struct {
	*Pipeline
	t            *testing.T
	leaderOffset time.Duration

	mutex sync.Mutex
	index uint64
}

func newLocalLog(t *testing.T, featureVersion uint32, leaderOffset time.Duration) *localLog {
	l := &localLog{t: t, leaderOffset: leaderOffset}
	var checkpoint bytes.Buffer
	_, err := intent.NewStateAt(featureVersion).Snapshot().WriteTo(&checkpoint)
	require.NoError(t, err)
	machine := statemachine.New()
	require.NoError(t, machine.Restore(0, &checkpoint))
	l.Pipeline = NewPipeline(Config{
		Machine: machine, MaxQueuedCalls: 16, WaitForRead: func(context.Context) error { return nil },
		GetSenderPressure: func() float64 { return 0 }, GetMasterLag: func() time.Duration { return 0 },
		GetBacklogs: func() (typical, tail time.Duration) { return 0, 0 }, GetReplicaLag: func() consensus.ReplicaLag { return consensus.ReplicaLag{} },
		StartProposals: func(proposals []consensus.Proposal) {
			for _, proposal := range proposals {
				proposal.Finish(l.applyCommand(proposal.Command), nil)
			}
		},
	})
	return l
}

func (l *localLog) applyCommand(command []byte) consensus.Result {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.index++
	results := l.config.Machine.Apply([]consensus.Entry{{Index: l.index, Term: 1, Command: command, Time: time.Now().Add(l.leaderOffset)}})
	return consensus.Result{Index: l.index, Data: results[0]}
}

func (l *localLog) prepareGroup(requestID string) *Transaction {
	request := intenttest.NewRequest(intenttest.Put(&holdfastv1.SecurityGroup{Id: "group", Tenant: "acme"}))
	request.RequestId = requestID
	transaction, err := l.PrepareTransaction(l.t.Context(), request, l.EstimateCharges("operator/test", request)[0], nil)
	require.NoError(l.t, err)
	return transaction
}

func (l *localLog) commitGroup(requestID string) {
	_, err := l.CommitTransaction(l.prepareGroup(requestID))
	require.NoError(l.t, err)
}

func TestRequestWithoutIssuedAtDependsOnNoClock(t *testing.T) {
	for _, featureVersion := range []uint32{intent.FeatureVersion3, intent.FeatureVersion4} {
		for _, leaderOffset := range []time.Duration{0, -90 * time.Second, time.Hour} {
			t.Run(fmt.Sprint("feature version ", featureVersion, ", offset ", leaderOffset), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					l := newLocalLog(t, featureVersion, leaderOffset)
					go l.Run(t.Context(), nil)
					l.commitGroup("")
					delayed := l.prepareGroup("repeated")
					l.commitGroup("repeated")
					for range 2 * intent.RequestRetention / time.Second {
						time.Sleep(time.Second)
						l.commitGroup("")
					}
					if featureVersion >= intent.FeatureVersion4 || leaderOffset == 0 {
						_, err := decodeResult(l.applyCommand(delayed.command))
						require.Error(t, err, "a copy was applied after its outcome had been evicted")
					}
				})
			})
		}
	}
}

func TestFirstRequestToANewLeaderDependsOnNoClock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newLocalLog(t, intent.FeatureVersion3, 0)
		go l.Run(t.Context(), nil)
		l.commitGroup("")
		l.index++
		l.config.Machine.Apply([]consensus.Entry{{Index: l.index, Term: 2}})
		l.leaderOffset = -200 * time.Second
		l.commitGroup("")
	})
}

func TestRequestInFlightDependsOnNoClockBelowFeatureVersion4(t *testing.T) {
	knownbug.ExpectFailure(t, "ahead of the leader's clock", func(t *testing.T) {
		l := newLocalLog(t, intent.FeatureVersion3, 0)
		go l.Run(t.Context(), nil)
		l.commitGroup("")
		inFlight := l.prepareGroup("in-flight")
		l.leaderOffset = -200 * time.Second
		_, err := l.CommitTransaction(inFlight)
		require.NoError(t, err)
	})
}

func TestRecordedOutcomesLimitTheHeavyTenantsRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newLocalLog(t, intent.FeatureVersion3, 0)
		l.outcomes = newOutcomeLimiter(outcomeLimits{burstBytes: 50_000, sustainedRate: 100, maxBytes: 1 << 30})
		go l.Run(t.Context(), nil)
		isRateLimitedAfter := func(perSecond int, duration time.Duration) bool {
			for range int(duration.Seconds()) * perSecond {
				time.Sleep(time.Second / time.Duration(perSecond))
				l.commitGroup("")
			}
			return l.Scheduler.IsRateLimited()
		}
		require.False(t, isRateLimitedAfter(150, 2*time.Second), "a burst")
		require.True(t, isRateLimitedAfter(108, 3*time.Second))
		require.False(t, isRateLimitedAfter(50, 5*time.Second))
	})
}

func TestRecordedOutcomesHaveNoCliff(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const recordBytes, scale, offeredRate = 100, 100, 100_000
		limits := defaultOutcomeLimits
		limits.sustainedRate /= scale
		limiter := newOutcomeLimiter(limits)
		var counts []int // The outcomes of each second, each of which stands for scale.
		byteCount, retentionSeconds := int64(0), int(intent.RequestRetention.Seconds())+3
		for second := range 3 * retentionSeconds {
			counts = append(counts, 0)
			for range offeredRate / scale {
				time.Sleep(time.Second * scale / offeredRate)
				if limiter.admitOutcome(byteCount) {
					counts[second], byteCount = counts[second]+1, byteCount+recordBytes*scale
				}
			}
			require.Greater(t, counts[second]*scale, 50_000, "second %d", second)
			require.LessOrEqual(t, byteCount, limits.maxBytes)
			if second >= retentionSeconds {
				byteCount -= int64(counts[second-retentionSeconds]) * recordBytes * scale
			}
		}
	})
}

func TestRevocationOutlastsTheLeasesFromBeforeARaise(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newLocalLog(t, intent.FeatureVersion3, 0)
		time.Sleep(time.Minute)
		raise, err := intent.NewRaiseCommand(intent.FeatureVersion4).MarshalVT()
		require.NoError(t, err)
		l.applyCommand(raise)
		require.Greater(t, l.GetRevocationDelay(), authorizationLease)
		time.Sleep(time.Second)
		require.Zero(t, l.GetRevocationDelay())
	})
}

func TestRejectionMarkerKeepsTheCallerAndTheExpiry(t *testing.T) {
	transaction := newLocalLog(t, intent.FeatureVersion4, 0).prepareGroup("rejected")
	require.NoError(t, transaction.replaceWithRejection(&intent.Error{Code: intent.Code_RESOURCE_EXHAUSTED}))
	var marker intent.Command
	require.NoError(t, marker.UnmarshalVT(transaction.command))
	require.Equal(t, "operator/test", marker.Caller)
	require.Positive(t, marker.ExpiresAtMs)
}

func TestRecordedOutcomesOfManyLightTenantsAreBounded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newLocalLog(t, intent.FeatureVersion4, 0)
		const maxBytes = 5_000
		l.outcomes.limits.maxBytes = maxBytes
		go l.Run(t.Context(), nil)
		tenantCount := 0
		// commitBurst returns the number of refusals.
		commitBurst := func(transactionCount int) (refusalCount int) {
			for range transactionCount {
				tenantCount++
				name := fmt.Sprint("tenant-", tenantCount)
				request := intenttest.NewRequest(intenttest.Put(&holdfastv1.SecurityGroup{Id: name, Tenant: name}))
				transaction, err := l.PrepareTransaction(t.Context(), request, l.EstimateCharges("operator/"+name, request)[0], nil)
				if err == nil {
					_, err = l.CommitTransaction(transaction)
				}
				if err != nil {
					require.Equal(t, "overloaded", GetOutcome(err))
					refusalCount++
				}
			}
			return refusalCount
		}
		commitBurst(1_000)
		require.Less(t, l.config.Machine.GetRequestBytes(), int64(10*maxBytes), "the recorded outcomes keep growing")
		for range 70 {
			time.Sleep(5 * time.Second)
			require.Zero(t, commitBurst(1), "some transactions must pass, and evict the outcomes")
		}
		require.Less(t, l.config.Machine.GetRequestBytes(), int64(maxBytes))
	})
}
