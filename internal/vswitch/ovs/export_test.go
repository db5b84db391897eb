package ovs

// GetInterfacePortID returns the iface-id that the replica of the database has for the interface called name, or "".
func (s *Switch) GetInterfacePortID(name string) string {
	database := s.database.Load()
	if bridge := database.getBridge(); bridge != nil {
		for _, row := range database.listInterfaces(bridge) {
			if row.Name == name {
				return row.getPortID()
			}
		}
	}
	return ""
}
