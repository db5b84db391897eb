package gateway

import (
	"cmp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/flow"
	"github.com/nalora-cloud/holdfast/internal/testbed/knownbug"
)

// listLocalHolders returns the indexes of the hosts whose switches forward for the gateway.
func (s *simulation) listLocalHolders() (indexes []int) {
	for index, host := range s.hosts {
		if host.holders[testRouter] == flow.HolderLocal {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

func TestGuestsReachAHolderThatIsRemovedWhileItsAgentIsDown(t *testing.T) {
	knownbug.ExpectFailure(t, "the guest's switch sends to a host that does not hold the gateway", func(t *testing.T) {
		s := newSimulation(t, 1, 0, 1, 2)
		s.requireHolder(0)
		s.hosts[0].elector = nil
		s.setCandidates(1, 2)
		s.runFor(time.Minute)
		// Without a learned flow, a switch sends to the first candidate.
		destination := cmp.Or(s.hosts[hostCount-1].holders[testRouter], s.candidates[0])
		require.Contains(t, s.listLocalHolders(), int(destination-s.hosts[0].tunnelIP), "the guest's switch sends to a host that does not hold the gateway")
	})
}

func TestCandidateWithoutAnUnderlayDoesNotKeepTheGateway(t *testing.T) {
	knownbug.ExpectFailure(t, "the host without an underlay holds the gateway", func(t *testing.T) {
		s := newSimulation(t, 1, 0, 1)
		s.hosts[0].hasUnderlay = false
		s.runFor(5 * time.Second)
		s.requireHolder(1)
		s.hosts[1].elector = nil
		s.runFor(3 * time.Second)
		s.hosts[1].startAgent()
		s.runFor(time.Minute)
		require.Equal(t, []int{1}, s.listLocalHolders(), "the host without an underlay holds the gateway")
	})
}

// With spanning tree, the physical switch discards all frames of an uplink that has a link.
func TestReturningCandidateWaitsUntilItsUplinkForwards(t *testing.T) {
	knownbug.ExpectFailure(t, "the gateway has moved to a blocked uplink", func(t *testing.T) {
		s := newSimulation(t, 1, 0, 1)
		returning := s.hosts[0]
		returning.hasSwitch, returning.elector = false, nil
		s.runFor(5 * time.Second)
		s.requireHolder(1)
		clear(returning.holders)
		returning.hasSwitch, returning.isUplinkBlocked = true, true
		returning.startAgent()
		s.runFor(20 * time.Second)
		require.Equal(t, []int{1}, s.listLocalHolders(), "the gateway has moved to a blocked uplink")
	})
}

// A restore can lower the generation: it undoes a change, or adds an offset to the versions that wraps their low 40 bits.
func TestGatewayFollowsItsListAfterARestore(t *testing.T) {
	knownbug.ExpectFailure(t, "the gateway ignores the restored list", func(t *testing.T) {
		s := newSimulation(t, 1, 0, 1)
		restoredGeneration := s.generation
		s.setCandidates(1, 0)
		s.runFor(5 * time.Second)
		s.requireHolder(1)
		s.setCandidates(0, 1)
		s.generation = restoredGeneration
		s.runFor(time.Minute)
		require.Equal(t, []int{0}, s.listLocalHolders(), "the gateway ignores the restored list")
	})
}

func TestCancelledHandoverKeepsTheConnections(t *testing.T) {
	knownbug.ExpectFailure(t, "the holder has lost its connections", func(t *testing.T) {
		const connectionCount = 2000
		s := newSimulation(t, 1, 0)
		holder := s.hosts[0]
		for port := range uint16(connectionCount) {
			holder.translatedPorts[1024+port] = translation{source: firstGuest + entry.IP(port%7), sourcePort: port}
		}
		s.lossPercent = 10 // The handover then takes several ticks.
		s.setCandidates(1, 0)
		for tickCount := 0; holder.elector.states[testRouter].handover == nil; tickCount++ {
			require.Less(t, tickCount, 100, "no handover has spanned a tick")
			s.runFor(TickInterval)
		}
		s.lossPercent = 0
		s.setCandidates(0)
		s.runFor(20 * time.Second)
		s.requireHolder(0)
		require.Equal(t, connectionCount, len(holder.translatedPorts), "the holder has lost its connections") //nolint:testifylint // Len would print the map.
	})
}
