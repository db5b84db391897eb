package replica

// ListUnreachableVoters is that of health.Detector.
func (r *Replica) ListUnreachableVoters() []string { return r.detector.ListUnreachableVoters() }
