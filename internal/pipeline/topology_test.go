package pipeline_test

import (
	"fmt"
	"net/netip"
	"slices"

	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/flow"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/pipeline"
)

func parseIP(text string) entry.IP { return entry.NewIP(netip.MustParseAddr(text)) }

func parsePrefix(text string) entry.Prefix { return entry.NewPrefix(netip.MustParsePrefix(text)) }

func getMAC(ip entry.IP) entry.MAC { return 2<<40 | entry.MAC(ip) }

func getTunnelIP(hypervisor int) entry.IP { return parseIP("172.31.0.1") + entry.IP(hypervisor) }

// Networks 1 and 2 belong to tenant 1 and share router 1. Network 3 belongs to
// tenant 2 and repeats the addresses of network 1.
var (
	gateways     = map[uint32]entry.IP{1: parseIP("10.0.1.1"), 2: parseIP("10.0.2.1")}
	networkOwner = map[uint32]uint32{1: 1, 2: 1, 3: 2}
)

type group struct {
	number, tenant uint32
	index          uint16
}

var (
	clients    = group{1, 1, 1}
	servers    = group{2, 1, 2}
	open       = group{3, 1, 3}
	restricted = group{4, 1, 4}
	foreign    = group{5, 2, 1} // It has the priority of clients.
)

type port struct {
	hypervisor int // -1: unbound.
	slot       uint16
	network    uint32
	ips        []entry.IP
	groups     []group
	// generation tells a port from earlier ones with its slot.
	generation uint32
}

func newPort(hypervisor int, slot uint16, network uint32, ip string, groups ...group) *port {
	return &port{hypervisor, slot, network, []entry.IP{parseIP(ip)}, groups, 0}
}

func (p *port) getMAC() entry.MAC { return getMAC(p.ips[0]) }

// topology is intent in terms of entries. Every hypervisor gets all shared
// partitions, so isolation cannot come from their absence.
type topology struct {
	ports  []*port
	rules  map[group][]entry.Rule
	routes []entry.Route
	// featureVersion 0 means 1.
	featureVersion uint32
}

func allowGroup(rule entry.Rule, remote group) entry.Rule {
	rule.RemoteGroup, rule.RemoteGroupIndex = remote.number, remote.index
	return rule
}

func (t *topology) getRecords(hypervisor int) []entry.Record {
	var records []entry.Record
	add := func(kind entry.PartitionKind, number uint32, value interface{ Encode() entry.Entry }) {
		record := entry.Record{Partition: entry.NewPartitionID(kind, number), Entry: value.Encode()}
		if !slices.Contains(records, record) {
			records = append(records, record)
		}
	}
	hasIsolation := t.featureVersion >= intent.FeatureVersion2
	hasOptions := t.featureVersion >= intent.FeatureVersion5
	if hasOptions {
		// No agent marks the interfaces of these switches.
		add(entry.PartitionLocalPorts, 1, entry.Version5Options&^entry.OptionInterfacesMarked)
	}
	if hasIsolation {
		add(entry.PartitionLocalPorts, 1, entry.Host{TunnelIP: getTunnelIP(hypervisor), HasServices: hasOptions, HasVersion4Flows: hasOptions})
		for peer := range hypervisorCount {
			add(entry.PartitionTunnelPeers, 1, entry.TunnelPeers{Prefix: entry.Prefix{IP: getTunnelIP(peer), Length: 32}})
		}
	}
	for network, ip := range gateways {
		if hasIsolation {
			add(entry.PartitionRouter, 1, entry.DomainNetwork{Network: network})
			add(entry.PartitionRouter, 1, entry.DomainPrefix{Prefix: entry.Prefix{IP: ip &^ 0xff, Length: 24}, Network: network})
		}
		add(entry.PartitionNetwork, network, entry.Neighbor{IP: ip, MAC: getMAC(ip)})
		add(entry.PartitionRouter, 1, entry.RouterInterface{Network: network, MAC: getMAC(ip)})
		add(entry.PartitionRouter, 1, entry.Route{Destination: entry.Prefix{IP: ip &^ 0xff, Length: 24}, Connected: true, Network: network})
	}
	for _, route := range t.routes {
		add(entry.PartitionRouter, 1, route)
	}
	for owner, rules := range t.rules {
		for _, rule := range rules {
			add(entry.PartitionRules, owner.number, rule)
			if rule.RemoteGroup == 0 {
				continue
			}
			kind := entry.PartitionSources
			if rule.Egress {
				kind = entry.PartitionDestinations
			}
			add(kind, rule.RemoteGroup, entry.Conjunction{Tenant: owner.tenant, GroupIndex: rule.RemoteGroupIndex})
			for _, member := range t.ports {
				for _, ip := range member.ips {
					if slices.Contains(member.groups, group{rule.RemoteGroup, owner.tenant, rule.RemoteGroupIndex}) {
						add(kind, rule.RemoteGroup, entry.Member{IP: ip, Tenant: owner.tenant, GroupIndex: rule.RemoteGroupIndex})
					}
				}
			}
		}
	}
	for _, p := range t.ports {
		var owner entry.Owner
		if hasIsolation {
			owner = entry.ComputeOwner(fmt.Sprint("port-", p.slot), p.generation, p.network, networkOwner[p.network])
		}
		for _, ip := range p.ips {
			add(entry.PartitionNetwork, p.network, entry.Neighbor{IP: ip, MAC: p.getMAC(), Owner: owner})
		}
		if p.hypervisor >= 0 {
			add(entry.PartitionNetwork, p.network, entry.MACLocation{MAC: p.getMAC(), TunnelIP: getTunnelIP(p.hypervisor)})
		}
		if p.hypervisor != hypervisor {
			continue
		}
		if hasIsolation {
			add(entry.PartitionLocalPorts, 1, entry.PortZone{Slot: p.slot})
		}
		add(entry.PartitionLocalPorts, 1, entry.PortName{Slot: p.slot, Name: entry.NameHash{Low: uint64(p.slot)}})
		add(entry.PartitionLocalPorts, 1, entry.PortNetwork{Slot: p.slot, Network: p.network, Tenant: networkOwner[p.network]})
		add(entry.PartitionLocalPorts, 1, entry.PortMAC{Slot: p.slot, Network: p.network, MAC: p.getMAC()})
		for _, ip := range p.ips {
			add(entry.PartitionLocalPorts, 1, entry.PortIP{Slot: p.slot, IP: ip, MAC: p.getMAC()})
		}
		for index, current := range p.groups {
			add(entry.PartitionLocalPorts, 1, entry.PortGroup{Slot: p.slot, Index: uint8(index), Group: current.number})
		}
	}
	return records
}

func (t *topology) compileTable(hypervisor int) []flow.Flow {
	return pipeline.New().Compile(slices.Values(t.getRecords(hypervisor)))
}

var (
	allowEgress  = entry.Rule{Egress: true}
	allowIngress = entry.Rule{}
	allowHTTP    = entry.Rule{Protocol: entry.ProtocolTCP, Port: 80, PortPrefixLength: 16}
	allowDNS     = entry.Rule{Protocol: entry.ProtocolUDP, Port: 53, PortPrefixLength: 16}
)

func newTopology(ports ...*port) *topology {
	return &topology{ports: ports, rules: map[group][]entry.Rule{
		clients: {allowEgress},
		servers: {
			allowGroup(allowHTTP, clients),
			allowGroup(allowDNS, clients),
			{Protocol: entry.ProtocolUDP, Port: 1024, PortPrefixLength: 6, RemoteCIDR: parsePrefix("10.0.1.16/28")},
			{Protocol: entry.ProtocolICMP},
		},
		open:       {allowEgress, allowIngress},
		restricted: {allowGroup(allowEgress, servers)},
		foreign:    {allowEgress, allowGroup(allowIngress, foreign)},
	}}
}
