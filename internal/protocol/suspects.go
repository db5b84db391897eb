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

// FindSuspect returns the verdict on the controller called name, or nil.
func (s *Status) FindSuspect(name string) *Suspect {
	if index := slices.IndexFunc(s.GetSuspects(), func(suspect *Suspect) bool { return suspect.Name == name }); index >= 0 {
		return s.Suspects[index]
	}
	return nil
}
