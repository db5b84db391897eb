package workload

import (
	"crypto/sha256"
	"fmt"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/intent"
)

// The digest is that of the release b605e35, whose figures are compared with later ones.
func TestNaloraWorkloadIsUnchanged(t *testing.T) {
	generated, _ := generateProfile(t, "nalora-0.1x", Options{Seed: 1, Duration: 30 * time.Second, Services: true})
	digest := sha256.New()
	for _, change := range append([]Change{{Operations: generated.Initial}}, generated.Changes...) {
		encoded, err := proto.MarshalOptions{Deterministic: true}.Marshal(&holdfastv1.ApplyRequest{Operations: change.Operations})
		require.NoError(t, err)
		fmt.Fprintf(digest, "%d %s %x\n", change.At, change.OrderingKey, encoded)
	}
	require.Equal(t, "0599395b61af7107", fmt.Sprintf("%x", digest.Sum(nil)[:8]))
}

func isPortInLostZone(port *holdfastv1.Port) bool {
	index, _ := strconv.Atoi(strings.TrimPrefix(port.GetHypervisor(), "hv-"))
	return port != nil && IsInLostZone(index)
}

func TestRegionWithZoneLoss(t *testing.T) {
	outage := Period{Start: RegionLeadIn, End: RegionLeadIn + 35*time.Second}
	generated, profile := generateProfile(t, "region-0.02x", Options{Seed: 3, Duration: 80 * time.Second, Services: true, ZoneLoss: outage})
	require.Equal(t, Profile{"region-0.02x", 400, 22_000, 6_000, 100, Region{[...]int{1000, 400, 200}, 20, 400}}, profile)

	state, ownership, ports := intent.NewState(), new(Ownership), map[string]*holdfastv1.Port{}
	apply := func(operations []*holdfastv1.Operation) *TenantSize {
		applyOperations(t, state, operations)
		for _, operation := range operations {
			if port := operation.GetPut().GetPort(); port != nil {
				ports[port.Id] = port
			}
			delete(ports, operation.GetDelete().GetId())
		}
		return ownership.Apply(operations)
	}
	apply(generated.Initial)
	for resource := range state.Peek().ScanResources(intent.KindRouter) {
		require.Len(t, state.Peek().Export(resource).GetRouter().GetGateway().GetHypervisors(), ZoneCount)
	}
	dualStackCount := 0
	for _, port := range ports {
		dualStackCount += len(port.Ips) - 1
	}
	require.InDelta(t, 0.25, float64(dualStackCount)/float64(len(ports)), 0.05)
	var hostsOfLargest map[string]bool
	changeCounts, largeCounts := map[int]int{}, map[string]int{}
	lostPortCount, movedCount := 0, 0
	for _, change := range generated.Changes {
		port := change.Operations[0].GetPut().GetPort()
		if hostsOfLargest == nil && change.At >= launchPeriod.Start {
			hostsOfLargest = map[string]bool{}
			for _, existing := range ports {
				hostsOfLargest[existing.Hypervisor] = hostsOfLargest[existing.Hypervisor] || strings.HasPrefix(existing.Network, "large0-")
			}
		}
		if lostPortCount == 0 && change.At >= outage.Start {
			for _, existing := range ports {
				if isPortInLostZone(existing) {
					lostPortCount++
				}
			}
		}
		if previous := ports[port.GetId()]; outage.Contains(change.At) && isPortInLostZone(previous) && !isPortInLostZone(port) {
			movedCount++
		} else if outage.Contains(change.At) && !isPortInLostZone(previous) {
			require.False(t, isPortInLostZone(port), "%s enters the lost zone at %v", port.GetId(), change.At)
		}
		owner := apply(change.Operations).Name
		require.Equal(t, strings.HasPrefix(owner, "large"), change.IsOfLargeTenant)
		changeCounts[int(change.At.Seconds())]++
		if launchPeriod.Contains(change.At) && strings.HasPrefix(owner, "large") {
			require.Equal(t, "large0", owner)
			require.False(t, hostsOfLargest[port.Hypervisor], "%s is launched on %s, which has the view", port.Id, port.Hypervisor)
		} else if change.At < launchPeriod.Start {
			largeCounts[owner]++
		}
	}
	for second, count := range changeCounts {
		if at := time.Duration(second) * time.Second; burstPeriod.Contains(at) {
			require.Equal(t, 400, count, "second %d", second)
		} else if !outage.Contains(at) {
			require.Equal(t, 120, count, "second %d", second)
		}
	}
	for owner, expected := range map[string]float64{"large0": 187.5, "large1": 75, "large2": 37.5} {
		require.InDelta(t, expected, largeCounts[owner], 2, owner)
	}
	require.InDelta(t, 1400, ownership.tenants["large0"].PeakPortCount, 2)
	require.InDelta(t, len(ports)/3, lostPortCount, 300)
	// The ordinary migrations add about 3%.
	require.InDelta(t, 0.43, float64(movedCount)/float64(lostPortCount), 0.03)
}
