package controller

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"github.com/nalora-cloud/holdfast/internal/controller/apiserver"
)

// A caller's first maxDenialRecords denied calls in a denialInterval get a record each, and the others share one.
const (
	maxDenialRecords = 10
	denialInterval   = time.Minute
)

// denialLog writes denied calls to the audit log, whatever the log level. It bounds
// the records of each caller, because the log's size limit discards the oldest ones.
type denialLog struct {
	handler slog.Handler

	mutex   sync.Mutex
	callers map[string]*callerDenials
}

// callerDenials describes one caller's denied calls in the current interval.
type callerDenials struct {
	recordCount int
	lastAddress string
	// omittedCounts has the number of calls without a record, by procedure.
	omittedCounts map[string]int
}

func (l *denialLog) recordDenial(caller *apiserver.Caller, procedure string) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.callers == nil {
		l.callers = map[string]*callerDenials{}
	}
	denials := l.callers[caller.Text]
	if denials == nil {
		denials = &callerDenials{omittedCounts: map[string]int{}}
		l.callers[caller.Text] = denials
	}
	denials.lastAddress = caller.Address
	if denials.recordCount == maxDenialRecords {
		denials.omittedCounts[procedure]++
		return
	}
	denials.recordCount++
	l.writeRecord(context.Background(), "call denied", "caller", caller.Text, "address", caller.Address, "procedure", procedure)
}

// endInterval writes the counts of the calls that have no record.
func (l *denialLog) endInterval(ctx context.Context) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for caller, denials := range l.callers {
		if len(denials.omittedCounts) > 0 {
			l.writeRecord(ctx, "further calls denied", "caller", caller, "address", denials.lastAddress, "counts", denials.omittedCounts)
		}
	}
	l.callers = nil
}

func (l *denialLog) writeRecord(ctx context.Context, message string, attributes ...any) {
	record := slog.NewRecord(time.Now(), slog.LevelWarn, message, 0)
	record.Add(attributes...)
	_ = l.handler.Handle(ctx, record) // The log writer counts what it drops.
}
