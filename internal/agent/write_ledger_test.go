package agent

import (
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/vswitch"
)

// countedSwitch has only a write counter.
type countedSwitch struct {
	vswitch.Switch
	writeCount uint64
}

func (s *countedSwitch) GetState() vswitch.State {
	return vswitch.State{Writes: vswitch.Difference{Adds: s.writeCount}}
}

func TestLedgerAssignsEachWriteOnceAcrossRestarts(t *testing.T) {
	target := &countedSwitch{writeCount: 100}
	config := Config{Switch: target, RuntimeDirectory: t.TempDir(), Logger: slog.New(slog.DiscardHandler)}
	newLink := func(name string, processID uint64) *link {
		return &link{controller: Controller{Name: name}, processID: processID}
	}
	first, second := newLink("a", 1), newLink("b", 2)
	ledger := newWriteLedger(config)
	ledger.assignWrites(first, 110)
	ledger.assignWrites(second, 0) // A new session has confirmed nothing yet.
	ledger.assignWrites(second, 113)
	ledgerID := ledger.getReport(first).LedgerId

	// The agent restarts with 7 writes that it had not assigned.
	target.writeCount = 120
	ledger = newWriteLedger(config)
	ledger.assignWrites(first, 120)
	require.Equal(t, ledgerID, ledger.getReport(first).LedgerId)
	require.EqualValues(t, 17, ledger.getReport(first).WriteCount)
	require.EqualValues(t, 3, ledger.getReport(second).WriteCount)

	restarted := newLink("a", 3)
	require.Zero(t, ledger.getReport(restarted).WriteCount)
	ledger.assignWrites(restarted, 125)
	require.EqualValues(t, 5, ledger.getReport(restarted).WriteCount)

	// The switch's counter restarts with the agent.
	target.writeCount = 0
	ledger = newWriteLedger(config)
	ledger.assignWrites(second, 4)
	require.EqualValues(t, 7, ledger.getReport(second).WriteCount)
}
