package consensus

// ListUnreachableVoters returns the other voters with which this node could not
// commit full-size entries now. It returns nil once the node has stopped.
func (n *Node) ListUnreachableVoters() []string {
	names, _ := query(n, n.replica.ListUnreachableVoters)
	return names
}
