package pipeline_test

import (
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/flow"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/pipeline"
	"github.com/nalora-cloud/holdfast/internal/trace"
)

// costOptions change what a packet costs, and never what happens to it.
const costOptions = entry.OptionCopiesCommitted | entry.OptionShortPath

func compileWithOptions(records []entry.Record, options entry.PipelineOptions) []flow.Flow {
	records = slices.Clone(records)
	records[slices.IndexFunc(records, pipeline.NeedsCompile)].Entry = options.Encode()
	return pipeline.New().Compile(slices.Values(records))
}

// endpoint is an address of a local port.
type endpoint struct {
	entry.PortIP
	network uint32
}

func listEndpoints(records []entry.Record) (endpoints []endpoint) {
	for _, record := range records {
		if record.Kind() == entry.KindPortIP {
			index := slices.IndexFunc(records, func(other entry.Record) bool {
				return other.Kind() == entry.KindPortNetwork && other.PortNetwork().Slot == record.PortIP().Slot
			})
			endpoints = append(endpoints, endpoint{record.PortIP(), records[index].PortNetwork().Network})
		}
	}
	slices.SortFunc(endpoints, func(a, b endpoint) int { return int(a.IP) - int(b.IP) })
	return endpoints
}

func TestCostOptionsChangeNoVerdict(t *testing.T) {
	records := computeGoldenView(t, intent.FeatureVersion5, "testdata/remote_groups.yaml")
	slices.SortFunc(records, func(a, b entry.Record) int { return strings.Compare(fmt.Sprint(a), fmt.Sprint(b)) })
	endpoints, random := listEndpoints(records), rand.New(rand.NewPCG(1, 2))
	remoteIPs := []entry.IP{parseIP("10.7.0.10"), parseIP("10.0.1.222"), parseIP("10.8.0.1"), parseIP("198.51.100.7"), parseIP("203.0.113.50"), parseIP("203.0.113.51")}
	macs, routerMACs, floatingIPs := map[entry.IP]entry.MAC{}, map[uint32]entry.MAC{}, map[entry.IP]entry.FloatingIP{}
	var uplink entry.Provider
	var ownedIndexes []int
	for index, record := range records {
		switch record.Kind() {
		case entry.KindNeighbor:
			remoteIPs, macs[record.Neighbor().IP] = append(remoteIPs, record.Neighbor().IP), record.Neighbor().MAC
			if record.Neighbor().Owner != 0 {
				ownedIndexes = append(ownedIndexes, index)
			}
		case entry.KindRouterInterface:
			routerMACs[record.RouterInterface().Network] = record.RouterInterface().MAC
		case entry.KindFloatingIP:
			floatingIPs[record.FloatingIP().PortIP] = record.FloatingIP()
		case entry.KindProvider:
			if record.Provider().VLAN != 0 {
				uplink = record.Provider()
			}
		}
	}
	// The floating IPs' packets arrive untagged.
	records[slices.IndexFunc(records, func(record entry.Record) bool {
		return record.Kind() == entry.KindProvider && record.Provider() == uplink
	})].Entry = entry.Provider{PhysicalNetwork: uplink.PhysicalNetwork, HasVersion4Flows: true}.Encode()

	expected, actual := trace.NewSwitch(nil), trace.NewSwitch(nil)
	expected.ResolveNeighbor = func(uint32, entry.IP) entry.MAC { return 0x02000000ffff }
	actual.ResolveNeighbor = expected.ResolveNeighbor
	outcomeCounts := map[string]int{}
	for round := range 60 {
		// An address passes to a new owner, and some rounds stand for the time before the raise.
		changed := &records[ownedIndexes[random.IntN(len(ownedIndexes))]]
		neighbor := changed.Neighbor()
		neighbor.Owner = neighbor.Owner ^ 1<<random.IntN(16)
		changed.Entry = neighbor.Encode()
		options := entry.Version5Options
		if round%5 == 0 {
			options &^= costOptions
		}
		expected.SetFlows(compileWithOptions(records, entry.Version5Options&^costOptions))
		actual.SetFlows(compileWithOptions(records, options))

		for range 400 {
			local, remoteIP := endpoints[random.IntN(len(endpoints))], remoteIPs[random.IntN(len(remoteIPs))]
			if local.IP == parseIP("10.0.1.30") && random.IntN(4) == 0 {
				local.IP = parseIP("10.0.2.20") // Its pair.
			}
			destinationMAC := routerMACs[local.network]
			if remoteIP>>8 == local.IP>>8 || destinationMAC == 0 {
				destinationMAC = macs[remoteIP]
			}
			portNumbers := [][2]uint16{{ephemeralPort, 80}, {80, ephemeralPort}}[random.IntN(2)]
			packet := trace.NewIPPacket(local.MAC, destinationMAC, trace.Tuple{
				SourceIP: local.IP, DestinationIP: remoteIP, Protocol: []uint8{tcp, tcp, udp, flow.ProtocolSCTP}[random.IntN(4)], SourcePort: portNumbers[0], DestinationPort: portNumbers[1],
			})
			entrance := random.IntN(3)
			floating, hasFloatingIP := floatingIPs[local.IP]
			send := func(device *trace.Switch) trace.Result { return device.Receive(uint32(local.Slot), packet) }
			switch {
			case entrance == 1 && hasFloatingIP:
				packet.SourceIP = floating.IP
				packet = packet.NewReply()
				packet.SourceMAC, packet.DestinationMAC = []entry.MAC{0x02000000ffff, 0x0e4b00000001, 0x0e4b00000002}[random.IntN(3)], entry.GetFloatingMAC(floating.IP)
				send = func(device *trace.Switch) trace.Result {
					return device.Receive(flow.GetSimulatedPort(uplink.PhysicalNetwork), packet)
				}
			case entrance == 2:
				packet = packet.NewReply()
				send = func(device *trace.Switch) trace.Result {
					return device.ReceiveFromTunnel(trace.Tunnel{SourceIP: getTunnelIP(2), TunnelIP: getTunnelIP(0), VNI: local.network}, packet)
				}
			}
			if random.IntN(8) == 0 {
				packet = newICMPError(packet.NewReply())
			}
			expectedResult, actualResult := send(expected), send(actual)
			expectedResult.Steps, actualResult.Steps = nil, nil
			require.Equal(t, expectedResult, actualResult, "round %d, slot %d: %s", round, local.Slot, packet)
			outcomeCounts[fmt.Sprint(actualResult.Verdict, " in table ", actualResult.Table)]++
		}
	}
	for _, outcome := range []string{"delivered in table 71", "tunneled in table 65", "sent to a physical network in table 65", "dropped in table 30", "dropped in table 26"} {
		require.Positive(t, outcomeCounts[outcome], "%s among %v", outcome, outcomeCounts)
	}
}

var lookupPattern = regexp.MustCompile(`(?m)^ *\d+\. `)

func TestCostOfAPacketOnOpenVSwitch(t *testing.T) {
	hypervisor := startOVSHypervisor(t, 0)
	client, neighbor, routed := newPort(0, 1, 1, "10.0.1.10", clients), newPort(1, 1, 1, "10.0.1.50", open), newPort(1, 2, 2, "10.0.2.50", open)
	topology := newTopology(client, neighbor, routed)
	topology.featureVersion = intent.FeatureVersion5
	hypervisor.replaceFlows(t, topology.compileTable(0))
	for peer, expectedLookupCount := range map[*port]int{neighbor: 21, routed: 24} {
		packet := newPacket(client, peer, udp, 53)
		output := hypervisor.MustRun(t, "ovs-appctl ofproto/trace br-int in_port=1,dl_src=%s,dl_dst=%s,udp,nw_src=%s,nw_dst=%s,nw_ttl=64,"+
			"ct_state=trk|new,ct_nw_src=%[3]s,ct_nw_dst=%[4]s,ct_nw_proto=17,ct_tp_dst=53", packet.SourceMAC, packet.DestinationMAC, packet.SourceIP, packet.DestinationIP)
		require.Regexp(t, `Datapath actions: clone\(ct\(commit,.*tnl_push`, output)
		require.Equal(t, 2, strings.Count(output, "Datapath actions:"), "passes of a first packet in\n%s", output)
		pipelineOutput, _, _ := strings.Cut(output, "-> output to native tunnel")
		require.Len(t, lookupPattern.FindAllString(pipelineOutput, -1), expectedLookupCount, output)
	}
}
