package gateway

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/flow"
	"github.com/nalora-cloud/holdfast/internal/vswitch/ovs/openflow"
)

const ledgerAddressCount = 16

func parseFlows(flows ...flow.Flow) (rules []flow.InsideRule) {
	for _, current := range flows {
		rules = openflow.AppendInsideRules(rules, []openflow.Flow{openflow.EncodeRule(current.Expand())})
	}
	return rules
}

func compileGateway(router uint32, slot uint16) []flow.Flow {
	return flow.AppendDeclared(nil, entry.Record{Entry: entry.LocalGateway{Slot: slot, Router: router, Network: 9, IP: testAddress}.Encode()})
}

// generateFlow returns a route of router 1 or 2, or an address of network 1 or 2.
func generateFlow(random *rand.Rand) flow.Flow {
	number, ip := 1+random.Uint32N(2), 1+entry.IP(random.IntN(ledgerAddressCount-1))
	switch random.IntN(4) {
	case 0:
		length := []uint8{0, 28, 29, 30, 32}[random.IntN(5)]
		destination := entry.Prefix{IP: entry.IP(uint64(ip) >> (32 - length) << (32 - length)), Length: length}
		return flow.NewRoute(number, entry.Route{Destination: destination, Connected: length > 0 && random.IntN(2) == 0, Network: 1 + random.Uint32N(2), NextHop: 1 + entry.IP(random.IntN(3))})
	case 1:
		partition := entry.NewPartitionID(entry.PartitionNetwork, number)
		return flow.AppendDeclared(nil, entry.Record{Partition: partition, Entry: entry.VirtualPrefix{Prefix: entry.Prefix{IP: ip, Length: 32}}.Encode()})[0]
	}
	return flow.NewNeighbor(number, entry.Neighbor{IP: ip, MAC: entry.MAC(random.IntN(2)), Owner: entry.Owner(random.IntN(3))})
}

func TestLedgerEndsTheTranslationsOfEachAddressThatChangesItsOwner(t *testing.T) {
	var changedCount, keptCount, needlessCount int
	for seed := range uint64(100) {
		random, table := rand.New(rand.NewPCG(seed, 0)), map[flow.Key]flow.Flow{}
		gateways := slices.Concat(compileGateway(1, 11), compileGateway(2, 12))
		ledger := NewLedger(parseFlows(gateways...))
		for range 50 {
			before := NewLedger(parseFlows(slices.AppendSeq(slices.Clone(gateways), maps.Values(table))...))
			written, deletes, puts := map[flow.Key]bool{}, []flow.Flow{}, []flow.Flow{}
			for range 1 + random.IntN(3) {
				current := generateFlow(random)
				if _, isInstalled := table[current.Key]; written[current.Key] {
					continue
				} else if isInstalled && random.IntN(2) == 0 {
					deletes = append(deletes, flow.Flow{Key: current.Key})
					delete(table, current.Key)
				} else {
					puts, table[current.Key] = append(puts, current), current
				}
				written[current.Key] = true
			}
			rules := parseFlows(slices.AppendSeq(slices.Clone(gateways), maps.Values(table))...)
			var changes ChangeSet
			if random.IntN(4) == 0 {
				changes = NewChangeSet(ledger.Replace(rules))
			} else {
				changes = NewChangeSet(ledger.Update(parseFlows(deletes...), parseFlows(puts...)))
			}
			after := NewLedger(rules)
			for _, zone := range []uint16{11, 12} {
				for ip := range entry.IP(ledgerAddressCount + 1) {
					require.Equal(t, after.GetOwner(zone, ip), ledger.GetOwner(zone, ip))
					switch isEnded := changes.Contains(zone, ip); {
					case before.GetOwner(zone, ip) != after.GetOwner(zone, ip):
						changedCount++
						require.True(t, isEnded, "seed %d: %s of zone %d keeps its translations", seed, ip, zone)
					case isEnded:
						needlessCount++
						require.True(t, slices.ContainsFunc(parseFlows(slices.Concat(deletes, puts)...), func(rule flow.InsideRule) bool { return rule.Kind == flow.InsideRoute }),
							"seed %d: %s of zone %d loses its translations without a new owner or route", seed, ip, zone)
					default:
						keptCount++
					}
				}
			}
		}
	}
	require.Greater(t, changedCount, 1000)
	require.Greater(t, keptCount, 10*(changedCount+needlessCount))
}

func TestLedgerCountsAVirtualPrefixAsAnOwner(t *testing.T) {
	for _, length := range []uint8{0, 24, 28} {
		virtual := parseFlows(flow.AppendDeclared(nil, entry.Record{
			Partition: entry.NewPartitionID(entry.PartitionNetwork, 1), Entry: entry.VirtualPrefix{Prefix: entry.Prefix{Length: length}}.Encode(),
		})...)
		newPort := func(ip entry.IP) []flow.InsideRule {
			return parseFlows(flow.NewNeighbor(1, entry.Neighbor{IP: ip, Owner: 7}))
		}
		route := flow.NewRoute(1, entry.Route{Destination: entry.Prefix{Length: 24}, Connected: true, Network: 1})
		ledger := NewLedger(slices.Concat(parseFlows(append(compileGateway(1, 11), route)...), virtual))
		require.Equal(t, []OwnerChange{{Zone: 11, Prefix: entry.Prefix{IP: 1, Length: 32}, HadOwner: true, HasOwner: true}}, ledger.Update(nil, newPort(1)))

		pending := ledger.Update(virtual, nil)
		require.True(t, len(pending) == 1 && pending[0].HadOwner && !pending[0].HasOwner, pending)
		arrival := ledger.Update(nil, newPort(2))
		require.True(t, NewChangeSet(pending).MayOverlap(arrival[0]))
		remaining := NewChangeSet(SubtractChanges(pending, arrival))
		for ip, expected := range map[entry.IP]bool{1: false, 2: false, 3: true, 256: false} {
			require.Equal(t, expected, remaining.Contains(11, ip), "%s in /%d", ip, length)
		}
	}
}

func TestDepartedGatewayKeepsTheOwnersFromBeforeItsDeparture(t *testing.T) {
	rules := parseFlows(append(compileGateway(1, 11),
		flow.NewRoute(1, entry.Route{Destination: entry.Prefix{Length: 24}, Connected: true, Network: 1}), flow.NewNeighbor(1, entry.Neighbor{IP: 1, Owner: 7}))...)
	ledger := NewLedger(rules)
	owner := ledger.GetOwner(11, 1)
	require.NotEqual(t, ledger.GetOwner(11, 2), owner)
	require.Empty(t, ledger.Update(rules, nil))
	require.Equal(t, owner, ledger.GetOwner(11, 1))
	ledger.PruneDeparted(func(uint16) bool { return false })
	require.True(t, ledger.IsEmpty())
}
