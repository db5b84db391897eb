package fault

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/nalora-cloud/holdfast/internal/bench/topology"
)

// Declared is a degradation that someone else injected. No poll can tell when it began.
const Declared Action = "declared"

// ReadDeclaredEvents returns the faults in log, which has one JSON object for each, and those of detected
// that none explains. A declared fault replaces the detected ones of its controller that it overlaps. With
// dated_by_polls it only confirms those that start during it, which keep their own times.
func ReadDeclaredEvents(detected []Event, log io.Reader, controllers []topology.Controller, getLeaderAt func(time.Time) string) (declared, undeclared []Event, err error) {
	undeclared, decoder := slices.Clone(detected), json.NewDecoder(log)
	decoder.DisallowUnknownFields()
	for number := 1; ; number++ {
		var line struct {
			Controller   string `json:"controller"`
			UnixMs       int64  `json:"unix_ms"`
			DurationMs   int64  `json:"duration_ms"`
			DatedByPolls bool   `json:"dated_by_polls"`
		}
		if err := decoder.Decode(&line); errors.Is(err, io.EOF) {
			return declared, undeclared, nil
		} else if err != nil {
			return nil, nil, fmt.Errorf("fault %d: %w", number, err)
		}
		index := slices.IndexFunc(controllers, func(controller topology.Controller) bool { return controller.Name == line.Controller })
		if index < 0 || line.UnixMs <= 0 || line.DurationMs <= 0 {
			return nil, nil, fmt.Errorf("fault %d: controller %q must be in the topology, and unix_ms %d and duration_ms %d must be positive",
				number, line.Controller, line.UnixMs, line.DurationMs)
		}
		start, end := time.UnixMilli(line.UnixMs), time.UnixMilli(line.UnixMs+line.DurationMs)
		isExplained := func(other Event) bool {
			if line.DatedByPolls {
				return other.Controller == line.Controller && Interval{start, end}.Contains(other.Start)
			}
			return other.Controller == line.Controller && Interval{start, end}.Overlaps(Interval{other.Start, other.End})
		}
		if line.DatedByPolls {
			for _, other := range undeclared {
				if isExplained(other) {
					declared = append(declared, other)
				}
			}
		} else {
			declared = append(declared, Event{
				Action: Declared, Controller: line.Controller, Voter: controllers[index].Voter, WasLeader: getLeaderAt(start) == line.Controller,
				Start: start, Injected: start, End: end, Available: end, Recovered: end,
			})
		}
		undeclared = slices.DeleteFunc(undeclared, isExplained)
	}
}
