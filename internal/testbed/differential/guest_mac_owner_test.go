package differential

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/flow"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/testbed/knownbug"
	"github.com/nalora-cloud/holdfast/internal/trace"
)

// The source MAC names the sender's owner. Without it, the receiver keeps the connections of the address's former owner.
func TestFrameToAGuestsOwnMACNamesTheOwnerOfItsSender(t *testing.T) {
	knownbug.ExpectFailure(t, "the frame arrives without the sender's owner", func(t *testing.T) {
		w := newOpenWorld()
		sender, receiver := w.addOpenPort(providerNetwork, "198.51.100.20", 0), w.addOpenPort(providerNetwork, "198.51.100.21", 1)
		sender.Tenant, receiver.Tenant = "blue", "green"
		s := newTracedSite(t, w, intent.SupportedFeatureVersion)
		tuple := trace.Tuple{Protocol: flow.ProtocolUDP, SourcePort: 7000, DestinationPort: 40000}.WithAddresses(getFirstAddress(sender), getFirstAddress(receiver))
		// getSourceMAC returns the frame's source on the physical network, or 0 if the receiver does not get it.
		getSourceMAC := func(destinationMAC entry.MAC) entry.MAC {
			outputs := s.sendPacket(s.attachments[sender.Id], trace.NewIPPacket(parseMAC(sender.Mac), destinationMAC, tuple))
			if !slices.ContainsFunc(outputs, func(sent output) bool { return sent.attachment == s.attachments[receiver.Id] }) {
				return 0
			}
			return outputs[slices.IndexFunc(outputs, output.isUplink)].packet.SourceMAC
		}
		ownerMAC := getSourceMAC(s.physicalMACs[receiver.Id])
		require.NotContains(t, []entry.MAC{0, s.physicalMACs[sender.Id]}, ownerMAC, "the source of a frame to the alias")
		require.Contains(t, []entry.MAC{0, ownerMAC}, getSourceMAC(parseMAC(receiver.Mac)), "the frame arrives without the sender's owner")
	})
}
