package fault

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/bench/topology"
)

func TestReadDeclaredEvents(t *testing.T) {
	controllers := []topology.Controller{{Name: "a", Voter: true}, {Name: "b"}}
	first := Event{Action: Unreachable, Controller: "a", Start: time.UnixMilli(2000), End: time.UnixMilli(3000)}
	other := Event{Action: Stale, Controller: "b", Start: time.UnixMilli(2000), End: time.UnixMilli(3000)}
	readLog := func(log string) (declared, undeclared []Event, err error) {
		return ReadDeclaredEvents([]Event{first, other}, strings.NewReader(log), controllers, func(time.Time) string { return "a" })
	}
	start, end := time.UnixMilli(1000), time.UnixMilli(6000)
	for log, expected := range map[string]struct{ declared, undeclared []Event }{
		`{"controller": "a", "unix_ms": 1000, "duration_ms": 5000}` + "\r\n": {[]Event{{
			Action: Declared, Controller: "a", Voter: true, WasLeader: true, Start: start, Injected: start, End: end, Available: end, Recovered: end,
		}}, []Event{other}},
		`{"controller": "a", "unix_ms": 1000, "duration_ms": 5000, "dated_by_polls": true}`: {[]Event{first}, []Event{other}},
		`{"controller": "a", "unix_ms": 2500, "duration_ms": 5000, "dated_by_polls": true}`: {nil, []Event{first, other}},
	} {
		declared, undeclared, err := readLog(log)
		require.NoError(t, err, log)
		require.Equal(t, expected.declared, declared, log)
		require.Equal(t, expected.undeclared, undeclared, log)
	}
	_, _, err := readLog(`{"controller": "c", "unix_ms": 1000, "duration_ms": 5000}`)
	require.ErrorContains(t, err, `controller "c"`)
}
