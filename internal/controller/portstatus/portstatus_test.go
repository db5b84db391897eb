package portstatus

import (
	"context"
	"fmt"
	"maps"
	"math/big"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/controller/peerapi"
	"github.com/nalora-cloud/holdfast/internal/controller/switchstate"
	"github.com/nalora-cloud/holdfast/internal/controller/watch"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/intent/intenttest"
	"github.com/nalora-cloud/holdfast/internal/protocol"
	"github.com/nalora-cloud/holdfast/internal/session"
)

type fakeMaster struct {
	*switchstate.Publisher
	sessions map[string]session.Info
}

func newFakeMaster() *fakeMaster {
	m := &fakeMaster{sessions: map[string]session.Info{}}
	m.Publisher = switchstate.NewPublisher(func([]string, bool) ([]session.Info, map[string]uint64) {
		return slices.Collect(maps.Values(m.sessions)), map[string]uint64{"hv": 0}
	})
	return m
}

// pollMaster asks for every new version, as the previous release does.
func pollMaster(tracker *switchstate.Table, now time.Time, name string, master *fakeMaster) []*peerapi.SwitchState {
	request := tracker.NewRequest(now, name)
	request.AcceptsFloor = false
	response := master.ListChanges(request)
	tracker.RecordResponse(now, name, request, response)
	return response.States
}

func newHealth(unusableSlot int) *protocol.Health {
	return &protocol.Health{UnusableSlots: new(big.Int).SetBit(new(big.Int), unusableSlot, 1).Bytes()}
}

func TestStatusSurvivesAFailoverAndOnlyChangesAreSent(t *testing.T) {
	tracker, first, second, now := new(switchstate.Table), newFakeMaster(), newFakeMaster(), time.Now()
	port := Binding{ID: "p", Hypervisor: "hv", Version: 10, Slot: 9}
	requireState := func(expected string) {
		t.Helper()
		require.Equal(t, expected, port.GetStatus(Reports{"hv": tracker.GetSwitch(now, "hv")}, false).State)
	}
	requireState(StateUnknown)
	first.sessions["hv"] = session.Info{Hypervisor: "hv", Epoch: 1, Version: 9, Health: newHealth(9)}
	require.Len(t, pollMaster(tracker, now, "a", first), 1)
	requireState(StatePending)
	require.Empty(t, pollMaster(tracker, now, "a", first))
	first.sessions["hv"] = session.Info{Hypervisor: "hv", Epoch: 1, Version: 10, Health: newHealth(9)}
	require.Nil(t, pollMaster(tracker, now, "a", first)[0].Condition)
	requireState(StateDown)
	first.sessions["hv"] = session.Info{Hypervisor: "hv", Epoch: 1, Version: 10, Health: newHealth(8)}
	pollMaster(tracker, now, "a", first)
	requireState(StateActive)

	// The first master is silent, and the agent has not reported to the second one yet.
	now = now.Add(time.Second)
	second.sessions["hv"] = session.Info{Hypervisor: "hv", Epoch: 2}
	pollMaster(tracker, now, "b", second)
	requireState(StateActive)
	second.sessions["hv"] = session.Info{Hypervisor: "hv", Epoch: 2, Version: 11, Health: newHealth(9)}
	pollMaster(tracker, now, "b", second)
	pollMaster(tracker, now, "a", first)
	requireState(StateDown)

	// A tracker that has been idle must not take an old departure for a recent one.
	now = now.Add(time.Hour)
	clear(second.sessions)
	pollMaster(tracker, now, "b", second)
	requireState(StateUnknown)
	pollMaster(tracker, now, "a", first)
	requireState(StateActive)
	now = now.Add(switchstate.ReportLifetime)
	pollMaster(tracker, now, "a", newFakeMaster())
	requireState(StateUnknown)
}

func TestReportOfASilentAgentExpiresAfterOneLifetime(t *testing.T) {
	tracker, master, now := new(switchstate.Table), newFakeMaster(), time.Now()
	for _, age := range []time.Duration{switchstate.ReportLifetime - 50*time.Millisecond, switchstate.ReportLifetime} {
		master.sessions["hv"] = session.Info{Hypervisor: "hv", Epoch: 1, Version: 10, ReportAge: age}
		pollMaster(tracker, now, "a", master)
		now = now.Add(50 * time.Millisecond)
		require.Equal(t, age < switchstate.ReportLifetime, tracker.GetSwitch(now, "hv").Condition != nil, "age %v", age)
	}
}

func TestReportOutlastsTheRemovalOfItsMaster(t *testing.T) {
	tracker, master, now := new(switchstate.Table), newFakeMaster(), time.Now()
	master.sessions["hv"] = session.Info{Hypervisor: "hv", Epoch: 1, Version: 10}
	pollMaster(tracker, now, "a", master)
	tracker.ListChanged(now, 0) // It drops the expired masters.
	require.EqualValues(t, 10, tracker.GetSwitch(now, "hv").Version)
	require.Zero(t, tracker.GetSwitch(now.Add(switchstate.ReportLifetime), "hv"))
}

// The table is updated incrementally, so each watcher is compared with a recomputation.
func TestWatchersEqualARecomputation(t *testing.T) {
	seenStates, seenTargetStates := map[string]bool{}, map[string]bool{}
	for seed := range uint64(20) {
		state, generator, random := intent.NewState(), intenttest.NewGenerator(seed), rand.New(rand.NewPCG(seed, 2))
		master, source := newFakeMaster(), Source{Feed: watch.NewFeed(watch.DefaultRetainedBytes), Switches: new(switchstate.Table)}
		// mutex keeps the table's goroutine from state and master.
		var mutex sync.Mutex
		source.ShareSnapshot = func() (*intent.Snapshot, func()) { mutex.Lock(); return state.Peek(), mutex.Unlock }
		source.WaitForRead = func(context.Context) error { return nil }
		source.RefreshSwitches = func() {
			time.Sleep(100 * time.Microsecond)
			mutex.Lock()
			defer mutex.Unlock()
			awaited, _ := source.Switches.StartRound(time.Now())
			request := source.Switches.NewRequest(time.Now(), "a")
			request.AwaitedHypervisors = slices.Collect(maps.Keys(awaited))
			source.Switches.RecordResponse(time.Now(), "a", request, master.ListChanges(request))
		}
		table, filter := NewTables(source), []intent.Filter{{}, {Hypervisor: intenttest.ListHypervisors()[0]}}[seed%2]
		if seed%4 == 3 { // The filter then applies to the table of all ports.
			_, err := table.NewWatcher(t.Context(), intent.Filter{}, nil)
			require.NoError(t, err)
		}
		watcher, err := table.NewWatcher(t.Context(), filter, nil)
		require.NoError(t, err)
		mirror := map[string]string{}
		readStatuses := func(w *Watcher, into map[string]string) {
			for range 3 {
				response, _, err := w.Read()
				require.NoError(t, err)
				for _, status := range response.Statuses {
					require.NotEqual(t, into[status.Id], status.String(), "seed %d: a status is repeated", seed)
					seenStates[status.State], into[status.Id] = true, status.String()
					seenTargetStates[status.TargetState] = true
					if status.State == StateRemoved {
						delete(into, status.Id)
					}
				}
			}
		}
		for range 25 {
			mutex.Lock()
			for range 8 {
				outcome := intenttest.Apply(state, generator.GenerateValidRequest())
				source.Feed.Append(state.GetVersion(), slices.Clone(outcome.Changes))
			}
			if random.IntN(10) == 0 {
				source.Feed.Reset(state.Peek())
			}
			for _, hypervisor := range intenttest.ListHypervisors() {
				if random.IntN(2) == 0 {
					master.sessions[hypervisor] = session.Info{Hypervisor: hypervisor, Epoch: 1, Version: state.GetVersion(), Health: newHealth(random.IntN(4))}
				}
			}
			mutex.Unlock()
			fresh, err := table.NewWatcher(t.Context(), filter, nil)
			require.NoError(t, err)

			mutex.Lock()
			ports, _, err := state.Peek().List(intent.Filter{Kind: intent.KindPort, Hypervisor: filter.Hypervisor}, "", 0)
			require.NoError(t, err)
			expected, listed := map[string]string{}, map[string]string{}
			for _, port := range ports {
				binding := FindBinding(state.Peek(), port.GetPort().Id)
				reports := Reports{}
				for _, hypervisor := range binding.ListHypervisors() {
					reports[hypervisor] = source.Switches.GetSwitch(time.Now(), hypervisor)
				}
				expected[binding.ID] = binding.GetStatus(reports, false).String()
			}
			mutex.Unlock()
			readStatuses(watcher, mirror)
			readStatuses(fresh, listed)
			fresh.Close()
			require.Equal(t, expected, mirror, fmt.Sprint("seed ", seed))
			require.Equal(t, expected, listed, fmt.Sprint("seed ", seed))
		}
		mutex.Lock() // It stops the table.
	}
	require.Len(t, seenStates, 6)
	require.Subset(t, seenTargetStates, map[string]bool{StateActive: true, StatePending: true, StateDown: true})
}
