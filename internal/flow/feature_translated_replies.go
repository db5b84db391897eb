package flow

import (
	"slices"

	"github.com/nalora-cloud/holdfast/internal/entry"
)

// peerExemptShift is the offset of the bit of registerPeer that lets a packet from outside open a connection.
const peerExemptShift = 22

// matchOutsideOpener holds before the first group of a port that receives from outside.
var matchOutsideOpener = []Match{
	matchIPv4, excludeRelated(matchOriginal), matchReceiving, matchOutsideMAC, matchExact(RegisterGroupIndex, 0), matchMasked(registerPeer, 0, 1<<peerExemptShift),
}

func newOpenerExemption(priority uint16, conditions ...Match) Rule {
	return Rule{TableGroups, priority, slices.Concat(matchOutsideOpener, conditions), []Action{MoveBits{RegisterReceiving, registerPeer, peerExemptShift, 1}, Resubmit{TableGroups}}}
}

// translatedReplyFeature admits a packet from a gateway with source NAT only to a port that has its connection. The gateway's
// entry can be a former owner's, whose packet has arrived after the change. See journal/late-translations.md.
var translatedReplyFeature = feature{
	option: entry.OptionTranslatedRepliesChecked,
	// A virtual IP keeps its connections in a failover.
	staticRules: []Rule{newOpenerExemption(priorityService+1, matchUnownedDestination)},
	successors:  map[shape][]shape{shapeFloatingOutbound: {shapeFloatingOutbound, shapeFloatingOpener}},
	// The exemption does not depend on the floating IP.
	unusedValueBits: map[shape]uint64{shapeFloatingOpener: 1<<64 - 1},
	templates: map[shape]template{
		shapeTranslatedOpener: func(router, mark, _ uint64) Rule {
			return Rule{TableGroups, priorityService, slices.Concat(matchOutsideOpener, []Match{matchRouter(router), matchExact(FieldConntrackMark, mark)}), nil}
		},
		shapeFloatingOpener: func(inner, _, _ uint64) Rule {
			network, ip := unpackWords(inner)
			return newOpenerExemption(priorityService+2, matchExact(RegisterNetwork, network), matchExact(FieldDestinationIP, ip))
		},
	},
}
