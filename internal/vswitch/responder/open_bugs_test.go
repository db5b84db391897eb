package responder

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/flow"
	"github.com/nalora-cloud/holdfast/internal/testbed/knownbug"
)

func TestPortWithItsSLAACAddressInAPairGetsAnAdvertisement(t *testing.T) {
	knownbug.ExpectFailure(t, "the solicitation has no answer", func(t *testing.T) {
		f := newIPv6Fixture(entry.ModeSLAAC, formedIPv6)
		f.deleteRecords(entry.KindIPv6Source)
		f.addRecord(entry.PartitionLocalPorts, entry.IPv6Source{Slot: 1, Prefix: localEndpoint.ip.AsPrefix(), MAC: localMAC}.Encode())
		f.addRecord(entry.PartitionLocalPorts, entry.IPv6Source{Slot: 1, Index: 1, Prefix: subnetIPv6, MAC: localMAC, IsPair: true}.Encode())
		require.True(t, f.readLocalView().ports[1].mayUseAddress(formedIPv6.Addr()))
		require.Len(t, f.exchange(t, flow.RequestIPv6Configuration, encodeRouterSolicitation()), 1, "the solicitation has no answer")
	})
}
