package agent

import (
	"errors"
	"io"
	"net"
)

// leaveReason ends a session whose connection is still open. Its name is for counting.
type leaveReason struct{ name, message string }

func (r *leaveReason) Error() string { return r.message }

var (
	errSilent     error = &leaveReason{"silent", "the master is silent"}
	errSuspected  error = &leaveReason{"suspected", "a majority of the voters suspects the master"}
	errStale      error = &leaveReason{"stale", "the master's replica is not current"}
	errLate       error = &leaveReason{"late", "the master's stream is late"}
	errStalled    error = &leaveReason{"stalled", "the snapshot is making no progress"}
	errLeaving    error = &leaveReason{"leaving", "the master is drained or stopping"}
	errDiverged   error = &leaveReason{"diverged", "another controller has the switch's history, which the master lacks"}
	errReturning  error = &leaveReason{"returning", "a preferred controller has returned"}
	errSuperseded error = &leaveReason{"superseded", "the session was superseded"}
)

// getLeaveReasonName classifies the error that ended a session.
func getLeaveReasonName(err error) string {
	if reason, found := errors.AsType[*leaveReason](err); found {
		return reason.name
	}
	if _, isNetworkError := errors.AsType[net.Error](err); isNetworkError || errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return "disconnected"
	}
	return "refused_or_invalid"
}
