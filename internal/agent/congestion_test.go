package agent

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestIdleNoticePreventsARequestForAStatus(t *testing.T) {
	for _, isIdle := range []bool{false, true} {
		m := newSteadyModel(t, 1, 3)
		m.runFor(time.Second)
		m.completeStatus = func(c *modelConnection) { c.status.IsIdle = isIdle && c.hasHello }
		m.runFor(m.heartbeatInterval)
		m.heartbeatInterval, m.statusRequestCount = 500*time.Millisecond, 0
		m.runFor(400 * time.Millisecond)
		require.Equal(t, isIdle, m.statusRequestCount == 0)
	}
}

func TestSearchSparesOverloadedLinks(t *testing.T) {
	countProbes := func(isCongested bool) (probeCount int) {
		m := newSteadyModel(t, 1, 3)
		m.completeStatus = func(c *modelConnection) {
			c.status.IsCongested = isCongested
			if !c.hasHello {
				probeCount++
			}
		}
		m.runFor(5 * time.Second)
		m.setBehavior(0, 3, behaviorLagging)
		probeCount = 0
		m.runFor(4 * time.Second)
		count := probeCount

		m.setBehavior(1, 3, behaviorHealthy)
		m.waitUntil(congestedProbeInterval*3/2, m.isServed)
		return count
	}
	require.Greater(t, countProbes(false), 20)
	require.LessOrEqual(t, countProbes(true), 5)
}
