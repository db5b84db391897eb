package watch_test

import (
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/controller/watch"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/intent/intenttest"
)

// pinCounter counts the snapshots that have not been released.
type pinCounter struct {
	watch.Pins
	state      *intent.State
	shareCount atomic.Int32
}

func (p *pinCounter) pinCurrent() *watch.Pin {
	p.shareCount.Add(1)
	return p.NewPin(p.state.ShareSnapshot(), func() { p.shareCount.Add(-1) })
}

// applyChanges admits an update with an equal form only if mayHaveNewTenant, which is nil for a coalesced transaction, is true for it.
func (s resourceSet) applyChanges(t *testing.T, changes []*holdfastv1.ResourceChange, mayHaveNewTenant func(*holdfastv1.Resource) bool) {
	for _, change := range changes {
		previous, exists := s[change.Kind+"/"+change.Id]
		require.Equal(t, change.Action != "create" && change.Action != "enter", exists, "%v", change)
		delete(s, change.Kind+"/"+change.Id)
		if change.Resource != nil {
			s.put(change.Resource)
		}
		if mayHaveNewTenant == nil || !mayHaveNewTenant(change.Resource) {
			require.NotEqual(t, previous, s[change.Kind+"/"+change.Id], "%v changes nothing", change)
		}
	}
}

func TestCatchUpLeadsFromACompactedVersionToTheHistory(t *testing.T) {
	actions := map[string]bool{}
	for seed := range uint64(40) {
		f, generator, random := newFixture(t, intent.SupportedFeatureVersion, 8<<10), intenttest.NewGenerator(seed), rand.New(rand.NewPCG(seed, 1))
		applyRequests := func(count int) {
			for range count {
				f.apply(generator.GenerateValidRequest())
				f.feed.Flush()
			}
		}
		applyRequests(60)
		pins, filter, version := &pinCounter{state: f.state}, f.drawFilter(random), f.state.GetVersion()
		mirror := f.listAt(version, filter, 1000)
		catchUp := f.feed.NewCatchUp(version, pins.pinCurrent(), filter, pins.pinCurrent)
		// The log outruns the history before each of the first two differences.
		for range 2 {
			applyRequests(100)
			_, _, err := f.feed.NewWatcher(catchUp.GetVersion(), filter).Read()
			require.Error(t, err)
			part, isDone := catchUp.Read()
			require.False(t, isDone || part.GetIsIncomplete())
			require.Equal(t, f.state.GetVersion(), catchUp.GetVersion())
			mirror.applyChanges(t, part.GetChanges(), nil)
			require.Equal(t, f.listAt(f.state.GetVersion(), filter, 1000), mirror, "seed %d: %+v", seed, filter)
			for _, change := range part.GetChanges() {
				actions[change.Action] = true
			}
		}
		_, isDone := catchUp.Read()
		require.True(t, isDone)
		listNetworks := func() resourceSet {
			return f.listAt(f.state.GetVersion(), intent.Filter{Kind: intent.KindNetwork}, 1000)
		}
		earlierNetworks := listNetworks()
		applyRequests(1)
		// A rule has the tenant of its group, and a port without a tenant has that of its network.
		mayHaveNewTenant := func(resource *holdfastv1.Resource) bool {
			port, key := resource.GetPort(), "network/"+resource.GetPort().GetNetwork()
			return resource.GetSecurityRule() != nil || port != nil && port.Tenant == "" && earlierNetworks[key] != listNetworks()[key]
		}
		for _, transaction := range f.readAll(f.feed.NewWatcher(catchUp.GetVersion(), filter)) {
			mirror.applyChanges(t, transaction.Changes, mayHaveNewTenant)
		}
		require.Equal(t, f.listAt(f.state.GetVersion(), filter, 1000), mirror, "seed %d: %+v", seed, filter)
		pins.Clear()
		require.Zero(t, pins.shareCount.Load())
	}
	require.Len(t, actions, 5, "the generator must cause every action")
}

func TestLargeDifferenceSpansPartsOfOneSnapshot(t *testing.T) {
	f := newFixture(t, intent.SupportedFeatureVersion, 8<<10)
	pins, mirror := &pinCounter{state: f.state}, resourceSet{}
	defer pins.Clear()
	catchUp := f.feed.NewCatchUp(0, pins.pinCurrent(), intent.Filter{}, pins.pinCurrent)
	defer catchUp.Close()
	f.apply(intenttest.NewRequest(intenttest.PutHypervisors(5000)...))
	expected, partCount := f.listAt(1, intent.Filter{}, 10_000), 0
	for ; catchUp.GetVersion() == 0; partCount++ {
		part, _ := catchUp.Read()
		require.Equal(t, catchUp.GetVersion() == 0, part.IsIncomplete)
		require.Less(t, part.SizeVT(), 128<<10)
		mirror.applyChanges(t, part.Changes, nil)
		f.apply(intenttest.NewRequest(intenttest.PutHypervisors(5001 + partCount)[5000:]...))
	}
	require.Greater(t, partCount, 1)
	require.Equal(t, expected, mirror)
}

func TestPinsAreBoundedAndExpire(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, intent.SupportedFeatureVersion, 8<<10)
		pins := &pinCounter{state: f.state}
		// startListing returns 0 if its version is not kept.
		startListing := func() uint64 {
			time.Sleep(time.Second)
			f.apply(intenttest.NewRequest(intenttest.PutHypervisors(1)...))
			pin := pins.pinCurrent()
			defer pin.Release(false)
			if !pin.Keep() {
				return 0
			}
			return pin.Snapshot.GetVersion()
		}
		first, second, third := startListing(), startListing(), startListing()
		require.NotZero(t, startListing())
		require.Zero(t, startListing(), "four listings are in progress")
		pins.Find(second).Release(true)
		require.NotZero(t, startListing())
		require.Nil(t, pins.Find(second), "the finished listing has given way")

		inUse := pins.Find(first)
		time.Sleep(10 * time.Second)
		require.NotZero(t, startListing())
		require.Nil(t, pins.Find(third), "the listing that has been idle longest has given way")
		require.EqualValues(t, 4, pins.shareCount.Load())

		time.Sleep(3 * time.Minute)
		require.EqualValues(t, 1, pins.shareCount.Load())
		inUse.Release(false)
		time.Sleep(3 * time.Minute)
		require.Zero(t, pins.shareCount.Load())
	})
}

func TestEachOfFourListingsCanCatchUpAtOnce(t *testing.T) {
	f := newFixture(t, intent.SupportedFeatureVersion, 8<<10)
	pins := &pinCounter{state: f.state}
	defer pins.Clear()
	var catchUps []*watch.CatchUp
	for range 4 {
		f.apply(intenttest.NewRequest(intenttest.PutHypervisors(1)...))
		pin := pins.pinCurrent()
		require.True(t, pin.Keep())
		catchUps = append(catchUps, f.feed.NewCatchUp(f.state.GetVersion(), pin, intent.Filter{}, pins.pinCurrent))
	}
	for index, catchUp := range catchUps {
		defer catchUp.Close()
		f.apply(intenttest.NewRequest(intenttest.PutHypervisors(5000 + index)...))
		part, isDone := catchUp.Read()
		require.False(t, isDone)
		require.True(t, part.IsIncomplete, "it still holds both of its snapshots")
	}
}
