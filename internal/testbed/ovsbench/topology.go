package main

import (
	_ "embed"
	"fmt"
	"net/netip"
	"slices"
	"strconv"
	"strings"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/intent/intenttest"
)

// networksText has one line for each hypervisor, with the network of each of its
// ports. It is the Zipf-distributed sample on which OVN was measured.
//
//go:embed networks.txt
var networksText string

const (
	remoteGroupRuleCount = 14

	portBase    entry.IP = 10 << 24
	paddingBase entry.IP = 10<<24 | 128<<16
	// markerBase starts 100.64.0.0/10. Each object of the workload has its own
	// address there, which identifies its flow in the monitor's output.
	markerBase  entry.IP = 100<<24 | 64<<16
	markerCount          = 1 << 22
)

type topology struct {
	// portNetworks holds the network of each port, in order of hypervisor.
	portNetworks []int
	// hostPorts holds the ports of each hypervisor.
	hostPorts [][]int
	// networkHosts holds the hypervisors that have a port in each network.
	networkHosts map[int][]int
}

func loadTopology() (*topology, error) {
	t := &topology{networkHosts: map[int][]int{}}
	for line := range strings.Lines(networksText) {
		host := len(t.hostPorts)
		t.hostPorts = append(t.hostPorts, nil)
		for _, word := range strings.Fields(line) {
			network, err := strconv.Atoi(word)
			if err != nil {
				return nil, err
			}
			t.hostPorts[host] = append(t.hostPorts[host], len(t.portNetworks))
			t.portNetworks = append(t.portNetworks, network)
			t.networkHosts[network] = slices.Compact(append(t.networkHosts[network], host))
		}
	}
	return t, nil
}

// getName returns the ID of a network, which is also that of its tenant and its security group.
func getName(network int) string { return fmt.Sprint("net-", network) }

func getPortID(ip entry.IP) string { return fmt.Sprintf("port-%x", uint32(ip)) }

func getPortIP(port int) entry.IP { return portBase + entry.IP(port) + 1 }

func newUnboundPort(network int, ip entry.IP) *holdfastv1.Port {
	return &holdfastv1.Port{Id: getPortID(ip), Network: getName(network), Mac: (0x0a<<40 | entry.MAC(ip)).String(), Ips: []string{ip.String()}}
}

// buildIntent returns the initial intent. Each of paddingCount unbound ports adds
// one flow to every switch, because network 0 spans all hypervisors.
func (t *topology) buildIntent(paddingCount int) (operations []*holdfastv1.Operation) {
	put := func(resource any) { operations = append(operations, intenttest.Put(resource)) }
	for network := range len(t.networkHosts) {
		name := getName(network)
		put(&holdfastv1.Network{Id: name, Tenant: name, Cidrs: []string{"10.0.0.0/8", "100.64.0.0/10"}})
		put(&holdfastv1.SecurityGroup{Id: name, Tenant: name})
		put(&holdfastv1.SecurityRule{Id: name + "-egress", SecurityGroup: name, Direction: "egress"})
		for index := range uint32(remoteGroupRuleCount) {
			put(&holdfastv1.SecurityRule{Id: fmt.Sprint(name, "-", index), SecurityGroup: name, Direction: "ingress",
				Protocol: "tcp", PortMin: 8000 + index, PortMax: 8000 + index, RemoteGroup: name})
		}
	}
	for host, ports := range t.hostPorts {
		hypervisor := fmt.Sprint("hv-", host)
		put(&holdfastv1.Hypervisor{Id: hypervisor, TunnelIp: fmt.Sprint("172.31.0.", host+1)})
		for _, index := range ports {
			port := newUnboundPort(t.portNetworks[index], getPortIP(index))
			port.Hypervisor, port.SecurityGroups = hypervisor, []string{port.Network}
			put(port)
		}
	}
	for index := range entry.IP(paddingCount) {
		put(newUnboundPort(0, paddingBase+index))
	}
	return operations
}

// change adds or removes an unbound port (even marker) or a security rule (odd marker).
type change struct {
	marker     entry.IP
	network    int
	isAddition bool
}

func (c change) buildOperation() *holdfastv1.Operation {
	ruleID := fmt.Sprintf("rule-%x", uint32(c.marker))
	switch isPort := c.marker%2 == 0; {
	case isPort && c.isAddition:
		return intenttest.Put(newUnboundPort(c.network, c.marker))
	case isPort:
		return intenttest.Delete(intent.KindPort, getPortID(c.marker))
	case c.isAddition:
		return intenttest.Put(&holdfastv1.SecurityRule{Id: ruleID, SecurityGroup: getName(c.network),
			Direction: "ingress", RemoteCidr: c.marker.String() + "/32"})
	}
	return intenttest.Delete(intent.KindSecurityRule, ruleID)
}

func buildOperations(changes []change) []*holdfastv1.Operation {
	operations := make([]*holdfastv1.Operation, len(changes))
	for index, current := range changes {
		operations[index] = current.buildOperation()
	}
	return operations
}

// parseMarker finds the workload's address in the match of a neighbor flow or a rule flow.
func parseMarker(match string) (marker entry.IP, found bool) {
	for field := range strings.FieldsFuncSeq(match, func(r rune) bool { return r == ',' || r == ' ' }) {
		switch name, value, _ := strings.Cut(field, "="); name {
		case "reg6":
			number, _ := strconv.ParseUint(value, 0, 32)
			marker = entry.IP(number)
		case "ct_nw_src":
			if address, err := netip.ParseAddr(value); err == nil {
				marker = entry.NewIP(address)
			}
		}
	}
	return marker, marker-markerBase < markerCount
}
