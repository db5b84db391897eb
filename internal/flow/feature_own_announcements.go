package flow

import "github.com/nalora-cloud/holdfast/internal/entry"

// AgentMAC is the source of the agent's own frames. As the target MAC of an announcement, it says that an agent has sent that.
const AgentMAC entry.MAC = 0x0248_4600_0043

// ownAnnouncementFeature gives the agents' announcements in a provider network a meter of their
// own, so that a fleet that starts cannot hide the move of a gateway or a virtual IP.
var ownAnnouncementFeature = feature{
	option: entry.OptionOwnAnnouncementsMetered,
	staticRules: []Rule{
		{TableProviderInput, priorityGuard + 1, []Match{matchARP, matchAnnouncement, matchARPRequest, matchExact(FieldARPTargetMAC, uint64(AgentMAC))},
			newSharedRequest(RequestProviderARP, meterOwnAnnouncement)},
		newAgentRule(meterOwnAnnouncement),
	},
}
