// Package fault injects faults into a running benchmark from outside its
// processes, detects those that someone else injects, and records both.
package fault

import (
	"slices"
	"time"

	"github.com/nalora-cloud/holdfast/internal/bench/monitor"
	"github.com/nalora-cloud/holdfast/internal/bench/topology"
)

// Action names a kind of fault.
type Action string

// The actions on a controller.
const (
	Kill           Action = "kill"
	Stop           Action = "stop" // SIGTERM.
	Pause          Action = "pause"
	Isolate        Action = "isolate"
	BlockInbound   Action = "block_inbound"
	BlockOutbound  Action = "block_outbound"
	Lag            Action = "lag"
	Reboot         Action = "reboot"
	PowerOff       Action = "power_off"      // Silent for the duration, then a reboot.
	PartitionSite  Action = "partition_site" // It reaches only the other controllers of its site.
	WipeDisk       Action = "wipe_disk"
	CorruptDisk    Action = "corrupt_disk"
	RestoreOldDisk Action = "restore_old_disk"
)

// The actions on agents.
const (
	RestartAgent    Action = "restart_agent"
	PartitionAgents Action = "partition_agents"
	RestrictAgents  Action = "restrict_agents" // The agents reach only some controllers.
	ColdStart       Action = "cold_start"      // The agents have never run, and start at the end.
)

// The actions of faults that were detected, not injected.
const (
	Unreachable Action = "unreachable"
	Stale       Action = "stale"
)

// ZoneLoss is the action that a report gives for the events with InZoneLoss.
const ZoneLoss Action = "zone_loss"

// NeedsProxies reports whether the action requires cluster.Options.ProxyPeers.
func (a Action) NeedsProxies() bool {
	return a == Isolate || a == BlockInbound || a == BlockOutbound || a == Lag
}

// TargetsAgents reports whether the action applies to agents and not to a controller.
func (a Action) TargetsAgents() bool {
	return a == RestartAgent || a == PartitionAgents || a == RestrictAgents || a == ColdStart
}

// DisconnectsAgents reports whether the agents of the action are stopped, or reach no controller.
func (a Action) DisconnectsAgents() bool { return a.TargetsAgents() && a != RestrictAgents }

// IsCrash reports whether the action ends the process, so that connections to it are refused.
func (a Action) IsCrash() bool {
	return slices.Contains([]Action{Kill, Stop, Reboot, WipeDisk, CorruptDisk, RestoreOldDisk}, a)
}

// preventsReplication reports whether the controller certainly acknowledges no entry during the fault.
func (a Action) preventsReplication() bool {
	return a != Lag && a != BlockInbound && a != BlockOutbound && a != Unreachable && a != Stale && !a.IsDegradation()
}

// Event is one fault of one controller, or of a set of agents.
type Event struct {
	Action Action
	// Controller is empty for a fault of agents.
	Controller  string
	Voter       bool
	WasLeader   bool
	Hypervisors []string
	// InZoneLoss makes the event one fault with its neighbors that have it too.
	InZoneLoss bool

	// Start is just before the injection, and Injected just after it.
	Start, Injected time.Time
	// End is just before the restart, resume or heal.
	End time.Time
	// Available is when the controller could vote again, or the agents ran unhindered.
	Available time.Time
	// Recovered is when the controller was current again.
	Recovered time.Time
}

// Explains reports whether detected can be the fault that the announced event e asked for.
func (e Event) Explains(detected Event) bool {
	// The polls date a fault by the last answer before it, and the machines' clocks differ.
	const earliness = time.Second
	return detected.Controller == e.Controller && Interval{e.Start.Add(-earliness), e.End}.Contains(detected.Start)
}

// Interval is the time from Start to End.
type Interval struct{ Start, End time.Time }

// Contains reports whether instant is at or after Start and before End.
func (i Interval) Contains(instant time.Time) bool {
	return !instant.Before(i.Start) && instant.Before(i.End)
}

// FindPossibleMajorityLoss returns the intervals in which a majority of
// voterCount voters may have been unavailable. They suspend the delivery bound.
func FindPossibleMajorityLoss(events []Event, voterCount int) []Interval {
	return findMajorityLoss(events, voterCount, func(event Event) Interval { return Interval{event.Start, event.Available} })
}

// FindCertainMajorityLoss returns the intervals in which no majority of
// voterCount voters existed. No write may be accepted in them.
func FindCertainMajorityLoss(events []Event, voterCount int) []Interval {
	return findMajorityLoss(events, voterCount, func(event Event) Interval {
		if !event.Action.preventsReplication() {
			return Interval{}
		}
		return Interval{event.Injected, event.End}
	})
}

func findMajorityLoss(events []Event, voterCount int, getOutage func(Event) Interval) (losses []Interval) {
	var boundaries []time.Time
	for _, event := range events {
		outage := getOutage(event)
		boundaries = append(boundaries, outage.Start, outage.End)
	}
	slices.SortFunc(boundaries, time.Time.Compare)
	lost := false
	for _, boundary := range boundaries {
		down := make(map[string]bool)
		for _, event := range events {
			if event.Voter && getOutage(event).Contains(boundary) {
				down[event.Controller] = true
			}
		}
		if lost {
			losses[len(losses)-1].End = boundary
		}
		wasLost := lost
		lost = voterCount-len(down) <= voterCount/2
		if lost && !wasLost {
			losses = append(losses, Interval{Start: boundary})
		}
	}
	return losses
}

// DetectEvents turns one controller's transitions during run into events: one
// for each time that it stopped being healthy. An event that is still open
// ends with run.
func DetectEvents(controller topology.Controller, transitions []monitor.Transition, run Interval) (events []Event) {
	var open *Event
	for _, transition := range transitions {
		if !run.Contains(transition.Time) || open == nil && transition.Condition == monitor.Healthy {
			continue
		}
		if open == nil {
			events = append(events, Event{
				Action: Stale, Controller: controller.Name, Voter: controller.Voter, WasLeader: transition.WasLeader,
				Start: transition.Time, Injected: transition.Time, End: run.End, Available: run.End, Recovered: run.End,
			})
			open = &events[len(events)-1]
		}
		switch {
		case transition.Condition == monitor.Unreachable:
			open.Action, open.End = Unreachable, run.End
		case open.End.Equal(run.End) && (open.Action == Unreachable || transition.Condition == monitor.Healthy):
			open.End = transition.Time
		}
		if transition.Condition == monitor.Healthy {
			// A partition between controllers shows only as staleness, so nothing earlier proves availability.
			open.Available, open.Recovered = transition.Time, transition.Time
			open = nil
		}
	}
	return events
}
