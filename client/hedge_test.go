package client

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestHedgeCreditIsProportionalToCallsAndBounded(t *testing.T) {
	budget := newHedgeBudget()
	countHedges := func(callCount uint64) (hedgeCount int) {
		for budget.takeCredit(callCount) {
			hedgeCount++
		}
		return hedgeCount
	}
	assert.Equal(t, initialHedgeCredit, countHedges(9))
	assert.Equal(t, 100, countHedges(1000))
	assert.Zero(t, countHedges(990), "a concurrent caller's older count earns nothing")
	assert.Equal(t, maximumHedgeCredit, countHedges(1_000_000))
}
