package ovs_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/flow"
	"github.com/nalora-cloud/holdfast/internal/pipeline"
	"github.com/nalora-cloud/holdfast/internal/trace"
)

const (
	localPortCount = 8
	portCount      = 24
	networkCount   = 4
	groupCount     = 6
	routerMAC      = 0x02ff00000001
)

// logicalPort is local if its slot is at most localPortCount.
type logicalPort struct {
	slot            uint16
	network, tenant uint32
	mac             entry.MAC
	ip              entry.IP
}

// Tenant 1 has the odd networks and groups, and tenant 2 the even ones. Both use the same addresses.
func getTenant(number uint32) uint32 { return 2 - number%2 }

func getSubnet(network uint32) entry.IP { return entry.IP(10<<24 | (network+1)/2<<8) }

func chooseOne[T any](random *rand.Rand, values ...T) T { return values[random.IntN(len(values))] }

// generateView returns one hypervisor's view of random intent with dense addresses, so that random packets hit flows.
func generateView(random *rand.Rand) (ports []logicalPort, records []entry.Record) {
	unique := map[entry.Record]bool{}
	add := func(kind entry.PartitionKind, number uint32, value interface{ Encode() entry.Entry }) {
		unique[entry.Record{Partition: entry.NewPartitionID(kind, number), Entry: value.Encode()}] = true
	}
	for index := range uint32(portCount) {
		network, host := 1+index%networkCount, 2+index/networkCount
		port := logicalPort{uint16(index + 1), network, getTenant(network), entry.MAC(2<<40 | uint64(host)), getSubnet(network) + entry.IP(host)}
		ports = append(ports, port)
		isLocal := port.slot <= localPortCount
		add(entry.PartitionNetwork, network, entry.Neighbor{IP: port.ip, MAC: port.mac})
		add(entry.PartitionNetwork, network, entry.MACLocation{MAC: port.mac, TunnelIP: entry.IP(172<<24 | index)})
		if isLocal {
			add(entry.PartitionLocalPorts, 1, entry.PortName{Slot: port.slot, Name: entry.HashPortName(fmt.Sprint(port.slot))})
			add(entry.PartitionLocalPorts, 1, entry.PortNetwork{Slot: port.slot, Network: network, Tenant: port.tenant})
			add(entry.PartitionLocalPorts, 1, entry.PortMAC{Slot: port.slot, Network: network, MAC: port.mac})
			add(entry.PartitionLocalPorts, 1, entry.PortIP{Slot: port.slot, IP: port.ip, MAC: port.mac})
		}
		for group, position := port.tenant, uint8(0); group <= groupCount; group += 2 {
			if random.IntN(3) == 0 {
				continue
			}
			member := entry.Member{IP: port.ip, Tenant: port.tenant, GroupIndex: uint16(group+1) / 2}
			add(entry.PartitionSources, group, member)
			add(entry.PartitionDestinations, group, member)
			if isLocal {
				add(entry.PartitionLocalPorts, 1, entry.PortGroup{Slot: port.slot, Index: position, Group: group})
				position++
			}
		}
	}
	for network := uint32(1); network <= networkCount; network++ {
		router, subnet := getTenant(network), getSubnet(network)
		add(entry.PartitionNetwork, network, entry.Neighbor{IP: subnet + 1, MAC: routerMAC})
		add(entry.PartitionRouter, router, entry.RouterInterface{Network: network, MAC: routerMAC})
		add(entry.PartitionRouter, router, entry.Route{Destination: entry.Prefix{IP: subnet, Length: 24}, Connected: true, Network: network})
		add(entry.PartitionRouter, router, entry.Route{Destination: entry.Prefix{IP: 192 << 24, Length: uint8(4 * network)}, Network: network, NextHop: subnet + 2 + entry.IP(random.IntN(7))})
	}
	for group := uint32(1); group <= groupCount; group++ {
		conjunction := entry.Conjunction{Tenant: getTenant(group), GroupIndex: uint16(group+1) / 2}
		add(entry.PartitionSources, group, conjunction)
		add(entry.PartitionDestinations, group, conjunction)
		for range 6 {
			add(entry.PartitionRules, group, generateRule(random, conjunction.Tenant))
		}
	}
	return ports, slices.Collect(maps.Keys(unique))
}

func generateRule(random *rand.Rand, tenant uint32) entry.Rule {
	rule := entry.Rule{Egress: random.IntN(2) == 0, Protocol: entry.Protocol(random.IntN(4))}
	if rule.Protocol == entry.ProtocolTCP || rule.Protocol == entry.ProtocolUDP {
		rule.PortPrefixLength = chooseOne[uint8](random, 0, 14, 15, 16)
		rule.Port = uint16(80+random.IntN(6)) &^ (0xffff >> rule.PortPrefixLength)
	}
	if index := random.Uint32N(5); index < groupCount/2 {
		rule.RemoteGroup, rule.RemoteGroupIndex = 2*index+tenant, uint16(index+1)
	} else {
		rule.RemoteCIDR = chooseOne(random, entry.Prefix{}, entry.Prefix{IP: getSubnet(1), Length: 24}, entry.Prefix{IP: getSubnet(3), Length: 30})
	}
	return rule
}

// generatePacket returns a packet from source that is valid in about 80% of the calls.
func generatePacket(random *rand.Rand, source, destination logicalPort) trace.Packet {
	tuple := trace.Tuple{SourceIP: source.ip, DestinationIP: destination.ip,
		Protocol: chooseOne[uint8](random, flow.ProtocolICMP, flow.ProtocolTCP, flow.ProtocolUDP)}
	if tuple.Protocol != flow.ProtocolICMP {
		tuple.SourcePort, tuple.DestinationPort = 40000, uint16(80+random.IntN(6))
	}
	packet := trace.NewIPPacket(source.mac, destination.mac, tuple)
	if getSubnet(source.network) != getSubnet(destination.network) {
		packet.DestinationMAC = routerMAC
	}
	if random.IntN(8) == 0 {
		packet = trace.NewARPRequest(source.mac, source.ip, destination.ip)
	}
	switch random.IntN(30) {
	case 0:
		packet.SourceMAC++
	case 1:
		packet.SourceIP++
	case 2:
		packet.HasVLAN = true
	case 3:
		packet.TTL = uint8(random.IntN(3))
	case 4:
		packet.DestinationMAC = 1<<48 - 1
	case 5:
		packet.ARPSenderMAC++
	case 6, 7, 8:
		packet.DestinationMAC, packet.DestinationIP = routerMAC, chooseOne[entry.IP](random, 192<<24|1, 193<<24, 224<<24|1, 8<<24)
	}
	return packet
}

// formatPacket returns packet in the flow syntax of ofproto/trace, with original as its connection's tuple.
func formatPacket(packet trace.Packet, original trace.Tuple) string {
	text := fmt.Sprintf("dl_src=%s,dl_dst=%s", packet.SourceMAC, packet.DestinationMAC)
	if packet.HasVLAN {
		text += ",dl_vlan=5"
	}
	if packet.EthType == flow.EthTypeARP {
		return text + fmt.Sprintf(",arp,arp_op=%d,arp_spa=%s,arp_tpa=%s,arp_sha=%s",
			packet.ARPOperation, packet.SourceIP, packet.DestinationIP, packet.ARPSenderMAC)
	}
	// ofproto/trace has no connection table and takes the original tuple from its argument.
	return text + fmt.Sprintf(",ip,nw_proto=%d,nw_src=%s,nw_dst=%s,nw_ttl=%d,ct_state=trk|est,ct_nw_src=%s,ct_nw_dst=%s,ct_nw_proto=%d,ct_tp_dst=%d",
		packet.Protocol, packet.SourceIP, packet.DestinationIP, packet.TTL, original.SourceIP, original.DestinationIP, original.Protocol, original.DestinationPort)
}

var (
	stepPattern         = regexp.MustCompile(`(?m)^ *(\d+)\. .*priority (\d+)`)
	lastActionPattern   = regexp.MustCompile(`(?m)^Datapath actions:.*[ ,](.*)$`)
	datapathPortPattern = regexp.MustCompile(`(?m)^ +\S+ (\d+)/(\d+):`)
)

// requireSameResult compares the matched flows, the output port and the rewritten headers.
func (f *fixture) requireSameResult(expected trace.Result, datapathPorts map[string]string, input, state string) {
	// A commit would erase the original tuple from the trace, so no state is "new".
	output := f.host.MustRun(f.t, "ovs-appctl ofproto/trace br-int %s --ct-next %[2]s --ct-next %[2]s", input, state)
	var expectedSteps, actualSteps []string
	for _, step := range expected.Steps {
		if step.Table != flow.TableCommit {
			expectedSteps = append(expectedSteps, fmt.Sprint(step.Table, " ", step.Flow.Expand().Priority))
		}
	}
	for _, match := range stepPattern.FindAllStringSubmatch(output, -1) {
		if match[1] != fmt.Sprint(flow.TableCommit) {
			actualSteps = append(actualSteps, match[1]+" "+match[2])
		}
	}
	require.Equal(f.t, expectedSteps, actualSteps, output)

	final := output[strings.LastIndex(output, "Final flow:"):]
	lastAction := lastActionPattern.FindStringSubmatch(final)[1]
	if expected.Verdict == trace.Dropped {
		require.Equal(f.t, "drop", lastAction, output)
		return
	}
	require.Equal(f.t, datapathPorts[fmt.Sprint(expected.Port)], lastAction, output)
	packet := expected.Packet
	require.Contains(f.t, final, fmt.Sprintf("dl_src=%s,dl_dst=%s", packet.SourceMAC, packet.DestinationMAC))
	switch expected.Verdict {
	case trace.Answered:
		require.Contains(f.t, final, fmt.Sprintf("arp_spa=%s,arp_tpa=%s,arp_op=2,arp_sha=%s,arp_tha=%s",
			packet.SourceIP, packet.DestinationIP, packet.ARPSenderMAC, packet.ARPTargetMAC))
	case trace.Tunneled:
		require.Contains(f.t, final, fmt.Sprintf("tunnel(tun_id=%#x,dst=%s,", expected.VNI, expected.TunnelIP))
		fallthrough
	default:
		require.Contains(f.t, final, fmt.Sprintf("nw_ttl=%d,", packet.TTL))
	}
}

func countConntrackLookups(result trace.Result) (count int) {
	for _, step := range result.Steps {
		if step.Table == flow.TableConntrack {
			count++
		}
	}
	return count
}

func TestRandomPacketsMatchOfprotoTrace(t *testing.T) {
	const tableCount, packetCount = 5, 200
	f := newFixture(t)
	f.host.MustRun(t, "ovs-appctl dpif/set-dp-features br-int tnl_push_pop false")
	for slot := 1; slot <= localPortCount; slot++ {
		f.host.MustRun(t, "ovs-vsctl add-port br-int vif%[1]d -- set Interface vif%[1]d type=dummy ofport_request=%[1]d", slot)
	}
	f.synchronizeTable(newFence(1, 0), nil) // The first write adds the Geneve port.
	datapathPorts := map[string]string{}
	for _, match := range datapathPortPattern.FindAllStringSubmatch(f.host.MustRun(t, "ovs-appctl dpif/show"), -1) {
		datapathPorts[match[1]] = match[2]
	}
	verdictCounts, replyCount := map[trace.Verdict]int{}, 0
	for seed := range uint64(tableCount) {
		random := rand.New(rand.NewPCG(seed, 0))
		ports, records := generateView(random)
		flows := pipeline.New().Compile(slices.Values(records))
		f.synchronizeTable(newFence(1, seed), flows)
		model := trace.NewSwitch(flows)
		for range packetCount {
			model.ClearConnections()
			local, other := chooseOne(random, ports[:localPortCount]...), chooseOne(random, ports...)
			if random.IntN(3) > 0 {
				packet := generatePacket(random, local, other)
				result := model.Receive(uint32(local.slot), packet)
				f.requireSameResult(result, datapathPorts, fmt.Sprintf("in_port=%d,%s", local.slot, formatPacket(packet, packet.Tuple)), "trk,est")
				verdictCounts[result.Verdict]++
				continue
			}
			packet := generatePacket(random, other, local)
			result := model.ReceiveFromTunnel(trace.Tunnel{VNI: other.network}, packet)
			f.requireSameResult(result, datapathPorts, fmt.Sprintf("in_port=%d,tun_id=%d,%s", flow.PortTunnel, other.network, formatPacket(packet, packet.Tuple)), "trk,est")
			verdictCounts[result.Verdict]++
			if result.Verdict != trace.Delivered || packet.SourceIP == packet.DestinationIP {
				continue
			}
			// Only the first conntrack zone on the reply's path knows the connection.
			reply := packet.NewReply()
			if replyResult := model.Receive(result.Port, reply); countConntrackLookups(replyResult) == 1 {
				f.requireSameResult(replyResult, datapathPorts, fmt.Sprintf("in_port=%d,%s", result.Port, formatPacket(reply, packet.Tuple)), "trk,est,rpl")
				replyCount++
			}
		}
	}
	t.Logf("verdicts: %v; replies: %d", verdictCounts, replyCount)
	for _, verdict := range []trace.Verdict{trace.Dropped, trace.Delivered, trace.Tunneled, trace.Answered} {
		require.Greater(t, verdictCounts[verdict], 20, verdict)
	}
	require.Greater(t, replyCount, 10)
}
