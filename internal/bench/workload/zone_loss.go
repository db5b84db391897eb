package workload

import (
	"math"
	"time"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
)

const (
	// ZoneCount is the number of zones of the profile region and of the scenario zone-loss.
	ZoneCount = 3
	// evacuatedShare of a lost zone's ports are moved, evenly over the first evacuationTimeShare of its outage.
	evacuatedShare      = 0.4
	evacuationTimeShare = 6.0 / 7
)

// IsInLostZone reports whether Options.ZoneLoss affects the generated hypervisor with index.
func IsInLostZone(index int) bool { return index%ZoneCount == 0 }

// redirectHypervisor returns index, or a random hypervisor of another zone if index is in the zone that is lost now.
func (g *generator) redirectHypervisor(index int32) int32 {
	for g.zoneLoss.Contains(g.now) && IsInLostZone(int(index)) {
		index = g.random.Int32N(int32(g.hypervisorCount))
	}
	return index
}

type portReference struct {
	owner *tenant
	index int
}

func (p portReference) isInLostZone() bool {
	return p.owner.hasPort(p.index) && IsInLostZone(int(p.owner.ports[p.index].hypervisor))
}

// listLostPorts returns the ports in the lost zone, in random order.
func (g *generator) listLostPorts() (lost []portReference) {
	appendPorts := func(owner *tenant) {
		for index := range owner.ports {
			if candidate := (portReference{owner, index}); candidate.isInLostZone() {
				lost = append(lost, candidate)
			}
		}
	}
	for index := range g.tenants {
		appendPorts(&g.tenants[index])
	}
	for _, owner := range g.largeTenants {
		appendPorts(owner)
	}
	g.random.Shuffle(len(lost), func(i, j int) { lost[i], lost[j] = lost[j], lost[i] })
	return lost
}

// addEvacuation returns the stream of the changes that move ports out of the lost zone, one each.
func (g *generator) addEvacuation(result *Workload) stream {
	duration := time.Duration(float64(g.zoneLoss.End-g.zoneLoss.Start) * evacuationTimeShare)
	result.Periods = append(result.Periods, Period{"evacuation", g.zoneLoss.Start, g.zoneLoss.Start + duration})
	var candidates []portReference
	moveCount := 0
	return stream{
		getOffset: func(number int) time.Duration {
			switch {
			case number == 0:
				return g.zoneLoss.Start
			case number >= moveCount:
				return math.MaxInt64
			}
			return g.zoneLoss.Start + time.Duration(float64(duration)*float64(number)/float64(moveCount))
		},
		generate: func(time.Duration) (*holdfastv1.Operation, string) {
			if moveCount == 0 {
				candidates = g.listLostPorts()
				moveCount = int(math.Ceil(evacuatedShare * float64(len(candidates))))
			}
			// The other changes have deleted or moved some of the candidates since.
			for len(candidates) > 0 {
				next := candidates[0]
				candidates = candidates[1:]
				if next.isInLostZone() {
					g.migratePort(&next.owner.ports[next.index])
					return next.owner.newPortPut(next.index), next.owner.formatID("port", next.index)
				}
			}
			return nil, ""
		},
	}
}
