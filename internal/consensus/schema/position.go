package schema

// Position identifies a log entry.
type Position struct{ Term, Index uint64 }

// IsBefore orders the ends of two logs as Raft's vote restriction does.
func (p Position) IsBefore(other Position) bool {
	return p.Term < other.Term || (p.Term == other.Term && p.Index < other.Index)
}

// GetLogEnd returns the last entry of the sender's log.
func (r *Report) GetLogEnd() Position { return Position{r.GetLastTerm(), r.GetLastIndex()} }
