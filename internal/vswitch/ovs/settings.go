package ovs

import (
	"cmp"
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"strconv"

	"github.com/ovn-org/libovsdb/ovsdb"

	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/vswitch"
)

const (
	tunnelName      = "holdfast-geneve"
	tunnelType      = "geneve"
	openFlowVersion = "OpenFlow14"
	secureFailMode  = "secure"
)

// operatorTunnelOptions affect only the outer header, not who receives a packet, so they are the operator's choice.
var operatorTunnelOptions = []string{"csum", "df_default", "egress_pkt_mark", "tos", "ttl"}

// settingChange is one difference between the database and what the flows depend on.
type settingChange struct {
	description string
	operations  []ovsdb.Operation
}

func selectRow(id string) []ovsdb.Condition {
	return []ovsdb.Condition{ovsdb.NewCondition("_uuid", ovsdb.ConditionEqual, ovsdb.UUID{GoUUID: id})}
}

func newUpdate(table, id string, columns ovsdb.Row) ovsdb.Operation {
	return ovsdb.Operation{Op: ovsdb.OperationUpdate, Table: table, Where: selectRow(id), Row: columns}
}

func newMutation(table, id, column string, mutator ovsdb.Mutator, value any) ovsdb.Operation {
	return ovsdb.Operation{Op: ovsdb.OperationMutate, Table: table, Where: selectRow(id), Mutations: []ovsdb.Mutation{*ovsdb.NewMutation(column, mutator, value)}}
}

// newPortInsertion adds a port with one interface, which has columns. index must be unique within the transaction.
func newPortInsertion(bridge *bridgeRow, index int, columns ovsdb.Row) []ovsdb.Operation {
	interfaceID, portID := fmt.Sprint("interface", index), fmt.Sprint("port", index)
	return []ovsdb.Operation{
		{Op: ovsdb.OperationInsert, Table: "Interface", UUIDName: interfaceID, Row: columns},
		{Op: ovsdb.OperationInsert, Table: "Port", UUIDName: portID, Row: ovsdb.Row{"name": columns["name"], "interfaces": ovsdb.UUID{GoUUID: interfaceID}}},
		newMutation("Bridge", bridge.UUID, "ports", ovsdb.MutateOperationInsert, ovsdb.UUID{GoUUID: portID}),
	}
}

func newChange(description string, operations ...ovsdb.Operation) settingChange {
	return settingChange{description, operations}
}

var emptySet = ovsdb.OvsSet{GoSet: []any{}}

func (bridge *bridgeRow) getDatapathType() string { return cmp.Or(bridge.DatapathType, kernelDatapath) }

// planProtocol returns the change without which the agent cannot connect to the bridge.
func planProtocol(bridge *bridgeRow) []settingChange {
	if len(bridge.Protocols) == 0 || slices.Contains(bridge.Protocols, openFlowVersion) {
		return nil
	}
	return []settingChange{newChange("add "+openFlowVersion+" to protocols",
		newMutation("Bridge", bridge.UUID, "protocols", ovsdb.MutateOperationInsert, openFlowVersion))}
}

// planFlushingSettings returns the changes on which Open vSwitch flushes the
// table. Without them, a restart of ovs-vswitchd connects all ports.
func planFlushingSettings(bridge *bridgeRow) (changes []settingChange) {
	if bridge.FailMode == nil || *bridge.FailMode != secureFailMode {
		changes = append(changes, newChange("set fail_mode=secure, which flushes the table",
			newUpdate("Bridge", bridge.UUID, ovsdb.Row{"fail_mode": secureFailMode})))
	}
	if len(bridge.Controllers) > 0 {
		changes = append(changes, newChange("remove the OpenFlow controllers, which flushes the table",
			newUpdate("Bridge", bridge.UUID, ovsdb.Row{"controller": emptySet})))
	}
	return changes
}

// planSettings returns the other changes. They must follow the flows: foreign
// flows, such as NORMAL, would flood the packets of the Geneve port to any interface.
func planSettings(bridge *bridgeRow, interfaces []attachedInterface) (changes []settingChange) {
	if bridge.HasSTP || bridge.HasRSTP {
		changes = append(changes, newChange("disable the spanning tree protocol, which blocks ports",
			newUpdate("Bridge", bridge.UUID, ovsdb.Row{"stp_enable": false, "rstp_enable": false})))
	}
	for _, row := range interfaces {
		switch {
		case row.Name == tunnelName:
		case row.capturesTunnelTraffic():
			changes = append(changes, newChange(fmt.Sprintf("delete Geneve port %s (remote_ip=%s), which captures tunnel traffic", row.Name, row.Options["remote_ip"]),
				newMutation("Bridge", bridge.UUID, "ports", ovsdb.MutateOperationDelete, ovsdb.UUID{GoUUID: row.port.UUID})))
		case row.NumberRequest != nil && *row.NumberRequest == vswitch.TunnelPort:
			changes = append(changes, newChange(fmt.Sprintf("clear ofport_request=%d of interface %s", vswitch.TunnelPort, row.Name),
				newUpdate("Interface", row.UUID, ovsdb.Row{"ofport_request": emptySet})))
		}
	}
	return append(changes, planTunnel(bridge, interfaces)...)
}

// capturesTunnelTraffic reports whether the interface competes with the agent's
// Geneve port. Open vSwitch gives a packet to the most specific port of any bridge.
func (row *interfaceRow) capturesTunnelTraffic() bool {
	return row.Type == tunnelType && (row.Options["dst_port"] == "" || row.Options["dst_port"] == strconv.Itoa(vswitch.TunnelUDPPort))
}

func findTunnel(interfaces []attachedInterface) (tunnel attachedInterface, found bool) {
	index := slices.IndexFunc(interfaces, func(row attachedInterface) bool { return row.Name == tunnelName })
	if index < 0 {
		return tunnel, false
	}
	return interfaces[index], true
}

// getTunnelOptions returns the options that the Geneve port must have, given its current ones.
func getTunnelOptions(current map[string]string) map[string]string {
	options := map[string]string{"remote_ip": "flow", "local_ip": "flow", "key": "flow"}
	for key, value := range current {
		if slices.Contains(operatorTunnelOptions, key) {
			options[key] = value
		}
	}
	return options
}

func newTunnelColumns(options map[string]string) ovsdb.Row {
	encoded, _ := ovsdb.NewOvsMap(options) // It fails only for a value that is no map.
	return ovsdb.Row{"type": tunnelType, "ofport_request": vswitch.TunnelPort, "options": encoded}
}

func planTunnel(bridge *bridgeRow, interfaces []attachedInterface) []settingChange {
	tunnel, found := findTunnel(interfaces)
	if !found {
		columns := newTunnelColumns(getTunnelOptions(nil))
		columns["name"] = tunnelName
		return []settingChange{newChange("add Geneve port "+tunnelName, newPortInsertion(bridge, 0, columns)...)}
	}
	if tunnel.Type != tunnelType {
		// ovs-vswitchd 3.1 can abort if one transaction gives a tunnel's name another type.
		return []settingChange{newChange(fmt.Sprintf("delete port %s of type %q", tunnelName, tunnel.Type),
			newMutation("Bridge", bridge.UUID, "ports", ovsdb.MutateOperationDelete, ovsdb.UUID{GoUUID: tunnel.port.UUID}))}
	}
	options := getTunnelOptions(tunnel.Options)
	hasNumber := tunnel.NumberRequest != nil && *tunnel.NumberRequest == vswitch.TunnelPort
	if hasNumber && maps.Equal(tunnel.Options, options) && !tunnel.port.IsProtected {
		return nil
	}
	return []settingChange{newChange(fmt.Sprintf("reset the settings of %s (options %v)", tunnelName, tunnel.Options),
		newUpdate("Interface", tunnel.UUID, newTunnelColumns(options)), newUpdate("Port", tunnel.port.UUID, ovsdb.Row{"protected": false}))}
}

// listForeignSettingProblems reports the settings outside the bridge, which the agent does not own.
func listForeignSettingProblems(database *database, own *bridgeRow, peers []entry.Prefix) (problems []vswitch.Problem) {
	for _, row := range database.listAllInterfaces() {
		if row.bridge.Name != own.Name && row.bridge.getDatapathType() == own.getDatapathType() && row.capturesTunnelTraffic() {
			// A port with a fixed remote_ip captures only the packets from that address.
			scope := vswitch.ScopeTunnel
			if remote, err := netip.ParseAddr(row.Options["remote_ip"]); err == nil && len(peers) > 0 && !slices.ContainsFunc(peers, func(prefix entry.Prefix) bool {
				return remote.Is4() && prefix.Contains(entry.NewIP(remote))
			}) {
				scope = vswitch.ScopeSetup
			}
			problems = append(problems, newProblem(scope, "Geneve port %s of bridge %s captures tunnel traffic on UDP port %d", row.Name, row.bridge.Name, vswitch.TunnelUDPPort))
		}
	}
	return problems
}
