package responder

import (
	"errors"

	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/flow"
)

// This file lets the target of a migration ask for the connections once its switch has the port's flows.
// It drops the transfer packets that arrive earlier, and the source's next repetition can be seconds away.
// A request is a relocationMessage without an owner, which no port of a Relocation lacks.

// maxRequestAge is the last pass in which a target asks. The first frame to a hypervisor can be lost.
const maxRequestAge = 4

// TransferRequest is from the hypervisor with the tunnel IP sender.
type TransferRequest struct {
	portIdentity
	sender entry.IP
}

// DecodeTransferRequest takes a packet for which IsRelocationMessage holds.
func DecodeTransferRequest(packet Packet) (request TransferRequest, isRequest bool) {
	message, isValid := decodeRelocationMessage(&packet)
	return TransferRequest{message.portIdentity, entry.IP(packet.Fields[flow.FieldTunnelSource])}, isValid && message.Owner == 0
}

// AddRequest makes the next pass start the repetitions of a port's connections again, if request is from its target.
func (t *Transfer) AddRequest(request TransferRequest) { t.requests[request] = true }

// requestTransfers sends the requests that are due.
func (t *Transfer) requestTransfers(local *localView) (err error) {
	requestAges := map[entry.PortMigration]int{}
	for _, migration := range local.migrations {
		age := t.requestAges[migration]
		if !migration.IsArriving || age == 0 && !t.IsZonePrepared(migration.Slot) {
			continue
		}
		requestAges[migration] = age + 1
		if age > maxRequestAge || !isAnnouncementDue(age) {
			continue
		}
		if source := t.findMigrationHost(migration, false); source != 0 {
			request := relocationMessage{portIdentity: portIdentity{Network: migration.Network, MAC: migration.MAC}}
			err = errors.Join(err, t.responder.sendToHosts(local, migration.Network, []entry.IP{source}, request.encodeFrame()))
		}
	}
	t.requestAges = requestAges
	return err
}
