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

func TestAnnouncementsOfAgentsShareNoMeterWithThoseOfAGateway(t *testing.T) {
	device := trace.NewSwitch(pipeline.New().Compile(slices.Values(computeGoldenView(t, intent.FeatureVersion5))))
	getMeter := func(targetMAC entry.MAC) flow.Meter {
		announcement := trace.NewARPRequest(0x020000009999, parseIP("203.0.113.99"), parseIP("203.0.113.99"))
		announcement.HasVLAN, announcement.VLANID, announcement.ARPTargetMAC = true, 100, targetMAC
		result := device.Receive(flow.GetSimulatedPort(entry.HashPhysicalNetwork("uplink")), announcement)
		require.Equal(t, flow.RequestProviderARP, result.Request, "%s", result)
		return result.Steps[len(result.Steps)-1].Flow.Expand().Actions[0].(flow.Meter)
	}
	require.NotEqual(t, getMeter(0), getMeter(flow.OwnAnnouncementMAC))
}
