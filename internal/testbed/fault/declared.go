package fault

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/nalora-cloud/holdfast/internal/testbed/topology"
)

// Declared is a degradation that someone else injected. No poll can tell when it began.
const Declared Action = "declared"

// AddDeclaredEvents returns detected with the faults in log, which has one JSON object
// for each. A declared fault replaces the detected ones of its controller that it overlaps.
func AddDeclaredEvents(detected []Event, log io.Reader, controllers []topology.Controller, getLeaderAt func(time.Time) string) ([]Event, error) {
	events, decoder := slices.Clone(detected), json.NewDecoder(log)
	decoder.DisallowUnknownFields()
	for number := 1; ; number++ {
		var line struct {
			Controller string `json:"controller"`
			UnixMs     int64  `json:"unix_ms"`
			DurationMs int64  `json:"duration_ms"`
		}
		if err := decoder.Decode(&line); errors.Is(err, io.EOF) {
			return events, nil
		} else if err != nil {
			return nil, fmt.Errorf("fault %d: %w", number, err)
		}
		index := slices.IndexFunc(controllers, func(controller topology.Controller) bool { return controller.Name == line.Controller })
		if index < 0 || line.UnixMs <= 0 || line.DurationMs <= 0 {
			return nil, fmt.Errorf("fault %d: controller %q must be in the topology, and unix_ms %d and duration_ms %d must be positive",
				number, line.Controller, line.UnixMs, line.DurationMs)
		}
		start, end := time.UnixMilli(line.UnixMs), time.UnixMilli(line.UnixMs+line.DurationMs)
		events = slices.DeleteFunc(events, func(other Event) bool {
			return other.Controller == line.Controller && Interval{start, end}.Overlaps(Interval{other.Start, other.End})
		})
		events = append(events, Event{
			Action: Declared, Controller: line.Controller, Voter: controllers[index].Voter, WasLeader: getLeaderAt(start) == line.Controller,
			Start: start, Injected: start, End: end, Available: end, Recovered: end,
		})
	}
}
