package fault

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/testbed/topology"
)

func TestDeclaredFaultReplacesTheDetectedOne(t *testing.T) {
	controllers := []topology.Controller{{Name: "a", Voter: true}, {Name: "b"}}
	other := Event{Action: Stale, Controller: "b", Start: time.UnixMilli(2000), End: time.UnixMilli(3000)}
	detected := []Event{{Action: Stale, Controller: "a", Start: time.UnixMilli(2000), End: time.UnixMilli(3000)}, other}
	add := func(log string) ([]Event, error) {
		return AddDeclaredEvents(detected, strings.NewReader(log), controllers, func(time.Time) string { return "a" })
	}
	events, err := add(`{"controller": "a", "unix_ms": 1000, "duration_ms": 5000}` + "\r\n")
	require.NoError(t, err)
	start, end := time.UnixMilli(1000), time.UnixMilli(6000)
	require.Equal(t, []Event{other, {
		Action: Declared, Controller: "a", Voter: true, WasLeader: true, Start: start, Injected: start, End: end, Available: end, Recovered: end,
	}}, events)
	_, err = add(`{"controller": "c", "unix_ms": 1000, "duration_ms": 5000}`)
	require.ErrorContains(t, err, `controller "c"`)
}
