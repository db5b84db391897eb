package consensus

// Leadership is the leader that a node knows. It is immutable.
type Leadership struct {
	// Leader is empty if none is known.
	Leader string
	Term   uint64
	// Changed is closed when a later Leadership replaces this one.
	Changed chan struct{}
}

// GetLeadership is lock-free.
func (n *Node) GetLeadership() *Leadership { return n.leadership.Load() }

// publishLeadership runs in the Raft loop.
func (n *Node) publishLeadership(leader string, term uint64) {
	if previous := n.leadership.Load(); previous.Leader != leader || previous.Term != term {
		n.leadership.Store(&Leadership{leader, term, make(chan struct{})})
		close(previous.Changed)
	}
}
