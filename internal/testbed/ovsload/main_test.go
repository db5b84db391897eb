package main

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestInvalidStepsAreRejected(t *testing.T) {
	for _, text := range []string{"cache", "cache=many", "updates=-1", "load=1", "unknown"} {
		_, err := parseStep(text)
		require.ErrorContains(t, err, text)
	}
	parsed, err := parseStep("updates=100")
	require.NoError(t, err)
	require.Equal(t, 100, parsed.argument)
}

func TestPairsJoinAGuestWithARemotePortOfItsTenant(t *testing.T) {
	built := newTopology(3750, false)
	require.Len(t, built.guests, 55)
	isListed := map[[2]port]bool{}
	for _, pair := range built.listPairs(5000) {
		require.Zero(t, pair[0].hypervisor)
		require.NotZero(t, pair[1].hypervisor)
		require.Equal(t, pair[0].tenant, pair[1].tenant)
		isListed[pair] = true
	}
	require.Len(t, isListed, 5000)
}
