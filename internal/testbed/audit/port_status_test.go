package audit

import (
	"context"
	"fmt"
	"math"
	"slices"
	"sort"
	"time"

	"connectrpc.com/connect"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
)

const (
	// The agents from this index on run Open vSwitch, where no port has an interface.
	firstOVSHypervisor = 10
	// idleHypervisor is the in-memory switch of the idle network.
	idleHypervisor = 5
	// reportValidity is that of "Watches" in docs/limits.md.
	reportValidity = 5 * time.Second
)

type portStatus struct {
	port, hypervisor int
	state, reason    string
	portVersion      uint64
}

type statusRecord struct {
	portStatus
	// source names the method that returned the status.
	source   string
	returned instant
	// isMixed says that a master may run the previous release, which publishes no reports.
	isMixed bool
	// knownVersion is that of a write to the port that was acknowledged before the call, or 0.
	knownVersion uint64
	// previous is what the same watch last reported for the port.
	previous portStatus
}

func parseStatus(status *holdfastv1.PortStatus) (parsed portStatus, isModeled bool) {
	parsed = portStatus{hypervisor: -1, state: status.GetState(), reason: status.GetReason(), portVersion: status.GetPortVersion()}
	_, _ = fmt.Sscanf(status.GetHypervisor(), "hv-%d", &parsed.hypervisor) // A removed port has none.
	_, err := fmt.Sscanf(status.GetId(), "port-%d", &parsed.port)
	return parsed, err == nil
}

// readStatus asks for the status of a port that the write at version has changed, in one of two ways.
func (r *run) readStatus(w *write, version uint64) {
	r.gate.RLock()
	defer r.gate.RUnlock()
	ctx, cancel := context.WithTimeout(r.ctx, time.Second)
	defer cancel()
	id, result := fmt.Sprint("port-", w.bindings[0].port), statusRecord{source: "WaitForPort", knownVersion: version}
	var status *holdfastv1.PortStatus
	if w.sequence/10%2 == 0 {
		status, _ = r.client.WaitForPort(ctx, id) // The last status is also returned with an error.
	} else {
		result.source = "Get"
		status = r.getStatus(ctx, w.sequence/20%len(r.directClients), id)
	}
	var isModeled bool
	result.portStatus, isModeled = parseStatus(status)
	if result.returned = r.getTime(); isModeled {
		r.updateRecord(func() { r.record.statuses = append(r.record.statuses, result) })
		r.requestPolls()
	}
}

// getStatus returns nil if the call fails.
func (r *run) getStatus(ctx context.Context, target int, id string) *holdfastv1.PortStatus {
	response, err := r.directClients[target].Get(ctx, connect.NewRequest(&holdfastv1.GetRequest{Kind: "port", Id: id, IncludeStatus: true}))
	if err != nil {
		return nil
	}
	return response.Msg.GetPortStatus()
}

// followStatuses watches all ports through the Go client until ctx ends.
func (r *run) followStatuses(ctx context.Context) {
	for ; ctx.Err() == nil; time.Sleep(200 * time.Millisecond) {
		known := map[int]portStatus{}
		r.updateRecord(func() { r.watchedStatuses = known })
		err := r.client.WatchPortStatus(ctx, &holdfastv1.WatchRequest{}, func(statuses []*holdfastv1.PortStatus) error {
			returned := r.getTime()
			r.updateRecord(func() {
				for _, status := range statuses {
					if parsed, isModeled := parseStatus(status); isModeled {
						r.record.statuses = append(r.record.statuses, statusRecord{parsed, "WatchPortStatus", returned, !r.hasWatches.Load(), 0, known[parsed.port]})
						known[parsed.port] = parsed
					}
				}
			})
			return nil
		})
		if ctx.Err() == nil && r.hasWatches.Load() {
			r.log("the watch of port status ended: %v", err)
		}
	}
}

func checkFinalStatuses(m *model, statuses map[int]portStatus) error {
	for port := range m.ports {
		state, actual := m.getPortState(port, math.MaxUint64), statuses[port]
		expected := portStatus{port, state.hypervisor, "active", actual.reason, state.version}
		if state.hypervisor >= firstOVSHypervisor {
			expected.state = "down"
		}
		if !state.isPresent() && (actual == portStatus{} || actual.state == "removed") {
			continue
		}
		if !state.isPresent() || actual != expected {
			return fmt.Errorf("the watch of port status has %+v, but the port is %+v", actual, state)
		}
	}
	return nil
}

func (c checker) checkStatuses() {
	outages := slices.Concat(c.outages, c.agentOutages)
	for _, status := range c.statuses {
		if status.state == "removed" {
			mayBeOfFork := status.source == "WatchPortStatus" && interval{status.returned - deliveryBound, status.returned}.overlapsAny(c.forks)
			if !mayBeOfFork && !c.model.mayBeAbsent(status.port, max(status.knownVersion, status.previous.portVersion), status.returned) {
				c.report("only a deleted port is removed", "%+v", status)
			}
		} else if status.portVersion < status.knownVersion {
			c.report("status is of the last change", "%+v", status)
		}
		if status.portStatus == status.previous {
			c.report("status is not repeated", "%+v", status)
		}
		wasIdleAndActive := status.previous.state == "active" && status.previous.hypervisor == idleHypervisor
		if wasIdleAndActive && !status.isMixed && !(interval{status.returned - deliveryBound, status.returned}).overlapsAny(outages) {
			c.report("failover changes no status", "%+v", status)
		}
		if status.state != "active" {
			continue
		}
		c.activeCount++
		expected := c.model.getPortState(status.port, status.portVersion)
		if expected.version != status.portVersion || !expected.isOn(status.hypervisor) || status.hypervisor >= firstOVSHypervisor {
			c.report("active port is bound and has an interface", "%+v, but the port is %+v", status, expected)
			continue
		}
		samples := c.samples[status.hypervisor]
		index := sort.Search(len(samples), func(index int) bool { return samples[index].requested > status.returned })
		// A switch that has rebooted since has version 0.
		if index < len(samples) && samples[index].Version > 0 && samples[index].Version < status.portVersion {
			c.report("active port is on its switch", "%+v, before %+v", status, samples[index])
		}
	}
}

// silenceAgents pauses the idle switch's process until its report has expired. No controller may then call its ports active.
func silenceAgents(r *run) {
	defer r.beginInterval(&r.record.agentOutages)(0)
	var id string
	r.updateRecord(func() {
		for port, status := range r.watchedStatuses {
			if status.hypervisor == idleHypervisor {
				id = fmt.Sprint("port-", port)
			}
		}
	})
	r.agentGroups[0].process.Pause()
	defer r.agentGroups[0].process.Resume()
	time.Sleep(reportValidity + 2*time.Second)
	for target := range r.directClients {
		ctx, cancel := context.WithTimeout(r.ctx, attemptTimeout)
		status := r.getStatus(ctx, target, id)
		cancel()
		if status.GetState() != "unknown" {
			r.expectSuccess(fmt.Errorf("controller %d returned {%v} for %q, expected the state unknown", target, status, id))
		}
	}
}
