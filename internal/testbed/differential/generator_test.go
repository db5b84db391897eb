package differential

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
)

// Every tenant has the same networks, addresses and MACs. The ranges are small
// so that addresses, connections and interfaces are reused often.
var (
	tenants     = []string{"red", "blue", "green"}
	addresses   = parseAddresses("10.0.1.10", "10.0.1.11", "10.0.1.12", "10.0.2.10", "10.0.2.11")
	groupNames  = []string{"-a", "-b", "-c"}
	portNumbers = []uint16{999, 1000, 1023, 1024, 5060}
	portRanges  = [][2]uint32{{0, 0}, {0, 0}, {0, 0}, {1000, 1000}, {1000, 1023}, {1001, 5060}, {1, 1024}}
	remoteCIDRs = []string{"10.0.1.0/24", "10.0.1.10/31", "10.0.2.11/32", "10.0.0.0/16", "0.0.0.0/0"}
	// externalAddress is reachable only through a static route.
	externalAddress = netip.MustParseAddr("192.168.7.7")
	// virtualAddress is assigned to no port. No VM announces it, so it serves only as a source.
	virtualAddress = netip.MustParseAddr("10.0.1.100")
)

func parseAddresses(texts ...string) (parsed []netip.Addr) {
	for _, text := range texts {
		parsed = append(parsed, netip.MustParseAddr(text))
	}
	return parsed
}

func getNetworkID(tenant string, address netip.Addr) string {
	return fmt.Sprint(tenant, "-", address.As4()[2])
}

func getMAC(address netip.Addr) string {
	return fmt.Sprintf("02:00:00:00:%02x:%02x", address.As4()[2], address.As4()[3])
}

func getGatewayAddress(address netip.Addr) netip.Addr {
	return netip.PrefixFrom(address, 24).Masked().Addr().Next()
}

// pickOne returns the zero value if values is empty.
func pickOne[Value any](random *rand.Rand, values []Value) (value Value) {
	if len(values) > 0 {
		value = values[random.IntN(len(values))]
	}
	return value
}

// generator changes its world at random, and keeps the intent valid.
type generator struct {
	world
	random  *rand.Rand
	idCount int
	// settingsRandom draws the fields of settings_test.go. It is nil before feature version 5.
	settingsRandom *rand.Rand
	// pendingChanges is the rest of a permutation of all changes, so that a short run has every kind.
	pendingChanges []func()
}

// clone first removes the routes and pairs that the address of a port in another tenant's network forbids.
func (g *generator) clone() world {
	for _, foreign := range g.ports {
		if !g.isForeign(foreign) {
			continue
		}
		if router := g.routers[g.getTenant(foreign)]; router != nil {
			router.Routes = slices.DeleteFunc(router.Routes, func(route *holdfastv1.Route) bool { return slices.Contains(foreign.Ips, route.NextHop) })
		}
		for _, port := range g.ports {
			port.AllowedAddressPairs = slices.DeleteFunc(port.AllowedAddressPairs, func(pair *holdfastv1.AddressPair) bool {
				prefix := netip.MustParsePrefix(pair.Cidr)
				return port.Network == foreign.Network && prefix.Bits() > 24 && prefix.Contains(getFirstAddress(foreign))
			})
		}
	}
	return g.world.clone()
}

func (g *generator) newID(prefix string) string {
	g.idCount++
	return fmt.Sprint(prefix, "-", g.idCount)
}

func (g *generator) addTenant(tenant string) {
	for _, address := range addresses {
		id := getNetworkID(tenant, address)
		g.networks[id] = &holdfastv1.Network{Id: id, Tenant: tenant, Shared: true, Cidrs: []string{netip.PrefixFrom(address, 24).Masked().String()}}
		g.assignDHCP(g.networks[id])
	}
	for _, name := range groupNames {
		g.groups[tenant+name] = &holdfastv1.SecurityGroup{Id: tenant + name, Tenant: tenant}
		for _, direction := range []string{"ingress", "egress", "ingress", "egress"} {
			g.putRule(g.newID("rule"), tenant+name, direction)
		}
	}
	g.putRouter(tenant)
	for _, address := range addresses {
		g.addPort(tenant, address)
	}
	g.moveFloatingIP()
	g.moveFloatingIP()
}

func (g *generator) assignDHCP(network *holdfastv1.Network) {
	gateway := netip.MustParsePrefix(network.Cidrs[0]).Addr().Next().String()
	network.Dhcp = pickOne(g.random, []*holdfastv1.DHCP{nil, {}, {Gateway: gateway}})
}

func (g *generator) putRule(id, group, direction string) {
	rule := &holdfastv1.SecurityRule{Id: id, SecurityGroup: group, Direction: direction,
		Protocol: pickOne(g.random, []string{"any", "any", "udp", "udp", "tcp", "icmp"})}
	if rule.Protocol == "icmp" && g.random.IntN(3) > 0 {
		rule.IcmpType, rule.IcmpCode = new(pickOne(g.random, []uint32{8, 8, 0})), pickOne(g.random, []*uint32{nil, new(uint32(0)), new(uint32(1))})
	} else if g.random.IntN(6) == 0 {
		rule.Protocol = pickOne(g.random, []string{"sctp", "253"})
	}
	if rule.Protocol == "udp" || rule.Protocol == "tcp" || rule.Protocol == "sctp" {
		bounds := pickOne(g.random, portRanges)
		rule.PortMin, rule.PortMax = bounds[0], bounds[1]
	}
	switch g.random.IntN(4) {
	case 0:
		rule.RemoteCidr = pickOne(g.random, remoteCIDRs)
	case 1, 2:
		rule.RemoteGroup = g.groups[group].Tenant + pickOne(g.random, groupNames)
	}
	g.rules[id] = rule
}

func (g *generator) putRouter(tenant string) {
	router := &holdfastv1.Router{Id: tenant, Tenant: tenant}
	for _, address := range parseAddresses("10.0.1.1", "10.0.2.1") {
		router.Interfaces = append(router.Interfaces, &holdfastv1.RouterInterface{Network: getNetworkID(tenant, address), Ip: address.String(), Mac: getMAC(address)})
	}
	for _, destination := range []string{"0.0.0.0/0", "192.168.7.0/24"} {
		if g.random.IntN(2) == 0 {
			router.Routes = append(router.Routes, &holdfastv1.Route{Destination: destination, NextHop: pickOne(g.random, addresses).String()})
		}
	}
	g.routers[tenant] = router
}

func (g *generator) addPort(tenant string, address netip.Addr) {
	port := &holdfastv1.Port{Id: g.newID("port")}
	g.assignAddress(port, tenant, address)
	g.assignGroups(port)
	g.ports[port.Id] = port
	g.migratePort(port)
}

// assignAddress deletes the port that has address, if there is one.
func (g *generator) assignAddress(port *holdfastv1.Port, tenant string, address netip.Addr) {
	if owner := g.findOwner(tenant, address); owner != nil && owner != port {
		g.deletePort(owner)
	}
	port.Network, port.Mac, port.Ips = getNetworkID(tenant, address), getMAC(address), []string{address.String()}
}

func (g *generator) assignGroups(port *holdfastv1.Port) {
	port.SecurityGroups, port.Tenant = nil, ""
	// The first tenant's groups always exist.
	if g.random.IntN(8) == 0 {
		port.Tenant = tenants[0]
	}
	for _, index := range g.random.Perm(len(groupNames))[:pickOne(g.random, []int{0, 1, 1, 1, 2, 2, 2, 2, 2, 2, 3, 3})] {
		port.SecurityGroups = append(port.SecurityGroups, cmp.Or(port.Tenant, g.getTenant(port))+groupNames[index])
	}
	port.AllowedAddressPairs, port.PortSecurityDisabled = nil, false
	if port.Tenant != "" {
		return
	}
	port.AllowedAddressPairs = pickOne(g.random, [][]*holdfastv1.AddressPair{nil, nil, nil, nil, {{Cidr: virtualAddress.String() + "/32"}},
		{{Cidr: "10.0.1.8/29"}, {Cidr: "0.0.0.0/0", Mac: getMAC(pickOne(g.random, addresses))}}})
	port.PortSecurityDisabled = len(port.SecurityGroups) == 0 && g.random.IntN(3) > 0
	if port.PortSecurityDisabled {
		port.AllowedAddressPairs = nil
	}
}

func (g *generator) unplugPort(port *holdfastv1.Port) {
	for _, v := range g.listInterfaces(port.Id) {
		delete(g.bindings, v)
	}
}

func (g *generator) deletePort(port *holdfastv1.Port) {
	g.unplugPort(port)
	delete(g.ports, port.Id)
	g.removeFloatingIP(port)
}

// migratePort moves port to an unused interface. It may leave the old interface, on another hypervisor, with its iface-id.
func (g *generator) migratePort(port *holdfastv1.Port) {
	oldInterfaces := g.listInterfaces(port.Id)
	g.unplugPort(port)
	target := pickOne(g.random, g.listInterfaces(""))
	port.Hypervisor, port.MigrationTarget, g.bindings[target] = target.getHypervisor(), "", port.Id
	if len(oldInterfaces) == 1 && oldInterfaces[0].hostIndex != target.hostIndex && len(g.bindings) < hostCount*interfaceCount-len(addresses) && g.random.IntN(2) == 0 {
		g.bindings[oldInterfaces[0]] = port.Id
	}
}

func (g *generator) pickPort() *holdfastv1.Port { return pickOne(g.random, listByID(g.ports)) }

func getFirstAddress(port *holdfastv1.Port) netip.Addr { return netip.MustParseAddr(port.Ips[0]) }

// fillAddresses gives up to two unassigned addresses to new ports, which keeps the number of ports steady.
func (g *generator) fillAddresses() {
	addedCount := 0
	for _, tenantIndex := range g.random.Perm(len(tenants)) {
		for _, address := range addresses {
			if addedCount < 2 && g.findOwner(tenants[tenantIndex], address) == nil && len(g.listInterfaces("")) > 0 {
				g.addPort(tenants[tenantIndex], address)
				addedCount++
			}
		}
	}
}

// exchangeTenants makes two ports with one address, or a port and an unassigned address, exchange their tenants.
func (g *generator) exchangeTenants() {
	port := g.pickPort()
	address, oldTenant := getFirstAddress(port), g.getTenant(port)
	newTenant := tenants[(slices.Index(tenants, oldTenant)+1+g.random.IntN(len(tenants)-1))%len(tenants)]
	other := g.findOwner(newTenant, address)
	delete(g.ports, port.Id)
	if other != nil {
		g.assignAddress(other, oldTenant, address)
		g.assignGroups(other)
	}
	g.assignAddress(port, newTenant, address)
	g.assignGroups(port)
	g.ports[port.Id] = port
}

// takeAddress moves an address to another port of its network, as a failover between VMs does.
func (g *generator) takeAddress() {
	port := g.pickPort()
	address := pickOne(g.random, addresses)
	owner := g.findOwner(g.getTenant(port), address)
	if owner == port || getNetworkID(g.getTenant(port), address) != port.Network {
		return
	}
	if owner != nil && getFirstAddress(owner) == address {
		g.deletePort(owner)
	} else if owner != nil {
		owner.Ips = slices.DeleteFunc(owner.Ips, func(ip string) bool { return ip == address.String() })
	}
	port.Ips = append(port.Ips, address.String())
}

func (g *generator) listChanges() []func() {
	pickRule := func() *holdfastv1.SecurityRule { return pickOne(g.random, listByID(g.rules)) }
	replacePort := func() {
		port := g.pickPort()
		g.addPort(g.getTenant(port), getFirstAddress(port))
	}
	replaceRule := func() {
		rule := pickRule()
		delete(g.rules, rule.Id)
		g.putRule(g.newID("rule"), pickOne(g.random, listByID(g.groups)).Id, rule.Direction)
	}
	return []func(){
		g.moveFloatingIP, g.fillAddresses, g.fillAddresses, g.exchangeTenants, g.takeAddress, replacePort, replaceRule, replaceRule,
		func() { g.assignDHCP(pickOne(g.random, listByID(g.networks))) },
		func() { // The target has no interface for the port yet, so its copies must not show.
			port, target := g.pickPort(), vif{hostIndex: g.random.IntN(hostCount)}
			if port.Hypervisor != "" && port.Hypervisor != target.getHypervisor() && len(g.listInterfaces(port.Id)) < 2 {
				port.MigrationTarget = target.getHypervisor()
			}
		},
		func() { g.deletePort(g.pickPort()) },
		func() { g.migratePort(g.pickPort()) },
		func() { g.migratePort(g.pickPort()) },
		func() { g.assignGroups(g.pickPort()) },
		func() { g.assignGroups(g.pickPort()) },
		func() {
			if port := g.pickPort(); g.random.IntN(2) == 0 {
				port.Hypervisor, port.MigrationTarget = "", ""
			} else {
				g.unplugPort(port)
			}
		},
		func() { // Two ports exchange their addresses, which gives each connection to the other.
			first, second := g.pickPort(), g.pickPort()
			if g.getTenant(first) == g.getTenant(second) {
				first.Network, first.Mac, first.Ips, second.Network, second.Mac, second.Ips = second.Network, second.Mac, second.Ips, first.Network, first.Mac, first.Ips
			}
		},
		func() {
			rule := pickRule()
			rule.PortMin, rule.PortMax = 0, 0
		},
		func() {
			rule := pickRule()
			g.putRule(rule.Id, rule.SecurityGroup, rule.Direction)
		},
		func() {
			for _, tenant := range tenants {
				if g.routers[tenant] == nil || g.random.IntN(3) == 0 {
					g.putRouter(tenant)
				} else if g.random.IntN(6) == 0 {
					delete(g.routers, tenant)
				}
			}
		},
	}
}

// changeWorld makes one to four changes, and returns a copy of the result.
func (g *generator) changeWorld() world {
	for range 1 + g.random.IntN(4) {
		if len(g.pendingChanges) == 0 {
			changes := g.listChanges()
			g.random.Shuffle(len(changes), func(a, b int) { changes[a], changes[b] = changes[b], changes[a] })
			g.pendingChanges = changes
		}
		g.pendingChanges[0]()
		g.pendingChanges = g.pendingChanges[1:]
	}
	g.changeSettings()
	return g.clone()
}
