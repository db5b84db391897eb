package logbuffer

// AuditLog is a Writer whose lines go to a fallback file while its sink blocks, fails or does not sync. It is safe for concurrent use.
type AuditLog struct {
	*Writer
	// file is the sink of Writer, or nil if that cannot be synced.
	file, fallbackFile *File
	// syncSlot is held during a deferred sync.
	syncSlot chan struct{}
}

// NewAuditLog returns an AuditLog on file. If that is nil, it uses logWriter, which otherwise takes what fallbackFile fails to.
func NewAuditLog(file, fallbackFile *File, logWriter *Writer) *AuditLog {
	l := &AuditLog{Writer: logWriter, file: file, fallbackFile: fallbackFile, syncSlot: make(chan struct{}, 1)}
	if file == nil {
		l.SetFallback(NewWriter(fallbackFile))
		return l
	}
	l.Writer = NewWriter(file)
	l.SetFallback(NewWriter(FailoverSink{Sink: fallbackFile, Fallback: logWriter})) // Both files can be on one full disk.
	return l
}

// FlushWithoutSync returns once the queued lines have left the process, or both sinks have stalled.
// From its first call on, the files are synced only by FlushAndSync.
func (l *AuditLog) FlushWithoutSync() {
	if l.file != nil {
		l.file.defersSyncs.Store(true)
	}
	l.fallbackFile.defersSyncs.Store(true)
	l.Flush()
}

// FlushAndSync returns once the queued lines are synced in one of the files, or both have stalled. It waits for a slow disk
// only if awaitsSlowSyncs is set. It reports whether they are known to be synced, which they never are before FlushWithoutSync.
func (l *AuditLog) FlushAndSync(awaitsSlowSyncs bool) bool {
	l.fallbackFile.SetAwaitsSlowSyncs(awaitsSlowSyncs)
	l.Flush()
	if !l.fallbackFile.defersSyncs.Load() || !awaitsSlowSyncs {
		return false
	}
	l.syncSlot <- struct{}{}
	defer func() { <-l.syncSlot }()
	fallback := l.getFallback()
	if l.file != nil {
		if lines, isSynced := l.file.syncDeferredWrites(); !isSynced {
			_, _ = fallback.Write(lines) // It always succeeds.
		}
	}
	if !fallback.waitForSink() {
		return false
	}
	if _, isSynced := l.fallbackFile.syncDeferredWrites(); isSynced {
		return true
	}
	l.fallbackFile.needsSync.Store(true) // Its lines have no further copy.
	return false
}

// NeedsSync reports whether a file has lines that await FlushAndSync.
func (l *AuditLog) NeedsSync() bool {
	return l.fallbackFile.needsSync.Load() || (l.file != nil && l.file.needsSync.Load())
}

// GetLostCount returns the number of lines that the fallback has dropped. Any line that reaches no file is among them.
func (l *AuditLog) GetLostCount() uint64 { return l.getFallback().GetDroppedCount() }
