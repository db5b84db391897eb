package intent

import "slices"

// ListMigratingFloatingPorts returns the ports with a floating IP that migrate from or to hypervisor,
// if a raise to featureVersion would change the source MAC of their copied packets.
func (s *Snapshot) ListMigratingFloatingPorts(hypervisor string, featureVersion uint32) []*Port {
	return slices.DeleteFunc(s.listPortsAtRaiseTo4(hypervisor, featureVersion), func(port *Port) bool {
		return port.Target.Hypervisor == 0 || len(port.Translations) == 0
	})
}

// listPortsAtRaiseTo4 returns the local ports of hypervisor, or nil unless a raise to featureVersion activates FeatureVersion4.
func (s *Snapshot) listPortsAtRaiseTo4(hypervisor string, featureVersion uint32) []*Port {
	registered := s.FindResource(KindHypervisor, hypervisor)
	if registered == nil || featureVersion < FeatureVersion4 || s.GetFeatureVersion() >= FeatureVersion4 {
		return nil
	}
	return s.ListLocalPorts(registered.GetMetadata().Number)
}
