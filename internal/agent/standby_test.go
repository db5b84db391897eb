package agent

import (
	"fmt"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/protocol"
)

// pushVerdict makes the standby of the given rank report the master as failing.
func (m *model) pushVerdict(rank int) {
	suspects := []*protocol.Suspect{{Name: m.selector.master.peerName}}
	m.completeStatus = func(c *modelConnection) { c.status.Suspects = suspects }
	for _, c := range m.connections {
		if c.candidate == m.selector.candidates[rank] {
			m.deliverEvent(func(s *selector) { m.sendStatus(s, c, behaviorHealthy) })
			return
		}
	}
	m.Fatalf("the agent has no connection to its choice %d", rank)
}

func TestVerdictLeadsToTheFirstStandbyThatIsAlive(t *testing.T) {
	for silentCount, timeout := range map[int]time.Duration{1: modelTick, 2: answerSpread + modelTick} {
		m := newSteadyModel(t, 1, 5)
		m.setBehavior(0, silentCount, behaviorSilent)
		m.pushVerdict(2)
		require.Empty(t, m.hellos)
		m.runFor(timeout)
		require.Equal(t, []string{m.selector.candidates[silentCount].Name}, m.hellos)
		require.Empty(t, m.dials)
	}
}

func TestSecondStandbyIsKeptOnlyIfTwoControllersCanFail(t *testing.T) {
	for controllerCount, expected := range map[int]int{2: 1, 3: 1, 4: 2, 45: 2} {
		m := newSteadyModel(t, 1, controllerCount)
		m.runFor(time.Minute)
		require.Len(t, m.selector.contacts, expected, "%d controllers", controllerCount)
		require.Empty(t, m.dials)
	}
}

func TestMasterAndStandbysAreInDifferentZones(t *testing.T) {
	runWithSeeds(t, 20, func(t *testing.T, seed uint64) {
		m := newSteadyModel(t, seed, 9)
		var controllers []Controller
		for index := range 9 {
			controllers = append(controllers, Controller{Name: fmt.Sprint(index), Address: fmt.Sprint(index), Weight: 1, Zone: fmt.Sprint(index % 3)})
		}
		m.selector.setControllers(controllers)
		m.runFor(10 * time.Second)
		require.Empty(t, m.hellos)
		var zones []string
		for _, c := range m.connections {
			zones = append(zones, c.Zone)
		}
		require.ElementsMatch(t, []string{"0", "1", "2"}, zones)
	})
}

func TestLargeFleetSpreadsTheReplacementOfItsSecondStandbys(t *testing.T) {
	const seedCount = 40
	earlyCount := 0
	for seed := range uint64(seedCount) {
		m := newSteadyModel(t, seed, 5)
		m.selector.hypervisorCount = 4000
		m.setBehavior(1, 2, behaviorSilent)
		m.deliverEvent(func(s *selector) { s.close(s.findStandby(func(*contact) bool { return true }), io.EOF, 0) })
		m.runFor(2 * time.Second)
		if len(m.dials) > 0 {
			earlyCount++
		}
		m.runFor(maxSecondDialSpread + contactTimeout)
		require.Contains(t, m.dials, m.selector.candidates[3].Name)
	}
	require.Less(t, earlyCount, seedCount/3)
}

func TestBackupsWithoutCapacityGetFewProbes(t *testing.T) {
	runWithSeeds(t, 5, func(t *testing.T, seed uint64) {
		m, backupEpoch := newSteadyModel(t, seed, 5), uint64(7)
		m.selector.master.epoch = backupEpoch
		m.completeStatus = func(c *modelConnection) { c.status.OffersBackup, c.status.BackupEpoch = true, backupEpoch }
		countProbes := func() int {
			m.runFor(10 * time.Second)
			m.standbyProbeCount = 0
			m.runFor(time.Minute)
			return m.standbyProbeCount
		}
		usualCount := countProbes()
		backupEpoch = 0
		require.Less(t, countProbes(), usualCount*3/2)
		backupEpoch = 7
		m.runFor(5 * reviewInterval)
		for _, c := range m.selector.contacts {
			require.True(t, m.selector.isBackup(c))
		}
	})
}
