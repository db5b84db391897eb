package vswitch

import "github.com/nalora-cloud/holdfast/internal/flow"

// TranslatedConnection is an entry of a gateway's conntrack zone, whose packets leave from TranslatedPort.
type TranslatedConnection struct {
	TrackedConnection
	TranslatedPort uint16
	// Owner identifies the port that gets its replies.
	Owner uint32
}

// PacketOut is a frame of the agent, and the actions that the switch executes on it.
type PacketOut struct {
	Actions []flow.Action
	Frame   []byte
}

// CurrencyFollower is a Host that must know whether its view may be outdated.
type CurrencyFollower interface {
	// SetCurrent says whether the agent has a session with a controller that serves it. It performs no I/O.
	SetCurrent(isCurrent bool)
}
