package fault

import (
	"reflect"
	"testing"
	"time"

	"github.com/nalora-cloud/holdfast/internal/bench/monitor"
	"github.com/nalora-cloud/holdfast/internal/bench/topology"
)

func toTime(seconds int64) time.Time { return time.Unix(seconds, 0) }

func newEvent(action Action, controller string, start, end int64) Event {
	return Event{
		Action: action, Controller: controller, Voter: controller != "non-voter",
		Start: toTime(start), Injected: toTime(start + 1), End: toTime(end), Available: toTime(end + 2), Recovered: toTime(end + 3),
	}
}

func TestMajorityLoss(t *testing.T) {
	twoDown := []Event{newEvent(Kill, "a", 10, 50), newEvent(Pause, "b", 20, 60)}
	for name, test := range map[string]struct {
		third             Event
		possible, certain []Interval
	}{
		"third voter":              {newEvent(Isolate, "c", 30, 70), []Interval{{toTime(30), toTime(52)}}, []Interval{{toTime(31), toTime(50)}}},
		"lagging voter":            {newEvent(Lag, "c", 30, 40), []Interval{{toTime(30), toTime(42)}}, nil},
		"first is still loading":   {newEvent(Kill, "c", 51, 70), []Interval{{toTime(51), toTime(52)}}, nil},
		"non-voter":                {third: newEvent(Kill, "non-voter", 30, 70)},
		"same voter twice at once": {third: newEvent(Kill, "a", 30, 70)},
	} {
		events := append(twoDown[:2:2], test.third)
		if actual := FindPossibleMajorityLoss(events, 5); !reflect.DeepEqual(actual, test.possible) {
			t.Errorf("%s: possible loss is %v, expected %v", name, actual, test.possible)
		}
		if actual := FindCertainMajorityLoss(events, 5); !reflect.DeepEqual(actual, test.certain) {
			t.Errorf("%s: certain loss is %v, expected %v", name, actual, test.certain)
		}
	}
}

func TestDetectEvents(t *testing.T) {
	var transitions []monitor.Transition
	for seconds, condition := range []monitor.Condition{
		monitor.Recovering, monitor.Healthy, // Before the run.
		monitor.Unreachable, monitor.Recovering, monitor.Stale, monitor.Healthy, // A reboot.
		monitor.Stale, monitor.Healthy, // A partition.
		monitor.Unreachable, // A loss without return.
	} {
		transitions = append(transitions, monitor.Transition{Time: toTime(int64(seconds)), Condition: condition})
	}
	type summary struct {
		action                Action
		start, end, recovered int64
	}
	var actual []summary
	for _, event := range DetectEvents(topology.Controller{Name: "a"}, transitions, Interval{toTime(2), toTime(100)}) {
		actual = append(actual, summary{event.Action, event.Start.Unix(), event.End.Unix(), event.Recovered.Unix()})
	}
	expected := []summary{{Unreachable, 2, 3, 5}, {Stale, 6, 7, 7}, {Unreachable, 8, 100, 100}}
	if !reflect.DeepEqual(actual, expected) {
		t.Errorf("detected %v, expected %v", actual, expected)
	}
}
