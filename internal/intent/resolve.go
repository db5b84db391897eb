package intent

import (
	"slices"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/entry"
)

// The add methods resolve the references of a resource, check it against the
// state and add it to the indexes. removeFromIndexes is their inverse.

func (t *transaction) removeFromIndexes(resource Resource) {
	switch resource := resource.(type) {
	case *Hypervisor:
		t.deleteKey(tableTunnels, newScopeKey(uint32(resource.TunnelIP)))
	case *Router:
		for _, attachment := range resource.Interfaces {
			t.deleteKey(tableAttachments, newScopeKey(attachment.Network))
			t.deleteKey(tableMACs, newMACKey(attachment.Network, attachment.MAC))
			t.deleteKey(tableIPs, newPairKey(attachment.Network, uint32(attachment.IP)))
		}
	case *SecurityRule:
		t.deleteKey(tableRules, newNameKey(resource.Group, resource.ID))
		if resource.RemoteGroup.Number != 0 {
			t.deleteKey(tableRemoteRules, newNameKey(resource.RemoteGroup.Number, resource.ID))
		}
	case *Port:
		t.deleteKey(tableMACs, newMACKey(resource.Network, resource.MAC))
		for _, ip := range resource.IPs {
			t.deleteKey(tableIPs, newPairKey(resource.Network, uint32(ip)))
		}
		for _, group := range resource.Groups {
			t.deleteKey(tableMembers, newNameKey(group.Number, resource.ID))
		}
		if resource.Slot != 0 {
			t.deleteKey(tableSlots, newPairKey(resource.Hypervisor, uint32(resource.Slot)))
		}
	}
}

// findTarget returns a hypervisor, network or security group of the end state, or nil.
func (t *transaction) findTarget(kind Kind, id string) Resource {
	if target, isResolved := t.prepared.findResolved(t.Snapshot, resourceName{kind, id}); isResolved {
		return target
	}
	target, cached := t.targets[resourceName{kind, id}]
	if !cached {
		target = t.FindResource(kind, id)
		t.targets[resourceName{kind, id}] = target
	}
	return target
}

// resolveReference returns the target of the reference at path. Unless tenant is 0, the target must belong to it.
func resolveReference[R Resource](t *transaction, path field, id string, tenant uint32) (target R, err *Error) {
	kind := target.GetKind()
	target, found := t.findTarget(kind, id).(R)
	if !found {
		return target, newConflict(path.String(), id, "the %s does not exist", kind)
	}
	if actual := target.GetMetadata().Tenant; tenant != 0 && actual != tenant {
		return target, newConflict(path.String(), id, "the %s belongs to tenant %q, not to tenant %q",
			kind, t.GetTenantName(actual), t.GetTenantName(tenant))
	}
	return target, nil
}

func (t *transaction) addHypervisor(hypervisor *Hypervisor, source *holdfastv1.Hypervisor) *Error {
	if owner, found := t.putName(tableTunnels, newScopeKey(uint32(hypervisor.TunnelIP)), hypervisor.ID); found {
		return newConflict("tunnel_ip", source.TunnelIp, "is already used by hypervisor %q", owner)
	}
	return nil
}

func (t *transaction) addGroup(group, old *SecurityGroup, source *holdfastv1.SecurityGroup) *Error {
	if err := t.assignTenant(&group.Metadata, source.Tenant); err != nil {
		return err
	}
	if old != nil && old.Tenant == group.Tenant {
		group.Index = old.Index
		return nil
	}
	if group.Index = uint16(t.allocateNumber(tableGroupIndexes, group.Tenant, MaxGroupsPerTenant, "")); group.Index == 0 {
		return newLimitError("tenant", source.Tenant, MaxGroupsPerTenant, "security groups per tenant")
	}
	return nil
}

func (t *transaction) addRule(rule *SecurityRule, source *holdfastv1.SecurityRule) *Error {
	group, err := resolveReference[*SecurityGroup](t, field{name: "security_group"}, source.SecurityGroup, 0)
	if err != nil {
		return err
	}
	rule.Group, rule.Tenant = group.Number, group.Tenant
	t.putKey(tableRules, newNameKey(rule.Group, rule.ID), nil)
	if source.RemoteGroup == "" {
		return nil
	}
	remote, err := resolveReference[*SecurityGroup](t, field{name: "remote_group"}, source.RemoteGroup, rule.Tenant)
	if err != nil {
		return err
	}
	rule.RemoteGroup = GroupReference{remote.Number, remote.Index}
	t.putKey(tableRemoteRules, newNameKey(remote.Number, rule.ID), nil)
	return nil
}

func (t *transaction) addPort(port *Port, source *holdfastv1.Port) *Error {
	network, err := resolveReference[*Network](t, field{name: "network"}, source.Network, 0)
	if err != nil {
		return err
	}
	port.Network, port.Tenant = network.Number, network.Tenant
	if err := t.bindPort(port, source.Hypervisor); err != nil {
		return err
	}
	if err := t.claimMAC(field{name: "mac"}, source.Mac, network, entry.MACLocation{MAC: port.MAC, TunnelIP: port.TunnelIP}, port); err != nil {
		return err
	}
	for i, ip := range port.IPs {
		if err := t.claimIP(newElementField("ips", i, ""), network, entry.Neighbor{IP: ip, MAC: port.MAC}); err != nil {
			return err
		}
	}
	t.value.reset()
	for _, ip := range port.IPs {
		t.value.writeIP(ip)
	}
	port.Groups = make([]GroupReference, 0, len(source.SecurityGroups))
	for i, id := range source.SecurityGroups {
		group, err := resolveReference[*SecurityGroup](t, newElementField("security_groups", i, ""), id, port.Tenant)
		if err != nil {
			return err
		}
		if _, repeated := t.putKey(tableMembers, newNameKey(group.Number, port.ID), t.value.buffer); !repeated {
			port.Groups = append(port.Groups, GroupReference{group.Number, group.Index})
		}
	}
	return nil
}

// bindPort sets the hypervisor of port, and allocates a slot unless port.Slot is set.
func (t *transaction) bindPort(port *Port, hypervisorID string) *Error {
	if hypervisorID == "" {
		return nil
	}
	hypervisor, err := resolveReference[*Hypervisor](t, field{name: "hypervisor"}, hypervisorID, 0)
	if err != nil {
		return err
	}
	port.Hypervisor, port.TunnelIP = hypervisor.Number, hypervisor.TunnelIP
	if port.Slot != 0 {
		return nil
	}
	if port.Slot = uint16(t.allocateNumber(tableSlots, port.Hypervisor, MaxPortsPerHypervisor, port.ID)); port.Slot == 0 {
		return newLimitError("hypervisor", hypervisorID, MaxPortsPerHypervisor, "ports per hypervisor")
	}
	return nil
}

const addressInUse = "is already used in network %q by %s %q"

// claimMAC assigns location.MAC, which the request spells as text, to owner.
func (t *transaction) claimMAC(path field, text string, network *Network, location entry.MACLocation, owner Resource) *Error {
	t.value.reset().writeIP(location.TunnelIP)
	t.value.writeCount(int(owner.GetKind()))
	t.value.writeTail(owner.GetMetadata().ID)
	if previous, found := t.putKey(tableMACs, newMACKey(network.Number, location.MAC), t.value.buffer); found {
		other := decodeMACOwner(previous)
		return newConflict(path.String(), text, addressInUse, network.ID, other.kind, other.id)
	}
	return nil
}

func (t *transaction) claimIP(path field, network *Network, neighbor entry.Neighbor) *Error {
	if _, found := network.findCIDR(neighbor.IP); !found {
		return newConflict(path.String(), neighbor.IP, "is outside the cidrs of network %q", network.ID)
	}
	t.value.reset().writeMAC(neighbor.MAC)
	if previous, found := t.putKey(tableIPs, newPairKey(network.Number, uint32(neighbor.IP)), t.value.buffer); found {
		d := decoder{remaining: previous}
		kind, id := t.GetMACOwner(network.Number, d.readMAC())
		return newConflict(path.String(), neighbor.IP, addressInUse, network.ID, kind, id)
	}
	return nil
}

func (t *transaction) addRouter(router *Router, source *holdfastv1.Router) *Error {
	if err := t.assignTenant(&router.Metadata, source.Tenant); err != nil {
		return err
	}
	router.ConnectedRoutes = make([]entry.Route, 0, len(router.Interfaces))
	for i := range router.Interfaces {
		if err := t.addInterface(router, i, source.Interfaces[i]); err != nil {
			return err
		}
	}
	if err := t.sortConnectedRoutes(router); err != nil {
		return err
	}
	for i := range router.StaticRoutes {
		route := &router.StaticRoutes[i]
		index, found := slices.BinarySearchFunc(router.ConnectedRoutes, route.NextHop, func(connected entry.Route, ip entry.IP) int {
			if containsIP(connected.Destination, ip) {
				return 0
			}
			return comparePrefixes(connected.Destination, entry.Prefix{IP: ip})
		})
		if !found {
			return newConflict(newElementField("routes", i, "next_hop").String(), route.NextHop,
				"is outside the cidrs of the router's networks")
		}
		route.Network = router.ConnectedRoutes[index].Network
	}
	return nil
}

func (t *transaction) addInterface(router *Router, index int, source *holdfastv1.RouterInterface) *Error {
	path, attachment := newElementField("interfaces", index, "network"), &router.Interfaces[index]
	network, err := resolveReference[*Network](t, path, source.Network, router.Tenant)
	if err != nil {
		return err
	}
	attachment.Network = network.Number
	owner, attached := t.putName(tableAttachments, newScopeKey(network.Number), router.ID)
	if attached && string(owner) != router.ID {
		return newConflict(path.String(), network.ID, "the network is already attached to router %q", owner)
	}
	if !attached {
		if len(router.ConnectedRoutes)+len(network.CIDRs) > MaxCIDRsPerRouter {
			return newLimitError(path.String(), network.ID, MaxCIDRsPerRouter, "cidrs per router")
		}
		for _, cidr := range network.CIDRs {
			router.ConnectedRoutes = append(router.ConnectedRoutes, entry.Route{Destination: cidr, Connected: true, Network: network.Number})
		}
		if err := t.claimMAC(newElementField("interfaces", index, "mac"), source.Mac, network, entry.MACLocation{MAC: attachment.MAC}, router); err != nil {
			return err
		}
	}
	return t.claimIP(newElementField("interfaces", index, "ip"), network, entry.Neighbor{IP: attachment.IP, MAC: attachment.MAC})
}

// sortConnectedRoutes sorts them by address and checks that they do not overlap.
func (t *transaction) sortConnectedRoutes(router *Router) *Error {
	routes := router.ConnectedRoutes
	slices.SortStableFunc(routes, func(a, b entry.Route) int { return comparePrefixes(a.Destination, b.Destination) })
	for i := 1; i < len(routes); i++ {
		if previous, route := routes[i-1], routes[i]; containsIP(previous.Destination, route.Destination.IP) {
			index := slices.IndexFunc(router.Interfaces, func(attachment Interface) bool { return attachment.Network == route.Network })
			return newConflict(newElementField("interfaces", index, "network").String(), t.GetID(KindNetwork, route.Network),
				"its cidr %s overlaps %s of network %q", route.Destination, previous.Destination, t.GetID(KindNetwork, previous.Network))
		}
	}
	return nil
}
