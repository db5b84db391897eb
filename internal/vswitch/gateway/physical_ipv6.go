package gateway

import (
	"github.com/nalora-cloud/holdfast/internal/flow"
	"github.com/nalora-cloud/holdfast/internal/vswitch"
	"github.com/nalora-cloud/holdfast/internal/vswitch/responder"
)

// A gateway's IPv6 address has the MAC of its IPv4 address, so ARP alone elects and moves it. Who may answer ARP answers solicitations.

// handleSolicitation ignores any other frame. The asker can be a local port.
func (e *Elector) handleSolicitation(current *state, frame []byte) {
	source, mayAnswer := e.selectAnswerMAC(current)
	if !mayAnswer {
		return
	}
	if answer := responder.AnswerGatewaySolicitation(frame, current.IPv6, current.getEndpoint().mac, source); answer != nil {
		actions := []flow.Action{flow.SetField{Field: flow.RegisterNetwork, Value: uint64(current.Network)}, flow.Resubmit{Table: flow.TableLocalSwitch}}
		e.packets = append(e.packets, vswitch.PacketOut{Actions: actions, Frame: answer})
	}
}

// announceIPv6 replaces the MAC that a physical router has cached for a former holder of the address.
func (e *Elector) announceIPv6(current *state) {
	if !current.IPv6.IsZero() {
		e.sendToProvider(current, responder.EncodeGatewayAnnouncement(current.IPv6, current.getEndpoint().mac))
	}
}
