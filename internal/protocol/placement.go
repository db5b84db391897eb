package protocol

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/zeebo/xxh3"
)

// HeartbeatInterval is the longest time between two Status frames of a master.
const HeartbeatInterval = 50 * time.Millisecond

// RareHeartbeatInterval replaces HeartbeatInterval after the snapshot if both
// Probe.accepts_rare_heartbeats and Status.detects_failures are set.
const RareHeartbeatInterval = 500 * time.Millisecond

// LagLimit is the staleness above which a controller refuses a Hello. It is
// longer than an election, during which every controller is stale.
const LagLimit = 500 * time.Millisecond

// GetStaleness returns StalenessMs as a duration.
func (s *Status) GetStaleness() time.Duration { return time.Duration(s.StalenessMs) * time.Millisecond }

// GetLeaderlessTime returns the part of the staleness in which the controller had no answer from a leader.
func (s *Status) GetLeaderlessTime() time.Duration {
	return s.GetStaleness() - time.Duration(s.BacklogMs)*time.Millisecond
}

// IsLagging reports whether a controller with staleness is too far behind to serve.
func IsLagging(staleness time.Duration) bool { return staleness > LagLimit }

// Controller is a candidate for mastership.
type Controller struct {
	Name    string
	Address string
	// Weight is the controller's share of the agents, relative to the others.
	// A controller of weight 0 is an agent's last choice.
	Weight float64
	// Zone is empty for a controller that shares none with another.
	Zone string
}

// RankControllers sorts controllers into hypervisor's order of preference, by
// weighted rendezvous hashing. A controller that joins or leaves changes the
// first choice of its own share of hypervisors only, and the hypervisors of a
// failed controller spread over all others.
//
// The first choice of every zone precedes the second choice of any, so a master
// and its standbys are in different zones. Zones change no first choice.
func RankControllers(hypervisor string, controllers []Controller) {
	seed := xxh3.HashString(hypervisor)
	getDistance := func(controller Controller) float64 {
		identity := cmp.Or(controller.Name, controller.Address)
		uniform := (float64(xxh3.HashStringSeed(identity, seed)>>11) + 0.5) / (1 << 53)
		const drainedWeight = 1e-100
		return -math.Log(uniform) / max(controller.Weight, drainedWeight)
	}
	slices.SortFunc(controllers, func(a, b Controller) int { return cmp.Compare(getDistance(a), getDistance(b)) })

	zoneSizes, rounds := map[string]int{}, make(map[Controller]int, len(controllers))
	for _, controller := range controllers {
		switch {
		case controller.Weight == 0:
			rounds[controller] = len(controllers)
		case controller.Zone != "":
			rounds[controller] = zoneSizes[controller.Zone]
			zoneSizes[controller.Zone]++
		}
	}
	slices.SortStableFunc(controllers, func(a, b Controller) int { return cmp.Compare(rounds[a], rounds[b]) })
}
