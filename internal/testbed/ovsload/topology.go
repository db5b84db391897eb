package main

import (
	"fmt"
	"math/rand/v2"
	"slices"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/intent/intenttest"
)

const (
	// Hypervisor 0 is the measured one. The others exist only as tunnel addresses.
	remoteHypervisorCount          = 200
	localTunnelIP         entry.IP = 192<<24 | 2<<8 | 20
	remoteTunnelBase      entry.IP = 100<<24 | 64<<16
	// The hosts of a network from firstTemporaryHost on belong to ports that a step creates.
	firstTemporaryHost = 40000
	maxTenantSize      = 200000
)

type tenantShape struct{ portCount, networkCount, guestCount int }

type port struct{ tenant, network, host, hypervisor int }

func (p port) getID() string      { return fmt.Sprintf("p%d-%d-%d", p.tenant, p.network, p.host) }
func (p port) getNetwork() string { return fmt.Sprintf("n%d-%d", p.tenant, p.network) }
func (p port) getIP() entry.IP    { return entry.IP(10<<24 | p.network<<16 | p.host) }
func (p port) getMAC() entry.MAC  { return entry.MAC(2<<40 | p.tenant<<24 | p.network<<16 | p.host) }

// getRouter returns the addresses of the router's interface in the port's network.
func (p port) getRouter() port { return port{tenant: p.tenant, network: p.network, host: 1} }

func getGroup(tenant int) string { return fmt.Sprint("default", tenant) }

func getTunnelIP(hypervisor int) entry.IP {
	if hypervisor == 0 {
		return localTunnelIP
	}
	return remoteTunnelBase + entry.IP(hypervisor)
}

func (p port) newPut(otherGroups ...string) *holdfastv1.Operation {
	return intenttest.Put(&holdfastv1.Port{Id: p.getID(), Network: p.getNetwork(), Mac: p.getMAC().String(), Ips: []string{p.getIP().String()},
		Hypervisor: fmt.Sprint("hv-", p.hypervisor), SecurityGroups: append(otherGroups, getGroup(p.tenant))})
}

func getRuleID(tenant, udpPort int) string { return fmt.Sprintf("rule-%d-%d", tenant, udpPort) }

func newRulePut(tenant, udpPort int) *holdfastv1.Operation {
	return intenttest.Put(&holdfastv1.SecurityRule{Id: getRuleID(tenant, udpPort), SecurityGroup: getGroup(tenant), Direction: "ingress",
		Protocol: "udp", PortMin: uint32(udpPort), PortMax: uint32(udpPort), RemoteCidr: "10.0.0.0/16"})
}

// topology is the view of a busy hypervisor: 55 guests of 36 tenants. The last tenant has only the probes' guests.
type topology struct {
	shapes        []tenantShape
	ports, guests []port
	// The probes go from sender to receiver and to latecomer, which is deleted and created again.
	sender, receiver, latecomer port
}

func newTopology(largestTenant int, hasBusyProbes bool) *topology {
	t := &topology{shapes: slices.Concat(
		[]tenantShape{{largestTenant, 6, 12}, {2583, 5, 4}, {1665, 5, 2}, {800, 4, 1}, {400, 3, 1}, {200, 3, 1}, {100, 2, 1}},
		slices.Repeat([]tenantShape{{8, 1, 1}}, 28), []tenantShape{{5, 1, 5}})}
	random := rand.New(rand.NewPCG(1, 0))
	for tenant, shape := range t.shapes {
		for index := range shape.portCount {
			created := port{tenant: tenant, network: index % shape.networkCount, host: 10 + index/shape.networkCount}
			if index < shape.guestCount {
				t.guests = append(t.guests, created)
			} else {
				created.hypervisor = 1 + random.IntN(remoteHypervisorCount)
			}
			t.ports = append(t.ports, created)
		}
	}
	probeGuests := t.guests[len(t.guests)-3:]
	t.sender, t.receiver, t.latecomer = probeGuests[0], probeGuests[1], probeGuests[2]
	if largest := t.shapes[0]; hasBusyProbes { // These three are in its first network.
		t.sender, t.receiver, t.latecomer = t.ports[largest.guestCount], t.ports[0], t.ports[largest.networkCount]
	}
	return t
}

func (t *topology) buildIntent() (operations []*holdfastv1.Operation) {
	put := func(resource any) { operations = append(operations, intenttest.Put(resource)) }
	for index := range remoteHypervisorCount + 1 {
		put(&holdfastv1.Hypervisor{Id: fmt.Sprint("hv-", index), TunnelIp: getTunnelIP(index).String()})
	}
	for tenant, shape := range t.shapes {
		name, group := fmt.Sprint("t", tenant), getGroup(tenant)
		router := &holdfastv1.Router{Id: name, Tenant: name}
		for network := range shape.networkCount {
			gateway := port{tenant: tenant, network: network}.getRouter()
			put(&holdfastv1.Network{Id: gateway.getNetwork(), Tenant: name, Cidrs: []string{fmt.Sprintf("10.%d.0.0/16", network)}})
			router.Interfaces = append(router.Interfaces, &holdfastv1.RouterInterface{Network: gateway.getNetwork(), Ip: gateway.getIP().String(), Mac: gateway.getMAC().String()})
		}
		if shape.networkCount > 1 {
			put(router)
		}
		put(&holdfastv1.SecurityGroup{Id: group, Tenant: name})
		put(&holdfastv1.SecurityGroup{Id: group + "-admin", Tenant: name})
		put(&holdfastv1.SecurityRule{Id: group + "-tcp", SecurityGroup: group, Direction: "ingress", Protocol: "tcp", RemoteGroup: group})
		put(&holdfastv1.SecurityRule{Id: group + "-icmp", SecurityGroup: group, Direction: "ingress", Protocol: "icmp", RemoteGroup: group + "-admin"})
		put(&holdfastv1.SecurityRule{Id: group + "-egress", SecurityGroup: group, Direction: "egress"})
	}
	for _, current := range t.ports {
		operations = append(operations, current.newPut())
	}
	for _, udpPort := range []int{ruleProbe, portProbe, referenceProbe} {
		operations = append(operations, newRulePut(t.sender.tenant, udpPort))
	}
	return operations
}

// listPairs returns up to count pairs of a guest and a remote port of its tenant, in a fixed random order.
func (t *topology) listPairs(count int) (pairs [][2]port) {
	for _, guest := range t.guests {
		for _, peer := range t.ports {
			if peer.tenant == guest.tenant && peer.hypervisor != 0 {
				pairs = append(pairs, [2]port{guest, peer})
			}
		}
	}
	rand.New(rand.NewPCG(2, 0)).Shuffle(len(pairs), func(a, b int) { pairs[a], pairs[b] = pairs[b], pairs[a] })
	return pairs[:min(count, len(pairs))]
}
