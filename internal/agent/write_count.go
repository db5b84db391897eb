package agent

import (
	"encoding/json"
	"errors"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"

	"github.com/nalora-cloud/holdfast/internal/protocol"
	"github.com/nalora-cloud/holdfast/internal/vswitch"
)

const writeCountFileName = "write-ledger.json"

// writeCountTracker assigns each write of the switch to exactly one controller process,
// so that the controllers' counters add up to the switches'. An assignment is never
// taken back, and each probe repeats the total. See journal/switch-write-count.md.
type writeCountTracker struct {
	// path is empty without a runtime directory.
	path   string
	logger *slog.Logger

	mutex sync.Mutex
	state writeAssignments
	// file is nil before the first save. It has savedSize bytes.
	file      *os.File
	savedSize int
}

type writeAssignments struct {
	ID uint64 `json:"id"`
	// AssignedCount is the value of the switch's counter up to which writes are assigned.
	AssignedCount uint64 `json:"assigned_count"`
	// ByController is keyed by controller name.
	ByController map[string]assignedWrites `json:"accounts"`
}

type assignedWrites struct {
	ProcessID  uint64 `json:"process_id"`
	WriteCount uint64 `json:"write_count"`
}

func countWrites(state vswitch.State) uint64 {
	return state.Writes.Adds + state.Writes.Modifies + state.Writes.Deletes
}

// newWriteCountTracker continues the saved assignments. Without one, the switch's earlier writes count as assigned.
func newWriteCountTracker(config Config) *writeCountTracker {
	writeCount := countWrites(config.Switch.GetState())
	l := &writeCountTracker{logger: config.Logger, state: writeAssignments{rand.Uint64(), writeCount, map[string]assignedWrites{}}}
	if config.RuntimeDirectory != "" {
		l.path = filepath.Join(config.RuntimeDirectory, writeCountFileName)
	}
	var saved writeAssignments
	if readJSONFile(config.RuntimeDirectory, writeCountFileName, &saved, config.Logger) && saved.ByController != nil {
		// A switch in memory restarts with its agent, and counts from 0.
		l.state, l.state.AssignedCount = saved, min(saved.AssignedCount, writeCount)
	}
	return l
}

// assignWrites gives a controller process the unassigned writes up to the counter value writeCount.
func (l *writeCountTracker) assignWrites(controller string, processID uint64, writeCount uint64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if writeCount <= l.state.AssignedCount {
		return
	}
	l.state.ByController[controller] = assignedWrites{processID, l.getAssignedCount(controller, processID) + writeCount - l.state.AssignedCount}
	l.state.AssignedCount = writeCount
	if l.path == "" {
		return
	}
	// The file precedes the report, so a restarted agent assigns no write again. It needs no fsync: a reboot clears the directory.
	content, _ := json.Marshal(l.state) // It has only integers and strings.
	if err := l.save(content); err != nil {
		l.logger.Warn("no longer saving the write counts", "error", errors.Join(err, os.Remove(l.path)))
		l.path = ""
	}
}

// save overwrites the file where it can, which costs a tenth of replacing it. A kill does not interrupt a write to one page. It requires mutex.
func (l *writeCountTracker) save(content []byte) (err error) {
	if l.file != nil && l.savedSize <= len(content) && len(content) <= os.Getpagesize() {
		l.savedSize, err = l.file.WriteAt(content, 0)
		return err
	}
	l.file.Close() // It accepts nil.
	if l.file, err = os.OpenFile(l.path+".new", os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600); err != nil {
		return err
	}
	if l.savedSize, err = l.file.Write(content); err != nil {
		return err
	}
	return os.Rename(l.path+".new", l.path)
}

func (l *writeCountTracker) close() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.file.Close()
	l.file = nil
}

// getAssignedCount requires mutex.
func (l *writeCountTracker) getAssignedCount(controller string, processID uint64) uint64 {
	if assigned := l.state.ByController[controller]; assigned.ProcessID == processID {
		return assigned.WriteCount
	}
	return 0
}

func (l *writeCountTracker) getReport(controller string, processID uint64) *protocol.WriteReport {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if processID == 0 {
		return nil
	}
	return &protocol.WriteReport{LedgerId: l.state.ID, WriteCount: l.getAssignedCount(controller, processID)}
}
