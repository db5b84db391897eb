package ovs

import (
	"cmp"
	"slices"
)

// This file follows patch ports to other bridges. OpenStack attaches a guest
// that way if it has a bridge of its own, or a trunk.

// listAllInterfaces returns the interfaces of all bridges, sorted by name.
func (d *database) listAllInterfaces() (interfaces []attachedInterface) {
	ports, rows := d.replica.Table("Port").RowsShallow(), d.replica.Table("Interface").RowsShallow()
	for _, bridge := range d.listBridges() {
		for _, portID := range bridge.Ports {
			// The replica changes row by row, so a row that is being added or removed may be absent.
			if port, found := ports[portID].(*portRow); found {
				for _, interfaceID := range port.Interfaces {
					if row, found := rows[interfaceID].(*interfaceRow); found {
						interfaces = append(interfaces, d.attachInterface(row, port, bridge))
					}
				}
			}
		}
	}
	slices.SortFunc(interfaces, func(a, b attachedInterface) int { return cmp.Compare(a.Name, b.Name) })
	return interfaces
}

// listInterfaces returns those of bridge, sorted by name, and sets the peerBridge and the endpoints of its patch ports.
func (d *database) listInterfaces(bridge *bridgeRow) []attachedInterface {
	byBridge, bridgeNames := map[string][]attachedInterface{}, map[string]string{}
	for _, row := range d.listAllInterfaces() {
		byBridge[row.bridge.Name], bridgeNames[row.Name] = append(byBridge[row.bridge.Name], row), row.bridge.Name
	}
	interfaces := byBridge[bridge.Name]
	for index := range interfaces {
		attached := &interfaces[index]
		attached.isIsolated = attached.port.IsProtected && slices.ContainsFunc(interfaces, func(other attachedInterface) bool {
			return other.port.IsProtected && other.port != attached.port
		})
		if !attached.isPatch() {
			continue
		}
		attached.peerBridge = bridgeNames[attached.Options["peer"]]
		for reached, next := []string{bridge.Name, attached.peerBridge}, 1; next < len(reached) && reached[next] != bridge.Name; next++ {
			for _, row := range byBridge[reached[next]] {
				if peerBridge := bridgeNames[row.Options["peer"]]; row.isPatch() && !slices.Contains(reached, peerBridge) {
					reached = append(reached, peerBridge)
				} else if row.isEndpoint() {
					attached.endpoints = append(attached.endpoints, row)
				}
			}
		}
	}
	return interfaces
}

// findInterface searches all bridges, and returns nil if none has an interface with name.
func (d *database) findInterface(name string) (*bridgeRow, *interfaceRow) {
	for _, row := range d.listAllInterfaces() {
		if row.Name == name {
			return row.bridge, row.interfaceRow
		}
	}
	return nil, nil
}

// listGuestInterfaces returns pointers to the interfaces that have an iface-id, and to the endpoints behind them.
func listGuestInterfaces(interfaces []attachedInterface) (guests []*attachedInterface) {
	for index := range interfaces {
		if row := &interfaces[index]; row.getPortID() != "" {
			guests = append(guests, row)
			for endpointIndex := range row.endpoints {
				guests = append(guests, &row.endpoints[endpointIndex])
			}
		}
	}
	return guests
}
