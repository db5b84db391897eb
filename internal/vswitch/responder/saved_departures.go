package responder

import (
	"maps"
	"time"

	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/flow"
	"github.com/nalora-cloud/holdfast/internal/vswitch"
)

// This file carries listed connections across a restart of the agent, because their zones have been flushed.

// maxSavedDepartureAge is how long a running agent keeps the connections of a port that it cannot find.
const maxSavedDepartureAge = 3 * maxRelocationInterval

// SavedDeparture has the connections of a port that has left, as far as they have not been installed anywhere.
type SavedDeparture struct {
	Network  uint32
	Contacts []entry.IP
	ListTime time.Time
	// Frames has the relocationMessage of each batch.
	Frames [][]byte
}

// ExportDepartures reports a change if a list of connections has been added or completed since its last call, or since ImportDepartures.
func (r *Relocation) ExportDepartures() (saved []SavedDeparture, isChanged bool) {
	listTimes := map[portIdentity]time.Time{}
	for identity, departed := range r.departures {
		if len(departed.batches) > 0 {
			listTimes[identity] = departed.listTime
		}
	}
	if maps.EqualFunc(listTimes, r.exportedListTimes, time.Time.Equal) {
		return nil, false
	}
	r.exportedListTimes = listTimes
	for identity, listTime := range listTimes {
		departed := r.departures[identity]
		exported := SavedDeparture{Network: identity.Network, Contacts: departed.contacts, ListTime: listTime}
		for index, connections := range departed.batches {
			exported.Frames = append(exported.Frames, relocationMessage{portIdentity: identity, index: index, connections: connections}.encodeFrame())
		}
		saved = append(saved, exported)
	}
	return saved, true
}

// ImportDepartures must precede the first call of ReadPorts. It skips expired departures and malformed frames.
func (r *Relocation) ImportDepartures(saved []SavedDeparture, now time.Time) {
	r.exportedListTimes = map[portIdentity]time.Time{}
	for _, imported := range saved {
		for _, frame := range imported.Frames {
			packet := Packet{Frame: frame}
			packet.Fields[flow.RegisterRequest], packet.Fields[flow.RegisterNetwork] = uint64(flow.RequestTunnelARP), uint64(imported.Network)
			if !IsRelocationMessage(packet) {
				continue
			}
			message, isValid := decodeRelocationMessage(&packet)
			if !isValid {
				continue
			}
			r.exportedListTimes[message.portIdentity] = imported.ListTime
			if now.Sub(imported.ListTime).Abs() > maxSavedDepartureAge {
				continue
			}
			if r.departures[message.portIdentity] == nil {
				r.departures[message.portIdentity] = &departure{
					residentPort: residentPort{contacts: imported.Contacts}, isListed: true, listTime: imported.ListTime, batches: map[uint32][]vswitch.TrackedConnection{},
				}
			}
			r.departures[message.portIdentity].batches[message.index] = message.connections
		}
	}
}
