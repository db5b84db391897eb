package agent

import (
	"math"
	"math/big"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/protocol"
	"github.com/nalora-cloud/holdfast/internal/vswitch"
)

func TestLargestReportFitsIntoAProbe(t *testing.T) {
	// A controller closes the connection above this size. A quarter remains for the other fields.
	const maxProbeBytes, firstNetwork = 128 << 10, entry.MaxNetwork - math.MaxUint16
	longText, health := strings.Repeat("x", maxProbeBytes), &vswitch.Health{}
	for slot := uint16(1); slot <= entry.MaxSlot; slot++ {
		port := vswitch.LocalPort{Slot: slot, Network: firstNetwork + uint32(slot)}
		health.UnmappedNetworks, health.UnmappedPorts = append(health.UnmappedNetworks, port.Network), append(health.UnmappedPorts, port)
		health.Problems = append(health.Problems, vswitch.Problem{Scope: vswitch.ScopePort, Port: longText, Message: longText})
		health.LimitedSlots, health.UnreachablePeers = append(health.LimitedSlots, slot), append(health.UnreachablePeers, entry.IP(slot))
	}
	health.UnsettledGateways = health.LimitedSlots
	probe, alarmed := &protocol.Probe{Health: convertHealth(health)}, &table{}
	alarmed.holdReason.Store(&longText)
	alarmed.switchError.Store(&longText)
	probe.HoldReason, probe.SwitchError = alarmed.getAlarms()
	probe.Health.InactiveSlots = encodeSlots(health.LimitedSlots)
	require.Less(t, probe.SizeVT(), maxProbeBytes*3/4)

	unusableSlots, isListed := new(big.Int).SetBytes(probe.Health.UnusableSlots), map[uint32]bool{}
	for _, network := range probe.Health.UnmappedNetworks {
		isListed[network] = true
	}
	for _, port := range health.UnmappedPorts {
		require.NotEqual(t, isListed[port.Network], unusableSlots.Bit(int(port.Slot)) == 1, "the port in slot %d must be down for one reason", port.Slot)
	}
}
