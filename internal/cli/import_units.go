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

// findChangingPorts joins the old and the new port of each floating IP that items moves to another port or IP.
// It returns the roots of their components.
func findChangingPorts(items []intentfile.Item, current map[string]*holdfastv1.FloatingIP) (components portComponents, isChanging map[string]bool) {
	components, isChanging = portComponents{}, map[string]bool{}
	var oldPorts []string
	for _, item := range items {
		written := item.Operation.GetPut().GetFloatingIp()
		stored := current[written.GetId()]
		if stored.GetPort() == "" || stored.Port == written.Port && stored.PortIp == written.PortIp {
			continue
		}
		oldPorts = append(oldPorts, stored.Port)
		if oldRoot, newRoot := components.findRoot(stored.Port), components.findRoot(written.Port); newRoot != "" && oldRoot != newRoot {
			components[oldRoot] = newRoot
		}
	}
	for _, port := range oldPorts {
		isChanging[components.findRoot(port)] = true
	}
	return components, isChanging
}

// buildImportUnits makes one unit of a floating IP that moves, of the operations on its old and new port, and of the
// other floating IPs of those. No order of them need be valid. Every other operation is a unit by itself.
func buildImportUnits(stages [stageCount][]intentfile.Item, current map[string]*holdfastv1.FloatingIP) (units [stageCount][]importUnit) {
	components, isChanging := findChangingPorts(stages[stagePutDependents], current)
	unitIndexes := map[string]int{}
	for stage, items := range stages {
		for index, item := range items {
			var port string
			switch name := intentfile.GetTargetName(item.Operation); {
			case name.Kind == "port":
				port = name.ID
			case name.Kind == "floating_ip" && stage == stagePutDependents:
				port = cmp.Or(item.Operation.GetPut().GetFloatingIp().GetPort(), current[name.ID].GetPort())
			}
			root, puts := components.findRoot(port), &units[stagePutDependents]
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
	return units
}
