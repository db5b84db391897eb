package ovs

import (
	"fmt"

	"github.com/nalora-cloud/holdfast/internal/vswitch/ovs/openflow"
)

// collectBoundNames returns the names of the interfaces that getBindings may select, by their OpenFlow port numbers.
func collectBoundNames(interfaces []attachedInterface) map[uint32]string {
	names := map[uint32]string{}
	for _, row := range interfaces {
		if row.isBindable() && row.getPortID()+row.getPhysicalNetwork() != "" {
			names[row.getNumber()] = row.Name
		}
	}
	return names
}

// checkPortNumbers fails if the switch has given the number of a binding to another interface. A new
// ovs-vswitchd can do so, and accepts connections before ovsdb-server has passed the new numbers on.
func (s *Switch) checkPortNumbers(connection *openflow.Connection) error {
	boundNames := *s.boundNames.Load()
	names, err := connection.ListPortNames()
	if err != nil {
		return err
	}
	var conflict uint32 // The highest one, so that the message does not vary.
	for number, expected := range boundNames {
		if name, found := names[number]; found && name != expected[:min(len(expected), openflow.MaxPortNameLength)] {
			conflict = max(conflict, number)
		}
	}
	if conflict != 0 {
		return fmt.Errorf("OpenFlow port %d is interface %s, but ovsdb-server still reports that number for %s", conflict, names[conflict], boundNames[conflict])
	}
	return nil
}
