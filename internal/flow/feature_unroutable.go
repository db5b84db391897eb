package flow

import (
	"slices"

	"github.com/nalora-cloud/holdfast/internal/entry"
)

var (
	// localRanges are "this network", loopback and link-local: RFC 1812, section 5.3.7, and RFC 3927, section 7.
	localRanges = []entry.Prefix{{Length: 8}, {IP: 127 << 24, Length: 8}, {IP: 169<<24 | 254<<16, Length: 16}}
	// invalidSourceRanges adds multicast and the limited broadcast, which staticRules drop as destinations.
	invalidSourceRanges = append(slices.Clone(localRanges), entry.Prefix{IP: 224 << 24, Length: 4}, entry.Prefix{IP: 1<<32 - 1, Length: 32})
	// reservedRange can be a tenant's or a provider's private range, but is never on the internet.
	reservedRange = entry.Prefix{IP: 240 << 24, Length: 4}
)

// unroutableFeature keeps routers and floating IPs from forwarding addresses that have a meaning only on one link or host.
// An outside router's ICMP error outranks these flows, because it may come from such an address and needs a connection.
var unroutableFeature = feature{
	option: entry.OptionUnroutableDropped,
	staticRules: slices.Concat(
		newDropRules(TableRoutes, priorityOverride, FieldDestinationIP, localRanges...),
		newDropRules(TableRoutes, priorityOverride, FieldSourceIP, invalidSourceRanges...),
		newDropRules(TableInbound, priorityOverride, FieldSourceIP, invalidSourceRanges...),
		// Only a route within the range outranks this flow.
		newDropRules(TableOutbound, priorityRouteBase+2*uint16(reservedRange.Length)-1, FieldDestinationIP, reservedRange),
	),
}

func newDropRules(table Table, priority uint16, field Field, prefixes ...entry.Prefix) (rules []Rule) {
	for _, prefix := range prefixes {
		rules = append(rules, Rule{table, priority, appendPrefix([]Match{matchIPv4}, field, uint64(prefix.IP), prefix.Length), nil})
	}
	return rules
}
