package protocol

import "slices"

// IsSuspected reports whether agents should not move to the controller called name.
func (s *Status) IsSuspected(name string) bool {
	return slices.ContainsFunc(s.GetSuspects(), func(suspect *Suspect) bool { return suspect.Name == name })
}

// IsFailing reports whether agents should leave the controller called name.
func (s *Status) IsFailing(name string) bool {
	return slices.ContainsFunc(s.GetSuspects(), func(suspect *Suspect) bool { return suspect.Name == name && !suspect.IsRecovering })
}

// IsStalled reports whether the backups send in place of the suspect called name.
func (s *Status) IsStalled(name string) bool {
	return slices.ContainsFunc(s.GetSuspects(), func(suspect *Suspect) bool { return suspect.Name == name && suspect.IsStalled })
}
