package replica

// IsJoint reports whether the committed membership still needs a majority of the outgoing voters.
func (r *Replica) IsJoint() bool { return r.membership.IsJoint() }
