package protocol

import "time"

// MinReportedLag is the lag from which a controller is listed in Status.other_lags. Any lower one is fresher than an agent that searches.
const MinReportedLag = 250 * time.Millisecond

// IsFresher reports whether a controller with controllerLag takes an agent whose switch has switchLag. The margin keeps agents from
// moving between equals. It is larger for a controller that lags, because the switch gets nothing for another controllerLag after the move.
func IsFresher(controllerLag, switchLag time.Duration) bool {
	return controllerLag <= max(min(switchLag/2, LagLimit), switchLag/4)
}

// GetLag returns how long a committed change waits until the controller sends it.
func (s *Status) GetLag() time.Duration {
	return s.GetStaleness() + time.Duration(s.SendDelayMs)*time.Millisecond
}

// FindOtherLag returns the lag of the controller called name, or 0 if s does not list it.
func (s *Status) FindOtherLag(name string) time.Duration {
	for _, other := range s.OtherLags {
		if other.Name == name {
			return time.Duration(other.LagMs) * time.Millisecond
		}
	}
	return 0
}
