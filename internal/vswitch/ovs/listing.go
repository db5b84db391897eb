package ovs

import "slices"

// ListFlows implements vswitch.Switch.
func (s *Switch) ListFlows() ([]string, error) {
	flows, _, err := s.ListFlowsWithVersion()
	return flows, err
}

// ListFlowsWithVersion implements vswitch.Switch.
func (s *Switch) ListFlowsWithVersion() ([]string, uint64, error) {
	s.mutex.Lock()
	flows, err := s.readTable()
	version := s.GetState().Fence.Version
	s.mutex.Unlock()
	if err != nil {
		return nil, 0, err
	}
	lines := make([]string, len(flows))
	for index, installed := range flows {
		lines[index] = installed.String()
	}
	slices.Sort(lines)
	return lines, version, nil
}
