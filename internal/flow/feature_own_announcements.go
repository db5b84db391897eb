package flow

import "github.com/nalora-cloud/holdfast/internal/entry"

// OwnAnnouncementMAC, as the target MAC of an announcement, says that an agent has sent it.
const OwnAnnouncementMAC entry.MAC = 0x0e4a << 32

// ownAnnouncementFeature gives the agents' announcements in a provider network a meter of their
// own, so that a fleet that starts cannot hide the move of a gateway or a virtual IP.
var ownAnnouncementFeature = feature{
	option: entry.OptionOwnAnnouncementsMetered,
	staticRules: []Rule{
		{TableProviderInput, priorityGuard + 1, []Match{matchARP, matchAnnouncement, matchARPRequest, matchExact(FieldARPTargetMAC, uint64(OwnAnnouncementMAC))},
			newSharedRequest(RequestProviderARP, meterOwnAnnouncement)},
		newAgentRule(meterOwnAnnouncement),
	},
}
