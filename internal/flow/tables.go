package flow

import "cmp"

// Table is an OpenFlow table number.
type Table uint8

// The tables. All numbers but 0, 1 and those from FirstMissTable on have two digits, so that sorted text is in table order.
const (
	TableClassify       Table = 0
	TableTunnelSource   Table = 1
	TablePortSecurity   Table = 10
	TableInputMark      Table = 11
	TableProviderInput  Table = 12
	TableARPKind        Table = 13
	TableInnerTag       Table = 14
	TablePortContext    Table = 15
	TableConntrack      Table = 20
	TableZone           Table = 21
	TableOwners         Table = 22
	TableDomainRouter   Table = 23
	TableDomainNetwork  Table = 24
	TableOwnerCheck     Table = 25
	TableReplace        Table = 26
	TablePeerOwner      Table = 27
	TableSourceAddress  Table = 28
	TableSourceOwner    Table = 29
	TableGroups         Table = 30
	TableDirection      Table = 31
	TableEgressRules    Table = 32
	TableIngressRules   Table = 33
	TableRuleContext    Table = 34
	TableCommit         Table = 35
	TableAdmitted       Table = 36
	TableRouterInput    Table = 40
	TableRoutes         Table = 45
	TableFragments      Table = 46
	TableOutbound       Table = 47
	TableInbound        Table = 48
	TableNeighbors      Table = 50
	TableLearned        Table = 51
	TableFloatingOwner  Table = 52
	TableGatewayPort    Table = 53
	TableOnLink         Table = 54
	TableResolved       Table = 55
	TableFragmentMTU    Table = 56
	TableLocalSwitch    Table = 60
	TableMetadataReply  Table = 61
	TableRemoteSwitch   Table = 65
	TableCopy           Table = 66
	TablePhysicalSource Table = 67
	TableKeptOwner      Table = 68
	TablePublicPeer     Table = 69
	TableOutput         Table = 70
	TableOutputMark     Table = 71
	TableAgent          Table = 80
)

// The tables of gateways.
const (
	TableGatewayExit     Table = 41
	TableGatewayHolder   Table = 42
	TableGatewayDispatch Table = 43
	TableGatewayOutbound Table = 44
	TableGatewayZone     Table = 49
	TableGatewayInbound  Table = 58
	TableGatewayRouting  Table = 59
	TableGatewaySource   Table = 90
	TableGatewayClaim    Table = 92
)

type tableDescription struct{ name, dropReason string }

var tableDescriptions = map[Table]tableDescription{
	TableClassify:       {"classify", "the input port is not bound to a port, or the tunnel packet is not IP or not for this hypervisor's tunnel IP"},
	TableTunnelSource:   {"tunnel source", "no registered hypervisor has the tunnel packet's source IP"},
	TablePortSecurity:   {"port security", "the packet is not untagged IPv4 or an ARP request for another address, from the port's MAC and one of its IPs"},
	TableInnerTag:       {"inner tag", "the frame has a second VLAN tag after one with ID 0"},
	TablePortContext:    {"port context", "the port has no network"},
	TableConntrack:      {"conntrack", "the packet is neither IPv4 nor ARP, or is for a port in another tenant's network but not for one of its IPs"},
	TableZone:           {"conntrack zone", "conntrack returned the packet from another port's zone"},
	TableOwners:         {"address owners", "conntrack found the packet invalid"},
	TableDomainRouter:   {"owner lookup: router", "the lookup failed"},
	TableDomainNetwork:  {"owner lookup: network", "the lookup failed"},
	TableOwnerCheck:     {"owner check", "the owners were not compared"},
	TableReplace:        {"connection of former owners", "the packet belongs to a connection of a former owner of one of its addresses"},
	TablePeerOwner:      {"peer owner", "the lookup failed"},
	TableSourceAddress:  {"peer owner: source address", "the lookup failed"},
	TableSourceOwner:    {"peer owner: result", "the lookup failed"},
	TableGroups:         {"security groups", "no rule of the port's security groups admits the connection"},
	TableDirection:      {"connection direction", "conntrack found the packet invalid"},
	TableEgressRules:    {"egress rules", "no egress rule matches"},
	TableIngressRules:   {"ingress rules", "no ingress rule matches"},
	TableRuleContext:    {"rule context", "the lookup failed"},
	TableCommit:         {"commit", "the connection was not committed"},
	TableAdmitted:       {"admitted", "the port is neither sending nor receiving"},
	TableRouterInput:    {"router input", "the destination MAC is not the router's"},
	TableRoutes:         {"routes", "no route matches, the TTL expired, or an address is multicast, broadcast, link-local or loopback"},
	TableNeighbors:      {"neighbors", "no port or router interface of the network has the IP"},
	TableResolved:       {"ARP reply and router output", "the destination network has no router interface"},
	TableFragmentMTU:    {"floating IP: fragment length", "the lookup failed"},
	TableLocalSwitch:    {"local switching", "no local port of the tunnel packet's network has the destination MAC"},
	TableMetadataReply:  {"metadata reply", "the port has no metadata service"},
	TableRemoteSwitch:   {"remote switching", "no bound port of the network has the destination MAC, or it is multicast or broadcast"},
	TableOutput:         {"output", "the destination port has no local interface, or is the sender of an unrouted packet"},
	TableInputMark:      {"input mark", "the agent has not marked the input interface"},
	TableOutputMark:     {"output mark", "the agent has not marked the output interface, or the port is the sender of an unrouted packet"},
	TableProviderInput:  {"provider input", "the frame from the physical network is neither IP nor ARP, or is multicast"},
	TableOutbound:       {"floating IP: outbound", "the destination is outside the provider network, which has no dhcp.gateway, or is in 240.0.0.0/4"},
	TableInbound:        {"floating IP: inbound", "the source is in a CIDR of the floating IP's routing domain, or is not routable"},
	TableLearned:        {"learned addresses", "the address has not been learned"},
	TableFloatingOwner:  {"floating IP: owner", "the lookup failed"},
	TableGatewayPort:    {"gateway ports", "the lookup failed"},
	TableOnLink:         {"on-link peer", "the lookup failed"},
	TableKeptOwner:      {"kept owner", "the lookup failed"},
	TablePublicPeer:     {"public peer", "the lookup failed"},
	TableARPKind:        {"ARP announcement", "the addresses were not compared"},
	TableCopy:           {"migration copy", "the copy is for this hypervisor"},
	TableFragments:      {"floating IP: fragments", "conntrack could not translate the fragmented datagram"},
	TablePhysicalSource: {"physical source MAC", "the port sends only from its own MAC"},
	TableAgent:          {"agent", "the packet is for the agent, but from no local port"},

	TableGatewayExit:     {"gateway: exit", "the packet has entered through the gateway, and no route matches"},
	TableGatewayHolder:   {"gateway: holder", "the lookup failed"},
	TableGatewayDispatch: {"gateway: dispatch", "two hypervisors have passed the packet on, and neither holds the gateway"},
	TableGatewayOutbound: {"gateway: outbound", "the hypervisor is not among the gateway's"},
	TableGatewayZone:     {"gateway: conntrack zone", "conntrack returned the packet from another zone"},
	TableGatewayInbound:  {"gateway: inbound", "the hypervisor does not hold the gateway or the virtual IP, or the packet is not for its IP"},
	TableGatewayRouting:  {"gateway: routing", "the packet is no reply to a connection through the gateway, or its source is in a CIDR of the router"},
	TableGatewayClaim:    {"gateway: claim", "the hypervisor holds the gateway itself, or does not know it"},
	TableGatewaySource:   {"gateway: source", "the source is outside the router's CIDRs, and the provider network does not trust its tenants by name"},

	TableDetachedCIDR: {"detached CIDR", "the source is in a CIDR that overlaps another network of the router, and so reaches only that CIDR"},
	TableDataLimit:    {"bandwidth limit: data", "the port has no limit"},
	TableTotalLimit:   {"bandwidth limit: total", "the port has no limit"},
	TablePortMiss:     {"port miss", "the packet belongs to no local port"},
}

// Name returns the table's purpose in a few words.
func (t Table) Name() string { return t.describe().name }

// DropReason says why the table drops a packet.
func (t Table) DropReason() string { return t.describe().dropReason }

func (t Table) describe() tableDescription {
	if t >= FirstMissTable {
		return tableDescription{"miss report", "the packet has been reported to the agent"}
	}
	return cmp.Or(tableDescriptions[t], ipv6TableDescriptions[t])
}

// The uses of the pipeline fields.
const (
	// RegisterNetwork is the packet's network. Routing changes it.
	RegisterNetwork = FieldMetadata
	// RegisterSlot is the local port that is sending or receiving, and its conntrack zone.
	RegisterSlot = FieldRegister0
	// RegisterTenant is that port's tenant. From TableDirection on, it is the tenant whose groups may contain the remote address.
	RegisterTenant = FieldRegister1
	// RegisterReceiving is 0 while that port is the sender, and 1 once it is the receiver.
	RegisterReceiving = FieldRegister2
	// RegisterGroupIndex is the index of the port's next security group.
	RegisterGroupIndex = FieldRegister3
	// RegisterGroup is the security group whose rules are being evaluated.
	RegisterGroup = FieldRegister4
	// RegisterRouter is the router that the packet has entered.
	RegisterRouter = FieldRegister5
	// RegisterNeighborIP is the next hop, or the target of an ARP request.
	RegisterNeighborIP = FieldRegister6
	// RegisterRouted is 1 once the packet has left a router.
	RegisterRouted = FieldRegister7
	// RegisterOwner is the entry.Owner of RegisterNeighborIP.
	RegisterOwner = FieldRegister8
	// RegisterMark is the ct_mark that the connection must have: the current owners of its source and destination.
	RegisterMark = FieldRegister9
	// registerFlags holds the subfields below. Its bit 31 is free.
	registerFlags = FieldRegister10
	// RegisterLookup is 0 unless TableNeighbors runs as a subroutine.
	RegisterLookup = FieldRegister11
	// RegisterNeighborIPv6 is RegisterNeighborIP for an IPv6 packet. It needs entry.OptionPackedFlags.
	RegisterNeighborIPv6 = FieldWideRegister3

	// RegisterPhase is the conntrack action that the packet has passed last for the current port.
	RegisterPhase = fieldPhase
	// RegisterRequest is the Request of a packet for the agent.
	RegisterRequest = fieldRequest
	// RegisterDestination says whether a packet in a router is for that router, once that has been looked up.
	// After routing it says which hypervisors of a migrating port have got their copies.
	RegisterDestination = fieldDestination
	// RegisterOrigin is 0 unless the packet has entered without passing port security or a tunnel.
	RegisterOrigin = fieldOrigin
	// RegisterDelivering is 1 once the packet is about to leave through a port with address pairs.
	RegisterDelivering = fieldDelivering
	// registerMetered says which bandwidth limit the packet has passed last. It needs entry.OptionPackedFlags.
	registerMetered = fieldMetered
)

// Values of RegisterLookup.
const (
	lookupNone = iota
	lookupOwner
	lookupRouter
	lookupTenant
	lookupDomain
	lookupGateway
	lookupRoute
)

// Values of RegisterOrigin.
const (
	originVerified = iota
	originDHCPClient
	originProvider
	originTransfer
	originTrackedCopy
)

const (
	priorityDefault  = 0
	priorityNormal   = 100
	priorityOverride = 200
	// The flows of feature version 3 take some packets from those of earlier versions.
	priorityService = 300
	// A route adds 2 for each bit of its prefix, and 1 if it is connected.
	priorityRouteBase = 100
	// A conjunction adds its group's index in the tenant. Flows of equal
	// priority and match would replace each other, and one IP or one rule match
	// can be part of many conjunctions.
	priorityConjunctionBase = 1000
	// A rule with a remote CIDR outranks all conjunctions, so that the switch
	// need not evaluate them when it matches.
	priorityCIDRRule = 62000
)
