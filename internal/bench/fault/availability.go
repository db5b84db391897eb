package fault

import (
	"slices"
	"time"
)

// losesProof reports whether the controller returns unable to prove that its disk is current.
func (a Action) losesProof() bool {
	return a == Reboot || a == PowerOff || a == RestoreOldDisk || a.losesDisk()
}

func (a Action) losesDisk() bool { return a == WipeDisk || a == CorruptDisk }

// IsSilent reports whether the controller may accept a call during the fault and not answer it in time.
func (a Action) IsSilent() bool { return !a.IsCrash() && !a.NeedsProxies() }

// Overlaps reports whether the two intervals have an instant in common.
func (i Interval) Overlaps(other Interval) bool {
	return i.Start.Before(other.End) && other.Start.Before(i.End)
}

// LimitOutages returns events with each Available no later than the injected
// faults justify, so that a controller cannot suspend a promise by reporting
// itself unavailable:
//
//   - A controller that kept running is available when its fault ends.
//   - A restarted one is available startAllowance later.
//   - One with an unproven disk needs twice that time without another fault,
//     together with a majority of available voters, or with all controllers.
func LimitOutages(events []Event, voterCount int, startAllowance time.Duration) []Event {
	events = slices.Clone(events)
	// One controller's availability can justify another's, so repeat until none changes.
	for hasChanged := true; hasChanged; {
		hasChanged = false
		for index := range events {
			event := &events[index]
			limit := event.Available
			switch {
			case event.Controller == "" || event.Action == Unreachable || event.Action == Stale:
			case event.Action.losesProof():
				limit = findProofTime(events, *event, voterCount, 2*startAllowance)
			case event.Action.IsCrash():
				limit = event.End.Add(startAllowance)
			default:
				limit = event.End
			}
			if limit.Before(event.Available) {
				event.Available, hasChanged = limit, true
			}
		}
	}
	return events
}

// findProofTime returns the earliest time by which unproven must have recovered, or its Available.
func findProofTime(events []Event, unproven Event, voterCount int, allowance time.Duration) time.Time {
	earliest, majority := unproven.Available, voterCount/2+1
	for _, event := range events {
		for _, start := range []time.Time{event.End, event.Available} {
			window := Interval{start, start.Add(allowance)}
			if start.Before(unproven.End) || !window.End.Before(earliest) {
				continue
			}
			faulty, unavailable, lostDiskCount := map[string]bool{}, map[string]bool{}, 0
			for _, other := range events {
				if other.Controller == "" || !window.Overlaps(Interval{other.Start, other.Available}) {
					continue
				}
				if other.Voter {
					unavailable[other.Controller] = true
				}
				if other.End.After(start) {
					faulty[other.Controller] = true
				}
				if other.Action.losesDisk() {
					lostDiskCount++
				}
			}
			hasMajority := !faulty[unproven.Controller] && voterCount-len(unavailable) >= majority
			if hasMajority || len(faulty) == 0 && lostDiskCount <= max(0, majority-2) {
				earliest = window.End
			}
		}
	}
	return earliest
}
