package holdfastv1

// HasMajority reports whether the controller has recently heard from a majority. One
// that is shutting down is not ready, and one in an election is not current.
func (x *LocalStatus) HasMajority() bool { return x.GetReady() || x.GetCurrent() }

// DescribeState returns the word by which `holdfast status` and the status page show the controller.
func (x *ControllerStatus) DescribeState() string {
	switch local := x.GetStatus(); {
	case local == nil:
		return "unreachable"
	case local.GetRecoveryState() != "":
		return "recovering"
	case x.GetSuspect() != nil && !x.GetSuspect().GetRecovering():
		return "suspected:" + x.GetSuspect().GetCause()
	case !local.GetCurrent():
		return "lagging"
	case x.GetDrained():
		return "drained"
	case local.GetDraining():
		return "stopping"
	case x.GetSuspect() != nil:
		return "hold-down:" + x.GetSuspect().GetCause()
	}
	return "current"
}

// UnnamedHistoryID is the history_id of a version that has none, as at feature version 1. In a request, 0 means "do not check".
const UnnamedHistoryID = 1
