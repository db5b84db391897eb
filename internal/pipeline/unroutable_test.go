package pipeline_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/flow"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/pipeline"
	"github.com/nalora-cloud/holdfast/internal/trace"
)

func TestRoutersAndFloatingIPsForwardNoUnroutableAddress(t *testing.T) {
	const webMAC, applianceMAC, webGatewayMAC, databaseGatewayMAC, outsideMAC = 0x02000000010a, 0x02000000020a, 0x020000000101, 0x020000000201, 0x020000009999
	for _, featureVersion := range []uint32{intent.FeatureVersion4, intent.FeatureVersion5} {
		records := computeGoldenView(t, featureVersion)
		slots := map[entry.MAC]uint32{}
		for _, record := range records {
			if record.Kind() == entry.KindPortMAC {
				slots[record.PortMAC().MAC] = uint32(record.PortMAC().Slot)
			}
		}
		device := trace.NewSwitch(pipeline.New().Compile(slices.Values(records)))
		device.ResolveNeighbor = func(uint32, entry.IP) entry.MAC { return outsideMAC }
		newPacket := func(sourceMAC, destinationMAC entry.MAC, source, destination string) trace.Packet {
			return trace.NewIPPacket(sourceMAC, destinationMAC, trace.Tuple{SourceIP: parseIP(source), DestinationIP: parseIP(destination), Protocol: flow.ProtocolICMP})
		}
		requireVerdict := func(result trace.Result, forwarded trace.Verdict, address string, isRoutable bool) {
			if !isRoutable && featureVersion >= intent.FeatureVersion5 {
				forwarded = trace.Dropped
			}
			require.Equal(t, forwarded, result.Verdict, "%s at feature version %d: %s", address, featureVersion, result)
		}
		for destination, isRoutable := range map[string]bool{
			"169.254.169.254": false, "127.0.0.1": false, "0.0.0.9": false, "240.0.0.1": false, "169.253.255.255": true, "169.255.0.0": true, "1.0.0.0": true,
		} {
			requireVerdict(device.Receive(slots[webMAC], newPacket(webMAC, webGatewayMAC, "10.0.1.10", destination)), trace.External, destination, isRoutable)
		}
		for source, isRoutable := range map[string]bool{
			"169.254.0.1": false, "127.0.0.1": false, "0.0.0.9": false, "224.0.0.5": false, "255.255.255.255": false, "240.0.0.1": true, "192.88.0.1": true,
		} {
			// The appliance has no port security.
			requireVerdict(device.Receive(slots[applianceMAC], newPacket(applianceMAC, databaseGatewayMAC, source, "10.0.1.10")), trace.Delivered, source, isRoutable)
			inbound := newPacket(outsideMAC, entry.GetFloatingMAC(parseIP("203.0.113.50")), source, "203.0.113.50")
			inbound.HasVLAN, inbound.VLANID = true, 100
			requireVerdict(device.Receive(flow.GetSimulatedPort(entry.HashPhysicalNetwork("uplink")), inbound), trace.Delivered, source, isRoutable)
		}
	}
}
