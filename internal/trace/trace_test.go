package trace_test

import (
	"errors"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/flow"
	"github.com/nalora-cloud/holdfast/internal/pipeline"
	"github.com/nalora-cloud/holdfast/internal/trace"
	"github.com/nalora-cloud/holdfast/internal/vswitch/vswitchtest"
)

// The tests of package pipeline compare this package's verdicts with Open vSwitch.

const (
	sourceMAC, routerMAC, destinationMAC = 0x020000000001, 0x0200000000fe, 0x020000000002
	sourceIP, destinationIP, tunnelIP    = 0x0a000101, 0x0a000202, 0xac1f0002
)

// newRecords returns a view in which slot 1 may open TCP connections to ports 80
// to 95 of a remote port behind a router.
func newRecords() []entry.Record {
	var records []entry.Record
	add := func(kind entry.PartitionKind, number uint32, values ...interface{ Encode() entry.Entry }) {
		for _, value := range values {
			records = append(records, entry.Record{Partition: entry.NewPartitionID(kind, number), Entry: value.Encode()})
		}
	}
	add(entry.PartitionLocalPorts, 1, entry.PortName{Slot: 1}, entry.PortNetwork{Slot: 1, Network: 1, Tenant: 1},
		entry.PortMAC{Slot: 1, Network: 1, MAC: sourceMAC}, entry.PortIP{Slot: 1, IP: sourceIP, MAC: sourceMAC}, entry.PortGroup{Slot: 1, Group: 3})
	add(entry.PartitionRules, 3, entry.Rule{Egress: true, Protocol: entry.ProtocolTCP, Port: 80, PortPrefixLength: 12, RemoteGroup: 4, RemoteGroupIndex: 2})
	add(entry.PartitionDestinations, 4, entry.Conjunction{Tenant: 1, GroupIndex: 2}, entry.Member{IP: destinationIP, Tenant: 1, GroupIndex: 2})
	add(entry.PartitionRouter, 5, entry.RouterInterface{Network: 1, MAC: routerMAC}, entry.RouterInterface{Network: 2, MAC: routerMAC},
		entry.Route{Destination: entry.Prefix{IP: 0x0a000200, Length: 24}, Connected: true, Network: 2})
	add(entry.PartitionNetwork, 2, entry.Neighbor{IP: destinationIP, MAC: destinationMAC}, entry.MACLocation{MAC: destinationMAC, TunnelIP: tunnelIP})
	return records
}

func newSwitch() *trace.Switch {
	return trace.NewSwitch(pipeline.New().Compile(slices.Values(newRecords())))
}

var request = trace.NewIPPacket(sourceMAC, routerMAC, trace.Tuple{
	SourceIP: sourceIP, DestinationIP: destinationIP, Protocol: flow.ProtocolTCP, SourcePort: 40000, DestinationPort: 80,
})

func TestExplainNamesEntriesOfEachStep(t *testing.T) {
	explainer := trace.NewExplainer(pipeline.New(), slices.Values(newRecords()), func(kind string, number uint32) string {
		if kind == "security_group" && number == 4 {
			return "web"
		}
		return ""
	})
	result := newSwitch().Receive(1, request)
	var descriptions []string
	for _, step := range result.Steps {
		for _, cause := range explainer.ExplainStep(step) {
			require.Contains(t, pipeline.New().AppendFlows(nil, cause.Record), cause.Flow)
			descriptions = append(descriptions, cause.Description)
		}
	}
	require.Equal(t, []string{
		"port #1: bound to a local interface",
		"port #1: has 02:00:00:00:00:01 and 10.0.1.1",
		"port #1: in network #1",
		"port #1: in security_group #3",
		"security_group web: 10.0.2.2 is a member",
		"security_group #3: allow egress tcp port 80-95 to security_group web",
		"security_group web: a rule names it as remote_group, and the remote IP is a member",
		"router #5: interface 02:00:00:00:00:fe in network #1",
		"router #5: route 10.0.2.0/24 connected in network #2",
		"network #2: 10.0.2.2 is at 02:00:00:00:00:02",
		"router #5: interface 02:00:00:00:00:fe in network #2",
		"network #2: 02:00:00:00:00:02 is on the hypervisor with tunnel IP 172.31.0.2",
	}, descriptions)
	require.Equal(t, "tunneled to 172.31.0.2 with VNI 2", result.String())
	require.Equal(t, "02:00:00:00:00:fe > 02:00:00:00:00:02, tcp 10.0.1.1:40000 > 10.0.2.2:80, TTL 63", result.Packet.String())
}

func TestClearConnectionsEndsReplies(t *testing.T) {
	device := newSwitch()
	device.Receive(1, request)
	require.Equal(t, "delivered on OpenFlow port 1", device.ReceiveFromTunnel(trace.Tunnel{VNI: 1}, request.NewReply()).String())
	device.ClearConnections()
	require.Equal(t, "dropped in table 30 (security groups): no rule of the port's security groups admits the connection",
		device.ReceiveFromTunnel(trace.Tunnel{VNI: 1}, request.NewReply()).String())
}

func TestEmptyTableDrops(t *testing.T) {
	require.Equal(t, trace.Result{Verdict: trace.Dropped, Packet: request}, trace.NewSwitch(nil).Receive(1, request))
}

func TestFollowPacketReturnsPartialPath(t *testing.T) {
	errUnknown := errors.New("unknown tunnel IP")
	path, err := trace.FollowPacket(newSwitch(), 1, request, func(entry.IP) (*trace.Switch, error) { return nil, errUnknown })
	require.ErrorIs(t, err, errUnknown)
	require.Len(t, path, 1)
	require.Equal(t, trace.Tunneled, path.GetLast().Verdict)
}

func newLargeTable() []flow.Flow {
	flows := pipeline.New().Compile(slices.Values(newRecords()))
	for index := range 30000 {
		flows = append(flows, vswitchtest.NewNeighborFlow(index, 1))
	}
	return flows
}

func BenchmarkNewSwitch(b *testing.B) {
	flows := newLargeTable()
	for b.Loop() {
		trace.NewSwitch(flows)
	}
}

func BenchmarkReceive(b *testing.B) {
	device := trace.NewSwitch(newLargeTable())
	for b.Loop() {
		device.Receive(1, request)
	}
}
