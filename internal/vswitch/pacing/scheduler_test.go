package pacing_test

import (
	"errors"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/flow"
	"github.com/nalora-cloud/holdfast/internal/vswitch"
	"github.com/nalora-cloud/holdfast/internal/vswitch/pacing"
)

const (
	revalidationCost = 200 * time.Millisecond
	batchInterval    = 1600 * time.Millisecond
	throttleInterval = 500 * time.Millisecond
)

// fixture is a writer on a simulated clock. Tenant N has the local port in slot N, in network N and group N.
type fixture struct {
	*pacing.Scheduler
	vswitch.Cache
	now, nextCall time.Time
	cost          time.Duration
	lacksMisses   bool
	countError    error
	// usedFlows have matched packets.
	usedFlows  []flow.Flow
	countCost  time.Duration
	queryCount int

	batch      vswitch.Batch
	previous   []flow.Flow
	writeCount int
	replays    []*vswitch.Miss
	selectors  []vswitch.ConnectionSelector
}

const providerNetwork = 19

func (f *fixture) IsProviderNetwork(network uint32) bool { return network == providerNetwork }

func (f *fixture) RefreshConnections(selectors []vswitch.ConnectionSelector) { f.selectors = selectors }

func (f *fixture) GetRevalidationCost() time.Duration         { return f.cost }
func (f *fixture) IsReportingMisses() bool                    { return !f.lacksMisses }
func (f *fixture) GetCountCost(vswitch.Counter) time.Duration { return f.countCost }

func (f *fixture) CountPackets(counters []vswitch.Counter) ([]uint64, error) {
	f.queryCount += len(counters)
	counts := make([]uint64, len(counters))
	for index, counter := range counters {
		for _, used := range f.usedFlows {
			rule := used.Expand()
			if rule.Table == counter.Rule.Table && !slices.ContainsFunc(counter.Rule.Matches, func(match flow.Match) bool { return !slices.Contains(rule.Matches, match) }) {
				counts[index]++
			}
		}
	}
	return counts, f.countError
}

// newFixture has just written a batch.
func newFixture() *fixture {
	f := &fixture{now: time.Unix(1e9, 0), cost: revalidationCost, countCost: 100 * time.Microsecond}
	f.Scheduler = pacing.New(f)
	f.setLocalPorts(0)
	f.RecordWrite(f.now, nil)
	return f
}

func (f *fixture) setLocalPorts(nameOffset uint64) {
	var records []entry.Record
	for slot := uint16(1); slot <= 20; slot++ {
		for _, encoded := range []entry.Entry{entry.PortName{Slot: slot, Name: entry.NameHash{Low: uint64(slot) + nameOffset}}.Encode(),
			entry.PortNetwork{Slot: slot, Network: uint32(slot), Tenant: uint32(slot)}.Encode(), entry.PortGroup{Slot: slot, Group: uint32(slot)}.Encode()} {
			records = append(records, entry.Record{Entry: encoded})
		}
	}
	f.SetLocalPorts(f.now, slices.Values(records))
}

func (f *fixture) writeIfDue() {
	due, nextCall := f.GetDueTime(f.now)
	if f.nextCall = nextCall; due.After(f.now) || !f.HasPending() {
		return
	}
	f.replays = append(f.replays, f.RecordWrite(f.now, &f.batch)...)
	f.batch, f.previous, f.writeCount = vswitch.Batch{}, nil, f.writeCount+1
}

func (f *fixture) advance(duration time.Duration) {
	end := f.now.Add(duration)
	for f.HasPending() && !f.nextCall.After(end) {
		f.now = f.nextCall
		f.writeIfDue()
	}
	f.now = end
}

// change replaces removed by added, and reports whether that was written at once.
func (f *fixture) change(removed, added []flow.Flow) (isWritten bool) {
	for _, previous := range removed {
		f.batch.Puts = slices.DeleteFunc(f.batch.Puts, func(put flow.Flow) bool { return put.Key == previous.Key })
		if !slices.ContainsFunc(added, func(put flow.Flow) bool { return put.Key == previous.Key }) {
			f.batch.Deletes = append(f.batch.Deletes, previous.Key)
		}
	}
	for _, put := range added {
		f.batch.Deletes = slices.DeleteFunc(f.batch.Deletes, func(key flow.Key) bool { return key == put.Key })
	}
	f.batch.Puts, f.previous = append(f.batch.Puts, added...), append(f.previous, removed...)
	f.SetPending(f.now, &f.batch, f.previous)
	f.writeIfDue()
	return !f.HasPending()
}

func (f *fixture) addMiss(miss *vswitch.Miss) {
	if miss.Time = f.now; f.AddMiss(miss) {
		f.replays = append(f.replays, miss)
	}
	f.writeIfDue()
}

func newNeighbor(tenant uint32, host int) []flow.Flow {
	return []flow.Flow{flow.NewNeighbor(tenant, entry.Neighbor{IP: entry.IP(host), MAC: entry.MAC(host)})}
}

func newLocation(tenant uint32, host, hypervisor int) []flow.Flow {
	return flow.AppendRemoteMAC(nil, tenant, entry.MACLocation{MAC: entry.MAC(host), TunnelIP: entry.IP(hypervisor)})
}

func newMember(tenant uint32, host int) []flow.Flow {
	return flow.AppendMember(nil, tenant, false, entry.Member{IP: entry.IP(host), Tenant: tenant, GroupIndex: 1})
}

func newPort(tenant uint32, host int) []flow.Flow {
	return slices.Concat(newNeighbor(tenant, host), newLocation(tenant, host, 1), newMember(tenant, host))
}

func newRule(tenant uint32, port uint16) []flow.Flow {
	return []flow.Flow{flow.NewRule(tenant, entry.Rule{Protocol: entry.ProtocolUDP, Port: port, PortPrefixLength: 16})}
}

func newMiss(table flow.Table, tenant uint64, fields map[flow.Field]uint64) *vswitch.Miss {
	miss := &vswitch.Miss{Table: table, Frame: []byte{byte(tenant)}}
	for _, field := range []flow.Field{flow.RegisterSlot, flow.RegisterTenant, flow.RegisterNetwork} {
		miss.Fields[field].Low = tenant
	}
	miss.Fields[flow.FieldEthType].Low, miss.Fields[flow.FieldConntrackState].Low = flow.EthTypeIPv4, flow.StateTracked|flow.StateNew
	for field, value := range fields {
		miss.Fields[field].Low = value
	}
	return miss
}

func newDeniedPacket(tenant, source, port uint64) *vswitch.Miss {
	return newMiss(flow.TableGroups, tenant, map[flow.Field]uint64{
		flow.FieldConntrackSourceIP: source, flow.FieldConntrackProtocol: flow.ProtocolUDP, flow.FieldConntrackDestinationPort: port})
}

func TestBatchIntervalFollowsTheCostOfARevalidation(t *testing.T) {
	for cost, expectedCount := range map[time.Duration]int{0: 1600, 10 * time.Millisecond: 200, revalidationCost: 10, 2 * time.Second: 8} {
		f := newFixture()
		f.cost = cost
		for host := range 1600 {
			f.change(nil, newPort(1, 100+host))
			f.advance(10 * time.Millisecond)
		}
		require.InDelta(t, expectedCount, f.writeCount, 1, "cost %s", cost)
	}
}

func TestChangeAfterAQuietIntervalIsWrittenAtOnce(t *testing.T) {
	f := newFixture()
	f.advance(batchInterval)
	require.True(t, f.change(nil, newPort(1, 100)))
	require.False(t, f.change(nil, newPort(1, 101)))
}

func TestDeletionOrModificationIsUrgentOnceItsFlowHasAPacket(t *testing.T) {
	remoteRule := []flow.Flow{flow.NewRule(1, entry.Rule{RemoteGroup: 7, RemoteGroupIndex: 1})}
	for name, test := range map[string]struct {
		removed, added, used []flow.Flow
		bound                time.Duration
	}{
		"rule":               {newRule(1, 53), nil, newRule(1, 53), 25 * time.Millisecond},
		"rule with a group":  {remoteRule, nil, []flow.Flow{flow.NewConjunction(7, false, entry.Conjunction{GroupIndex: 1})}, 25 * time.Millisecond},
		"membership":         {newMember(1, 100), nil, newNeighbor(1, 100), 25 * time.Millisecond},
		"address of another": {newPort(1, 100), newNeighbor(2, 100), newNeighbor(1, 100), 25 * time.Millisecond},
		"migration":          {newLocation(1, 100, 1), newLocation(1, 100, 2), newLocation(1, 100, 1), 200 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture()
			f.usedFlows = test.used
			require.True(t, f.change(test.removed, test.added))

			f.usedFlows = slices.Concat(newRule(1, 54), newPort(1, 101), newPort(2, 102))
			require.False(t, f.change(test.removed, test.added))
			f.advance(time.Second)
			require.True(t, f.HasPending(), "other flows have packets")
			f.usedFlows = test.used
			f.advance(test.bound)
			require.False(t, f.HasPending())

			f.usedFlows, f.countError = nil, errors.New("not connected")
			require.True(t, f.change(test.removed, test.added))
		})
	}
}

func TestDeletedPortWaitsUntilAnotherGetsItsAddress(t *testing.T) {
	f := newFixture()
	f.usedFlows = newPort(1, 100)
	require.False(t, f.change(newPort(1, 100), nil))
	require.Zero(t, f.queryCount)
	require.True(t, f.change(nil, newNeighbor(2, 100)))
}

func TestOtherChangesAndWaitsAreUrgent(t *testing.T) {
	f := newFixture()
	require.True(t, f.change(nil, []flow.Flow{flow.NewPortContext(entry.PortNetwork{Slot: 1, Network: 1, Tenant: 1})}))
	require.True(t, f.change(nil, []flow.Flow{flow.NewRoute(1, entry.Route{Network: 1})}))
	for _, hasten := range []func(){func() { f.AddWait(f.now) }, f.SetLargePending} {
		require.False(t, f.change(nil, newPort(1, 100)))
		hasten()
		f.writeIfDue()
		require.False(t, f.HasPending())
	}
	f.lacksMisses = true
	require.True(t, f.change(nil, newPort(1, 101)))
}

func TestPacketThatLacksAPendingFlowGetsIt(t *testing.T) {
	newLookup := func(table flow.Table, field flow.Field) func(tenant, host uint64) *vswitch.Miss {
		return func(tenant, host uint64) *vswitch.Miss {
			return newMiss(table, tenant, map[flow.Field]uint64{field: host})
		}
	}
	for name, test := range map[string]struct {
		added     []flow.Flow
		newPacket func(tenant, operand uint64) *vswitch.Miss
	}{
		"rule":     {newRule(1, 100), func(tenant, port uint64) *vswitch.Miss { return newDeniedPacket(tenant, 5, port) }},
		"member":   {newPort(1, 100), func(tenant, source uint64) *vswitch.Miss { return newDeniedPacket(tenant, source, 53) }},
		"neighbor": {newPort(1, 100), newLookup(flow.TableNeighbors, flow.RegisterNeighborIP)},
		"location": {newPort(1, 100), newLookup(flow.TableRemoteSwitch, flow.FieldEthDestination)},
		"owner":    {newPort(1, 100), newLookup(flow.TableOwnerCheck, flow.FieldConntrackSourceIP)},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture()
			require.False(t, f.change(nil, test.added))
			f.addMiss(test.newPacket(2, 100))
			f.addMiss(test.newPacket(1, 101))
			require.True(t, f.HasPending(), "another tenant's packet, and one for another flow")
			first, cached, late := test.newPacket(1, 100), test.newPacket(1, 100), test.newPacket(1, 100)
			cached.Frame, late.Frame = []byte("cached"), []byte("late")
			f.addMiss(first)
			require.False(t, f.HasPending())
			f.addMiss(test.newPacket(1, 100)) // The replay has missed again.
			f.addMiss(cached)
			f.advance(time.Second)
			f.addMiss(late)
			require.Equal(t, []*vswitch.Miss{first, cached}, f.replays)
		})
	}
}

func TestConnectionGetsOnlyTheOwnerThatPrecededItsPacket(t *testing.T) {
	successor := []flow.Flow{flow.NewNeighbor(1, entry.Neighbor{IP: 100, MAC: 101})}
	address, _ := successor[0].Expand().GetPortAddress()
	for name, test := range map[string]struct {
		beforeWrite func(f *fixture)
		expected    *flow.OwnerUpdate
	}{
		"same owner":  {func(*fixture) {}, &flow.OwnerUpdate{Network: 1, Address: address, IsSource: true}},
		"later owner": {func(f *fixture) { f.batch.Puts = successor; f.SetPending(f.now, &f.batch, nil) }, nil},
		"large write": {func(f *fixture) { f.SetLargePending() }, nil},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture()
			require.False(t, f.change(nil, newNeighbor(1, 100)))
			miss := newMiss(flow.TableOwnerCheck, 1, map[flow.Field]uint64{flow.FieldConntrackSourceIP: 100, flow.FieldConntrackZone: 1, flow.RegisterMark: 7})
			miss.Time = f.now
			require.False(t, f.AddMiss(miss))
			f.now = f.now.Add(time.Millisecond)
			test.beforeWrite(f)
			require.Equal(t, []*vswitch.Miss{miss}, f.RecordWrite(f.now, &f.batch))
			require.Equal(t, test.expected, miss.Owner)
		})
	}
}

func TestWholeStreamToANewLocalPortIsReplayedUntilTheRevalidation(t *testing.T) {
	f := newFixture()
	require.True(t, f.change(nil, []flow.Flow{flow.NewLocalMAC(entry.PortMAC{Slot: 1, Network: 1, MAC: 100})}))
	require.True(t, f.change(nil, []flow.Flow{flow.NewRoute(3, entry.Route{Network: 3})}), "another write must not end the replays")
	for range 1000 {
		f.addMiss(newMiss(flow.TableLocalSwitch, 1, map[flow.Field]uint64{flow.FieldEthDestination: 100}))
		f.addMiss(newMiss(flow.TableLocalSwitch, 2, map[flow.Field]uint64{flow.FieldEthDestination: 100}))
		f.advance(time.Millisecond)
	}
	require.Len(t, f.replays, 450, "the cost of a revalidation and a margin")
}

func TestPacketBeforeItsFlowMakesThatUrgentAndStaysDropped(t *testing.T) {
	for age, expected := range map[time.Duration][2]bool{0: {true, true}, time.Millisecond: {true, false}, 500 * time.Millisecond: {true, false}, time.Second: {}} {
		f := newFixture()
		f.addMiss(newDeniedPacket(1, 5, 53))
		f.advance(age)
		isWritten := f.change(nil, newRule(1, 53))
		require.Equal(t, expected, [2]bool{isWritten, len(f.replays) == 1}, "age %s", age)
	}
}

func TestPacketIsNotReplayedForTheNextPortOfItsSlot(t *testing.T) {
	f := newFixture()
	f.addMiss(newDeniedPacket(1, 5, 53))
	f.setLocalPorts(100)
	require.True(t, f.change(nil, newRule(1, 53)))
	f.addMiss(newDeniedPacket(1, 6, 53))
	require.Empty(t, f.replays)
}

// runMigrations moves a busy peer of each of the first tenantCount tenants at rate for a minute. It returns the revalidators' cores.
func (f *fixture) runMigrations(t *testing.T, tenantCount uint32, rate int, everySecond func()) float64 {
	f.usedFlows = newRule(20, 53)
	for tenant := range tenantCount {
		f.usedFlows = append(f.usedFlows, newLocation(1+tenant, 100, 1)...)
	}
	lastCount, lastWrite := 0, f.now
	for index := range 60 * rate {
		for tenant := range tenantCount {
			f.change(newLocation(1+tenant, 100, index+1), newLocation(1+tenant, 100, index+2))
		}
		if index%rate == 0 && everySecond != nil {
			everySecond()
		}
		f.advance(time.Second / time.Duration(rate))
		if f.writeCount != lastCount {
			lastCount, lastWrite = f.writeCount, f.now
		}
		require.LessOrEqual(t, f.now.Sub(lastWrite), throttleInterval)
	}
	return float64(f.writeCount) * f.cost.Seconds() / 60
}

func TestNoTenantForcesAStorm(t *testing.T) {
	for _, rate := range []int{2, 5, 7, 20} {
		require.Less(t, newFixture().runMigrations(t, 1, rate, nil), 0.8, "%d per second", rate)
		require.Less(t, newFixture().runMigrations(t, 15, rate, nil), 1.1, "15 tenants, %d per second", rate)
	}
}

func TestBusyTenantLeavesCreditForAnother(t *testing.T) {
	for _, rate := range []int{20, 100} {
		f := newFixture()
		f.runMigrations(t, 1, rate, func() { require.True(t, f.change(newRule(20, 53), nil), "%d per second", rate) })
	}
}

func TestWaitsAreBounded(t *testing.T) {
	f := newFixture()
	for host := range 6000 {
		f.change(nil, newPort(1, 100+host))
		f.AddWait(f.now)
		f.writeIfDue()
		f.advance(10 * time.Millisecond)
	}
	require.InDelta(t, time.Minute/throttleInterval, f.writeCount, 10)
}

func TestWaitsOfOneTenantLeaveCreditForAnother(t *testing.T) {
	for _, waitsPerSecond := range []int{10, 50} {
		f := newFixture()
		changeAndWait := func(tenant uint32, host int) (isWritten bool) {
			f.change(nil, newPort(tenant, host))
			f.advance(time.Millisecond)
			// One change in five of a tenant that never waits comes between a change and its wait.
			if host%5 == 1 {
				f.change(nil, newPort(3, 100_000+host))
			}
			f.advance(time.Millisecond)
			f.AddWait(f.now)
			f.writeIfDue()
			return !f.HasPending()
		}
		for index := range 60 * waitsPerSecond {
			changeAndWait(1, index)
			f.advance(time.Second/time.Duration(waitsPerSecond) - 2*time.Millisecond)
			if index%(3*waitsPerSecond) == 0 {
				require.True(t, changeAndWait(2, index+index/(3*waitsPerSecond)), "wait %d of %d per second", index, waitsPerSecond)
				f.advance(time.Millisecond)
			}
		}
		require.Less(t, float64(f.writeCount)*f.cost.Seconds()/60, 0.6, "%d per second", waitsPerSecond)
	}
}

func TestNewOwnerThatNoMissWouldShowIsUrgent(t *testing.T) {
	f := newFixture()
	require.True(t, f.change(nil, newNeighbor(providerNetwork, 100)))
	require.True(t, f.change(newNeighbor(1, 100), []flow.Flow{flow.NewNeighbor(1, entry.Neighbor{IP: 100, MAC: 7})}))
}

func TestOnlyConnectionsThatDependOnAWriteAreRefreshed(t *testing.T) {
	type connection struct {
		zone         uint16
		source, port int
	}
	all := []connection{{1, 100, 53}, {1, 100, 54}, {1, 101, 53}, {2, 100, 53}}
	localPort := []flow.Flow{flow.NewPortContext(entry.PortNetwork{Slot: 1, Network: 1, Tenant: 1})}
	unlocated := newMiss(flow.TableRemoteSwitch, 1, map[flow.Field]uint64{flow.FieldEthDestination: 100, flow.FieldConntrackSourceIP: 101, flow.FieldConntrackDestinationIP: 1})
	for name, test := range map[string]struct {
		removed, added, used []flow.Flow
		miss                 *vswitch.Miss
		expected             []connection
	}{
		"unused rule and port": {removed: newRule(1, 53), added: newPort(1, 100)},
		"deleted rule":         {removed: newRule(1, 53), used: newRule(1, 53), expected: []connection{all[0], all[2]}},
		"deleted member":       {removed: newMember(1, 100), used: newNeighbor(1, 100), expected: all[:2]},
		"added rule":           {added: newRule(1, 54), miss: newDeniedPacket(1, 5, 54), expected: all[1:2]},
		"added location":       {added: newLocation(1, 100, 1), miss: unlocated, expected: all[2:3]},
		"local port":           {removed: localPort, expected: all[:3]},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture()
			f.advance(batchInterval) // The write is due anyway.
			if f.usedFlows = test.used; test.miss != nil {
				f.addMiss(test.miss)
			}
			require.True(t, f.change(test.removed, test.added))
			var selected []connection
			for _, current := range all {
				tuple := vswitch.Connection{Protocol: flow.ProtocolUDP, Source: netip.AddrPortFrom(entry.IP(current.source).Addr(), 5000), Destination: netip.AddrPortFrom(entry.IP(1).Addr(), uint16(current.port))}
				if tuple.IsSelected(slices.DeleteFunc(slices.Clone(f.selectors), func(selector vswitch.ConnectionSelector) bool { return selector.Zone != current.zone })) {
					selected = append(selected, current)
				}
			}
			require.Equal(t, test.expected, selected)
		})
	}
}

func TestChecksTakeABoundedShareAndRevocationsComeFirst(t *testing.T) {
	f := newFixture()
	f.countCost, f.usedFlows = 2*time.Millisecond, newRule(1, 53)
	for host := range 100 {
		f.change(newLocation(1, host, 1), newLocation(1, host, 2))
		f.advance(10 * time.Millisecond)
	}
	require.InDelta(t, 30, f.queryCount, 2, "a burst of 20 ms, and 4%% of 1 s")
	f.change(newRule(1, 53), nil)
	f.advance(50 * time.Millisecond)
	require.False(t, f.HasPending())
}

func TestSlicesPauseOnlyAfterABurst(t *testing.T) {
	const sliceDuration = 20 * time.Millisecond
	f := newFixture()
	start, sliceCount := f.now, 0
	for ; f.now.Sub(start) < 5*time.Minute; sliceCount++ {
		if delay := f.GetSliceDelay(f.now); delay > 0 {
			require.Greater(t, f.now.Sub(start), 5*time.Second)
			require.Less(t, delay, 1100*time.Millisecond)
			f.advance(delay)
		}
		f.advance(sliceDuration)
		f.RecordSlice(f.now, sliceDuration)
	}
	require.InDelta(t, 0.3, float64(sliceCount)*sliceDuration.Minutes()/5, 0.03)
}
