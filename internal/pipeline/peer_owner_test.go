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

// A move without a target installs only the entries that CheckConnection does not call ended.
func TestEntryKeepsAnUnknownOwnerOnlyForAnOutsideAddress(t *testing.T) {
	const webMAC, peerOwner = 0x02000000010a, 0x1234
	var slot uint16
	var owner uint32
	records := computeGoldenView(t, intent.FeatureVersion5)
	for _, record := range records {
		if record.Kind() == entry.KindPortMAC && record.PortMAC().MAC == webMAC {
			slot = record.PortMAC().Slot
		} else if record.Kind() == entry.KindNeighbor && record.Neighbor().MAC == webMAC {
			owner = uint32(record.Neighbor().Owner)
		}
	}
	device := trace.NewSwitch(pipeline.New().Compile(slices.Values(records)))
	checkConnection := func(destination string, sourceOwner uint32) trace.ConnectionStatus {
		original := trace.Tuple{SourceIP: parseIP("10.0.1.10"), DestinationIP: parseIP(destination), Protocol: flow.ProtocolICMP}
		return device.CheckConnection(slot, original, sourceOwner<<16|peerOwner, false)
	}
	require.Equal(t, trace.ConnectionAdmitted, checkConnection("203.0.113.77", owner))
	require.Equal(t, trace.ConnectionEnded, checkConnection("203.0.113.77", owner^1), "the port's own address has a new owner")
	require.Equal(t, trace.ConnectionEnded, checkConnection("10.0.2.222", owner), "a port of the routing domain is deleted")
}
