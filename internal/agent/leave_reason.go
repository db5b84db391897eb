package agent

import (
	"errors"
	"io"
	"net"
)

// leaveReason is why the agent closes a connection. Its name is for counting.
type leaveReason struct{ name, message string }

func (r *leaveReason) Error() string { return r.message }

var (
	errSilent     = &leaveReason{"silent", "the master is silent"}
	errSuspected  = &leaveReason{"suspected", "a majority of the voters suspects the master"}
	errStale      = &leaveReason{"stale", "the master's replica is not current"}
	errLate       = &leaveReason{"late", "the master's stream is late"}
	errStalled    = &leaveReason{"stalled", "the snapshot or large delta is making no progress"}
	errLeaving    = &leaveReason{"leaving", "the master is drained or stopping"}
	errDiverged   = &leaveReason{"diverged", "another controller has the switch's history, which the master lacks"}
	errForeign    = &leaveReason{"foreign", "another controller is of the switch's cluster, and the master is not"}
	errReturning  = &leaveReason{"returning", "a preferred controller has returned"}
	errSuperseded = &leaveReason{"superseded", "the session was superseded"}

	// These end no session.
	errNoMaster = &leaveReason{message: "the agent has no master"}
	errBehind   = &leaveReason{message: "the switch is behind"}
	errIsMaster = errors.New("the address leads to the master")
	errNoAnswer = errors.New("the controller has not answered within " + contactTimeout.String())
	errEvicted  = errors.New("the connection is closed to free a slot")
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
