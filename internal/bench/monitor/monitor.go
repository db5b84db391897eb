// Package monitor observes controllers from outside, by polling their status
// and metrics. It works the same for local and for remote controllers.
package monitor

import (
	"context"
	"net/http"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/api/holdfast/v1/holdfastv1connect"
	"github.com/nalora-cloud/holdfast/internal/bench/topology"
)

const (
	// pollTimeout is the silence after which a controller counts as unreachable.
	pollTimeout = time.Second
	// minNonVoterInterval keeps the polls of dozens of non-voters from loading the driver.
	minNonVoterInterval = 25 * time.Millisecond
	// stalenessLimit is longer than an election, during which every replica is stale.
	stalenessLimit = time.Second
)

// Condition classifies a controller's status.
type Condition uint8

const (
	// Unreachable means that the poll failed or timed out.
	Unreachable Condition = iota
	// Recovering means that the controller is loading, or its disk is unproven.
	Recovering
	// Stale means that the controller could vote but has lost contact with a majority.
	Stale
	// Healthy means that the controller serves.
	Healthy
)

// Sample is the result of one poll.
type Sample struct {
	SentAt    time.Time
	Condition Condition
	// Status is nil if Condition is Unreachable.
	Status *holdfastv1.LocalStatus
}

// IsLeader reports whether the controller leads and is current with a majority.
func (s Sample) IsLeader() bool { return s.Status.GetRole() == "leader" && s.Status.GetCurrent() }

// Transition is a change of a controller's condition.
type Transition struct {
	Time      time.Time
	Condition Condition
	// WasLeader reports whether the controller led just before.
	WasLeader bool
}

// Monitor polls every controller of a topology. Controllers are identified by index.
type Monitor struct {
	pollers sync.WaitGroup
	cancel  context.CancelFunc

	mutex       sync.Mutex
	controllers []controllerState
	leaderTerm  uint64
	elections   []time.Time
	leaders     []string // The winner of each of elections.
}

type controllerState struct {
	sample      Sample
	transitions []Transition
	name        string
	usage       Usage
}

// Start polls each voter every interval, and each non-voter no more often, until Close.
func Start(cluster *topology.Topology, httpClient *http.Client, interval time.Duration) *Monitor {
	ctx, cancel := context.WithCancel(context.Background())
	m := &Monitor{cancel: cancel, controllers: make([]controllerState, len(cluster.Controllers))}
	for index, controller := range cluster.Controllers {
		m.controllers[index] = controllerState{name: controller.Name, usage: Usage{SentBytes: map[string]float64{}}}
		service := holdfastv1connect.NewClusterServiceClient(httpClient, controller.GetAPIURL())
		interval := interval
		if !controller.Voter {
			interval = max(interval, minNonVoterInterval)
		}
		m.pollers.Go(func() {
			repeatCall(ctx, interval, func(pollContext context.Context) {
				sample := Sample{SentAt: time.Now()}
				response, err := service.GetLocalStatus(pollContext, connect.NewRequest(&holdfastv1.GetLocalStatusRequest{}))
				if err == nil {
					sample.Status, sample.Condition = response.Msg, classifyStatus(response.Msg, controller.Voter)
				}
				if ctx.Err() == nil {
					m.recordSample(index, sample)
				}
			})
		})
		m.pollers.Go(func() { m.pollUsage(ctx, index, controller.MetricsAddress) })
	}
	return m
}

func repeatCall(ctx context.Context, interval time.Duration, call func(context.Context)) {
	ticker := time.NewTicker(interval)
	defer ticker.Stop()
	for {
		callContext, cancel := context.WithTimeout(ctx, pollTimeout)
		call(callContext)
		cancel()
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return
		}
	}
}

func getStaleness(status *holdfastv1.LocalStatus) time.Duration {
	return time.Duration(min(status.StalenessMs, 1e9) * float64(time.Millisecond))
}

func classifyStatus(status *holdfastv1.LocalStatus, voter bool) Condition {
	switch {
	case status.RecoveryState != "" || status.Role == "recovering" || voter && status.Role == "non-voter":
		return Recovering
	case getStaleness(status) > stalenessLimit:
		return Stale
	}
	return Healthy
}

func (m *Monitor) recordSample(index int, sample Sample) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	state := &m.controllers[index]
	// A new process reports at most its uptime as staleness, although it is still catching up.
	if sample.Condition == Healthy && state.sample.Condition != Healthy && !sample.Status.GetReady() {
		sample.Condition = Stale
	}
	if sample.Condition != state.sample.Condition {
		transition := Transition{Time: time.Now(), Condition: sample.Condition}
		switch {
		case sample.Condition == Unreachable:
			// The last answer proves only that the controller ran when that poll was sent:
			// a retransmitted answer can arrive long after a crash, and holds up the next poll.
			transition.Time = state.sample.SentAt
		case sample.Condition == Stale && state.sample.Condition == Healthy:
			transition.Time = transition.Time.Add(-getStaleness(sample.Status))
		}
		transition.WasLeader = m.getLeaderAt(transition.Time) == state.name
		state.transitions = append(state.transitions, transition)
	}
	state.sample = sample
	if sample.IsLeader() && sample.Status.Term > m.leaderTerm {
		m.leaderTerm = sample.Status.Term
		m.elections, m.leaders = append(m.elections, time.Now()), append(m.leaders, state.name)
	}
}

// GetSamples returns each controller's latest sample.
func (m *Monitor) GetSamples() []Sample {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	samples := make([]Sample, len(m.controllers))
	for index := range samples {
		samples[index] = m.controllers[index].sample
	}
	return samples
}

// GetTransitions returns a controller's changes of condition. It starts as Unreachable.
func (m *Monitor) GetTransitions(index int) []Transition {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return slices.Clone(m.controllers[index].transitions)
}

// GetElections returns the times at which a leader of a new term was first seen.
func (m *Monitor) GetElections() []time.Time {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return slices.Clone(m.elections)
}

// GetLeaderAt returns the name of the last leader that was seen before instant, or "".
func (m *Monitor) GetLeaderAt(instant time.Time) string {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.getLeaderAt(instant)
}

func (m *Monitor) getLeaderAt(instant time.Time) string {
	if count, _ := slices.BinarySearchFunc(m.elections, instant, time.Time.Compare); count > 0 {
		return m.leaders[count-1]
	}
	return ""
}

// Close stops the polling. The recorded observations stay readable.
func (m *Monitor) Close() {
	m.cancel()
	m.pollers.Wait()
}
