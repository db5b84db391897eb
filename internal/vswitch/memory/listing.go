package memory

import "github.com/nalora-cloud/holdfast/internal/flow"

// ListFlows implements vswitch.Switch.
func (s *Switch) ListFlows() ([]string, error) {
	flows, _, err := s.ListFlowsWithVersion()
	return flows, err
}

// ListFlowsWithVersion implements vswitch.Switch.
func (s *Switch) ListFlowsWithVersion() ([]string, uint64, error) {
	flows, state := s.CopyFlows()
	return flow.FormatTable(flows), state.Fence.Version, nil
}
