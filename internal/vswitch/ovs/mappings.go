package ovs

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/ovn-org/libovsdb/ovsdb"

	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/vswitch"
)

// This file maintains a pair of patch ports to the bridge of each physical network.

// physicalNetworkKey, in external_ids, marks the integration bridge's end of a pair.
const physicalNetworkKey = "holdfast-physical-network"

// ParseBridgeMappings converts pairs of the form PHYSICAL_NETWORK:BRIDGE for Config.BridgeMappings.
func ParseBridgeMappings(pairs []string, ownBridge string) (map[string]string, error) {
	mappings, isUsed := map[string]string{}, map[string]bool{ownBridge: true}
	for _, pair := range pairs {
		separator := strings.LastIndex(pair, ":")
		if separator <= 0 || separator == len(pair)-1 {
			return nil, fmt.Errorf("%q is not of the form PHYSICAL_NETWORK:BRIDGE", pair)
		}
		name, bridge := pair[:separator], pair[separator+1:]
		if mappings[name] != "" || isUsed[bridge] {
			return nil, fmt.Errorf("%q repeats a physical network or a bridge, or names the agent's own bridge", pair)
		}
		mappings[name], isUsed[bridge] = bridge, true
	}
	return mappings, nil
}

func (row *interfaceRow) getPhysicalNetwork() string { return row.ExternalIDs[physicalNetworkKey] }

func getPatchName(from, to string) string { return fmt.Sprintf("holdfast-%s-to-%s", from, to) }

// findMappedBridge returns nil and the reason if no patch port can lead to the bridge called name.
func findMappedBridge(database *database, own *bridgeRow, name string) (*bridgeRow, string) {
	for _, bridge := range database.listBridges() {
		if bridge.Name == name && bridge.getDatapathType() != own.getDatapathType() {
			return nil, fmt.Sprintf("has datapath type %s, expected %s", bridge.getDatapathType(), own.getDatapathType())
		} else if bridge.Name == name {
			return bridge, ""
		}
	}
	return nil, "does not exist"
}

// planMappings returns the deletion of the patch ports that differ from mappings, or else the addition of the missing ones.
func planMappings(database *database, own *bridgeRow, mappings map[string]string) (changes []settingChange) {
	// A patch port is identified by its bridge, name, peer and physical network.
	missing := map[[4]string]*bridgeRow{}
	for network, name := range mappings {
		if bridge, _ := findMappedBridge(database, own, name); bridge != nil {
			outward, inward := getPatchName(own.Name, name), getPatchName(name, own.Name)
			missing[[4]string{own.Name, outward, inward, network}], missing[[4]string{name, inward, outward}] = own, bridge
		}
	}
	for _, row := range database.listAllInterfaces() {
		bridge := row.bridge
		patch := [4]string{bridge.Name, row.Name, row.Options["peer"], row.getPhysicalNetwork()}
		isAgents := bridge.Name == own.Name && row.getPhysicalNetwork() != "" || row.Name == getPatchName(bridge.Name, own.Name)
		if isAgents && missing[patch] == nil {
			changes = append(changes, newChange("delete patch port "+row.Name,
				newMutation("Bridge", bridge.UUID, "ports", ovsdb.MutateOperationDelete, ovsdb.UUID{GoUUID: row.port.UUID})))
		}
		delete(missing, patch)
	}
	if len(changes) > 0 {
		return changes
	}
	for index, patch := range slices.SortedFunc(maps.Keys(missing), func(a, b [4]string) int { return slices.Compare(a[:], b[:]) }) {
		// NewOvsMap fails only for a value that is no map.
		options, _ := ovsdb.NewOvsMap(map[string]string{"peer": patch[2]})
		columns := ovsdb.Row{"name": patch[1], "type": "patch", "options": options}
		if patch[3] != "" {
			columns["external_ids"], _ = ovsdb.NewOvsMap(map[string]string{physicalNetworkKey: patch[3]})
		}
		changes = append(changes, newChange("add patch port "+patch[1], newPortInsertion(missing[patch], index, columns)...))
	}
	return changes
}

// examineMappings records which physical networks the bridge can reach.
func (s *Switch) examineMappings(database *database, own *bridgeRow, observed *observation) {
	for _, network := range slices.Sorted(maps.Keys(s.config.BridgeMappings)) {
		observed.physicalNetworks = append(observed.physicalNetworks, entry.HashPhysicalNetwork(network))
		if _, defect := findMappedBridge(database, own, s.config.BridgeMappings[network]); defect != "" {
			observed.addProblem(vswitch.ScopeSetup, "bridge %s of physical network %q %s", s.config.BridgeMappings[network], network, defect)
		} else {
			observed.reachableNetworks = append(observed.reachableNetworks, entry.HashPhysicalNetwork(network))
			if isDisconnected(database, own, s.config.BridgeMappings[network]) {
				observed.disconnectedNetworks = append(observed.disconnectedNetworks, entry.HashPhysicalNetwork(network))
			}
		}
	}
}

// isDisconnected reports whether the bridge called name has interfaces besides its own and the patch port to own, and all of them are down.
func isDisconnected(database *database, own *bridgeRow, name string) (hasDownInterface bool) {
	for _, row := range database.listAllInterfaces() {
		if row.bridge.Name == name && row.Name != name && row.Name != getPatchName(name, own.Name) {
			if !row.isDown() {
				return false
			}
			hasDownInterface = true
		}
	}
	return hasDownInterface
}

func (o *observation) listDisconnectedNetworks(requirements vswitch.Requirements) (networks []uint32) {
	for network, provider := range requirements.Providers {
		if slices.Contains(o.disconnectedNetworks, provider.PhysicalNetwork) {
			networks = append(networks, network)
		}
	}
	slices.Sort(networks)
	return networks
}

func (o *observation) listUnmappedNetworks(requirements vswitch.Requirements) []uint32 {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(requirements.Providers)), func(network uint32) bool {
		return slices.Contains(o.reachableNetworks, requirements.Providers[network].PhysicalNetwork)
	})
}

// maxNamedProviderCount keeps the log short, and leaves room for other problems in a report.
const maxNamedProviderCount = 8

func (o *observation) listProviderProblems(requirements vswitch.Requirements) (problems []vswitch.Problem) {
	for _, network := range slices.Sorted(maps.Keys(requirements.Providers)) {
		switch provider := requirements.Providers[network]; {
		case slices.Contains(o.physicalNetworks, provider.PhysicalNetwork):
		case len(problems) == maxNamedProviderCount:
			return append(problems, newProblem(vswitch.ScopeSetup, "more than %d provider networks have a physical_network that is not in --bridge-mappings", maxNamedProviderCount))
		default:
			problems = append(problems, newProblem(vswitch.ScopeSetup,
				"a port, floating IP or gateway needs the provider network with VNI %d and VLAN %d, whose physical_network is not in --bridge-mappings", network, provider.VLAN))
		}
	}
	return problems
}
