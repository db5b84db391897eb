package intent

import (
	"slices"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/entry"
)

// The add methods check a resource against the state and add it to the indexes,
// except for the keys that its operation retains.

// checkReference returns the target of the reference at path. Unless tenant is 0, the target must belong to it.
func checkReference[R Resource](t *transaction, path field, source *reference, tenant uint32) (target R, err *Error) {
	kind, id := source.kind, source.id
	target, found := source.target.(R)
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

func (t *transaction) addRule(rule *SecurityRule, current *operation) *Error {
	group, err := checkReference[*SecurityGroup](t, field{name: "security_group"}, &current.references[ruleGroupPosition], 0)
	if err != nil {
		return err
	}
	rule.Tenant = group.Tenant
	t.putKey(tableRules, newNameKey(rule.Group, rule.ID), nil)
	remote := &current.references[ruleRemoteGroupPosition]
	if remote.id == "" {
		return nil
	}
	if _, err := checkReference[*SecurityGroup](t, field{name: "remote_group"}, remote, rule.Tenant); err != nil {
		return err
	}
	t.putKey(tableRemoteRules, newNameKey(rule.RemoteGroup.Number, rule.ID), nil)
	return nil
}

func (t *transaction) addPort(port *Port, current *operation) *Error {
	network, err := checkReference[*Network](t, field{name: "network"}, &current.references[portNetworkPosition], 0)
	if err != nil {
		return err
	}
	port.Tenant = network.Tenant
	if err := t.bindPort(port, &current.references[portHypervisorPosition]); err != nil {
		return err
	}
	if err := t.claimPortAddresses(port, network, current); err != nil {
		return err
	}
	groups := current.references[portFirstGroupPosition:]
	for i := range groups {
		if _, err := checkReference[*SecurityGroup](t, newElementField("security_groups", i, ""), &groups[i], port.Tenant); err != nil {
			return err
		}
	}
	t.value.reset()
	for _, ip := range port.IPs {
		t.value.writeIP(ip)
	}
	for _, group := range port.Groups {
		if !current.retained.hasMembership(current.Old, group) {
			t.putKey(tableMembers, newNameKey(group.Number, port.ID), t.value.buffer)
		}
	}
	return nil
}

// bindPort checks the hypervisor of port, and allocates a slot unless port.Slot is set.
func (t *transaction) bindPort(port *Port, hypervisor *reference) *Error {
	if hypervisor.id == "" {
		return nil
	}
	if _, err := checkReference[*Hypervisor](t, field{name: "hypervisor"}, hypervisor, 0); err != nil || port.Slot != 0 {
		return err
	}
	if port.Slot = uint16(t.allocateNumber(tableSlots, port.Hypervisor, MaxPortsPerHypervisor, port.ID)); port.Slot == 0 {
		return newLimitError("hypervisor", hypervisor.id, MaxPortsPerHypervisor, "ports per hypervisor")
	}
	return nil
}

func (t *transaction) claimPortAddresses(port *Port, network *Network, current *operation) *Error {
	location := entry.MACLocation{MAC: port.MAC, TunnelIP: port.TunnelIP}
	if current.retained.addresses {
		if !current.retained.slot {
			t.putMAC(network, location, port)
		}
		return nil
	}
	if err := t.claimMAC(field{name: "mac"}, func() string { return current.source.GetPort().Mac }, network, location, port); err != nil {
		return err
	}
	for i, ip := range port.IPs {
		if err := t.claimIP(newElementField("ips", i, ""), network, entry.Neighbor{IP: ip, MAC: port.MAC}); err != nil {
			return err
		}
	}
	return nil
}

func (t *transaction) putMAC(network *Network, location entry.MACLocation, owner Resource) (previous []byte, found bool) {
	t.value.reset().writeIP(location.TunnelIP)
	t.value.writeCount(int(owner.GetKind()))
	t.value.writeTail(owner.GetMetadata().ID)
	return t.putKey(tableMACs, newMACKey(network.Number, location.MAC), t.value.buffer)
}

const addressInUse = "is already used in network %q by %s %q"

// claimMAC assigns location.MAC, which the request spells as getText returns, to owner.
func (t *transaction) claimMAC(path field, getText func() string, network *Network, location entry.MACLocation, owner Resource) *Error {
	if previous, found := t.putMAC(network, location, owner); found {
		other := decodeMACOwner(previous)
		return newConflict(path.String(), getText(), addressInUse, network.ID, other.kind, other.id)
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

func (t *transaction) addRouter(router *Router, current *operation) *Error {
	if err := t.assignTenant(&router.Metadata, current.source.GetRouter().Tenant); err != nil {
		return err
	}
	// With another tenant, addInterfaces rejects the first retained interface before it writes a key.
	if old, _ := current.Old.(*Router); current.retained.addresses && router.Tenant == old.Tenant {
		router.ConnectedRoutes = old.ConnectedRoutes
	} else if err := t.addInterfaces(router, current); err != nil {
		return err
	}
	for i := range router.StaticRoutes {
		route := &router.StaticRoutes[i]
		connected, found := router.findConnectedRoute(route.NextHop)
		if !found {
			return newConflict(newElementField("routes", i, "next_hop").String(), route.NextHop,
				"is outside the cidrs of the router's networks")
		}
		route.Network = connected.Network
	}
	return t.chargeWork(len(router.ConnectedRoutes))
}

// findConnectedRoute returns the CIDR of the router's networks that contains ip.
func (r *Router) findConnectedRoute(ip entry.IP) (route entry.Route, found bool) {
	index, found := slices.BinarySearchFunc(r.ConnectedRoutes, ip, func(connected entry.Route, ip entry.IP) int {
		if containsIP(connected.Destination, ip) {
			return 0
		}
		return comparePrefixes(connected.Destination, entry.Prefix{IP: ip})
	})
	if !found {
		return entry.Route{}, false
	}
	return r.ConnectedRoutes[index], true
}

func (t *transaction) addInterfaces(router *Router, current *operation) *Error {
	router.ConnectedRoutes = make([]entry.Route, 0, len(router.Interfaces))
	for i := range router.Interfaces {
		if err := t.addInterface(router, i, current); err != nil {
			return err
		}
	}
	return t.sortConnectedRoutes(router)
}

func (t *transaction) addInterface(router *Router, index int, current *operation) *Error {
	path, attachment, source := newElementField("interfaces", index, "network"), &router.Interfaces[index], current.source.GetRouter().Interfaces[index]
	network, err := checkReference[*Network](t, path, &current.references[index], router.Tenant)
	if err != nil {
		return err
	}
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
		if err := t.claimMAC(newElementField("interfaces", index, "mac"), source.GetMac, network, entry.MACLocation{MAC: attachment.MAC}, router); err != nil {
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
