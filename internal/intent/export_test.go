package intent

// CountTableItems returns the number of keys in all tables.
func (s *State) CountTableItems() (count int) {
	for i := range s.current.tables {
		count += s.current.tables[i].Len()
	}
	return count
}

// CountRequests returns the number of request_ids whose outcome is retained.
func (s *Snapshot) CountRequests() int { return s.tables[tableRequests].Len() }

// MeasureLastViewChanges returns the view changes of the transaction that was applied last, and their upper bound.
func (s *State) MeasureLastViewChanges() (added, removed, bound int) {
	t := &s.transaction
	added, removed, _ = t.measureViewChanges()
	return added, removed, t.boundViewChanges()
}

// OverrideBudget sets a budget to any limit. It modifies the settings in place, so that no speculation notices it.
func (s *State) OverrideBudget(name string, limit int) {
	s.current.settings.applyQuotaChange(&QuotaSetting{Name: name, Limit: new(uint64(limit))})
}
