package flow

import (
	"slices"

	"github.com/nalora-cloud/holdfast/internal/entry"
)

// holderSourceChecked, in registerHolder, marks an outbound packet whose source is the router's.
const holderSourceChecked = 5

var acceptGatewaySource = []Action{SetField{registerHolder, holderSourceChecked}, Resubmit{TableGatewayOutbound}}

// gatewaySourceFeature keeps a guest with a wide pair, or without port security, from sending to a provider network
// from another tenant's address. Without translation, a gateway passes only its own address and its router's CIDRs.
var gatewaySourceFeature = feature{
	option: entry.OptionGateways,
	staticRules: []Rule{
		{TableGatewaySource, priorityNormal, []Match{matchIPv4, matchNoOwner}, nil},
		newIPv6Rule(TableGatewaySource, priorityNormal, []Match{matchExact(RegisterNetwork, 0)}),
		{TableGatewaySource, priorityDefault, nil, acceptGatewaySource},
	},
	templates: map[shape]template{
		shapeGatewaySource: func(router, _, _ uint64) Rule {
			return Rule{TableGatewayOutbound, priorityOverride, []Match{matchIPv4, matchLocalHolder, matchRouter(router)}, slices.Concat(lookUpSourceCIDR, []Action{Resubmit{TableGatewaySource}})}
		},
		shapeGatewayOwnSource: func(router, ip, _ uint64) Rule {
			return Rule{TableGatewaySource, priorityOverride, []Match{matchIPv4, matchRouter(router), matchExact(FieldSourceIP, ip)}, acceptGatewaySource}
		},
	},
	wideTemplates: map[shape]wideTemplate{
		shapeIPv6GatewaySource: func(router, _ uint64, _ Bits, _ uint64, _ Bits) Rule {
			return newIPv6Rule(TableGatewayOutbound, priorityOverride, []Match{matchLocalHolder, matchRouter(router)}, slices.Concat(lookUpIPv6SourceCIDR, []Action{Resubmit{TableGatewaySource}})...)
		},
		shapeIPv6GatewayOwnSource: func(router, _ uint64, ip Bits, _ uint64, _ Bits) Rule {
			return newIPv6Rule(TableGatewaySource, priorityOverride, appendWidePrefix([]Match{matchRouter(router)}, FieldSourceIPv6, ip, 128), acceptGatewaySource...)
		},
	},
}

var (
	// lookUpSourceCIDR sets RegisterOwner if the source is in a CIDR of the router.
	lookUpSourceCIDR = []Action{
		SetField{RegisterOwner, 0}, Move{FieldSourceIP, RegisterNeighborIP}, Push{RegisterNetwork},
		SetField{RegisterLookup, lookupDomain}, Resubmit{TableDomainNetwork}, SetField{RegisterLookup, lookupNone}, Pop{RegisterNetwork},
	}
	// lookUpIPv6SourceCIDR sets RegisterNetwork to the router's network that has the source in a CIDR, or to 0.
	lookUpIPv6SourceCIDR = []Action{
		Move{FieldSourceIPv6, RegisterNeighborIPv6}, SetField{RegisterNetwork, 0}, SetField{RegisterLookup, lookupOwner}, Resubmit{TableIPv6DomainNetwork},
		SetField{RegisterLookup, lookupNone}, clearNeighborIPv6,
	}
)
