package gateway

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/entry"
)

// failoverBound leaves 100 ms of the promised second to the packets.
const failoverBound = 900 * time.Millisecond

func (s *simulation) setControllers(hasController bool) {
	for _, host := range s.hosts {
		host.hasController = hasController
	}
}

func TestCandidatesTakeOverInOrderWithoutControllers(t *testing.T) {
	for seed := range uint64(20) {
		s := newSimulation(t, seed, 0, 1, 2)
		s.setControllers(false)
		for index := range 2 {
			s.requireHolder(index)
			s.hosts[index].hasSwitch = false
			s.runFor(failoverBound)
			s.requireHolder(index + 1)
			s.runFor(time.Second)
		}
		for _, host := range s.hosts {
			host.hasSwitch = true
		}
		claimCount := s.hosts[0].claimCount + s.hosts[1].claimCount
		s.runFor(time.Minute)
		s.requireHolder(2)
		require.Equal(t, claimCount, s.hosts[0].claimCount+s.hosts[1].claimCount)
		s.setControllers(true)
		s.runFor(time.Second)
		s.requireHolder(0)
	}
}

func TestSwitchWithoutAnAgentFollowsAFailover(t *testing.T) {
	for seed := range uint64(20) {
		s := newSimulation(t, seed, 0, 1, 2)
		guestHost := s.hosts[hostCount-1]
		s.setControllers(false)
		s.hosts[0].hasSwitch = false
		s.runFor(5 * time.Second)
		s.requireHolder(1)
		require.Zero(t, guestHost.switchClaimCount, "its agent has answered")
		guestHost.elector, s.hosts[1].hasSwitch = nil, false
		s.runFor(failoverBound)
		s.requireHolder(2)
	}
}

func TestGatewayIsSettledOnlyAfterItsHandover(t *testing.T) {
	s := newSimulation(t, 1, 0, 1)
	holder := s.hosts[0].elector
	s.setCandidates(1, 0)
	s.hosts[0].elector = nil // Its switch still forwards.
	s.runFor(2 * time.Second)
	require.Empty(t, s.hosts[1].elector.ListSettled())
	s.hosts[0].elector = holder
	s.runFor(time.Second)
	s.requireHolder(1)
	for _, host := range s.hosts[:2] {
		require.Equal(t, map[uint16]uint64{testSlot: s.generation}, host.elector.ListSettled())
	}
}

func TestStallDuringAMoveNeitherSettlesNorDelaysIt(t *testing.T) {
	s := newSimulation(t, 1, 0, 1)
	s.hosts[1].hasFlows = false
	s.setCandidates(1, 0)
	s.runFor(time.Second)
	s.now = s.now.Add(2 * maxStall)
	s.runFor(time.Second)
	require.True(t, s.hosts[0].elector.states[testRouter].isConfirmed)
	require.Empty(t, s.hosts[1].elector.ListSettled())
	s.hosts[1].hasFlows = true
	s.runFor(3 * TickInterval)
	s.requireHolder(1)
}

func TestGatewayIsSettledDuringAHoldDown(t *testing.T) {
	s := newSimulation(t, 1, 0, 1)
	s.hosts[0].hasSwitch = false
	s.runFor(2 * time.Second)
	s.hosts[0].hasSwitch = true
	s.runFor(time.Second)
	s.requireHolder(1)
	require.NotEmpty(t, s.hosts[0].elector.ListSettled())
}

func TestHostThatIsCutOffWithAnOutdatedListStaysSilent(t *testing.T) {
	for _, cutOffIndex := range []int{0, 1} {
		t.Run(fmt.Sprint("candidate ", cutOffIndex), func(t *testing.T) {
			s := newSimulation(t, 1, 0, 1)
			cutOff := s.hosts[cutOffIndex]
			cutOff.hasController, cutOff.hasUnderlay = false, false
			s.setCandidates(2, 3)
			s.runFor(5 * time.Second)
			s.requireHolder(2)
			claimCount := cutOff.claimCount
			s.runFor(130 * time.Second)
			cutOff.startAgent()
			s.runFor(130 * time.Second)
			cutOff.hasUnderlay = true
			s.runFor(130 * time.Second)
			s.requireHolder(2)
			require.Equal(t, claimCount, cutOff.claimCount)
		})
	}
}

func TestGatewayThatReturnsIsAnnouncedAgain(t *testing.T) {
	s := newSimulation(t, 1, 0)
	for _, index := range []int{1, 0, 1, 0} {
		s.setCandidates(index)
		s.runFor(time.Second)
		s.requireHolder(index)
	}
}

func TestHolderIsRemovedWhileItsAgentIsDown(t *testing.T) {
	s := newSimulation(t, 1, 0, 1)
	s.hosts[0].elector = nil
	s.setCandidates(1)
	s.runFor(5 * time.Second)
	require.Same(t, s.hosts[0], s.macLocation, "its switch still forwards")
	s.hosts[0].startAgent()
	s.runFor(3 * time.Second)
	s.requireHolder(1)
}

func TestHolderWithoutAnUplinkHandsTheGatewayOver(t *testing.T) {
	s := newSimulation(t, 1, 0, 1)
	s.setControllers(false)
	s.hosts[0].translatedPorts[1024], s.hosts[0].hasUplink = translation{source: firstGuest, sourcePort: 1024}, false
	s.runFor(3 * TickInterval)
	s.requireHolder(1)
	require.Len(t, s.hosts[1].translatedPorts, 1)
	s.hosts[1].hasUplink = false
	s.runFor(time.Minute)
	s.hosts[0].hasUplink = true
	s.runFor(3 * TickInterval)
	s.requireHolder(0)
}

func TestCandidateWaitsForItsFlows(t *testing.T) {
	s := newSimulation(t, 1, 0)
	s.hosts[1].hasFlows = false
	s.setCandidates(1, 0)
	s.runFor(time.Minute)
	s.requireHolder(0)
	s.hosts[1].hasFlows = true
	s.runFor(time.Second)
	s.requireHolder(1)
}

func TestRestartOfAnyAgentWritesNoFlow(t *testing.T) {
	s := newSimulation(t, 1, 0, 1, 2)
	for _, host := range s.hosts {
		host.writeCount = 0
	}
	for _, host := range s.hosts {
		host.elector = nil
		s.runFor(10 * time.Second)
		host.startAgent()
		s.runFor(10 * time.Second)
	}
	s.requireHolder(0)
	for index, host := range s.hosts {
		require.Zero(t, host.writeCount, "host %d", index)
	}
}

func TestOnlyTheHolderBroadcastsInTheSteadyState(t *testing.T) {
	s := newSimulation(t, 1, 0, 1, 2)
	s.runFor(time.Minute)
	for _, host := range s.hosts {
		host.broadcastCount = 0
	}
	s.runFor(10 * broadcastSeconds * time.Second)
	for index, expected := range []int{10, 0, 0, 0, 0} {
		require.Equal(t, expected, s.hosts[index].broadcastCount, "host %d", index)
	}
}

func TestHandoverMovesEveryConnectionDespiteLoss(t *testing.T) {
	const connectionCount = 2000
	for seed := range uint64(5) {
		s := newSimulation(t, seed, 0, 1)
		s.lossPercent = 10
		for port := range uint16(connectionCount) {
			s.hosts[0].translatedPorts[1024+port] = translation{source: firstGuest + entry.IP(port%7), sourcePort: port}
		}
		for _, candidates := range [][]int{{1, 0}, {2}, {0, 2}} {
			s.setCandidates(candidates...)
			s.runFor(20 * time.Second)
			s.requireHolder(candidates[0])
			require.Len(t, s.hosts[candidates[0]].translatedPorts, connectionCount)
			for _, host := range s.hosts {
				if !host.gateway.isLocal() {
					clear(host.translatedPorts) // Its agent flushes a zone without flows.
				}
			}
		}
	}
}

func TestFirstCandidateHoldsTheGatewayAfterRandomFaults(t *testing.T) {
	for seed := range uint64(200) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			s, first := newSimulation(t, seed, 0, 1, 2), 0
			for range 30 {
				switch host := s.hosts[s.random.IntN(hostCount)]; s.random.IntN(8) {
				case 0:
					host.hasSwitch = !host.hasSwitch
				case 1:
					host.hasUnderlay = !host.hasUnderlay
				case 2:
					host.hasController = !host.hasController
				case 3:
					host.elector = nil
				case 4:
					host.startAgent()
				case 5:
					s.lossPercent = s.random.IntN(3) * 30
				case 6:
					candidates := s.random.Perm(hostCount - 1)[:1+s.random.IntN(3)]
					first = candidates[0]
					s.setCandidates(candidates...)
				case 7:
					host.hasUplink = !host.hasUplink
				}
				s.runFor(time.Duration(s.random.IntN(15)) * TickInterval)
			}
			s.lossPercent = 0
			for _, host := range s.hosts {
				host.hasSwitch, host.hasUnderlay, host.hasController, host.hasUplink = true, true, true, true
				if host.elector == nil {
					host.startAgent()
				}
			}
			s.runFor(6 * time.Second)
			require.Same(t, s.hosts[first], s.macLocation)
			s.runFor(time.Duration(guestQuestionInterval) * TickInterval)
			s.requireHolder(first)
		})
	}
}
