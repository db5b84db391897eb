package session

import (
	"bytes"
	"net/netip"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/protocol"
	"github.com/nalora-cloud/holdfast/internal/transport/datagram"
)

func TestOnlyABusySessionGetsOneIdleNoticeBeforeItsAgentWouldAsk(t *testing.T) {
	for gap, expectedCount := range map[time.Duration]int{10 * time.Millisecond: 1, 70 * time.Millisecond: 0} {
		synctest.Test(t, func(t *testing.T) {
			f := newSenderFixture(t)
			notices := make(chan time.Time, 100)
			f.server.mutex.Run(func() {
				f.server.sender.connections[lastSessionIndex].stream = datagram.NewSender(datagram.Secrets{}, netip.Addr{}, netip.Addr{}, func(frames []byte) bool {
					reader := protocol.NewReader(bytes.NewReader(frames), protocol.MaxControllerFrameSize)
					for frame, err := reader.ReadFrame(); err == nil; frame, err = reader.ReadFrame() {
						var status protocol.Status
						if frame.Type == protocol.TypeStatus && status.UnmarshalVT(frame.Payload) == nil && status.IsIdle {
							notices <- time.Now()
						}
					}
					return true
				})
			})
			for range 50 {
				time.Sleep(gap)
				f.publishChange(narrowTenant)
			}
			lastChange := time.Now()
			time.Sleep(2 * time.Second)
			require.Len(t, notices, expectedCount, "gap %s", gap)
			for range expectedCount {
				require.WithinRange(t, <-notices, lastChange.Add(minIdleDuration), lastChange.Add(minIdleDuration+idleSpread+tickInterval))
			}
		})
	}
}
