package fault

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestOutagesAreLimitedByTheInjectedFaults(t *testing.T) {
	const reported = 100
	newEvent := func(action Action, controller string, end int64) Event {
		return Event{Action: action, Controller: controller, Voter: true, Start: time.Unix(1, 0), End: time.Unix(end, 0), Available: time.Unix(reported, 0)}
	}
	for name, tested := range map[string]struct {
		events   []Event
		expected []int64
	}{
		"pause, kill and detected fault": {[]Event{newEvent(Pause, "a", 10), newEvent(Kill, "b", 10), newEvent(Stale, "c", 10)}, []int64{10, 12, reported}},
		"reboot beside a majority":       {[]Event{newEvent(Reboot, "a", 10), newEvent(Kill, "b", 50)}, []int64{14, 52}},
		"reboot without a majority":      {[]Event{newEvent(Reboot, "a", 10), newEvent(Pause, "b", 20), newEvent(Pause, "c", 50)}, []int64{24, 20, 50}},
		"three reboots need all members": {[]Event{newEvent(Reboot, "a", 10), newEvent(Reboot, "b", 10), newEvent(WipeDisk, "c", 20)}, []int64{24, 24, 24}},
		"two lost disks need an operator": {
			[]Event{newEvent(Reboot, "a", 10), newEvent(CorruptDisk, "b", 10), newEvent(WipeDisk, "c", 10)}, []int64{reported, reported, reported},
		},
	} {
		var actual []int64
		for _, event := range LimitOutages(tested.events, 5, 2*time.Second) {
			actual = append(actual, event.Available.Unix())
		}
		assert.Equal(t, tested.expected, actual, name)
	}
}
