package ovs

import (
	"maps"

	"github.com/ovn-org/libovsdb/ovsdb"

	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/vswitch"
)

// interfaceMark is the column bfd of an interface that the flows may forward for. No flow can match an iface-id, but one can test whether
// a port is live, which it is not with a BFD session that is down. A new row lacks the mark, whatever its name and OpenFlow port.
var interfaceMark = map[string]string{
	"enable": "true",
	// The guest gets one packet in 67 minutes, which is nearly the longest interval.
	"min_tx": "4000000",
	// The session takes only the packets to this address, so the guest's own BFD passes.
	"bfd_remote_dst_mac": "02:48:46:00:00:42",
}

func (row *interfaceRow) isMarked() bool { return maps.Equal(row.BFD, interfaceMark) }

// planMarks returns the missing marks of the interfaces with an iface-id. It omits an interface whose
// OpenFlow port has another port's flows in installed, because the mark would open it to those.
func planMarks(interfaces []attachedInterface, installed vswitch.Bindings) (changes []settingChange) {
	owners := make(map[uint32]entry.NameHash, len(installed))
	for name, number := range installed {
		owners[number] = name
	}
	mark, _ := ovsdb.NewOvsMap(interfaceMark) // It fails only for a value that is no map.
	for _, row := range interfaces {
		if row.getPortID() == "" || !row.isBindable() || row.isMarked() {
			continue
		}
		if owner, isUsed := owners[row.getNumber()]; !isUsed || owner == entry.HashPortName(row.getPortID()) {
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
