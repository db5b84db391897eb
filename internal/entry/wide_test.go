package entry

import (
	"encoding/hex"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

var maxIPv6 = IPv6{1<<64 - 1, 1<<64 - 1}

func TestEscapedAndWideEntriesRoundTrip(t *testing.T) {
	checkRoundTrip(t, KindPipelineOptions, Entry.PipelineOptions, Version6Options)
	for _, subnet := range []Prefix{{}, {1 << 31, 1}, {1<<32 - 256, 24}, {0, 32}, {1<<32 - 1, 32}} {
		checkRoundTrip(t, KindSubnetDHCPServer, Entry.SubnetDHCPServer, SubnetDHCPServer{subnet, DHCPServer{1<<32 - 1, 65535}})
		checkRoundTrip(t, KindSubnetDNSServer, Entry.SubnetDNSServer, SubnetDNSServer{subnet, DNSServer{255, 1<<32 - 1}})
		checkRoundTrip(t, KindSubnetRoute, Entry.SubnetRoute, SubnetRoute{Subnet: subnet}, SubnetRoute{subnet, 255, GuestRoute{Prefix{1<<32 - 1, 32}, 1<<32 - 1, true, false}})
	}
	checkRoundTrip(t, KindNetworkMTU, Entry.NetworkMTU, NetworkMTU{576, false}, NetworkMTU{65535, true})
	checkRoundTrip(t, KindIPv6Neighbor, Entry.IPv6Neighbor, IPv6Neighbor{}, IPv6Neighbor{maxIPv6, macMask, MaxOwner, MaxNetwork, true})
	checkRoundTrip(t, KindLinkLocalAlias, Entry.LinkLocalAlias, LinkLocalAlias{}, LinkLocalAlias{MaxSlot, maxIPv6, macMask})
	checkRoundTrip(t, KindIPv6LocalNeighbor, Entry.IPv6LocalNeighbor, IPv6LocalNeighbor{}, IPv6LocalNeighbor{MaxSlot, MaxNetwork, maxIPv6, macMask, MaxOwner, true})
	host := maxIPv6.AsPrefix()
	checkRoundTrip(t, KindIPv6Interface, Entry.IPv6Interface, IPv6Interface{}, IPv6Interface{MaxNetwork, macMask})
	checkRoundTrip(t, KindIPv6Rule, Entry.IPv6Rule, IPv6Rule{}, IPv6Rule{Rule{Egress: true, Protocol: ProtocolSCTP, Port: 65535, PortPrefixLength: 16}, host},
		IPv6Rule{Rule: Rule{Protocol: ProtocolICMPCode, Detail: 65535, RemoteGroup: MaxNetwork, RemoteGroupIndex: MaxGroupIndex, HasVersion4Flows: true}})
	checkRoundTrip(t, KindIPv6Member, Entry.IPv6Member, IPv6Member{}, IPv6Member{maxIPv6, MaxNetwork, MaxGroupIndex, true, false, 0}, IPv6Member{maxIPv6, MaxNetwork, MaxGroupIndex, true, true, MaxNetwork})
	checkRoundTrip(t, KindIPv6Port, Entry.IPv6Port, IPv6Port{}, IPv6Port{MaxSlot, macMask, true, false, MaxNetwork}, IPv6Port{IsForeign: true})
	checkRoundTrip(t, KindIPv6Source, Entry.IPv6Source, IPv6Source{}, IPv6Source{MaxSlot, 512, host, macMask, true, false}, IPv6Source{SelectsMAC: true})
	checkRoundTrip(t, KindIPv6VirtualPrefix, Entry.IPv6VirtualPrefix, IPv6VirtualPrefix{}, IPv6VirtualPrefix{host, MaxNetwork, true})
	checkRoundTrip(t, KindIPv6Link, Entry.IPv6Link, IPv6Link{}, IPv6Link{65535, true})
	checkRoundTrip(t, KindIPv6Candidate, Entry.IPv6Candidate, IPv6Candidate{}, IPv6Candidate{macMask, 255, host, true})
	checkRoundTrip(t, KindIPv6Subnet, Entry.IPv6Subnet, IPv6Subnet{}, IPv6Subnet{host, ModeStatefulDHCPv6, DHCPServer{1<<32 - 1, 65535}, IPv6{1, 2}, true})
	checkRoundTrip(t, KindIPv6DNSServer, Entry.IPv6DNSServer, IPv6DNSServer{}, IPv6DNSServer{host, 7, IPv6{1, 2}})
	checkRoundTrip(t, KindIPv6Route, Entry.IPv6Route, IPv6Route{}, IPv6Route{IPv6Prefix{maxIPv6, 128}, true, MaxNetwork, IPv6{1, 2}, true})
	checkRoundTrip(t, KindIPv6Gateway, Entry.IPv6Gateway, IPv6Gateway{}, IPv6Gateway{MaxNetwork, 1<<32 - 1})
	checkRoundTrip(t, KindIPv6LocalGateway, Entry.IPv6LocalGateway, IPv6LocalGateway{}, IPv6LocalGateway{LocalGateway{MaxSlot, MaxNetwork, MaxNetwork, 1<<32 - 1, false, true, true}, maxIPv6, 7})
	checkRoundTrip(t, KindDetachedCIDR, Entry.DetachedCIDR, DetachedCIDR{1, netip.MustParsePrefix("10.0.0.0/8")}, DetachedCIDR{MaxNetwork, host.Prefix()})
}

func TestEntriesOfALaterReleaseAreInvalid(t *testing.T) {
	for name, invalid := range map[string]Entry{
		"option":                    (Version6Options | 1<<63).Encode(),
		"escaped kind":              newEscapedEntry(escapedKindLimit, 0, 0),
		"escape of a short kind":    newEscapedEntry(KindNeighbor, 0, 0),
		"wide kind":                 newEscapedEntry(wideKindLimit, 0, 0).widen(wideOperands{}),
		"wide kind without address": newEscapedEntry(KindIPv6Neighbor, 0, 0),
	} {
		require.False(t, invalid.IsValid(), name)
	}
}

func TestEachWordOfAWideEntryChangesItsDigestAndFingerprint(t *testing.T) {
	summaries, fingerprints := map[Summary]bool{}, map[uint64]bool{}
	original := IPv6Route{}.Encode()
	for position := range len(wideWords{}) {
		words := original.getWords()
		words[position]++
		changed := words.newEntry()
		summaries[Seed(1).Summarize(Record{1, changed})], fingerprints[Seed(1).Fingerprint(changed)] = true, true
		require.Equal(t, position >= wideKeyWordCount, changed.HasEqualKey(original))
		require.Equal(t, position < wideKeyWordCount, changed.CompareKey(original) > 0)
	}
	require.Len(t, summaries, len(wideWords{}))
	require.Len(t, fingerprints, len(wideWords{}))
}

func encodeWideExample() Chunk {
	var encoder Encoder
	encoder.DeleteWide(1, []Entry{IPv6Neighbor{IP: IPv6{1, 2}, MAC: 3}.Encode()})
	encoder.Put(1, []Entry{IPv6Neighbor{IP: IPv6{1, 4}, MAC: 5}.Encode(), IPv6Route{NextHop: IPv6{6, 7}}.Encode()})
	return encoder.Finish()[0]
}

// Agents and controllers of different releases must agree on these bytes.
func TestWideFormatIsFixed(t *testing.T) {
	require.Equal(t, "08010480808080808080c0ff01000100020008020380808080808080c0ff01808080808080802001010101040401050503000603000707", hex.EncodeToString(encodeWideExample()))
}

func TestDamagedWideBlocksDecodeOrFail(t *testing.T) {
	random, example := rand.New(rand.NewPCG(1, 1)), encodeWideExample()
	for length := range example {
		requireBlocksOrError(t, example[:length])
	}
	for range 20_000 {
		chunk := slices.Clone(example)
		chunk[random.IntN(len(chunk))] = byte(random.Uint32())
		requireBlocksOrError(t, chunk)
	}
}

func TestSortedIPv6NeighborsTakeOnlyTheBitsThatVary(t *testing.T) {
	const entryCount = 10_000
	var entries []Entry
	for index := range uint64(entryCount) {
		entries = append(entries, IPv6Neighbor{IP: IPv6{0x20010db8 << 32, index}, MAC: MAC(0xfa163e<<24 | MixBits(index)>>40), Owner: Owner(MixBits(index))}.Encode())
	}
	var encoder Encoder
	encoder.Replace(1, entries)
	require.Less(t, encoder.GetSize(), 7*entryCount, "40 bits are random")
}

func TestInternerKeepsOnlyWhatIsReferenced(t *testing.T) {
	var interner Interner
	first, second := IPv6Route{Network: 1, NextHop: maxIPv6}.Encode(), IPv6Route{Connected: true, Network: 1, NextHop: maxIPv6}.Encode()
	interner.Intern(IPv6Neighbor{}.Encode())
	interner.Intern(first)
	interner.CountReferences(nil, []Record{{1, first}, {2, first}, {1, second}})
	key, value := interner.Intern(first)
	interner.CountReferences([]Record{{2, first}, {1, second}}, nil)
	interner.Sweep()
	require.Equal(t, 2, interner.Len())
	require.Equal(t, second, interner.Resolve(interner.Intern(second)))
	require.Equal(t, first, interner.Resolve(key, value))
	interner.Release(key, value)
	interner.Sweep()
	require.Zero(t, interner)
}
