package client

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestSpeculativeHedgesLeaveTheBudgetOfAFailover(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		budget := newHedgeBudget()
		countHedges := func(hasEvidence bool) (hedgeCount int) {
			for budget.takeToken(hasEvidence) {
				hedgeCount++
			}
			return hedgeCount
		}
		assert.Equal(t, speculativeHedgeBurst, countHedges(false))
		assert.Equal(t, hedgeBudgetCapacity-speculativeHedgeBurst, countHedges(true))
		time.Sleep(time.Second)
		assert.Zero(t, countHedges(false))
		assert.Equal(t, hedgeBudgetPerSecond, countHedges(true))
	})
}

func TestHedgeAndDemotionDependOnSilence(t *testing.T) {
	const millisecond = time.Millisecond
	for name, test := range map[string]struct {
		attemptAge, silence           time.Duration
		hasEvidence                   bool
		expectsHedge, expectsDemotion bool
	}{
		"slow":                 {attemptAge: 900 * millisecond},
		"lost":                 {attemptAge: lostAttemptTimeout, expectsHedge: true},
		"briefly silent":       {attemptAge: 30 * millisecond, silence: time.Hour, expectsHedge: true},
		"silent":               {attemptAge: 200 * millisecond, silence: 200 * millisecond, expectsHedge: true, expectsDemotion: true},
		"silent with evidence": {attemptAge: 30 * millisecond, silence: time.Hour, hasEvidence: true, expectsHedge: true, expectsDemotion: true},
	} {
		synctest.Test(t, func(t *testing.T) {
			now, leader, follower := getMonotonicTime(), newEndpoint("leader:1"), newEndpoint("follower:1")
			leader.health.Store(int32(healthGood))
			follower.health.Store(int32(healthGood))
			leader.lastCompletion.Store(int64(now - test.silence))
			follower.lastCompletedStart.Store(int64(now - time.Hour))
			if test.hasEvidence {
				follower.lastCompletedStart.Store(int64(now - millisecond))
			}
			subject := &call{
				client: &Client{pool: &pool{}, hedgeBudget: newHedgeBudget()}, attemptTimeout: minimumHedgeDelay,
				pending: []*attempt{{target: leader, start: now - test.attemptAge}}, lastAttemptStart: now - test.attemptAge,
			}
			subject.client.pool.endpoints.Store(&[]*endpoint{leader, follower})
			target, hasEvidence := subject.selectHedgeTarget()
			assert.Equal(t, test.expectsHedge, target == follower, name)
			assert.Equal(t, test.hasEvidence, hasEvidence, name)
			assert.Equal(t, test.expectsDemotion, leader.getHealth() == healthSilent, name)
		})
	}
}
