package ovs

import (
	"crypto/sha256"
	"maps"
	"net"

	"github.com/ovn-org/libovsdb/ovsdb"

	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/vswitch"
)

// newInterfaceMark returns the column bfd of an interface that the flows may forward for. No flow can match an iface-id, but one can test whether
// a port is live, which it is not with a BFD session that is down. A new row lacks the mark, whatever its name and OpenFlow port.
func newInterfaceMark(sessionMAC string) map[string]string {
	return map[string]string{
		"enable": "true",
		// The guest gets one packet in 67 minutes, which is nearly the longest interval.
		"min_tx": "4000000",
		// The session takes only the packets to this address, so the guest's own BFD passes.
		"bfd_remote_dst_mac": sessionMAC,
	}
}

// publicMark is the mark that release 5 gives every interface. The flows accept it, but any guest can reach its session.
var publicMark = newInterfaceMark("02:48:46:00:00:42")

// computeMark derives the session's MAC from the row's random UUID. Open vSwitch passes a packet to the session before
// any flow or meter, and may log it and revalidate the whole cache. It never sends that MAC, so no guest knows it.
func (row *interfaceRow) computeMark() map[string]string {
	const multicastBit, localBit = 1, 2
	digest := sha256.Sum256([]byte(row.UUID))
	digest[0] = digest[0]&^multicastBit | localBit
	return newInterfaceMark(net.HardwareAddr(digest[:6]).String())
}

func (row *interfaceRow) isMarked() bool {
	return maps.Equal(row.BFD, row.computeMark()) || maps.Equal(row.BFD, publicMark)
}

// planMarks returns the missing marks of the interfaces with an iface-id, and replaces each publicMark. It omits an interface whose
// OpenFlow port has another port's flows in installed, because the mark would open it to those.
func planMarks(interfaces []attachedInterface, installed vswitch.Bindings) (changes []settingChange) {
	owners := make(map[uint32]entry.NameHash, len(installed))
	for name, number := range installed {
		owners[number] = name
	}
	for _, row := range interfaces {
		owner, isUsed := owners[row.getNumber()]
		lacksMark := row.getPortID() != "" && row.isBindable() && !row.isMarked() && (!isUsed || owner == entry.HashPortName(row.getPortID()))
		if lacksMark || maps.Equal(row.BFD, publicMark) {
			mark, _ := ovsdb.NewOvsMap(row.computeMark()) // It fails only for a value that is no map.
			changes = append(changes, newChange("mark interface "+row.Name+" in its column bfd", newUpdate("Interface", row.UUID, ovsdb.Row{"bfd": mark})))
		}
	}
	return changes
}

// markInterfaces applies planMarks to a bridge that the agent owns. Concurrent callers would repeat the transaction.
func (s *Switch) markInterfaces(database *database, bridge *bridgeRow) error {
	s.markMutex.Lock()
	defer s.markMutex.Unlock()
	return s.applyChanges(database, planMarks(database.listInterfaces(bridge), s.getInstalledBindings()))
}

func (s *Switch) getInstalledBindings() vswitch.Bindings {
	s.healthMutex.Lock()
	defer s.healthMutex.Unlock()
	return s.installedBindings
}

// markBeforeAdoption precedes the bundle, so that the interfaces forward without a gap.
func (s *Switch) markBeforeAdoption() error {
	database := s.database.Load()
	if bridge := database.getBridge(); bridge != nil {
		return s.applyChanges(database, planMarks(database.listInterfaces(bridge), nil))
	}
	return nil
}
