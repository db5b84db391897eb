package packettrace

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"connectrpc.com/connect"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/intent/intenttest"
	"github.com/nalora-cloud/holdfast/internal/view"
)

func newSnapshot(t *testing.T) *intent.Snapshot {
	newPort := func(id, network, ip, hypervisor string, groups ...string) *holdfastv1.Port {
		return &holdfastv1.Port{Id: id, Network: network, Mac: "02:00:00:00:00:0" + ip[len(ip)-1:], Ips: []string{ip}, Hypervisor: hypervisor, SecurityGroups: groups}
	}
	request := intenttest.NewRequest()
	for _, resource := range []any{
		&holdfastv1.Hypervisor{Id: "hv-0", TunnelIp: "192.0.2.1"},
		&holdfastv1.Hypervisor{Id: "hv-1", TunnelIp: "192.0.2.2"},
		&holdfastv1.Network{Id: "front", Tenant: "acme", Cidrs: []string{"10.0.0.0/24"}},
		&holdfastv1.Network{Id: "back", Tenant: "acme", Cidrs: []string{"10.0.1.0/24"}},
		&holdfastv1.Network{Id: "isolated", Tenant: "acme", Cidrs: []string{"10.0.2.0/24"}},
		&holdfastv1.Router{Id: "gateway", Tenant: "acme", Interfaces: []*holdfastv1.RouterInterface{
			{Network: "front", Ip: "10.0.0.1", Mac: "02:00:00:00:01:00"}, {Network: "back", Ip: "10.0.1.1", Mac: "02:00:00:00:01:01"},
		}},
		&holdfastv1.SecurityGroup{Id: "web", Tenant: "acme"},
		&holdfastv1.SecurityGroup{Id: "database", Tenant: "acme"},
		&holdfastv1.SecurityRule{Id: "web-out", SecurityGroup: "web", Direction: "egress"},
		&holdfastv1.SecurityRule{Id: "sql", SecurityGroup: "database", Direction: "ingress", Protocol: "tcp", PortMin: 5432, PortMax: 5439, RemoteGroup: "web"},
		&holdfastv1.SecurityRule{Id: "ssh", SecurityGroup: "database", Direction: "ingress", Protocol: "tcp", PortMin: 22, PortMax: 22, RemoteCidr: "10.0.0.0/24"},
		newPort("web-1", "front", "10.0.0.2", "hv-0", "web"),
		newPort("db-1", "back", "10.0.1.3", "hv-1", "database"),
		newPort("db-2", "front", "10.0.0.4", "hv-0", "database"),
		newPort("unbound", "front", "10.0.0.5", "", "web"),
		newPort("alone", "isolated", "10.0.2.6", "hv-0", "web"),
		newPort("db-3", "back", "10.0.1.7", "hv-1", "web"),
		&holdfastv1.Network{Id: "public", Tenant: "acme", Cidrs: []string{"198.51.100.0/24"}, Provider: &holdfastv1.Provider{PhysicalNetwork: "physical"}},
		newPort("direct", "public", "198.51.100.2", "hv-1", "web"),
		&holdfastv1.FloatingIP{Id: "spare", Network: "public", Ip: "198.51.100.10"},
		&holdfastv1.FloatingIP{Id: "stopped", Network: "public", Ip: "198.51.100.11", Port: "unbound"},
		&holdfastv1.FloatingIP{Id: "unrouted", Network: "public", Ip: "198.51.100.12", Port: "alone"},
		&holdfastv1.FloatingIP{Id: "active", Network: "public", Ip: "198.51.100.13", Port: "db-3"},
		newPort("client", "front", "10.0.0.8", "hv-0", "web"),
		&holdfastv1.FloatingIP{Id: "client", Network: "public", Ip: "198.51.100.14", Port: "client"},
		&holdfastv1.SecurityRule{Id: "https", SecurityGroup: "web", Direction: "ingress", Protocol: "tcp", PortMin: 443, PortMax: 443},
		&holdfastv1.Network{
			Id: "double", Tenant: "acme", Cidrs: []string{"100.64.0.0/24", "100.64.1.0/24"},
			Provider: &holdfastv1.Provider{PhysicalNetwork: "second"}, Dhcp: &holdfastv1.DHCP{Gateway: "100.64.0.1"},
		},
		newPort("near", "double", "100.64.0.2", "hv-0", "web"),
		newPort("far", "double", "100.64.1.3", "hv-0", "web"),
		newPort("translated", "back", "10.0.1.8", "hv-1", "web"),
		&holdfastv1.FloatingIP{Id: "far", Network: "double", Ip: "100.64.1.10", Port: "translated"},
		newPort("reservation", "back", "10.0.1.99", ""),
		&holdfastv1.FloatingIP{Id: "virtual", Network: "public", Ip: "198.51.100.15", Port: "reservation"},
		&holdfastv1.Network{Id: "leased", Tenant: "acme", Cidrs: []string{"10.0.3.0/24"}, Dhcp: &holdfastv1.DHCP{
			Gateway: "10.0.3.2", Routes: []*holdfastv1.Route{{Destination: "192.168.0.0/16", NextHop: "10.0.3.9"}},
		}},
		newPort("lessee", "leased", "10.0.3.3", "hv-0", "web"),
		newPort("tunnel", "leased", "10.0.3.9", "hv-0", "web"),
		&holdfastv1.Port{Id: "appliance", Network: "leased", Mac: "02:00:00:00:03:00", Ips: []string{"10.0.3.2"}, Hypervisor: "hv-1", PortSecurityDisabled: true},
		&holdfastv1.Port{
			Id: "pair", Network: "back", Mac: "02:00:00:00:02:00", Hypervisor: "hv-1",
			AllowedAddressPairs: []*holdfastv1.AddressPair{{Cidr: "10.0.1.7/32"}, {Cidr: "10.0.1.99/32"}},
		},
	} {
		request.Operations = append(request.Operations, intenttest.Put(resource))
	}
	state := intent.NewState()
	if err := intenttest.Apply(state, request).Result.Error; err != nil {
		t.Fatal(err)
	}
	return state.Snapshot()
}

func newRequest(source, destination string, portNumber uint32) *holdfastv1.TraceRequest {
	return &holdfastv1.TraceRequest{SourcePort: source, Destination: destination, Protocol: "TCP", DestinationPortNumber: portNumber}
}

func TestDeliveredPacketNamesTheIntentBehindItsPath(t *testing.T) {
	response, err := TracePacket(newSnapshot(t), newRequest("web-1", "db-1", 5433), computeView)
	if err != nil {
		t.Fatal(err)
	}
	if response.Verdict != "delivered" || response.DeliveredPort != "db-1" || len(response.Hops) != 2 {
		t.Fatalf("unexpected trace %v", response)
	}
	for index, expected := range [][]string{
		{"port/web-1", "security_rule/web-out", "router/gateway", "network/back", "port/db-1", "hypervisor/hv-1"},
		{"port/db-1", "security_group/database", "security_group/web", "security_rule/sql"},
	} {
		var resources []string
		for _, step := range response.Hops[index].Steps {
			resources = append(resources, step.Resources...)
		}
		for _, name := range expected {
			if !slices.Contains(resources, name) || slices.Contains(resources, "security_rule/ssh") {
				t.Errorf("hop %d names %q, expected %s and not security_rule/ssh", index, resources, name)
			}
		}
	}
}

func TestVerdictsAndErrors(t *testing.T) {
	snapshot := newSnapshot(t)
	for request, expected := range map[*holdfastv1.TraceRequest]string{
		newRequest("web-1", "10.0.0.4", 22):                                     "delivered: Port db-2 on hv-0",
		newRequest("web-1", "db-1", 80):                                         "dropped: Dropped on hv-1 in table 30 (security groups): no ingress rule of port db-1 admits the connection (its security groups: database)",
		newRequest("web-1", "db-2", 80):                                         "no ingress rule of port db-2",
		newRequest("db-1", "web-1", 80):                                         "no egress rule of port db-1",
		newRequest("web-1", "203.0.113.1", 80):                                  "no route matches",
		newRequest("web-1", "10.0.0.99", 80):                                    "ARP for 10.0.0.99 gets no answer",
		newRequest("web-1", "unbound", 80):                                      "no bound port",
		newRequest("unbound", "web-1", 80):                                      "not bound to a hypervisor",
		newRequest("alone", "web-1", 80):                                        "which has no router",
		{SourcePort: "web-1", Destination: "db-1", SourceIp: "10.0.0.77"}:       "port security",
		{SourcePort: "web-1", Destination: "db-1", SourceMac: "02:00"}:          "invalid_argument: source_mac",
		{SourcePort: "web-1", Destination: "db-1", Protocol: "gre"}:             "invalid_argument: protocol",
		{SourcePort: "web-1", Destination: "db-1", DestinationPortNumber: 5432}: "invalid_argument: protocol icmp has no port numbers",
		newRequest("web-1", "db-1", 65536):                                      "invalid_argument: destination_port_number",
		newRequest("web-1", "2001:db8::1", 80):                                  `failed_precondition: source_ip: port "web-1" has no IPv6 address`,
		newRequest("web-1", "2001:db8::g", 80):                                  "invalid_argument: destination",
		newRequest("alone", "198.51.100.2", 80):                                 "has no router. Floating IP 198.51.100.12 needs one",
		newRequest("direct", "198.51.100.10", 80):                               "dropped: Floating IP spare has no port",
		newRequest("db-3", "198.51.100.11", 80):                                 "dropped: Port unbound of floating IP stopped is not bound",
		newRequest("direct", "198.51.100.12", 80):                               "dropped: Floating IP unrouted needs a router on network isolated",
		newRequest("direct", "198.51.100.13", 80):                               "no ingress rule of port db-3",
		newRequest("client", "198.51.100.13", 80):                               "dropped: Dropped on hv-1 in table 30 (security groups): no ingress rule of port db-3",
		newRequest("client", "198.51.100.13", 443):                              "delivered: Port db-3 on hv-1",
		newRequest("client", "198.51.100.2", 80):                                "no ingress rule of port direct",
		newRequest("client", "198.51.100.2", 443):                               "delivered: Port direct on hv-1",
		newRequest("client", "198.51.100.99", 443):                              "external: The packet leaves hv-0 for the physical network, from floating IP 198.51.100.14",
		newRequest("web-1", "db-3", 443):                                        "delivered: Port db-3 on hv-1",
		newRequest("web-1", "10.0.1.99", 443):                                   "unknown: The next hop is a virtual IP",
		newRequest("lessee", "203.0.113.1", 80):                                 "delivered: Port appliance on hv-1",
		newRequest("lessee", "192.168.0.1", 80):                                 "no ingress rule of port tunnel",
		newRequest("near", "203.0.113.1", 80):                                   "external: ",
		newRequest("far", "100.64.1.99", 80):                                    "external: ",
		newRequest("far", "203.0.113.1", 80):                                    "unknown: The packet is for the physical network, but its next hop 100.64.0.1 is outside 100.64.1.0/24",
		newRequest("translated", "100.64.1.99", 80):                             "external: ",
		newRequest("translated", "203.0.113.1", 80):                             "its next hop 100.64.0.1 is outside 100.64.1.0/24, the CIDR of its source 100.64.1.10",
		newRequest("direct", "198.51.100.15", 80):                               "unknown: The floating IP stands for a virtual IP",
		newRequest("absent", "db-1", 80):                                        "not_found",
	} {
		response, err := TracePacket(snapshot, request, computeView)
		actual := fmt.Sprint(err)
		if err == nil {
			actual = response.Verdict + ": " + response.Reason
		}
		if !strings.Contains(actual, expected) {
			t.Errorf("trace of %v gives %q, expected %q", request, actual, expected)
		}
	}
}

func computeView(snapshot *intent.Snapshot, hypervisor string) ([]entry.Record, error) {
	return view.Compute(snapshot, hypervisor), nil
}

func TestRefusedViewFailsTheTraceWithItsOwnError(t *testing.T) {
	refusal := connect.NewError(connect.CodeResourceExhausted, nil)
	for admittedCount := range 2 {
		_, err := TracePacket(newSnapshot(t), newRequest("web-1", "db-1", 5432), func(snapshot *intent.Snapshot, hypervisor string) ([]entry.Record, error) {
			admittedCount--
			if admittedCount < 0 {
				return nil, refusal
			}
			return computeView(snapshot, hypervisor)
		})
		if connect.CodeOf(err) != refusal.Code() {
			t.Errorf("the error is %v, expected %v", err, refusal)
		}
	}
}
