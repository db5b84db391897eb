package simulation

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/agent"
	"github.com/nalora-cloud/holdfast/internal/pki"
	"github.com/nalora-cloud/holdfast/internal/protocol"
)

// sendRaw sends frames to h's master under another identity, and returns the connection.
func (h *hypervisor) sendRaw(role pki.Role, name string, frames []byte) *tls.Conn {
	w, master := h.world, h.getMaster()
	transport, err := h.dial(w.ctx, agent.Controller{Address: master.name})
	if err != nil {
		w.t.Fatal(err)
	}
	context.AfterFunc(w.ctx, func() { transport.Close() })
	conn := tls.Client(transport, w.issue(role, name).NewClientConfig(master.name))
	_, err = conn.Write(frames)
	if err = errors.Join(err, conn.SetReadDeadline(time.Now().Add(time.Second))); err != nil {
		w.t.Fatal(err)
	}
	return conn
}

func TestBadInputClosesOnlyItsConnection(t *testing.T) {
	hello := protocol.AppendMessage(nil, protocol.NewHello("hv-1", 0))
	for name, test := range map[string]struct {
		role   pki.Role
		frames []byte
	}{
		"oversized frame":   {pki.RoleAgent, []byte{byte(protocol.TypeHello), 0xff, 0xff, 0xff, 0xff}},
		"malformed message": {pki.RoleAgent, []byte{byte(protocol.TypeHello), 0, 0, 0, 2, 0xff, 0xff}},
		"unknown type":      {pki.RoleAgent, []byte{99, 0, 0, 0, 0}},
		"two open Hellos":   {pki.RoleAgent, append(hello[:len(hello):len(hello)], hello...)},
		"operator role":     {pki.RoleOperator, hello},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, nil, func(w *world, h *hypervisor) {
				if _, err := io.Copy(io.Discard, h.sendRaw(test.role, "hv-1", test.frames)); errors.Is(err, os.ErrDeadlineExceeded) {
					w.t.Error("the connection stayed open")
				}
				w.waitForDelivery(100 * time.Millisecond)
				if status := h.agent.GetStatus(); status.Snapshots != 1 {
					w.t.Errorf("the other agent took %d snapshots", status.Snapshots)
				}
			})
		})
	}
}

func TestCertificateAdmitsOnlyItsOwnHypervisor(t *testing.T) {
	runScenario(t, nil, func(w *world, h *hypervisor) {
		epoch := w.log.getEpoch(h.name)
		hello := protocol.NewHello(h.name, epoch)
		reader := protocol.NewReader(h.sendRaw(pki.RoleAgent, "hv-1", protocol.AppendMessage(nil, hello)), protocol.MaxControllerFrameSize)
		var refusal protocol.Refusal
		for frame, err := reader.ReadFrame(); err == nil; frame, err = reader.ReadFrame() {
			if frame.Type != protocol.TypeWelcome && (frame.Type != protocol.TypeRefusal || refusal.UnmarshalVT(frame.Payload) != nil) {
				w.t.Fatalf("received a frame of type %d", frame.Type)
			}
		}
		if refusal.Reason != protocol.Refusal_REASON_INVALID || w.log.getEpoch(h.name) != epoch {
			w.t.Errorf("got refusal %v; the epoch went from %d to %d", &refusal, epoch, w.log.getEpoch(h.name))
		}
	})
}

// No such hypervisor can be registered, and the log would deny its Acquire for ever.
func TestOverlongHypervisorNameIsRefusedWithoutALogEntry(t *testing.T) {
	runScenario(t, nil, func(w *world, h *hypervisor) {
		name, lastIndex := strings.Repeat("h", 600), w.log.getLastIndex()
		reader := protocol.NewReader(h.sendRaw(pki.RoleAgent, name, protocol.AppendMessage(nil, protocol.NewHello(name, 0))), protocol.MaxControllerFrameSize)
		var refusal protocol.Refusal
		for frame, err := reader.ReadFrame(); err == nil; frame, err = reader.ReadFrame() {
			if frame.Type == protocol.TypeRefusal {
				require.NoError(w.t, refusal.UnmarshalVT(frame.Payload))
			}
		}
		require.Equal(w.t, protocol.Refusal_REASON_INVALID, refusal.Reason)
		require.Equal(w.t, lastIndex, w.log.getLastIndex())

		config := h.config
		config.Hypervisor, config.Credentials = name, w.issue(pki.RoleAgent, name)
		_, err := agent.New(config)
		require.ErrorContains(w.t, err, "expected at most 255")
	})
}
