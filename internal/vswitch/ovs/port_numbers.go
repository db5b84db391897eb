package ovs

import (
	"fmt"
	"maps"
	"slices"

	"github.com/nalora-cloud/holdfast/internal/vswitch/ovs/openflow"
)

// collectBoundInterfaces returns the interfaces that getBindings may select, by their OpenFlow port numbers.
func collectBoundInterfaces(interfaces []attachedInterface) map[uint32]*interfaceRow {
	rows := map[uint32]*interfaceRow{}
	for _, row := range interfaces {
		if row.isBindable() && row.getPortID()+row.getPhysicalNetwork() != "" {
			rows[row.getNumber()] = row.interfaceRow
		}
	}
	return rows
}

// checkPortNumbers fails if the switch has given the number of a binding to another interface, which may have the same name.
// A new ovs-vswitchd can do so, and accepts connections before ovsdb-server has passed the new numbers on.
func (s *Switch) checkPortNumbers(connection *openflow.Connection) error {
	bound := *s.boundInterfaces.Load()
	names, err := connection.ListPortNames()
	if err != nil {
		return err
	}
	// The bindings stay while a new row has no number, so the database can be ahead of them.
	portIDs, database := map[string]string{}, s.database.Load()
	if bridge := database.getBridge(); bridge != nil {
		for _, row := range database.listInterfaces(bridge) {
			portIDs[row.Name] = row.getPortID()
		}
	}
	for _, number := range slices.Sorted(maps.Keys(bound)) {
		row := bound[number]
		if name, found := names[number]; found && (name != row.Name[:min(len(row.Name), openflow.MaxPortNameLength)] || portIDs[row.Name] != row.getPortID()) {
			return fmt.Errorf("OpenFlow port %d is no longer interface %s with iface-id %q, and ovsdb-server has not reported the new numbers", number, row.Name, row.getPortID())
		}
	}
	return nil
}
