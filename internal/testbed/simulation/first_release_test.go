package simulation

import (
	"crypto/tls"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/agent"
	"github.com/nalora-cloud/holdfast/internal/protocol"
)

func TestAgentOfTheFirstReleaseKeepsItsHeartbeatsAndIsDrainedByAFailingMaster(t *testing.T) {
	t.Parallel()
	simulate(t, 1, 3, func(w *world) {
		w.createNetwork()
		w.startDetector()
		h, master := w.addHypervisor("hv-0"), w.controllers[0]
		transport, err := h.dial(w.ctx, agent.Controller{Address: master.name})
		require.NoError(w.t, err)
		defer transport.Close()
		conn := tls.Client(transport, h.config.Credentials.NewClientConfig(master.name))
		_, err = conn.Write(protocol.AppendMessage(nil, &protocol.Hello{ProtocolVersion: protocol.Version1, Hypervisor: h.name}))
		require.NoError(w.t, err)

		reader := protocol.NewReader(conn, protocol.MaxControllerFrameSize)
		// readStatuses returns the last Status, and fails if no frame arrives within a heartbeat interval.
		readStatuses := func(duration time.Duration) *protocol.Status {
			status := &protocol.Status{}
			for start := time.Now(); time.Since(start) < duration; {
				require.NoError(w.t, conn.SetReadDeadline(time.Now().Add(protocol.HeartbeatInterval+5*time.Millisecond)))
				frame, err := reader.ReadFrame()
				require.NoError(w.t, err)
				if frame.Type == protocol.TypeStatus {
					status.Reset()
					require.NoError(w.t, status.UnmarshalVT(frame.Payload))
				}
			}
			return status
		}
		require.False(w.t, readStatuses(5*time.Second).Leaving)
		w.distortVerdicts(accuseControllers(master))
		require.True(w.t, readStatuses(100*time.Millisecond).Leaving)
		w.distortVerdicts(nil)
		require.False(w.t, readStatuses(100*time.Millisecond).Leaving)
	})
}
