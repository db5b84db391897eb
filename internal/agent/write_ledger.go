package agent

import (
	"encoding/json"
	"errors"
	"io/fs"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"

	"github.com/nalora-cloud/holdfast/internal/protocol"
	"github.com/nalora-cloud/holdfast/internal/vswitch"
)

const ledgerFileName = "write-ledger.json"

// writeLedger assigns each write of the switch to exactly one controller process,
// so that the controllers' counters add up to the switches'. An assignment is never
// taken back, and each probe repeats the total. See journal/switch-write-count.md.
type writeLedger struct {
	// path is empty without a runtime directory.
	path   string
	logger *slog.Logger

	mutex sync.Mutex
	state ledgerState
}

type ledgerState struct {
	ID uint64 `json:"id"`
	// AssignedCount is the value of the switch's counter up to which writes are assigned.
	AssignedCount uint64 `json:"assigned_count"`
	// Accounts is keyed by controller name.
	Accounts map[string]ledgerAccount `json:"accounts"`
}

type ledgerAccount struct {
	ProcessID  uint64 `json:"process_id"`
	WriteCount uint64 `json:"write_count"`
}

func countWrites(state vswitch.State) uint64 {
	return state.Writes.Adds + state.Writes.Modifies + state.Writes.Deletes
}

// newWriteLedger continues the saved ledger. Without one, the switch's earlier writes count as assigned.
func newWriteLedger(config Config) *writeLedger {
	writeCount := countWrites(config.Switch.GetState())
	l := &writeLedger{logger: config.Logger, state: ledgerState{rand.Uint64(), writeCount, map[string]ledgerAccount{}}}
	if config.RuntimeDirectory == "" {
		return l
	}
	l.path = filepath.Join(config.RuntimeDirectory, ledgerFileName)
	var saved ledgerState
	content, err := os.ReadFile(l.path)
	if err == nil {
		err = json.Unmarshal(content, &saved)
	}
	if err == nil && saved.Accounts != nil {
		// A switch in memory restarts with its agent, and counts from 0.
		l.state, l.state.AssignedCount = saved, min(saved.AssignedCount, writeCount)
	} else if !errors.Is(err, fs.ErrNotExist) {
		l.logger.Warn("ignoring the saved write ledger", "error", err)
	}
	return l
}

// assignWrites gives the controller of master the unassigned writes up to the counter value writeCount.
func (l *writeLedger) assignWrites(master *link, writeCount uint64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if writeCount <= l.state.AssignedCount {
		return
	}
	l.state.Accounts[master.controller.Name] = ledgerAccount{master.processID, l.getAssignedCount(master) + writeCount - l.state.AssignedCount}
	l.state.AssignedCount = writeCount
	if l.path == "" {
		return
	}
	// The file precedes the report, so a restarted agent assigns no write again. The rename needs no fsync: a reboot clears the directory.
	content, _ := json.Marshal(l.state) // It has only integers and strings.
	err := os.WriteFile(l.path+".new", content, 0o600)
	if err == nil {
		err = os.Rename(l.path+".new", l.path)
	}
	if err != nil {
		l.logger.Warn("no longer saving the write ledger", "error", errors.Join(err, os.Remove(l.path)))
		l.path = ""
	}
}

// getAssignedCount requires mutex.
func (l *writeLedger) getAssignedCount(target *link) uint64 {
	if account := l.state.Accounts[target.controller.Name]; account.ProcessID == target.processID {
		return account.WriteCount
	}
	return 0
}

func (l *writeLedger) getReport(target *link) *protocol.WriteReport {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if target.processID == 0 {
		return nil
	}
	return &protocol.WriteReport{LedgerId: l.state.ID, WriteCount: l.getAssignedCount(target)}
}
