package intenttest

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/intent"
)

// The sizes of the ID spaces. Hypervisors are called hv-0, hv-1 and so on.
const (
	HypervisorCount = 4
	networkCount    = 6
	hostCount       = 10
)

var idSpaces = map[intent.Kind]struct {
	prefix string
	count  int
}{
	intent.KindHypervisor:    {"hv", HypervisorCount},
	intent.KindNetwork:       {"net", networkCount},
	intent.KindSecurityGroup: {"group", 5},
	intent.KindRouter:        {"router", 3},
	intent.KindSecurityRule:  {"rule", 14},
	intent.KindPort:          {"port", 20},
	intent.KindFloatingIP:    {"floating", 6},
}

// ListHypervisors returns every hypervisor ID that a Generator uses.
func ListHypervisors() []string {
	ids := make([]string, HypervisorCount)
	for i := range ids {
		ids[i] = fmt.Sprintf("hv-%d", i)
	}
	return ids
}

// Generator produces a seeded history of transactions over few IDs and
// addresses, so that collisions and shared entries are frequent. About half of
// the transactions are valid.
type Generator struct {
	random, subnetRandom *rand.Rand
	ipv6Source           *rand.PCG
	settingsSource       *rand.PCG
	hasSharing           bool
	// state has all generated transactions applied, and snapshot is its latest version.
	state    *intent.State
	snapshot *intent.Snapshot
}

// hasServices reports whether the transactions may use the fields of feature version 3.
func (g *Generator) hasServices() bool {
	return g.snapshot.GetFeatureVersion() >= intent.FeatureVersion3
}

// NewGenerator returns a generator whose history starts at the empty state.
func NewGenerator(seed uint64) *Generator {
	return NewGeneratorAt(seed, intent.SupportedFeatureVersion)
}

// NewGeneratorAt is NewGenerator for a history that uses only the fields of featureVersion.
func NewGeneratorAt(seed uint64, featureVersion uint32) *Generator {
	return &Generator{random: rand.New(rand.NewPCG(seed, 0)), subnetRandom: rand.New(rand.NewPCG(seed, 1)), hasSharing: seed%3 == 1, settingsSource: rand.NewPCG(seed, 7), ipv6Source: rand.NewPCG(seed, 6), state: intent.NewStateAt(max(featureVersion, intent.FeatureVersion2))}
}

// RaiseFeatureVersion lets the later transactions use the fields of featureVersion, and returns the command that precedes them.
func (g *Generator) RaiseFeatureVersion(featureVersion uint32) *intent.Command {
	command := intent.NewRaiseCommand(featureVersion)
	g.state.Apply(g.state.GetVersion()+1, time.Time{}, command)
	return command
}

// GenerateRequest returns the next transaction. It has no request_id and no
// expected_version, so its validity does not depend on log indexes.
func (g *Generator) GenerateRequest() *holdfastv1.ApplyRequest {
	request, _ := g.generateAndApply()
	return request
}

// GenerateValidRequest is GenerateRequest without the transactions that would be rejected.
func (g *Generator) GenerateValidRequest() *holdfastv1.ApplyRequest {
	for {
		if request, valid := g.generateAndApply(); valid {
			return request
		}
	}
}

func (g *Generator) generateAndApply() (request *holdfastv1.ApplyRequest, valid bool) {
	g.snapshot = g.state.Snapshot()
	var operations []*holdfastv1.Operation
	for len(operations) == 0 || g.drawChance(25) {
		operations = append(operations, g.generateOperations()...)
	}
	g.random.Shuffle(len(operations), func(i, j int) { operations[i], operations[j] = operations[j], operations[i] })
	request = NewRequest(operations...)
	return request, Apply(g.state, request).Result.Error == nil
}

func (g *Generator) generateOperations() []*holdfastv1.Operation {
	if g.hasServices() && g.drawChance(12) {
		return g.generateFloatingIP()
	}
	switch draw := g.random.IntN(100); {
	case draw < 3:
		return g.generateSwap()
	case draw < 5:
		return g.generateTenantRename()
	case draw < 7:
		return g.generateCascadingDelete()
	case draw < 17:
		kind := drawElement(g, slices.DeleteFunc(intent.ListKinds(), func(kind intent.Kind) bool { return kind == intent.KindFloatingIP })...)
		return []*holdfastv1.Operation{Delete(kind, g.drawID(kind))}
	case draw < 24:
		tunnelIP := fmt.Sprintf("192.0.2.%d", 1+g.random.IntN(2*HypervisorCount))
		return []*holdfastv1.Operation{Put(&holdfastv1.Hypervisor{Id: g.drawID(intent.KindHypervisor), TunnelIp: tunnelIP})}
	case draw < 33:
		return []*holdfastv1.Operation{Put(g.generateNetwork())}
	case draw < 40:
		return []*holdfastv1.Operation{Put(g.shareGroup(&holdfastv1.SecurityGroup{Id: g.drawID(intent.KindSecurityGroup), Tenant: g.drawTenant()}))}
	case draw < 50:
		return []*holdfastv1.Operation{Put(g.generateRouter())}
	case draw < 65:
		return []*holdfastv1.Operation{Put(g.nameSharedGroup(g.generateRule()))}
	}
	return []*holdfastv1.Operation{Put(g.generatePort())}
}

func (g *Generator) drawChance(percent int) bool { return g.random.IntN(100) < percent }

func drawElement[T any](g *Generator, elements ...T) (element T) {
	if len(elements) == 0 {
		return element
	}
	return elements[g.random.IntN(len(elements))]
}

func (g *Generator) drawID(kind intent.Kind) string {
	return fmt.Sprintf("%s-%d", idSpaces[kind].prefix, g.random.IntN(idSpaces[kind].count))
}

func (g *Generator) drawTenant() string {
	return drawElement(g, "tenant-0", "tenant-0", "tenant-1", "tenant-1", "tenant-2")
}

func (g *Generator) drawMAC() string {
	return fmt.Sprintf("02:00:00:00:00:%02x", g.random.IntN(2*hostCount))
}

// drawIP returns an address in network, or one outside all networks if it has no CIDR.
func (g *Generator) drawIP(network *holdfastv1.Network) string {
	subnet := 200
	_, _ = fmt.Sscanf(drawElement(g, selectIPv4(network.GetCidrs())...), "10.0.%d", &subnet)
	return fmt.Sprintf("10.0.%d.%d", subnet, 1+g.random.IntN(hostCount))
}

func (g *Generator) listResources(filter intent.Filter) []*holdfastv1.Resource {
	resources, _, _ := g.snapshot.List(filter, "", 0)
	return resources
}

// drawResource returns a resource of kind and usually of tenant, or nil.
func (g *Generator) drawResource(kind intent.Kind, tenant string) *holdfastv1.Resource {
	if g.drawChance(3) {
		tenant = ""
	}
	return drawElement(g, g.listResources(intent.Filter{Kind: kind, Tenant: tenant})...)
}

func (g *Generator) generateNetwork() *holdfastv1.Network {
	network := &holdfastv1.Network{Id: g.drawID(intent.KindNetwork), Tenant: g.drawTenant()}
	if existing, found := g.snapshot.Get(intent.KindNetwork, network.Id); found && g.drawChance(70) {
		network = existing.GetNetwork()
		network.Cidrs = selectIPv4(network.Cidrs)
		network.Cidrs = network.Cidrs[:min(1, len(network.Cidrs))]
	}
	for len(network.Cidrs) == 0 && g.drawChance(95) || g.drawChance(20) {
		network.Cidrs = append(network.Cidrs, fmt.Sprintf("10.0.%d.0/%d", g.random.IntN(networkCount), drawElement(g, 24, 24, 25, 29)))
	}
	if g.hasServices() {
		g.addNetworkServices(network)
		g.addMetadataService(network)
		g.addTrustedTenants(network)
	}
	g.addNetworkIPv6(network)
	return network
}

func (g *Generator) generateRouter() *holdfastv1.Router {
	router := &holdfastv1.Router{Id: g.drawID(intent.KindRouter), Tenant: g.drawTenant()}
	g.attachTrustingNetwork(router)
	for _, resource := range g.listResources(intent.Filter{Kind: intent.KindNetwork, Tenant: router.Tenant}) {
		network, mac := resource.GetNetwork(), g.drawMAC()
		if network.Provider != nil && g.drawChance(90) {
			continue
		}
		for chance := 60; g.drawChance(chance); chance = 10 {
			router.Interfaces = append(router.Interfaces, &holdfastv1.RouterInterface{Network: network.Id, Ip: g.drawIP(network), Mac: mac})
			if g.drawChance(40) {
				destination := drawElement(g, "0.0.0.0/0", "10.0.0.0/16", "10.0.1.0/24", "10.0.2.4/30", "198.51.100.0/24")
				router.Routes = append(router.Routes, &holdfastv1.Route{Destination: destination, NextHop: g.drawIP(network)})
			}
		}
	}
	g.addGateway(router)
	g.addRouterIPv6(router)
	return router
}

func (g *Generator) generateRule() *holdfastv1.SecurityRule {
	group := g.drawResource(intent.KindSecurityGroup, "").GetSecurityGroup()
	rule := &holdfastv1.SecurityRule{
		Id:            g.drawID(intent.KindSecurityRule),
		SecurityGroup: group.GetId(),
		Direction:     drawElement(g, "ingress", "egress"),
		Protocol:      drawElement(g, "any", "any", "icmp", "tcp", "tcp", "udp"),
	}
	if g.hasServices() {
		g.refineProtocol(rule)
	}
	if rule.Protocol == "tcp" || rule.Protocol == "udp" || rule.Protocol == "sctp" {
		ports := drawElement(g, [2]uint32{0, 0}, [2]uint32{22, 22}, [2]uint32{80, 83}, [2]uint32{20, 90}, [2]uint32{1024, 65535})
		rule.PortMin, rule.PortMax = ports[0], ports[1]
	}
	if g.drawChance(50) {
		rule.RemoteGroup = g.drawResource(intent.KindSecurityGroup, group.GetTenant()).GetSecurityGroup().GetId()
	} else {
		rule.RemoteCidr = drawElement(g, "", "0.0.0.0/0", "10.0.0.0/22", "10.0.1.0/24", "10.0.0.4/30")
	}
	g.addRuleIPv6(rule)
	return rule
}

func (g *Generator) generatePort() *holdfastv1.Port {
	port := &holdfastv1.Port{Id: g.drawID(intent.KindPort), Mac: g.drawMAC()}
	network := g.drawResource(intent.KindNetwork, "").GetNetwork()
	existing, found := g.snapshot.Get(intent.KindPort, port.Id)
	if found && g.drawChance(60) {
		port = existing.GetPort()
		resource, _ := g.snapshot.Get(intent.KindNetwork, port.Network)
		network = resource.GetNetwork()
	} else {
		port.Network = network.GetId()
		for chance := 92; g.drawChance(chance); chance = 15 {
			port.Ips = append(port.Ips, g.drawIP(network))
		}
	}
	if port.Hypervisor == "" || g.drawChance(50) {
		port.Hypervisor = g.drawID(intent.KindHypervisor)
	}
	if g.drawChance(12) {
		port.Hypervisor = ""
	}
	if len(port.SecurityGroups) == 0 || g.drawChance(50) {
		port.SecurityGroups = nil
		for chance := 90; g.drawChance(chance); chance = 35 {
			if group := g.drawResource(intent.KindSecurityGroup, network.GetTenant()); group != nil {
				port.SecurityGroups = append(port.SecurityGroups, group.GetSecurityGroup().Id)
			}
		}
	}
	if g.hasServices() {
		g.addPortServices(port, network)
		g.addPortSettings(port)
		g.joinSharedGroup(port)
	}
	g.addPortIPv6(port)
	return port
}

// generateSwap exchanges the addresses of two ports or the tunnel IPs of two hypervisors.
func (g *Generator) generateSwap() []*holdfastv1.Operation {
	if g.drawChance(30) {
		a, b := g.drawResource(intent.KindHypervisor, "").GetHypervisor(), g.drawResource(intent.KindHypervisor, "").GetHypervisor()
		if a == nil {
			return nil
		}
		a.TunnelIp, b.TunnelIp = b.TunnelIp, a.TunnelIp
		return []*holdfastv1.Operation{Put(a), Put(b)}
	}
	a := g.drawResource(intent.KindPort, "").GetPort()
	if a == nil {
		return nil
	}
	b := drawElement(g, g.listResources(intent.Filter{Kind: intent.KindPort, Network: a.Network})...).GetPort()
	a.Ips, b.Ips = b.Ips, a.Ips
	if g.drawChance(50) {
		a.Mac, b.Mac = b.Mac, a.Mac
	}
	return []*holdfastv1.Operation{Put(a), Put(b)}
}

// generateTenantRename moves a tenant's networks, groups and routers, without naming its ports and rules.
func (g *Generator) generateTenantRename() (operations []*holdfastv1.Operation) {
	tenant := g.drawTenant()
	for _, resource := range g.listResources(intent.Filter{Tenant: g.drawTenant()}) {
		switch kind := resource.Kind.(type) {
		case *holdfastv1.Resource_Network:
			kind.Network.Tenant = tenant
			operations = append(operations, Put(kind.Network))
		case *holdfastv1.Resource_SecurityGroup:
			kind.SecurityGroup.Tenant = tenant
			operations = append(operations, Put(kind.SecurityGroup))
		case *holdfastv1.Resource_Router:
			kind.Router.Tenant = tenant
			operations = append(operations, Put(kind.Router))
		}
	}
	return operations
}

// generateCascadingDelete deletes a hypervisor, network or group with the resources that belong to it.
func (g *Generator) generateCascadingDelete() (operations []*holdfastv1.Operation) {
	filter := drawElement(g,
		intent.Filter{Hypervisor: g.drawID(intent.KindHypervisor)},
		intent.Filter{Network: g.drawID(intent.KindNetwork)},
		intent.Filter{SecurityGroup: g.drawID(intent.KindSecurityGroup)})
	selected := g.listResources(filter)
	for _, kind := range intent.ListKinds() {
		for resource := range g.snapshot.ScanResources(kind) {
			if slices.ContainsFunc(selected, g.snapshot.Export(resource).EqualVT) {
				operations = append(operations, Delete(kind, resource.GetMetadata().ID))
			}
		}
	}
	return operations
}
