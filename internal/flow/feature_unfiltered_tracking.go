package flow

import "github.com/nalora-cloud/holdfast/internal/entry"

var matchTrackedCopy = matchExact(RegisterOrigin, originTrackedCopy)

var trackCopyActions = []Action{
	Push{registerFlags}, SetField{RegisterOrigin, originTrackedCopy}, SetField{RegisterPhase, phaseTracked}, TrackCopy{RegisterSlot, TableZone},
	Pop{registerFlags}, Resubmit{TableAdmitted},
}

// unfilteredTrackingFeature records the connections of a port without port security, so that they have a direction and
// owners once it gets rules. Only a copy passes conntrack, which can therefore neither drop nor delay the packet.
// It skips fragments, which would fill the queue that all zones share. See journal/enabled-port-security.md.
var unfilteredTrackingFeature = feature{
	option: entry.OptionUnfilteredPortsTracked,
	staticRules: []Rule{
		{TableGroups, priorityGuard, []Match{matchTrackedCopy}, []Action{Resubmit{TableCommit}}},
		{TableAdmitted, priorityGuard, []Match{matchTrackedCopy}, nil},
	},
	successors: map[shape][]shape{shapePortUnfiltered: {shapePortUnfiltered, shapeUnfilteredCopy}},
	templates: map[shape]template{
		shapeUnfilteredCopy: func(slot, _, _ uint64) Rule {
			return Rule{TableConntrack, priorityService + 1, []Match{matchIPv4, matchExact(RegisterSlot, slot), matchExact(FieldFragment, 0)}, trackCopyActions}
		},
	},
}
