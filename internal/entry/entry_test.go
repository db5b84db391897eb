package entry

import (
	"errors"
	"slices"
	"testing"
)

func checkRoundTrip[T interface {
	comparable
	Encode() Entry
}](t *testing.T, kind Kind, decode func(Entry) T, values ...T) {
	t.Helper()
	for _, value := range values {
		if encoded := value.Encode(); encoded.Kind() != kind || !encoded.IsValid() || decode(encoded) != value {
			t.Errorf("%+v decodes as kind %d, %+v", value, encoded.Kind(), decode(encoded))
		}
	}
}

func TestEntriesRoundTripAtTheirLimits(t *testing.T) {
	const mac, ip, number = 1<<48 - 1, 1<<32 - 1, 1<<32 - 1
	checkRoundTrip(t, KindMACLocation, Entry.MACLocation, MACLocation{}, MACLocation{mac, ip, 0}, MACLocation{mac, ip, 1<<32 - 1})
	checkRoundTrip(t, KindNeighbor, Entry.Neighbor, Neighbor{}, Neighbor{ip, mac, MaxOwner, 0, RoleFloating}, Neighbor{ip, mac, MaxOwner, MaxNetwork, RoleBound})
	checkRoundTrip(t, KindRouterInterface, Entry.RouterInterface, RouterInterface{MaxNetwork, mac})
	checkRoundTrip(t, KindRoute, Entry.Route, Route{}, Route{Prefix{ip, 32}, true, MaxNetwork, ip})
	checkRoundTrip(t, KindRule, Entry.Rule, Rule{},
		Rule{Egress: true, Protocol: ProtocolUDP, Port: 65535, PortPrefixLength: 16, RemoteCIDR: Prefix{ip, 32}},
		Rule{Protocol: ProtocolTCP, Port: 32768, PortPrefixLength: 1, RemoteGroup: number, RemoteGroupIndex: MaxGroupIndex},
		Rule{Protocol: ProtocolICMP, PortPrefixLength: 16}, Rule{Egress: true, Protocol: ProtocolSCTP, Port: 1, PortPrefixLength: 16},
		Rule{Protocol: ProtocolTCP, PortPrefixLength: 1, HasVersion4Flows: true}, Rule{RemoteGroup: number, RemoteGroupIndex: MaxGroupIndex, HasVersion4Flows: true},
		Rule{Protocol: ProtocolNumbered, Detail: 255}, Rule{Protocol: ProtocolICMPType}, Rule{Protocol: ProtocolICMPCode, Detail: 65535})
	checkRoundTrip(t, KindConjunction, Entry.Conjunction, Conjunction{number, MaxGroupIndex})
	checkRoundTrip(t, KindMember, Entry.Member, Member{ip, number, MaxGroupIndex, false, true, true, MaxNetwork}, Member{ip, number, MaxGroupIndex, true, false, false, 0})
	checkRoundTrip(t, KindPortName, Entry.PortName, PortName{MaxSlot, HashPortName("port-1")})
	checkRoundTrip(t, KindPortNetwork, Entry.PortNetwork, PortNetwork{MaxSlot, MaxNetwork, number})
	checkRoundTrip(t, KindPortMAC, Entry.PortMAC, PortMAC{MaxSlot, MaxNetwork, mac, 0}, PortMAC{MaxSlot, 1, mac, 0xfedcba98})
	checkRoundTrip(t, KindPortIP, Entry.PortIP, PortIP{MaxSlot, ip, mac, false, true, 0xfedcba}, PortIP{MaxSlot, ip, mac, true, false, MaxNetwork})
	checkRoundTrip(t, KindPortAlias, Entry.PortAlias, PortAlias{MaxSlot, ComputeAlias("", []IP{ip}), mac}, PortAlias{1, ComputeAlias("port-1", nil), 0})
	checkRoundTrip(t, KindPortGroup, Entry.PortGroup, PortGroup{MaxSlot, MaxGroupsPerPort - 1, number})
	checkRoundTrip(t, KindHost, Entry.Host, Host{}, Host{ip, true, false}, Host{ip, true, true})
	checkRoundTrip(t, KindTunnelPeers, Entry.TunnelPeers, TunnelPeers{}, TunnelPeers{Prefix{ip, 32}})
	checkRoundTrip(t, KindPortZone, Entry.PortZone, PortZone{MaxSlot, false, true, false, true, true}, PortZone{MaxSlot, true, false, true, false, false})
	checkRoundTrip(t, KindDomainNetwork, Entry.DomainNetwork, DomainNetwork{MaxNetwork})
	checkRoundTrip(t, KindDomainPrefix, Entry.DomainPrefix, DomainPrefix{}, DomainPrefix{Prefix{ip, 32}, MaxNetwork})
	checkRoundTrip(t, KindDHCPServer, Entry.DHCPServer, DHCPServer{number, 65535})
	checkRoundTrip(t, KindDNSServer, Entry.DNSServer, DNSServer{255, ip})
	checkRoundTrip(t, KindGuestRoute, Entry.GuestRoute, GuestRoute{}, GuestRoute{Prefix{ip, 32}, ip, true, true})
	checkRoundTrip(t, KindPortSecurity, Entry.PortSecurity, PortSecurity{MaxSlot, true, 0}, PortSecurity{MaxSlot, false, mac})
	checkRoundTrip(t, KindPortAddressPair, Entry.PortAddressPair, PortAddressPair{}, PortAddressPair{MaxSlot, 255, Prefix{ip, 32}, mac})
	checkRoundTrip(t, KindVirtualPrefix, Entry.VirtualPrefix, VirtualPrefix{}, VirtualPrefix{Prefix{ip, 32}, true, MaxNetwork})
	checkRoundTrip(t, KindAddressCandidate, Entry.AddressCandidate, AddressCandidate{mac, 255, Prefix{ip, 32}, false}, AddressCandidate{mac, 0, Prefix{}, true})
	checkRoundTrip(t, KindMigrationCopy, Entry.MigrationCopy, MigrationCopy{}, MigrationCopy{MACLocation{mac, ip, number}, true, true})
	checkRoundTrip(t, KindPortMigration, Entry.PortMigration, PortMigration{MaxSlot, MaxNetwork, mac, true, false}, PortMigration{IsProvider: true})
	checkRoundTrip(t, KindProvider, Entry.Provider, Provider{HashPhysicalNetwork("public"), 4094, false}, Provider{VLAN: 4094, HasVersion4Flows: true})
	checkRoundTrip(t, KindFloatingIP, Entry.FloatingIP, FloatingIP{MaxNetwork, ip, MaxNetwork, ip, false, true}, FloatingIP{MaxNetwork, ip, MaxNetwork, ip, true, false})
}

func TestLargePartitionIsSplitIntoBoundedChunks(t *testing.T) {
	partition := NewPartitionID(PartitionNetwork, MaxNetwork)
	var expected, decoded []Entry
	for index := range 10 * maxBlockCount {
		expected = append(expected, Neighbor{IP: IP(index), MAC: MAC(index)}.Encode())
	}
	var encoder Encoder
	encoder.Replace(partition, expected)
	for _, chunk := range encoder.Finish() {
		if len(chunk) > 16<<10 {
			t.Errorf("a chunk has %d bytes, expected at most 16 KiB", len(chunk))
		}
		for len(chunk) > 0 {
			block, rest, err := new(Decoder).DecodeBlock(chunk)
			if err != nil || block.Partition != partition {
				t.Fatalf("got block %+v, error %v", block, err)
			}
			for index := 0; block.Operation == OperationPut && index < block.Count; index++ {
				decoded = append(decoded, block.GetEntry(index))
			}
			chunk = rest
		}
	}
	if !slices.Equal(decoded, expected) {
		t.Errorf("decoded %d entries that differ from the %d encoded", len(decoded), len(expected))
	}
}

func TestTruncatedBlockIsRejected(t *testing.T) {
	var encoder Encoder
	encoder.Put(NewPartitionID(PartitionNetwork, 1000), []Entry{Neighbor{IP: 1, MAC: 2}.Encode()})
	chunk := encoder.Finish()[0]
	for length := range chunk {
		if _, _, err := new(Decoder).DecodeBlock(chunk[:length]); !errors.Is(err, ErrMalformed) {
			t.Errorf("length %d: got error %v, expected ErrMalformed", length, err)
		}
	}
}

func TestDigestDependsOnClusterAndPartition(t *testing.T) {
	record := Record{NewPartitionID(PartitionNetwork, 1), Neighbor{IP: 1, MAC: 2}.Encode()}
	moved := Record{NewPartitionID(PartitionNetwork, 2), record.Entry}
	if summary := NewSeed("a").Summarize(record); summary == NewSeed("b").Summarize(record) || summary == NewSeed("a").Summarize(moved) {
		t.Errorf("summary %+v is not specific to its cluster and partition", summary)
	}
}
