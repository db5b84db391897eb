package ovs

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/flow"
	"github.com/nalora-cloud/holdfast/internal/vswitch"
)

// attachedInterface is an interface and the Port row that attaches it to a bridge.
type attachedInterface struct {
	*interfaceRow
	port   *portRow
	bridge *bridgeRow
	// peerBridge is the bridge of a patch port's peer, and endpoints are those that the patch port leads to.
	peerBridge string
	endpoints  []attachedInterface
	// isIsolated means that this port and another one of its bridge are protected.
	isIsolated bool
	// linuxBridgeProblem names the Linux bridge to which the interface leads and why that forwards nothing, or is empty.
	linuxBridgeProblem string
	// isLinkStateOld means that ovs-vswitchd has not written LinkState since ovsdb-server started.
	isLinkStateOld bool
}

func (row *interfaceRow) getPortID() string { return row.ExternalIDs["iface-id"] }

// getNumber returns the OpenFlow port number, or 0 if ovs-vswitchd has not opened the interface.
func (row *interfaceRow) getNumber() uint32 {
	if row.Number == nil {
		return 0
	}
	return uint32(max(*row.Number, 0))
}

func (row *interfaceRow) isBindable() bool {
	return row.getNumber() > 0 && row.getNumber() < flow.PortMetadata
}

func (row *interfaceRow) isDown() bool { return row.LinkState != nil && *row.LinkState == "down" }

// lacksLinkState reports whether ovsdb-server has restarted, and ovs-vswitchd has not written the state again.
func (row *interfaceRow) lacksLinkState() bool { return row.getNumber() > 0 && row.LinkState == nil }

// isKernelDevice reports whether the host's network stack receives from the interface like from any other device.
func (row *interfaceRow) isKernelDevice() bool { return row.Type == "" || row.Type == "system" }

func (row *interfaceRow) isPatch() bool { return row.Type == "patch" }

// isEndpoint reports whether the interface leads to a machine, as opposed to a tunnel, another bridge or the bridge's own device.
func (row attachedInterface) isEndpoint() bool {
	return !row.isPatch() && row.Options["remote_ip"] == "" && row.Name != row.bridge.Name
}

// setLinkState leaves the replica's row unchanged.
func (row *attachedInterface) setLinkState(state string) {
	corrected := *row.interfaceRow
	corrected.LinkState = &state
	row.interfaceRow = &corrected
}

// explainMissingGuest returns why no guest is behind an interface that leads to another bridge, or "".
func (row attachedInterface) explainMissingGuest() string {
	if row.linuxBridgeProblem != "" {
		return fmt.Sprintf("interface %s leads to Linux bridge %s", row.Name, row.linuxBridgeProblem)
	}
	if !row.isPatch() {
		return ""
	}
	cause := "it has no guest interface"
	for _, endpoint := range row.endpoints {
		if cause = endpoint.explainDefect(nil); cause == "" {
			return ""
		}
	}
	return fmt.Sprintf("patch port %s leads to bridge %s, but %s", row.Name, row.peerBridge, cause)
}

func (row attachedInterface) isLive() bool {
	return row.isBindable() && !row.isDown() && row.explainMissingGuest() == ""
}

// getRank is highest for an interface that can carry traffic.
func (row attachedInterface) getRank() int {
	switch {
	case !row.isBindable():
		return 0
	case !row.isLive():
		return 1
	}
	return 2
}

// groupByPort returns the interfaces of each iface-id, the one to use first. A
// live interface wins over a stale one; then the higher number, which is normally the newer.
func groupByPort(interfaces []attachedInterface) map[entry.NameHash][]attachedInterface {
	groups := map[entry.NameHash][]attachedInterface{}
	for _, row := range interfaces {
		if row.getPortID() != "" {
			name := entry.HashPortName(row.getPortID())
			groups[name] = append(groups[name], row)
		}
	}
	for _, group := range groups {
		slices.SortStableFunc(group, func(a, b attachedInterface) int {
			return cmp.Or(cmp.Compare(b.getRank(), a.getRank()), cmp.Compare(b.getNumber(), a.getNumber()))
		})
	}
	return groups
}

// getBindings maps each external_ids:iface-id and physical network to its OpenFlow port. The result
// is incomplete while ovs-vswitchd has not yet examined an interface.
func getBindings(interfaces []attachedInterface) (bindings vswitch.Bindings, isComplete bool) {
	bindings = vswitch.Bindings{}
	for name, group := range groupByPort(interfaces) {
		if group[0].isBindable() {
			bindings[name] = group[0].getNumber()
		}
	}
	for _, row := range interfaces {
		if row.getPhysicalNetwork() != "" && row.isBindable() {
			bindings[entry.HashPhysicalNetwork(row.getPhysicalNetwork())] = row.getNumber()
		}
	}
	return bindings, !slices.ContainsFunc(interfaces, func(row attachedInterface) bool {
		return (row.Number == nil || row.lacksLinkState()) && row.getPortID()+row.getPhysicalNetwork() != ""
	})
}

// explainDefect returns why the interface carries no traffic, or "".
func (row attachedInterface) explainDefect(blockedPorts []uint32) string {
	switch {
	case row.Error != nil:
		return fmt.Sprintf("interface %s is in error: %s", row.Name, *row.Error)
	case row.Number == nil:
		return fmt.Sprintf("ovs-vswitchd has not opened interface %s", row.Name)
	case row.Name == tunnelName && *row.Number != vswitch.TunnelPort:
		return fmt.Sprintf("interface %s has ofport %d, expected %d", row.Name, *row.Number, vswitch.TunnelPort)
	case row.Name != tunnelName && !row.isBindable():
		return fmt.Sprintf("interface %s has ofport %d, expected 1 to %d", row.Name, *row.Number, flow.PortMetadata-1)
	case row.lacksLinkState():
		return fmt.Sprintf("ovs-vswitchd has not reported the link state of interface %s", row.Name)
	case row.isDown():
		return fmt.Sprintf("interface %s is down", row.Name)
	case slices.Contains(blockedPorts, row.getNumber()):
		return fmt.Sprintf("interface %s has the OpenFlow flag no-receive or no-forward", row.Name)
	case row.isIsolated:
		return fmt.Sprintf("interface %s has protected=true, which blocks its traffic with other protected ports", row.Name)
	}
	return row.explainMissingGuest()
}

// listPortProblems evaluates the interfaces of one port, as groupByPort orders them.
func listPortProblems(group []attachedInterface, blockedPorts []uint32) (problems []vswitch.Problem) {
	used := group[0]
	// Every new interface lacks a number for a few milliseconds.
	if defect := used.explainDefect(blockedPorts); defect != "" && used.Number != nil {
		problems = append(problems, vswitch.Problem{Scope: vswitch.ScopePort, Port: used.getPortID(), Message: defect})
	}
	if len(group) > 1 {
		var names []string
		for _, row := range group {
			names = append(names, row.Name)
		}
		problems = append(problems, vswitch.Problem{Scope: vswitch.ScopeSetup, Port: used.getPortID(),
			Message: fmt.Sprintf("interfaces %s have the same iface-id; only %s is used", strings.Join(names, ", "), used.Name)})
	}
	return problems
}

// listUnknownInterfaces describes the live interfaces of the bridge that lead to machines, and belong to none of ports.
// A patch port without an iface-id counts too, unless the agent's own patch port to a bridge of mappings replaces it.
func listUnknownInterfaces(interfaces []attachedInterface, ports []vswitch.LocalPort, mappings map[string]string) (descriptions []string) {
	isKnown := make(map[entry.NameHash]bool, len(ports))
	for _, port := range ports {
		isKnown[port.Name] = true
	}
	mappedBridges := slices.Collect(maps.Values(mappings))
	for _, row := range interfaces {
		switch {
		case row.getNumber() == 0 || row.Name == row.bridge.Name || row.isMetadataDevice():
		case row.getPortID() != "":
			if !isKnown[entry.HashPortName(row.getPortID())] {
				descriptions = append(descriptions, fmt.Sprintf("%s (iface-id %q)", row.Name, row.getPortID()))
			}
		case row.isEndpoint():
			descriptions = append(descriptions, row.Name+" (no iface-id)")
		case !slices.Contains(mappedBridges, row.peerBridge) && slices.ContainsFunc(row.endpoints, func(endpoint attachedInterface) bool { return endpoint.getNumber() > 0 }):
			descriptions = append(descriptions, fmt.Sprintf("%s (no iface-id; leads to bridge %s, which is not in --bridge-mappings)", row.Name, row.peerBridge))
		}
	}
	return descriptions
}
