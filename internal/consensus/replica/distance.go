package replica

import "time"

const (
	// The constant timeouts allow for a round trip of localRoundTrip.
	localRoundTrip = 10 * time.Millisecond
	// maxDistance keeps a replica that is seconds behind from counting as current.
	maxDistance = 500 * time.Millisecond
	// A follower's read round takes two round trips, and waits up to one for the leader's previous confirmation. One is slack.
	roundTripsPerRead = 4
)

// measureDistance updates the time by which each round trip to the voters exceeds localRoundTrip.
func (r *Replica) measureDistance() {
	leader := ""
	if r.leader != nil {
		leader = r.leader.name
	}
	roundTrip := r.detector.GetDistance(leader)
	r.distance = min(max(0, roundTrip-localRoundTrip), maxDistance)
	r.sharesSyncs = roundTrip >= minSharingDistance && r.IsFeatureVersion5 != nil && r.IsFeatureVersion5()
	r.replicaLag.DistanceAllowance = roundTripsPerRead * r.distance
}
