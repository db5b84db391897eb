package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/entry"
)

func TestHolderAnnouncesEachNewIPv6Address(t *testing.T) {
	s := newSimulation(t, 1, 0, 1)
	for address := range uint64(2) {
		for _, host := range s.hosts {
			host.ipv6, host.ipv6FrameCount = entry.IPv6{High: 0x20010db8 << 32, Low: 1 + address}, 0
		}
		s.runFor(TickInterval)
		require.Equal(t, 1, s.hosts[0].ipv6FrameCount, "announcements of address %d in the first tick", address)
		s.runFor(time.Minute)
		require.Equal(t, []int{3, 0}, []int{s.hosts[0].ipv6FrameCount, s.hosts[1].ipv6FrameCount}, "announcements of address %d by each candidate", address)
		s.requireHolder(0)
	}
}
