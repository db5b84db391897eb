package workload

import (
	"net/netip"
	"strconv"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/entry"
)

// tenant is one routing domain. All tenants use the same addresses: network k is 10.k.0.0/16.
type tenant struct {
	id           string
	networkCount int
	hot          bool
	hasServices  bool
	isDualStack  bool
	// gateway is that of the router, or nil.
	gateway       *holdfastv1.Gateway
	gatewayNumber int
	// ports has one more element than the tenant's nominal size. An index fixes
	// a port's network and IP and is its ordering key, so changes to different
	// indexes commute.
	ports []port
	// absentPortIndex is the element of ports that does not exist, and adminIndex
	// the one that is in the admin group. Either may be noIndex.
	absentPortIndex, adminIndex int
	ruleChangeCount             int
	routeChangeCount            int
}

const noIndex = -1

// firstHost is the host number of the first port of a network.
const firstHost = 10

type port struct {
	serial     uint32 // Unique among all ports ever created. It gives the ID and the MAC.
	hypervisor int32  // noIndex once a churn has deleted the port.
}

func (t *tenant) hasPort(index int) bool {
	return index != t.absentPortIndex && t.ports[index].hypervisor != noIndex
}

func formatAddress(network, host int) string {
	return netip.AddrFrom4([4]byte{10, byte(network), byte(host >> 8), byte(host)}).String()
}

func newPut(resource *holdfastv1.Resource) *holdfastv1.Operation {
	return &holdfastv1.Operation{Action: &holdfastv1.Operation_Put{Put: resource}}
}

func newDelete(kind, id string) *holdfastv1.Operation {
	return &holdfastv1.Operation{Action: &holdfastv1.Operation_Delete{Delete: &holdfastv1.ResourceReference{Kind: kind, Id: id}}}
}

func newHypervisorPut(index int) *holdfastv1.Operation {
	const firstTunnelIP = 100<<24 | 64<<16 | 1 // 100.64.0.1
	return newPut(&holdfastv1.Resource{Kind: &holdfastv1.Resource_Hypervisor{Hypervisor: &holdfastv1.Hypervisor{
		Id: FormatHypervisor(index), TunnelIp: entry.IP(firstTunnelIP + index).String(),
	}}})
}

func newGroupPut(tenant, id string) *holdfastv1.Operation {
	return newPut(&holdfastv1.Resource{Kind: &holdfastv1.Resource_SecurityGroup{
		SecurityGroup: &holdfastv1.SecurityGroup{Id: id, Tenant: tenant},
	}})
}

func newRulePut(rule *holdfastv1.SecurityRule) *holdfastv1.Operation {
	return newPut(&holdfastv1.Resource{Kind: &holdfastv1.Resource_SecurityRule{SecurityRule: rule}})
}

func (t *tenant) formatID(name string, index int) string {
	return t.id + "-" + name + "-" + strconv.Itoa(index)
}

func (t *tenant) getDefaultGroup() string { return t.id + "-default" }

func (t *tenant) getAdminGroup() string { return t.id + "-admin" }

func (t *tenant) getPortID(index int) string {
	return "port-" + strconv.Itoa(int(t.ports[index].serial))
}

// appendInitial appends the operations that create the tenant's resources.
func (t *tenant) appendInitial(operations []*holdfastv1.Operation) []*holdfastv1.Operation {
	for network := range t.networkCount {
		operations = append(operations, newPut(&holdfastv1.Resource{Kind: &holdfastv1.Resource_Network{Network: t.newNetwork(network)}}))
	}
	if t.networkCount > 1 {
		operations = append(operations, t.newRouterPut())
	}
	// The default group admits only TCP from its own members, so that traced
	// packets are denied as well as admitted.
	group := t.getDefaultGroup()
	operations = append(operations,
		newGroupPut(t.id, group),
		newGroupPut(t.id, t.getAdminGroup()),
		newRulePut(&holdfastv1.SecurityRule{Id: t.id + "-self", SecurityGroup: group, Direction: "ingress", Protocol: "tcp", RemoteGroup: group}),
		newRulePut(&holdfastv1.SecurityRule{Id: t.id + "-ping", SecurityGroup: group, Direction: "ingress", Protocol: "icmp", RemoteGroup: t.getAdminGroup()}),
		newRulePut(&holdfastv1.SecurityRule{Id: t.id + "-out", SecurityGroup: group, Direction: "egress", Protocol: "any", RemoteCidr: "0.0.0.0/0"}),
	)
	operations = t.appendIPv6Rules(operations)
	for index := range t.ports {
		if index != t.absentPortIndex {
			operations = append(operations, t.newPortPut(index))
		}
	}
	return operations
}

func (t *tenant) formatPortIP(index int) string {
	return formatAddress(index%t.networkCount, firstHost+index/t.networkCount)
}

func (t *tenant) newPortPut(index int) *holdfastv1.Operation {
	const portMACPrefix = 0x0200 << 32
	groups := []string{t.getDefaultGroup()}
	if index == t.adminIndex {
		groups = append(groups, t.getAdminGroup())
	}
	return newPut(&holdfastv1.Resource{Kind: &holdfastv1.Resource_Port{Port: &holdfastv1.Port{
		Id:             t.getPortID(index),
		Network:        t.formatID("net", index%t.networkCount),
		Mac:            (portMACPrefix | entry.MAC(t.ports[index].serial)).String(),
		Ips:            t.listPortIPs(index),
		Hypervisor:     FormatHypervisor(int(t.ports[index].hypervisor)),
		SecurityGroups: groups,

		AllowedAddressPairs: t.listPairs(index),
		Bandwidth:           t.newBandwidth(),
	}}})
}

// newRouterPut returns the router, with one static route that depends on routeChangeCount.
func (t *tenant) newRouterPut() *holdfastv1.Operation {
	const routerMACPrefix = 0x0201 << 32
	router := &holdfastv1.Router{Id: t.id + "-router", Tenant: t.id, Gateway: t.gateway, Routes: []*holdfastv1.Route{{
		Destination: "192.168." + strconv.Itoa(t.routeChangeCount/2%256) + ".0/24",
		NextHop:     t.formatPortIP(t.routeChangeCount % len(t.ports)),
	}}}
	for network := range t.networkCount {
		router.Interfaces = append(router.Interfaces, &holdfastv1.RouterInterface{
			Network: t.formatID("net", network), Ip: formatAddress(network, 1), Mac: (routerMACPrefix | entry.MAC(network)).String(),
		})
	}
	t.addIPv6Interfaces(router)
	return newPut(&holdfastv1.Resource{Kind: &holdfastv1.Resource_Router{Router: router}})
}
