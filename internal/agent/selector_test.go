package agent

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/protocol"
)

// behavior is how a modeled controller appears to the agent.
type behavior int

const (
	behaviorHealthy        behavior = iota
	behaviorStopped                 // It resets connections.
	behaviorSilent                  // No packet arrives.
	behaviorPaused                  // Only its kernel answers.
	behaviorLagging                 // It cannot commit a Hello.
	behaviorBlackHole               // It answers a standby, but no Hello.
	behaviorFull                    // It refuses each Hello with modelRetryAfter.
	behaviorQueuing                 // The snapshot waits in a queue that advances.
	behaviorStuck                   // The queue advances, but this snapshot's bytes never arrive.
	behaviorSlowPath                // The snapshot arrives at model.slowPathRate.
	behaviorExecuting               // It reaches a leader, and has applied nothing since model.executionStart.
	behaviorJustCurrent             // It has caught up for a moment.
	behaviorBusy                    // It serves, but is never current.
	behaviorAcquiring               // Its Acquire never commits, and its link is overloaded in every other second.
	behaviorDrained                 // It serves, and reports Leaving.
	behaviorAtLimit                 // It serves, and reports IsFull.
	behaviorOverloaded              // It serves, and reports IsFull and IsOverloaded.
	behaviorDrainedLagging          // It lags, and reports Leaving.
)

const (
	modelTick         = time.Millisecond
	modelRetryAfter   = 2 * time.Second
	modelSnapshotSize = 400 << 10
)

type modelConnection struct {
	*contact
	probe         *protocol.Probe
	hasHello      bool
	snapshotSize  int
	lastHeartbeat time.Duration
}

// model runs a selector against controllers whose every answer takes one tick.
type model struct {
	*testing.T
	selector          *selector
	elapsed, wakeTime time.Duration
	behaviors         map[string]behavior
	heartbeatInterval time.Duration
	executionStart    time.Duration
	connections       []*modelConnection
	// slowPathRate is that of behaviorSlowPath, in bytes per second.
	snapshotSize, slowPathRate int
	// completeStatus, unless nil, changes each Status.
	completeStatus func(*modelConnection)

	dials, hellos       []string
	reasons             []error
	statusRequestCount  int
	standbyProbeCount   int
	earliestHelloByName map[string]time.Duration
}

func newModel(t *testing.T, seed uint64, controllerCount int) *model {
	m := &model{T: t, behaviors: map[string]behavior{}, heartbeatInterval: 10 * time.Millisecond, earliestHelloByName: map[string]time.Duration{}}
	m.snapshotSize, m.slowPathRate = modelSnapshotSize, 8<<10
	m.selector = newSelector(&Config{Hypervisor: fmt.Sprint("hv-", seed)}, m)
	var controllers []Controller
	for index := range controllerCount {
		controllers = append(controllers, Controller{Name: fmt.Sprint(index), Address: fmt.Sprint(index), Weight: 1})
	}
	m.selector.setControllers(controllers)
	return m
}

func (m *model) dial(c *contact) {
	m.dials, m.connections = append(m.dials, c.Name), append(m.connections, &modelConnection{contact: c})
	require.LessOrEqual(m, len(m.connections), maxContactCount+1)
}

func (m *model) getConnection(c *contact) *modelConnection {
	return m.connections[slices.IndexFunc(m.connections, func(open *modelConnection) bool { return open.contact == c })]
}

func (m *model) sendProbe(c *contact, probe *protocol.Probe) {
	m.getConnection(c).probe = probe
	if !m.getConnection(c).hasHello {
		m.standbyProbeCount++
	}
	if probe.RequestsStatus {
		m.statusRequestCount++
	}
}

func (m *model) startSession(c *contact, probe *protocol.Probe, _ bool) {
	require.False(m, slices.ContainsFunc(m.connections, func(open *modelConnection) bool { return open.hasHello }), "two sessions")
	require.GreaterOrEqual(m, m.elapsed, m.earliestHelloByName[c.Name], "retry_after")
	m.hellos, m.getConnection(c).hasHello = append(m.hellos, c.Name), true
	m.sendProbe(c, probe)
}

func (m *model) closeContact(c *contact, reason error) {
	if m.getConnection(c).hasHello {
		m.reasons = append(m.reasons, reason)
	}
	m.connections = slices.DeleteFunc(m.connections, func(open *modelConnection) bool { return open.contact == c })
}

func (m *model) deliverEvent(record func(*selector)) {
	m.selector.advanceClock(m.elapsed)
	record(m.selector)
	m.wakeTime = m.elapsed + m.selector.decide()
}

func (m *model) advanceTick() {
	m.elapsed += modelTick
	if m.elapsed >= m.wakeTime {
		m.deliverEvent(func(*selector) {})
	}
	for _, c := range slices.Clone(m.connections) {
		if m.selector.hasContact(c.contact) {
			m.serveConnection(c, m.behaviors[c.Name])
		}
	}
}

func (m *model) serveConnection(c *modelConnection, current behavior) {
	switch {
	case current == behaviorStopped:
		m.deliverEvent(func(s *selector) { s.close(c.contact, io.EOF, 0) })
	case current == behaviorSilent:
	case !c.isConnected:
		m.deliverEvent(func(s *selector) { s.recordConnection(c.contact) })
	case current == behaviorPaused, current == behaviorBlackHole && c.hasHello:
	case c.openTime == 0:
		m.deliverEvent(func(s *selector) { s.recordHandshake(c.contact, c.Name) })
	case current == behaviorFull && c.hasHello && !m.selector.master.isSwept():
		m.earliestHelloByName[c.Name] = m.elapsed + modelRetryAfter
		m.deliverEvent(func(s *selector) { s.close(c.contact, errors.New("overloaded"), modelRetryAfter) })
	case c.probe != nil && (!c.hasHello || c.probe.RequestsStatus), c.hasHello && m.elapsed-c.lastHeartbeat >= m.heartbeatInterval:
		m.deliverEvent(func(s *selector) { m.sendStatus(s, c, current) })
	}
}

func (m *model) sendStatus(s *selector, c *modelConnection, current behavior) {
	c.status = protocol.Status{Nonce: c.nonce, DetectsFailures: true, CurrentMs: 10_000}
	c.probe, c.lastHeartbeat = nil, m.elapsed
	size := 0
	c.status.Leaving = current == behaviorDrained || current == behaviorDrainedLagging
	c.status.IsFull, c.status.IsOverloaded = current == behaviorAtLimit || current == behaviorOverloaded, current == behaviorOverloaded
	switch current {
	case behaviorLagging, behaviorDrainedLagging:
		c.status.StalenessMs, c.status.CurrentMs = 10_000, 0
	case behaviorExecuting:
		backlogMs := uint32((m.elapsed - m.executionStart).Milliseconds())
		c.status.StalenessMs, c.status.BacklogMs, c.status.CurrentMs = backlogMs+30, backlogMs, 0
	case behaviorBusy:
		c.status.StalenessMs, c.status.CurrentMs, size = 150, 0, modelSnapshotSize
	case behaviorJustCurrent:
		c.status.CurrentMs = 250
	case behaviorQueuing, behaviorStuck:
		c.status.TransferProgress, c.status.IsTransferring = uint64(m.elapsed), current == behaviorStuck
	case behaviorAcquiring:
		c.status.TransferProgress = uint64(m.elapsed / time.Second % 2)
	case behaviorSlowPath:
		size = int(m.heartbeatInterval * time.Duration(m.slowPathRate) / time.Second)
	default:
		size = modelSnapshotSize
	}
	if m.completeStatus != nil {
		m.completeStatus(c)
	}
	s.recordStatus(c.contact)
	if c.hasHello {
		s.recordRead(size)
		c.snapshotSize += size
		if c.snapshotSize >= m.snapshotSize && !s.master.isSwept() {
			s.recordSweep()
		}
	}
}

func (m *model) runFor(duration time.Duration) {
	for range duration / modelTick {
		m.advanceTick()
	}
}

func (m *model) waitUntil(timeout time.Duration, condition func() bool) {
	m.Helper()
	for deadline := m.elapsed + timeout; !condition(); m.advanceTick() {
		if m.elapsed > deadline {
			m.Fatalf("timeout after %s: behaviors %v, dials %v, Hellos %v, reasons %v", timeout, m.behaviors, m.dials, m.hellos, m.reasons)
		}
	}
}

func (m *model) isServed() bool {
	master := &m.selector.master
	return master.contact != nil && master.isSwept() && m.selector.faultStart == 0 &&
		slices.Contains([]behavior{behaviorHealthy, behaviorFull, behaviorSlowPath}, m.behaviors[master.Name])
}

// setBehavior applies to the controllers from rank first to before rank end.
func (m *model) setBehavior(first, end int, next behavior) {
	for _, c := range m.selector.candidates[first:end] {
		m.behaviors[c.Name] = next
	}
}

// newSteadyModel has its master and its standby, and has forgotten its dials and Hellos.
func newSteadyModel(t *testing.T, seed uint64, controllerCount int) *model {
	m := newModel(t, seed, controllerCount)
	m.runFor(6 * time.Second)
	require.True(t, m.isServed())
	m.dials, m.hellos = nil, nil
	return m
}

func runWithSeeds(t *testing.T, seedCount uint64, test func(*testing.T, uint64)) {
	t.Parallel()
	for seed := range seedCount {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) { test(t, seed) })
	}
}

// The faults change at random for up to a minute. Then a majority is healthy, and the others keep any fault.
func TestAgentFindsAHealthyMajorityAfterAnyFaults(t *testing.T) {
	runWithSeeds(t, 600, func(t *testing.T, seed uint64) {
		random := rand.New(rand.NewPCG(seed, 0))
		controllerCount := []int{1, 3, 5, 9}[random.IntN(4)]
		m := newSteadyModel(t, seed, controllerCount)
		m.selector.hypervisorCount = int(seed/300) * 4000
		for range random.IntN(6) {
			for index := range controllerCount {
				m.setBehavior(index, index+1, behaviorStopped+behavior(random.IntN(int(behaviorFull))))
			}
			m.runFor(time.Duration(random.Int64N(int64(12 * time.Second))))
		}
		for position, index := range random.Perm(controllerCount) {
			if position <= controllerCount/2 {
				m.setBehavior(index, index+1, behaviorHealthy)
			} else {
				m.setBehavior(index, index+1, behavior(random.IntN(int(behaviorFull)+1)))
			}
		}
		m.waitUntil(5*time.Second, m.isServed)
	})
}

func TestEveryControllerIsTriedBeforeAnyIsRepeated(t *testing.T) {
	runWithSeeds(t, 40, func(t *testing.T, seed uint64) {
		const controllerCount = 45
		m := newModel(t, seed, controllerCount)
		random := rand.New(rand.NewPCG(seed, 0))
		for index := range controllerCount {
			m.setBehavior(index, index+1, behaviorStopped+behavior(random.IntN(int(behaviorFull))))
		}
		m.waitUntil(2*time.Minute, func() bool { return len(m.dials) >= controllerCount })
		require.Len(t, slices.Compact(slices.Sorted(slices.Values(m.dials[:controllerCount]))), controllerCount)
	})
}

func TestLongOutageCostsFewDials(t *testing.T) {
	for current, maxDialsPerSecond := range map[behavior]int{
		behaviorStopped: 5, behaviorSilent: 3, behaviorPaused: 2, behaviorLagging: 1, behaviorBlackHole: 1, behaviorFull: 2,
	} {
		m := newModel(t, 1, 5)
		m.setBehavior(0, 5, current)
		m.runFor(20 * time.Second)
		m.dials = nil
		m.runFor(time.Minute)
		require.LessOrEqual(t, len(m.dials), 63*maxDialsPerSecond, "behavior %d", current)
	}
}

func TestCrashOfTheMasterCostsNoRoundTrip(t *testing.T) {
	m := newSteadyModel(t, 1, 5)
	m.setBehavior(0, 1, behaviorStopped)
	m.advanceTick()
	require.Equal(t, []string{m.selector.candidates[1].Name}, m.hellos)
	require.Empty(t, m.dials)
}

func TestAgentWaitsInAQueueThatAdvancesButNotForBytesThatNeverArrive(t *testing.T) {
	m := newModel(t, 1, 5)
	m.setBehavior(0, 1, behaviorQueuing)
	m.runFor(5 * time.Minute)
	require.Len(t, m.dials, 1)
	require.Empty(t, m.reasons)
	m.setBehavior(0, 1, behaviorStuck)
	m.waitUntil(progressTimeout+minBackoff, m.isServed)
	require.Equal(t, []error{errStalled}, m.reasons)
}

func TestStartOrEndOfAnOverloadIsNoProgressOfAnAcquire(t *testing.T) {
	m := newModel(t, 1, 5)
	m.setBehavior(0, 1, behaviorAcquiring)
	m.waitUntil(progressTimeout+minBackoff, m.isServed)
	require.Equal(t, []error{errStalled}, m.reasons)
}

func TestSnapshotCompletesIfEveryPathIsSlow(t *testing.T) {
	m := newModel(t, 1, 5)
	m.setBehavior(0, 5, behaviorSlowPath)
	m.waitUntil(75*time.Second, m.isServed) // The bytes need 50 s.
	require.LessOrEqual(t, len(m.hellos), 5)
}

func TestLostPathIsLeftAfterUnansweredRequests(t *testing.T) {
	for interval, expected := range map[time.Duration]time.Duration{10 * time.Millisecond: 1100 * time.Millisecond, protocol.RareHeartbeatInterval: 1600 * time.Millisecond} {
		m := newSteadyModel(t, 1, 5)
		m.heartbeatInterval = interval
		m.runFor(10 * time.Second)
		lastHeartbeat := m.connections[0].lastHeartbeat
		m.setBehavior(0, 1, behaviorSilent)
		m.statusRequestCount = 0
		m.waitUntil(2*time.Second, func() bool { return len(m.reasons) > 0 })
		require.InDelta(t, expected, m.elapsed-lastHeartbeat, float64(5*modelTick), "interval %s", interval)
		require.Equal(t, 10, m.statusRequestCount, "interval %s", interval)
	}
}

func TestStallsOfTheAgentsHostAreNotSilence(t *testing.T) {
	for _, stall := range []time.Duration{150 * time.Millisecond, 2 * time.Second, time.Minute} {
		for silence := time.Duration(0); silence < 590*time.Millisecond; silence += 12 * time.Millisecond {
			m := newSteadyModel(t, 1, 5)
			m.setBehavior(0, 1, behaviorSilent)
			m.runFor(silence)
			m.elapsed += stall
			// A stalled kernel has dropped packets, and the master's retransmission takes time.
			m.runFor(400 * time.Millisecond)
			m.setBehavior(0, 1, behaviorHealthy)
			m.runFor(3 * time.Second)
			require.Empty(t, m.reasons, "stall of %s after a silence of %s", stall, silence)
		}
	}
}

func TestMasterThatBecomesIdleIsAskedOnce(t *testing.T) {
	m := newSteadyModel(t, 1, 5)
	m.heartbeatInterval = protocol.RareHeartbeatInterval
	m.runFor(time.Minute)
	require.Equal(t, 1, m.statusRequestCount)
}

func TestWideTransactionMovesNoAgentButAStuckStateMachineIsLeft(t *testing.T) {
	runWithSeeds(t, 20, func(t *testing.T, seed uint64) {
		m := newSteadyModel(t, seed, 5)
		finishTimes := map[string]time.Duration{}
		m.completeStatus = func(c *modelConnection) {
			m.reportOtherLags(c)
			c.status.CurrentMs = min(c.status.CurrentMs, uint32((m.elapsed - finishTimes[c.Name]).Milliseconds()))
		}
		m.executionStart = m.elapsed
		m.setBehavior(0, 5, behaviorExecuting)
		m.runFor(1500 * time.Millisecond)
		require.Empty(t, m.dials)
		for rank := 4; rank >= 0; rank-- { // The master finishes last.
			m.runFor(minAdvantageDuration / 5)
			m.setBehavior(rank, rank+1, behaviorHealthy)
			finishTimes[m.selector.candidates[rank].Name] = m.elapsed
		}
		m.runFor(2 * time.Second)
		require.Empty(t, m.reasons)

		m.executionStart = m.elapsed
		m.setBehavior(0, 1, behaviorExecuting)
		m.waitUntil(maxLagLimit+minBackoff, m.isServed)
		require.Equal(t, []error{errStale}, m.reasons)
	})
}

// The session's reader does not run, as on an overloaded host, while the timer and the standby's reader do.
func TestMasterWhoseBytesAreUnreadIsNotSilent(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	socket, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	defer socket.Close()
	masterSocket, err := listener.Accept()
	require.NoError(t, err)
	defer masterSocket.Close()
	_, err = masterSocket.Write([]byte{1, 2})
	require.NoError(t, err)

	m := newSteadyModel(t, 1, 5)
	m.setBehavior(0, 1, behaviorSilent)
	a := &Agent{selector: m.selector, lifetime: t.Context(), timer: time.NewTimer(time.Hour), session: &session{link: &link{socket: socket}}}
	readByteAndRun := func() {
		_, err := socket.Read(make([]byte, 1))
		require.NoError(t, err)
		for range 60 {
			m.runFor(50 * time.Millisecond)
			a.startTime = time.Now().Add(-m.elapsed)
			a.update(nil, func(*selector) {})
		}
	}
	readByteAndRun()
	require.Empty(t, m.reasons)
	readByteAndRun()
	require.Equal(t, []error{errSilent}, m.reasons)
}

func TestOverloadOfAllControllersCostsFewHandshakesAndNoMove(t *testing.T) {
	runWithSeeds(t, 10, func(t *testing.T, seed uint64) {
		m := newSteadyModel(t, seed, 20)
		m.completeStatus = func(c *modelConnection) {
			m.reportOtherLags(c)
			c.status.IsSaturated = c.status.BacklogMs > 0
		}
		for range 10 {
			m.executionStart = m.elapsed
			m.setBehavior(0, 20, behaviorExecuting)
			m.runFor(3500 * time.Millisecond)
			m.setBehavior(1, 20, behaviorJustCurrent)
			m.runFor(250 * time.Millisecond)
			m.setBehavior(0, 1, behaviorJustCurrent)
			m.runFor(250 * time.Millisecond)
		}
		require.Empty(t, m.reasons)
		require.LessOrEqual(t, len(m.dials), 6)
	})
}

func TestStuckMasterAndStandbyAreLeftWithoutAVerdict(t *testing.T) {
	runWithSeeds(t, 10, func(t *testing.T, seed uint64) {
		m := newSteadyModel(t, seed, 5)
		m.executionStart = m.elapsed
		m.setBehavior(0, 2, behaviorExecuting)
		m.waitUntil(3*time.Second, m.isServed)
	})
}

func TestLastResortIsLeftForABusyController(t *testing.T) {
	m := newModel(t, 1, 3)
	m.setBehavior(0, 3, behaviorSilent)
	m.setBehavior(0, 1, behaviorLagging)
	m.waitUntil(2*time.Second, func() bool { return len(m.hellos) > 0 })
	m.setBehavior(1, 3, behaviorBusy)
	m.waitUntil(500*time.Millisecond, func() bool { return m.selector.master.isSwept() })
}
