package responder

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/entry"
)

// exportUnboundPort returns what formerHost saves once it has listed the connections of a port that no host has.
func exportUnboundPort(t *testing.T, hosts map[entry.IP]*relocationHost, now *time.Time) []SavedDeparture {
	h := hosts[formerHost]
	_, isChanged := h.ExportDepartures()
	require.False(t, isChanged)
	h.setView(newHost, 7)
	runPasses(t, hosts, now, time.Second, nil)
	saved, isChanged := h.ExportDepartures()
	require.True(t, isChanged)
	_, isChanged = h.ExportDepartures()
	require.False(t, isChanged)
	return saved
}

func (h *relocationHost) restartRelocation(saved []SavedDeparture, now time.Time) {
	h.Relocation, h.connections = NewRelocation(h, h, h.readRecords), nil
	h.ImportDepartures(saved, now)
	h.ReadPorts()
}

func TestRestartedAgentTransfersTheConnectionsOfAnUnboundPort(t *testing.T) {
	for _, location := range []entry.IP{formerHost, newHost} {
		hosts, now := newRelocationHosts(), time.Now()
		saved := exportUnboundPort(t, hosts, &now)
		hosts[formerHost].restartRelocation(saved, now)
		for _, h := range hosts {
			h.slot = 2
			h.setView(location, 7)
		}
		runPasses(t, hosts, &now, 10*time.Second, nil)
		require.Equal(t, movedConnectionCount, hosts[location].installedCount, "at tunnel IP %s", location)
		saved, isChanged := hosts[formerHost].ExportDepartures()
		require.True(t, isChanged, "a second restart would install the connections again")
		require.Empty(t, saved)
	}
}

func TestSavedDepartureIsDiscarded(t *testing.T) {
	for name, change := range map[string]func(*SavedDeparture){
		"expired":          func(saved *SavedDeparture) { saved.ListTime = saved.ListTime.Add(-maxSavedDepartureAge) },
		"clock set back":   func(saved *SavedDeparture) { saved.ListTime = saved.ListTime.Add(time.Hour) },
		"truncated frames": func(saved *SavedDeparture) { saved.Frames = [][]byte{nil, saved.Frames[0][:30], saved.Frames[0][:90]} },
	} {
		hosts, now := newRelocationHosts(), time.Now()
		saved := exportUnboundPort(t, hosts, &now)
		change(&saved[0])
		hosts[formerHost].restartRelocation(saved, now)
		require.Empty(t, hosts[formerHost].departures, name)
	}
}
