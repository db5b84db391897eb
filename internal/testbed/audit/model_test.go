package audit

import (
	"cmp"
	"slices"
	"sort"
)

const hypervisorCount = 12

// network is a tenant's only network. Its ports move among hypervisors.
type network struct {
	name        string
	portCount   int
	hypervisors []int
}

const (
	bulkNetwork  = 3
	idleNetwork  = 4
	networkCount = 5
	// A port's number is portStride times its network's index, plus its own index.
	portStride = 10000
)

var networks = [networkCount]network{
	{"busy-0", 24, []int{0, 1, 4, 6, 10}},
	{"busy-1", 24, []int{1, 2, 7, 10}},
	{"sparse", 3, []int{2, 3, 8}}, // It enters and leaves views.
	bulkNetwork:                   {"bulk", 1500, []int{4, 9}},
	idleNetwork:                   {"idle", 24, []int{5, 11}},
}

// The most flow writes that a change of one port explains.
const (
	remotePortWrites = 3
	localPortWrites  = 24
	networkWrites    = 160 // Its network enters or leaves the view.
)

// switchModel is what one switch holds from version on: the ports of every network that has a local port.
type switchModel struct {
	version     uint64
	digest      uint64
	localCounts [networkCount]int
	// portCounts has the number of ports of each network with a local one.
	portCounts [networkCount]int
	// writeBudget is the number of flow writes that all changes up to version explain.
	writeBudget uint64
	cause       *write
}

type portModel struct {
	version uint64
	binding
}

// model is the replay of the acknowledged writes in version order.
type model struct {
	writes   []*write
	switches [hypervisorCount][]switchModel
	ports    map[int][]portModel
	// deletionCount counts the deletions of ports that existed.
	deletionCount int
}

func buildModel(writes []*write) *model {
	m := &model{ports: map[int][]portModel{}}
	m.writes = slices.DeleteFunc(slices.Clone(writes), func(w *write) bool { return w.getResult().outcome != acknowledged })
	slices.SortFunc(m.writes, func(a, b *write) int { return cmp.Compare(a.getResult().version, b.getResult().version) })
	var digests [networkCount]uint64
	var portCounts [networkCount]int
	var current [hypervisorCount]switchModel
	for hypervisor := range m.switches {
		m.switches[hypervisor] = []switchModel{{}}
	}
	for _, w := range m.writes {
		version := w.getResult().version
		for _, next := range w.bindings {
			index, previous := next.port/portStride, m.getPort(next.port, version)
			switch {
			case !previous.isPresent() && !next.isPresent():
				continue
			case !previous.isPresent():
				portCounts[index]++
			case !next.isPresent():
				portCounts[index]--
				m.deletionCount++
			}
			digests[index] += next.computeDigest() - previous.computeDigest()
			for _, hypervisor := range networks[index].hypervisors {
				current[hypervisor].movePort(index, previous.isOn(hypervisor), next.isOn(hypervisor))
			}
			m.ports[next.port] = append(m.ports[next.port], portModel{version, next})
		}
		for hypervisor, state := range current {
			for index, localCount := range state.localCounts {
				if localCount > 0 {
					state.digest += digests[index]
					state.portCounts[index] = portCounts[index]
				}
			}
			if state.digest != m.getSwitch(hypervisor, version).digest {
				state.version, state.cause = version, w
				m.switches[hypervisor] = append(m.switches[hypervisor], state)
			}
		}
	}
	return m
}

func (s *switchModel) movePort(networkIndex int, wasLocal, isLocal bool) {
	count := &s.localCounts[networkIndex]
	wasVisible := *count > 0
	if wasLocal {
		*count--
	}
	if isLocal {
		*count++
	}
	switch {
	case wasVisible != (*count > 0):
		s.writeBudget += networkWrites
	case wasLocal || isLocal:
		s.writeBudget += localPortWrites
	case wasVisible:
		s.writeBudget += remotePortWrites
	}
}

// findSwitchIndex returns the index in m.switches[hypervisor] of the state at version.
func (m *model) findSwitchIndex(hypervisor int, version uint64) int {
	states := m.switches[hypervisor]
	return sort.Search(len(states), func(index int) bool { return states[index].version > version }) - 1
}

func (m *model) getSwitch(hypervisor int, version uint64) switchModel {
	return m.switches[hypervisor][m.findSwitchIndex(hypervisor, version)]
}

// countWrites returns the number of writes up to version.
func (m *model) countWrites(version uint64) int {
	return sort.Search(len(m.writes), func(index int) bool { return m.writes[index].getResult().version > version })
}

func (m *model) getPort(port int, version uint64) binding {
	return m.getPortState(port, version).binding
}

func (m *model) getPortState(port int, version uint64) portModel {
	states := m.ports[port]
	count := sort.Search(len(states), func(index int) bool { return states[index].version > version })
	if count == 0 {
		return portModel{binding: binding{port: port}}
	}
	return states[count-1]
}

// mayBeAbsent reports whether the port is deleted at version, or at a later one by a write that was sent before the instant end.
func (m *model) mayBeAbsent(port int, version uint64, end instant) bool {
	states := m.ports[port]
	later := states[sort.Search(len(states), func(index int) bool { return states[index].version > version }):]
	return !m.getPort(port, version).isPresent() || slices.ContainsFunc(later, func(state portModel) bool {
		return !state.isPresent() && m.writes[m.countWrites(state.version)-1].getResult().sent < end
	})
}
