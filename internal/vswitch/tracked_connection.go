package vswitch

// TrackedConnection is a Connection and its progress.
type TrackedConnection struct {
	Connection
	// IsUnanswered is set for UDP that is known to have seen no reply.
	IsUnanswered bool
}
