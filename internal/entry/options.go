package entry

// PipelineOptions, in PartitionLocalPorts, is a set of changes to the flows of the view's other entries, and to the static flows.
// It lets a feature version change a flow without changing the entry behind it. A view without this entry has the empty set.
type PipelineOptions uint64

// The options. The values are part of the wire format. Every other option requires OptionPackedFlags.
const (
	// OptionPackedFlags keeps the flags in one register, which frees four for an IPv6 address.
	OptionPackedFlags PipelineOptions = 1 << 0
	// OptionUnroutableDropped keeps routers and floating IPs from forwarding link-local and similar addresses.
	OptionUnroutableDropped PipelineOptions = 1 << 1
	// OptionOversizedReported passes a packet that exceeds a NetworkMTU to the agent.
	OptionOversizedReported PipelineOptions = 1 << 2
	// OptionOwnAnnouncementsMetered separates the agents' announcements from the others of a provider network.
	OptionOwnAnnouncementsMetered PipelineOptions = 1 << 8
	// OptionInterfacesMarked forwards only for the interfaces that the agent has marked.
	OptionInterfacesMarked PipelineOptions = 1 << 9
	// OptionPriorityTagsRemoved treats a frame with VLAN ID 0 as untagged.
	OptionPriorityTagsRemoved PipelineOptions = 1 << 16
	// OptionOtherDHCPForwarded leaves the packets for another DHCP server or relay agent to the rules. See DHCPServerIP.
	OptionOtherDHCPForwarded PipelineOptions = 1 << 17
	// OptionUnfilteredPortsTracked records the connections of ports without port security.
	OptionUnfilteredPortsTracked PipelineOptions = 1 << 18
	// OptionIPv6 adds the static flows of IPv6, which admit no packet of a port without an IPv6Port.
	OptionIPv6 PipelineOptions = 1 << 32
	// OptionPeerOwnersCarried names the sender's owner in each packet to a floating IP.
	OptionPeerOwnersCarried PipelineOptions = 1 << 19
	// OptionGateways adds the static flows of routers' gateways, and of the floating IPs of virtual IPs.
	OptionGateways PipelineOptions = 1 << 24
	// OptionPublicAddressesOmitted replaces the flows of a provider network's remote floating IPs and foreign ports. It requires OptionPeerOwnersCarried.
	OptionPublicAddressesOmitted PipelineOptions = 1 << 48
	// OptionCopiesCommitted commits a copy of a connection's first packet, instead of recirculating the packet.
	OptionCopiesCommitted PipelineOptions = 1 << 56
	// OptionShortPath finds the owner and the tenant of a remote address in one lookup.
	OptionShortPath PipelineOptions = 1 << 57
	// OptionCacheKeys makes the megaflows of tracked packets match bits of ct_label.
	OptionCacheKeys PipelineOptions = 1 << 58
	// OptionNetworkTenantsNamed takes the tenant of a remote address from a HostTenant or a DomainTenant.
	OptionNetworkTenantsNamed PipelineOptions = 1 << 40
	// OptionIPv6PeersChecked keeps an outside IPv6 address from passing for a member of a remote group. It requires OptionIPv6.
	OptionIPv6PeersChecked PipelineOptions = 1 << 33
	// OptionUnparsedDropped drops the ARP and neighbor messages that Open vSwitch cannot parse. It requires OptionIPv6.
	OptionUnparsedDropped PipelineOptions = 1 << 34
	// OptionSendersMetered meters a port's neighbor messages and RARP, and gives a gateway three meters. It requires OptionIPv6 and OptionGateways.
	OptionSendersMetered PipelineOptions = 1 << 35
	// OptionControlReserved lets neighbor discovery, DHCP and VRRP pass a bandwidth limit that other packets have exhausted.
	OptionControlReserved PipelineOptions = 1 << 36
	// OptionAnnouncementsMeteredByTenant adds the static flows for the meters that a VirtualPrefix or an IPv6VirtualPrefix names. It requires OptionIPv6.
	OptionAnnouncementsMeteredByTenant PipelineOptions = 1 << 37
	// OptionMissesMeteredByPort gives each local port its own meter for the packets that the agent's miss flows report.
	OptionMissesMeteredByPort PipelineOptions = 1 << 38
	// OptionIPv6PeerOwnersCarried ends a provider port's IPv6 connections with the owner that an IPv6LocalNeighbor names. It requires OptionIPv6 and OptionPublicAddressesOmitted.
	OptionIPv6PeerOwnersCarried PipelineOptions = 1 << 20
	// OptionUnnamedSendersChecked keeps no stored owner for a port's packet to a guest's own MAC instead of its alias. It requires OptionPublicAddressesOmitted.
	OptionUnnamedSendersChecked PipelineOptions = 1 << 21
	// OptionTranslatedRepliesChecked adds the exemptions from the check of a Gateway with ChecksReplies. It requires OptionGateways.
	OptionTranslatedRepliesChecked PipelineOptions = 1 << 22
)

// Version5Options are those of every view at feature version 5. They must not change.
const Version5Options = OptionPackedFlags | OptionUnroutableDropped | OptionOversizedReported | OptionOwnAnnouncementsMetered | OptionInterfacesMarked |
	OptionCopiesCommitted | OptionShortPath | OptionCacheKeys |
	OptionPriorityTagsRemoved |
	OptionPublicAddressesOmitted |
	OptionOtherDHCPForwarded |
	OptionNetworkTenantsNamed |
	OptionIPv6 |
	OptionUnfilteredPortsTracked |
	OptionGateways |
	OptionPeerOwnersCarried

// Version6Options are those of every view at feature version 6. They must not change once that is released.
const Version6Options = Version5Options | OptionIPv6PeersChecked | OptionUnparsedDropped | OptionSendersMetered |
	OptionControlReserved | OptionAnnouncementsMeteredByTenant | OptionMissesMeteredByPort | OptionIPv6PeerOwnersCarried |
	OptionUnnamedSendersChecked | OptionTranslatedRepliesChecked

// Encode returns the entry.
func (o PipelineOptions) Encode() Entry { return newEscapedEntry(KindPipelineOptions, 0, uint64(o)) }

// PipelineOptions decodes an entry of KindPipelineOptions.
func (e Entry) PipelineOptions() PipelineOptions { return PipelineOptions(e.Value) }
