// Package responder answers the packets that flows pass to the agent, and sends the announcements that
// guests need. It takes all its knowledge from the hypervisor's view, so it needs no controller.
package responder

import (
	"slices"

	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/flow"
	"github.com/nalora-cloud/holdfast/internal/vswitch"
)

// maxAnnouncementCount bounds the packets for one write, and so the time for which they delay requests.
const maxAnnouncementCount = 4096

// Switch is what a Responder does to a switch.
type Switch interface {
	// SendPacket executes actions on frame, as if it had arrived at inPort.
	SendPacket(inPort uint32, actions []flow.Action, frame []byte) error
}

// Packet is a frame that a flow has sent to flow.PortAgent, with its input port and pipeline fields.
type Packet struct {
	Fields [flow.FieldCount]uint64
	Frame  []byte
}

func (p *Packet) getSlot() uint16    { return uint16(p.Fields[flow.RegisterSlot]) }
func (p *Packet) getNetwork() uint32 { return uint32(p.Fields[flow.RegisterNetwork]) }

// Neighbor says that IP is at MAC in Network.
type Neighbor struct {
	Network uint32
	IP      entry.IP
	MAC     entry.MAC
}

// Responder serves one switch. It is not safe for concurrent use.
type Responder struct {
	target   Switch
	readView vswitch.ViewReader
}

// New returns a Responder for the switch whose flows derive from the view of readView.
func New(target Switch, readView vswitch.ViewReader) *Responder {
	return &Responder{target: target, readView: readView}
}

// HandlePacket returns only errors of the switch. It ignores a malformed packet.
func (r *Responder) HandlePacket(packet Packet) error {
	switch flow.Request(packet.Fields[flow.RegisterRequest]) {
	case flow.RequestDHCP:
		return r.answerDHCP(&packet)
	case flow.RequestTimeExceeded:
		return r.reportTimeExceeded(&packet)
	}
	return nil
}

// AnnounceNeighbors sends a gratuitous ARP request for each neighbor to the other local ports of its network.
func (r *Responder) AnnounceNeighbors(neighbors []Neighbor) error {
	local, count := r.readLocalView(), 0
	if !local.host.HasServices {
		return nil
	}
	portsByNetwork := map[uint32][]*localPort{}
	for _, port := range local.ports {
		portsByNetwork[port.network] = append(portsByNetwork[port.network], port)
	}
	for _, neighbor := range neighbors {
		for _, port := range portsByNetwork[neighbor.Network] {
			if port.mac == neighbor.MAC || slices.Contains(port.ips, neighbor.IP) {
				continue
			}
			if count++; count > maxAnnouncementCount {
				return nil
			}
			if err := r.sendToPort(port.slot, encodeARPRequest(neighbor, neighbor.IP)); err != nil {
				return err
			}
		}
	}
	return nil
}

// sendToPort bypasses the port's security groups.
func (r *Responder) sendToPort(slot uint16, frame []byte) error {
	return r.target.SendPacket(flow.PortAgent, []flow.Action{
		flow.SetField{Field: flow.RegisterSlot, Value: uint64(slot)}, flow.Resubmit{Table: flow.TableOutput},
	}, frame)
}
