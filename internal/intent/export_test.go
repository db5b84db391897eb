package intent

// CountTableItems returns the number of keys in all tables.
func (s *State) CountTableItems() (count int) {
	for i := range s.current.tables {
		count += s.current.tables[i].Len()
	}
	return count
}
