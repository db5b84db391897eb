package holdfastv1

// IsInOtherCluster reports whether the controller is known to belong to another incarnation than the one with
// clusterID and origin. A controller with an empty disk belongs to none.
func (s *LocalStatus) IsInOtherCluster(clusterID string, origin uint64) bool {
	if s.GetClusterId() == "" || clusterID == "" {
		return false
	}
	return s.ClusterId != clusterID || (s.Origin != 0 && origin != 0 && s.Origin != origin)
}

// WarningOtherClusterAcceptsWrites ends a warning of GetStatusResponse about a member in another incarnation.
const WarningOtherClusterAcceptsWrites = "That cluster accepts writes: stop the controllers of the obsolete one, and start them with empty data directories."
