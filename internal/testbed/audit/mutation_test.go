package audit

import (
	"maps"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func cloneRecord(original *record) *record {
	r := *original
	r.writes = nil
	for _, w := range original.writes {
		copied := *w
		copied.attempts = slices.Clone(w.attempts)
		r.writes = append(r.writes, &copied)
	}
	for hypervisor := range r.samples {
		r.samples[hypervisor] = slices.Clone(r.samples[hypervisor])
	}
	r.reads, r.tables = slices.Clone(r.reads), slices.Clone(r.tables)
	r.limitedRequests = slices.Clone(r.limitedRequests)
	r.lists, r.statuses, r.watches = slices.Clone(r.lists), slices.Clone(r.statuses), nil
	for _, watch := range original.watches {
		copied := *watch
		copied.transactions = slices.Clone(watch.transactions)
		r.watches = append(r.watches, &copied)
	}
	r.finalMarkers, r.finalPorts = maps.Clone(r.finalMarkers), maps.Clone(r.finalPorts)
	return &r
}

// checkThatEachCheckCanFail corrupts a real record without violations once for each check.
func checkThatEachCheckCanFail(t *testing.T, original *record) {
	const busy, idle = 0, 5
	getLastWrite := func(r *record) *write { writes := buildModel(r.writes).writes; return writes[len(writes)-1] }
	getLastSample := func(r *record, hypervisor int) *sample { return &r.samples[hypervisor][len(r.samples[hypervisor])-1] }
	findRefusal := func(r *record) *write {
		index := slices.IndexFunc(r.majorityLosses, func(loss majorityLoss) bool { return len(loss.responsive) > 0 })
		loss := r.majorityLosses[index]
		return r.writes[slices.IndexFunc(r.writes, func(w *write) bool {
			first := w.attempts[0]
			return first.target == loss.responsive[0] && first.sent > loss.start+refusalBound && first.sent < loss.end-refusalBound
		})]
	}
	// revertLastSample makes the busy switch show its first version long after the load.
	revertLastSample := func(r *record) {
		last := *getLastSample(r, busy)
		reverted := last
		reverted.requested, reverted.Version = last.requested+time.Minute, 1
		r.samples[busy] = append(r.samples[busy], reverted, last)
	}
	findWatch := func(r *record) *watchRecord {
		return r.watches[slices.IndexFunc(r.watches, func(w *watchRecord) bool {
			return w.filter == noFilter && len(w.transactions) > 1 && len(w.transactions[0].changes) > 0
		})]
	}
	findActiveStatus := func(r *record) *statusRecord {
		latest := &statusRecord{}
		for index, status := range r.statuses {
			if status.state == "active" && status.portVersion > latest.portVersion {
				latest = &r.statuses[index]
			}
		}
		return latest
	}
	findFinalPort := func(r *record, isPresent bool) int {
		m := buildModel(r.writes)
		ports := slices.Sorted(maps.Keys(m.ports))
		return ports[slices.IndexFunc(ports, func(port int) bool { return m.getPort(port, math.MaxUint64).isPresent() == isPresent })]
	}
	findAnsweredRead := func(r *record) *read {
		return &r.reads[slices.IndexFunc(r.reads, func(candidate read) bool { return candidate.version > 0 })]
	}
	const idlePort = idleNetwork * portStride // It is never deleted.
	for check, corrupt := range map[string]func(*record){
		"P1 valid write is resolved":   func(r *record) { r.writes[0].attempts = []call{{}} },
		"P1 write is kept":             func(r *record) { delete(r.finalMarkers, getLastWrite(r).sequence) },
		"P1 final intent":              func(r *record) { delete(r.finalPorts, findFinalPort(r, true)) },
		"P1 deletion is kept":          func(r *record) { r.finalPorts[findFinalPort(r, false)] = binding{mac: "02:00:00:00:00:00"} },
		"P1 request applies once":      func(r *record) { getLastWrite(r).repeat = &call{outcome: acknowledged, version: 1} },
		"P1 request has one outcome":   func(r *record) { r.limitedRequests[0].markerVersion++ },
		"P1 versions follow real time": func(r *record) { buildModel(r.writes).writes[0].attempts[0].sent = r.load.end },
		"P1 read returns its version":  func(r *record) { findAnsweredRead(r).value.hypervisor++ },
		"P1 read is current":           func(r *record) { findAnsweredRead(r).sent = r.load.end },
		"P1 majority accepts writes":   func(r *record) { r.load.end += time.Minute },
		"P1 change is delivered":       func(r *record) { getLastSample(r, busy).Version = 1 },
		"P1 delivery within 5 s":       revertLastSample,
		"P1 wait is truthful":          revertLastSample,

		"P1 only a deleted port is not found": func(r *record) {
			r.reads = append(r.reads, read{call{sent: r.load.end, returned: r.load.end}, binding{port: idlePort}})
		},
		"only a deleted port is removed": func(r *record) {
			r.statuses = append(r.statuses, statusRecord{portStatus: portStatus{port: idlePort, state: "removed"}, knownVersion: math.MaxUint64})
		},

		"P2 changes explain all writes":      func(r *record) { getLastSample(r, idle).Modifies++ },
		"P2 no identical write":              func(r *record) { getLastSample(r, busy).IdenticalWrites++ },
		"P2 idle Open vSwitch gets no write": func(r *record) { r.idleWrites = []string{"DELETED"} },
		"P3 fence only rises":                func(r *record) { getLastSample(r, busy).Epoch = 0 },
		"P3 batch is of the current epoch":   func(r *record) { getLastSample(r, busy).RejectedBatches++ },
		"P4 table is that of its version":    func(r *record) { r.tables[0].digest++ },
		"P4 table is complete":               func(r *record) { getLastSample(r, idle).FlowCount-- },
		"P4 no false alarm":                  func(r *record) { s := getLastSample(r, busy); s.HoldReason, s.requested = "fork", time.Hour },

		"P5 refused write has no effect":  func(r *record) { r.finalMarkers[findRefusal(r).sequence] = 1 },
		"P5 no answer without a majority": func(r *record) { findRefusal(r).attempts[0].outcome = acknowledged },
		"P5 prompt refusal":               func(r *record) { r.stalls = nil; findRefusal(r).attempts[0].returned += 2 * refusalBound },
		"limits protect other tenants":    func(r *record) { r.overloads = []interval{r.load} },

		"List has one version":        func(r *record) { r.lists[0].pageVersions = []uint64{1, 2} },
		"List is that of its version": func(r *record) { r.lists[0].ports = append(slices.Clone(r.lists[0].ports), portModel{}) },
		"watch has no gap":            func(r *record) { w := findWatch(r); w.transactions = w.transactions[1:] },
		"watch is in order, without a repeat": func(r *record) {
			w := findWatch(r)
			w.transactions = slices.Insert(w.transactions, 0, w.transactions[0])
		},
		"watch has the exact changes":        func(r *record) { first := &findWatch(r).transactions[0]; first.changes = first.changes[1:] },
		"watch has only acknowledged writes": func(r *record) { findWatch(r).transactions[0].version = 1 << 40 },
		"watch survives a failover":          func(r *record) { w := findWatch(r); w.failure, w.silence = "compacted", interval{} },

		"status is of the last change": func(r *record) { s := findActiveStatus(r); s.knownVersion = s.portVersion + 1 },
		"status is not repeated":       func(r *record) { s := findActiveStatus(r); s.previous = s.portStatus },
		"failover changes no status": func(r *record) {
			r.statuses[0].previous, r.statuses[0].returned = portStatus{hypervisor: idle, state: "active"}, 0
		},
		"active port is bound and has an interface": func(r *record) { findActiveStatus(r).hypervisor++ },
		"active port is on its switch":              func(r *record) { findActiveStatus(r).returned = r.load.start },
	} {
		r := cloneRecord(original)
		corrupt(r)
		assert.Contains(t, checkRecord(r).violations, check)
	}
}
