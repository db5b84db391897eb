package flow

// Values of RegisterDestination.
const (
	destinationUnknown = iota
	destinationOther
	destinationRouter
)

var (
	matchICMP               = matchExact(FieldProtocol, ProtocolICMP)
	matchEchoRequest        = matchExact(FieldICMPType, ICMPEchoRequest)
	matchUnknownDestination = matchExact(RegisterDestination, destinationUnknown)
	matchRouterDestination  = matchExact(RegisterDestination, destinationRouter)

	// An address of the router is a neighbor without an owner, so the lookup needs no flow for each interface.
	lookUpDestination = []Action{
		Push{RegisterNetwork}, Push{FieldEthDestination}, SetField{RegisterLookup, lookupRouter}, SetField{RegisterDestination, destinationOther},
		Move{FieldDestinationIP, RegisterNeighborIP}, SetField{RegisterOwner, 0}, Resubmit{TableDomainRouter},
		SetField{RegisterLookup, lookupNone}, Pop{FieldEthDestination}, Pop{RegisterNetwork}, Resubmit{TableRoutes},
	}
)

// routerICMPFeature answers pings for a router's addresses in the switch, and has the agent report an expired TTL.
var routerICMPFeature = feature{
	staticRules: []Rule{
		{TableRoutes, priorityService + 1, []Match{matchIPv4, matchICMP, matchUnknownDestination, matchEchoRequest}, lookUpDestination},
		{TableRoutes, priorityService + 1, []Match{matchIPv4, matchUnknownDestination, matchExact(FieldTTL, 0)}, lookUpDestination},
		{TableRoutes, priorityService + 1, []Match{matchIPv4, matchUnknownDestination, matchExact(FieldTTL, 1)}, lookUpDestination},
		{TableResolved, priorityOverride + 1, []Match{matchExact(RegisterOwner, 0), matchExact(RegisterLookup, lookupRouter)},
			[]Action{SetField{RegisterDestination, destinationRouter}}},
		{TableResolved, priorityOverride, []Match{matchExact(RegisterLookup, lookupRouter)}, nil},

		{TableRoutes, priorityService + 2, []Match{matchIPv4, matchICMP, matchRouterDestination, matchExact(FieldFragment, 0), matchEchoRequest}, []Action{
			Push{FieldEthSource}, Move{FieldEthDestination, FieldEthSource}, Pop{FieldEthDestination},
			Push{FieldSourceIP}, Move{FieldDestinationIP, FieldSourceIP}, Pop{FieldDestinationIP},
			SetField{FieldTTL, 64}, SetField{FieldICMPType, ICMPEchoReply}, Output{PortIngress},
		}},
		{TableRoutes, priorityService + 1, []Match{matchRouterDestination}, nil},

		{TableRoutes, priorityService, []Match{matchIPv4, matchExact(FieldTTL, 0)}, newRequest(RequestTimeExceeded)},
		{TableRoutes, priorityService, []Match{matchIPv4, matchExact(FieldTTL, 1)}, newRequest(RequestTimeExceeded)},
	},
}
