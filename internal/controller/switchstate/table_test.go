package switchstate

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/controller/peerapi"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/intent/intenttest"
	"github.com/nalora-cloud/holdfast/internal/protocol"
	"github.com/nalora-cloud/holdfast/internal/session"
)

// fakeMaster reports only the changes that a session.Server reports.
type fakeMaster struct {
	*Publisher
	name          string
	sessions      map[string]session.Info
	finalVersions map[string]uint64
	readCount     int
}

func newFakeMaster(name string) *fakeMaster {
	m := &fakeMaster{name: name, sessions: map[string]session.Info{}, finalVersions: map[string]uint64{}}
	m.Publisher = NewPublisher(func(hypervisors []string, includesAll bool) (sessions []session.Info, finalVersions map[string]uint64) {
		finalVersions, m.finalVersions = m.finalVersions, map[string]uint64{}
		for _, hypervisor := range hypervisors {
			finalVersions[hypervisor] += 0
		}
		for hypervisor, info := range m.sessions {
			if _, isChanged := finalVersions[hypervisor]; isChanged || includesAll {
				sessions = append(sessions, info)
			}
		}
		m.readCount += len(sessions)
		return sessions, finalVersions
	})
	return m
}

func (m *fakeMaster) putSession(info session.Info) {
	info.Release.FeatureVersion = intent.SupportedFeatureVersion
	if previous := m.sessions[info.Hypervisor]; previous.Epoch != info.Epoch || previous.Version == 0 || previous.Version > info.Version || previous.HoldReason != info.HoldReason {
		m.finalVersions[info.Hypervisor] += 0
	}
	m.sessions[info.Hypervisor] = info
}

func (m *fakeMaster) endSession(hypervisor string) {
	if info, found := m.sessions[hypervisor]; found {
		m.finalVersions[hypervisor] = max(m.finalVersions[hypervisor], info.Version)
		delete(m.sessions, hypervisor)
	}
}

func (m *fakeMaster) poll(table *Table, listed ...string) []*peerapi.SwitchState {
	request := table.NewRequest(time.Now(), m.name)
	request.ListedHypervisors = listed
	response := m.ListChanges(request)
	table.RecordResponse(time.Now(), m.name, request, response)
	return response.States
}

func registerHypervisors(count int) (snapshot *intent.Snapshot, names []string) {
	state := intent.NewState()
	for index := range count {
		names = append(names, fmt.Sprint("hv-", index))
		intenttest.Apply(state, intenttest.NewRequest(intenttest.Put(&holdfastv1.Hypervisor{Id: names[index], TunnelIp: fmt.Sprintf("10.0.%d.%d", index/250, 1+index%250)})))
	}
	return state.SnapshotHypervisors(), names
}

func TestSwitchesThatKeepUpAreNeitherSentNorRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		snapshot, names := registerHypervisors(1000)
		table, master := new(Table), newFakeMaster("a")
		var version uint64
		runSecond := func() []*peerapi.SwitchState {
			time.Sleep(time.Second)
			version += 100
			for _, name := range names[1:] {
				master.putSession(session.Info{Hypervisor: name, Epoch: 1, Version: version})
			}
			master.Sample(time.Now(), version)
			return master.poll(table)
		}
		master.putSession(session.Info{Hypervisor: names[0], Epoch: 1, Version: 150})
		require.Len(t, runSecond(), 1000)
		for range 3 {
			require.Empty(t, runSecond())
		}
		require.Len(t, runSecond(), 1, "the floor has passed the stalled switch")
		require.Empty(t, runSecond())

		require.EqualValues(t, 300, table.GetSwitch(time.Now(), names[1]).Version)
		require.Equal(t, map[string]uint64{names[0]: 150}, table.ListUnconfirmed(snapshot, 300))
		require.Len(t, table.ListUnconfirmed(snapshot, 301), 1000)
		require.Equal(t, Connections{Count: 1000, Epochs: map[string]uint64{}}, table.ListConnections(snapshot, map[string]bool{"a": true}, nil))
		master.readCount = 0
		require.Len(t, master.ListIrregular(), 1)
		require.Len(t, master.poll(table, names[1]), 1)
		require.EqualValues(t, 600, table.GetSwitch(time.Now(), names[1]).Version)
		require.Equal(t, 2, master.readCount)

		time.Sleep(maxSampleAge + time.Millisecond)
		require.Len(t, master.ListIrregular(), 1000, "no recent sample shows that the others keep up")
	})
}

// Agents move, stall and lose their tables, masters restart, and responses are lost or late.
func TestTableNeverOverstatesASwitchAndConverges(t *testing.T) {
	snapshot, names := registerHypervisors(12)
	names = append(names[1:], "unregistered")
	for seed := range uint64(200) {
		synctest.Test(t, func(t *testing.T) {
			random, table := rand.New(rand.NewPCG(seed, 0)), new(Table)
			masters := []*fakeMaster{newFakeMaster("a"), newFakeMaster("b"), newFakeMaster("c")}
			reached, mirror, position := map[string]uint64{}, map[string]*peerapi.SwitchCondition{}, 0
			var delayed []func()
			for version := uint64(1); version <= 600; version++ {
				time.Sleep(40 * time.Millisecond)
				master, name := masters[random.IntN(len(masters))], names[random.IntN(len(names))]
				info, isConnected := master.sessions[name]
				switch action := random.IntN(100); {
				case action < 8:
					for _, other := range masters {
						other.endSession(name)
					}
					master.putSession(session.Info{Hypervisor: name, Epoch: version})
				case action < 10:
					master.endSession(name)
				case action < 11:
					masters[slices.Index(masters, master)] = newFakeMaster(master.name)
				case action < 14 && isConnected:
					info.Version, info.HoldReason = 0, []string{"", "held"}[random.IntN(2)]
					master.putSession(info)
				case action < 70 && isConnected:
					info.Version, reached[name] = version, version
					master.putSession(info)
				case action < 80:
					master.Sample(time.Now(), version)
				case action < 90:
					request := table.NewRequest(time.Now(), master.name)
					request.ListedHypervisors = []string{name}
					response := master.ListChanges(request)
					delayed = append(delayed, func() { table.RecordResponse(time.Now(), master.name, request, response) })
				case len(delayed) > 0:
					index := random.IntN(len(delayed))
					delayed[index]()
					delayed = slices.Delete(delayed, index, index+1)
				}
				changed, next, isComplete := table.ListChanged(time.Now(), position)
				require.True(t, isComplete)
				position = next
				for _, name := range changed {
					mirror[name] = table.GetSwitch(time.Now(), name).Condition
				}
				for _, name := range names {
					current := table.GetSwitch(time.Now(), name)
					require.LessOrEqual(t, current.Version, reached[name], "seed %d, version %d", seed, version)
					require.Empty(t, table.FindConfirmed(reached[name]+1, []string{name}), "seed %d, version %d", seed, version)
					require.True(t, mirror[name] == current.Condition, "seed %d, version %d: ListChanged has omitted %s", seed, version, name)
				}
			}
			expected := map[string]uint64{}
			for _, master := range masters {
				master.poll(table, names...)
			}
			for _, master := range masters[:2] {
				for name, info := range master.sessions {
					expected[name] = info.Epoch
					if info.Version > 0 {
						require.Equal(t, info.Version, table.GetSwitch(time.Now(), name).Version, "seed %d", seed)
					}
				}
			}
			isAnswering := map[string]bool{"a": true, "b": true}
			connections := table.ListConnections(snapshot, isAnswering, nil)
			require.Equal(t, len(expected), connections.Count, "seed %d", seed)
			for _, name := range append(names[:len(names)-1:len(names)-1], "hv-0") {
				if epoch, isListed := connections.Epochs[name]; isListed || expected[name] == 0 {
					require.True(t, isListed && epoch == expected[name], "seed %d, %s", seed, name)
				}
			}
			require.Equal(t, expected["unregistered"], connections.Epochs["unregistered"], "seed %d", seed)
			for _, version := range slices.Collect(maps.Values(reached)) {
				confirmed := table.FindConfirmed(version, names[:len(names)-1])
				require.Len(t, table.ListUnconfirmed(snapshot, version), len(names)-len(confirmed), "seed %d", seed)
			}
		})
	}
}

func TestBackupReportCountsUntilTheMasterHasALaterOne(t *testing.T) {
	var table Table
	master, health := newFakeMaster("a"), &protocol.Health{InactiveSlots: []byte{2}}
	report := func(info session.Info) Switch {
		info.Hypervisor = "hv"
		master.putSession(info)
		master.poll(&table, "hv")
		return table.GetSwitch(time.Now(), "hv")
	}
	table.RecordBackupReport(time.Now(), "hv", 9, health)
	require.Zero(t, table.GetSwitch(time.Now(), "hv"), "no master has reported")

	report(session.Info{Epoch: 2, Version: 5})
	table.RecordBackupReport(time.Now(), "hv", 9, health)
	require.Same(t, health, report(session.Info{Epoch: 2, Version: 6}).Condition.Health)
	require.Equal(t, uint64(9), table.GetSwitch(time.Now(), "hv").Version)
	require.Equal(t, "held", report(session.Info{Epoch: 2, Version: 6, HoldReason: "held"}).Condition.HoldReason)
	require.Nil(t, report(session.Info{Epoch: 2, Version: 9}).Condition.Health)

	table.RecordBackupReport(time.Now(), "hv", 20, health)
	require.Equal(t, uint64(10), report(session.Info{Epoch: 10, Version: 10}).Version, "the epoch has ended")
	table.RecordBackupReport(time.Now(), "hv", 20, health)
	require.Equal(t, uint64(3), report(session.Info{Epoch: 10, Version: 3}).Version, "the switch has lost its table")
}
