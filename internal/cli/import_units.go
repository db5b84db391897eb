package cli

import (
	"cmp"
	"slices"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/intentfile"
)

// importUnit is operations that belong into one transaction, in the order of getImportRank.
type importUnit []intentfile.Item

// getRank returns that of a port's put for a unit of several operations, which has all the ports that it needs.
func (u importUnit) getRank() int {
	if len(u) > 1 {
		return rankPutPort
	}
	return getImportRank(u[0])
}

// readFloatingIPs returns the cluster's floating IPs by ID, or nil if items has no put of one.
func (o *operator) readFloatingIPs(items []intentfile.Item) (map[string]*holdfastv1.FloatingIP, error) {
	if !slices.ContainsFunc(items, func(item intentfile.Item) bool { return item.Operation.GetPut().GetFloatingIp() != nil }) {
		return nil, nil
	}
	ctx, cancel := o.newCallContext()
	defer cancel()
	listed, err := o.client.List(ctx, &holdfastv1.ListRequest{Kind: "floating_ip"})
	current := map[string]*holdfastv1.FloatingIP{}
	for _, resource := range listed.GetResources() {
		current[resource.GetID()] = resource.GetFloatingIp()
	}
	return current, err
}

// portComponents is a union-find structure of port IDs.
type portComponents map[string]string

func (parents portComponents) findRoot(port string) string {
	for parents[port] != "" {
		parents[port] = cmp.Or(parents[parents[port]], parents[port])
		port = parents[port]
	}
	return port
}

func (parents portComponents) joinComponents(first, second string) {
	if firstRoot, secondRoot := parents.findRoot(first), parents.findRoot(second); secondRoot != "" && firstRoot != secondRoot {
		parents[firstRoot] = secondRoot
	}
}

// findChangingPorts joins the old and the new port of each floating IP that items moves to another port or IP.
// It returns the old ports.
func findChangingPorts(items []intentfile.Item, current map[string]*holdfastv1.FloatingIP) (components portComponents, oldPorts map[string]bool) {
	components, oldPorts = portComponents{}, map[string]bool{}
	for _, item := range items {
		written := item.Operation.GetPut().GetFloatingIp()
		stored := current[written.GetId()]
		if stored.GetPort() == "" || stored.Port == written.Port && stored.PortIp == written.PortIp {
			continue
		}
		oldPorts[stored.Port] = true
		components.joinComponents(stored.Port, written.Port)
	}
	return components, oldPorts
}

// getComponentKey returns the key of item in portComponents, or "". That of a router has a control character, which no ID has.
func getComponentKey(item intentfile.Item, current map[string]*holdfastv1.FloatingIP) string {
	switch name, put := intentfile.GetTargetName(item.Operation), item.Operation.GetPut(); {
	case name.Kind == "port":
		return name.ID
	case put.GetFloatingIp() != nil:
		return cmp.Or(put.GetFloatingIp().GetPort(), current[name.ID].GetPort())
	case put.GetRouter() != nil:
		return "\x00" + name.ID
	}
	return ""
}

// networkAddress is a MAC or an IP.
type networkAddress struct{ network, address string }

// getAddresses returns those of a port or of a router's interfaces.
func getAddresses(resource *holdfastv1.Resource) (addresses []networkAddress) {
	if port := resource.GetPort(); port != nil {
		addresses = append(addresses, networkAddress{port.Network, normalizeMAC(port.Mac)})
		for _, ip := range port.Ips {
			addresses = append(addresses, networkAddress{port.Network, normalizeAddress(ip)})
		}
	}
	for _, attachment := range resource.GetRouter().GetInterfaces() {
		addresses = append(addresses, networkAddress{attachment.Network, normalizeMAC(attachment.Mac)}, networkAddress{attachment.Network, normalizeAddress(attachment.Ip)})
	}
	for _, ip := range resource.GetRouter().GetGateway().GetIps() {
		addresses = append(addresses, networkAddress{resource.GetRouter().Gateway.Network, normalizeAddress(ip)})
	}
	return addresses
}

// joinAddressSuccessors joins each of oldPorts that stages deletes with the ports and routers that take its addresses.
func (o *operator) joinAddressSuccessors(stages [stageCount][]intentfile.Item, components portComponents, oldPorts map[string]bool) error {
	deleted, err := o.readTargets(slices.DeleteFunc(slices.Clone(stages[stageDeleteDependents]), func(item intentfile.Item) bool {
		return !oldPorts[getComponentKey(item, nil)]
	}))
	if err != nil || len(deleted) == 0 {
		return err
	}
	owners := map[networkAddress]string{}
	for _, port := range deleted {
		for _, address := range getAddresses(port) {
			owners[address] = port.GetID()
		}
	}
	for _, item := range stages[stagePutDependents] {
		for _, address := range getAddresses(item.Operation.GetPut()) {
			components.joinComponents(getComponentKey(item, nil), owners[address])
		}
	}
	return nil
}

// buildImportUnits makes one unit of a floating IP that moves, of the operations on its old and new port, of the puts that take the addresses of
// a deleted old port, and of the other floating IPs of all those. No order of them need be valid. Every other operation is a unit by itself.
func (o *operator) buildImportUnits(stages [stageCount][]intentfile.Item) (units [stageCount][]importUnit, err error) {
	current, err := o.readFloatingIPs(stages[stagePutDependents])
	if err != nil {
		return units, err
	}
	components, oldPorts := findChangingPorts(stages[stagePutDependents], current)
	if err := o.joinAddressSuccessors(stages, components, oldPorts); err != nil {
		return units, err
	}
	isChanging := map[string]bool{}
	for port := range oldPorts {
		isChanging[components.findRoot(port)] = true
	}
	unitIndexes := map[string]int{}
	for stage, items := range stages {
		for index, item := range items {
			root, puts := components.findRoot(getComponentKey(item, current)), &units[stagePutDependents]
			if !isChanging[root] {
				units[stage] = append(units[stage], items[index:index+1:index+1])
			} else if unitIndex, found := unitIndexes[root]; found {
				(*puts)[unitIndex] = append((*puts)[unitIndex], item)
			} else {
				unitIndexes[root], *puts = len(*puts), append(*puts, importUnit{item})
			}
		}
	}
	for _, unitIndex := range unitIndexes {
		slices.SortStableFunc(units[stagePutDependents][unitIndex], func(a, b intentfile.Item) int { return getImportRank(a) - getImportRank(b) })
	}
	for _, stageUnits := range units {
		slices.SortStableFunc(stageUnits, func(a, b importUnit) int { return a.getRank() - b.getRank() })
	}
	return units, nil
}
