package intent_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/intent/intenttest"
	"github.com/stretchr/testify/require"
)

const (
	newPort   = `port: {id: c, network: web, mac: "02:00:00:00:00:0c", `
	newRule   = `security_rule: {id: x, security_group: default, direction: ingress, `
	webRouter = `router: {id: r, tenant: acme, interfaces: [{network: web, ip: 10.0.0.1, mac: "02:00:00:00:01:01"}`
)

// rejectionCase has a request whose last operation is at fault, and a prefix of the message after the operation index.
type rejectionCase struct{ request, message string }

func requireRejections(t *testing.T, code intent.Code, cases []rejectionCase) {
	state := newBaseState(t)
	for _, test := range cases {
		request := parseRequest(t, "hypervisor: {id: hv-9, tunnel_ip: 192.0.2.9}\n"+test.request)
		outcome := intenttest.Apply(state, request)
		err := outcome.Result.Error
		require.NotNil(t, err, test.request)
		require.Contains(t, err.Error(), fmt.Sprintf("operations[%d]: %s", len(request.Operations)-1, test.message))
		require.Equal(t, code, err.Code, test.request)
		require.Equal(t, code == intent.Code_FAILED_PRECONDITION, intent.CheckRequest(request) == nil, test.request)
		require.Empty(t, outcome.Changes)
		require.Nil(t, state.Snapshot().FindResource(intent.KindHypervisor, "hv-9"))
	}
}

func TestInvalidArguments(t *testing.T) {
	requireRejections(t, intent.Code_INVALID_ARGUMENT, []rejectionCase{
		{`{}`, `action "": must be put or delete`},
		{`put: {}`, `put "": must contain a resource`},
		{`delete: {kind: subnet, id: x}`, `kind "subnet": must be one of hypervisor,`},
		{`delete: {kind: port}`, `port "": id "": is required`},
		{`security_group: {id: "a\tb", tenant: t}`, `security_group "a\tb": id "a\tb": must be UTF-8 without control`},
		{`security_group: {id: g, tenant: "t "}`, `security_group "g": tenant "t ": must not start or end with a space`},
		{`security_group: {id: g, tenant: ` + strings.Repeat("t", 256) + `}`, `security_group "g": tenant "tt`},
		{`security_group: {id: g}`, `security_group "g": tenant "": is required`},
		{`hypervisor: {id: h}`, `hypervisor "h": tunnel_ip "": must be an IPv4 address`},
		{`hypervisor: {id: h, tunnel_ip: "fd00::1"}`, `hypervisor "h": tunnel_ip "fd00::1": IPv6 is not supported`},
		{`hypervisor: {id: h, tunnel_ip: "::ffff:10.0.0.1"}`, `hypervisor "h": tunnel_ip "::ffff:10.0.0.1": IPv6 is not supported`},
		{`hypervisor: {id: h, tunnel_ip: 0.0.0.0}`, `hypervisor "h": tunnel_ip "0.0.0.0": must be a nonzero unicast`},
		{`hypervisor: {id: h, tunnel_ip: 224.0.0.1}`, `hypervisor "h": tunnel_ip "224.0.0.1": must be a nonzero unicast`},
		{`network: {id: x, tenant: t, cidrs: [10.0.0.0/33]}`, `network "x": cidrs[0] "10.0.0.0/33": must be an IPv4 prefix`},
		{`network: {id: x, tenant: t, cidrs: ["fe80::/64"]}`, `network "x": cidrs[0] "fe80::/64": is in the link-local range`},
		{`network: {id: x, tenant: t, cidrs: [10.0.0.5/24]}`, `network "x": cidrs[0] "10.0.0.5/24": has host bits set; the prefix is 10.0.0.0/24`},
		{`network: {id: x, tenant: t, cidrs: [10.0.1.0/24, 10.0.0.0/8]}`, `network "x": cidrs[1] "10.0.0.0/8": overlaps 10.0.1.0/24`},
		{`port: {id: c, mac: "02:00:00:00:00:0c"}`, `port "c": network "": is required`},
		{`port: {id: c, network: web, mac: "02:00:00:00:00"}`, `port "c": mac "02:00:00:00:00": must be a MAC address`},
		{`port: {id: c, network: web, mac: "02:00:00:00:00:zz"}`, `port "c": mac "02:00:00:00:00:zz": must be a MAC address`},
		{`port: {id: c, network: web, mac: "02:00:00-00:00:0c"}`, `port "c": mac "02:00:00-00:00:0c": must be a MAC address`},
		{`port: {id: c, network: web, mac: "01:00:5e:00:00:0a"}`, `port "c": mac "01:00:5e:00:00:0a": must be a nonzero unicast`},
		{newPort + `ips: [10.0.0.5, 10.0.0.256]}`, `port "c": ips[1] "10.0.0.256": must be an IPv4 address`},
		{newPort + `ips: [10.0.0.5, 10.0.0.5]}`, `port "c": ips[1] "10.0.0.5": is listed twice`},
		{newPort + `security_groups: [""]}`, `port "c": security_groups[0] "": is required`},
		{`security_rule: {id: x, security_group: default}`, `security_rule "x": direction "": must be one of ingress, egress`},
		{newRule + `protocol: gre}`, `security_rule "x": protocol "gre": must be one of`},
		{newRule + `protocol: tcp, port_min: 1, port_max: 65536}`, `security_rule "x": port_max "65536": must be at most 65535`},
		{newRule + `protocol: tcp, port_min: 80}`, `security_rule "x": port_min "80": must not exceed port_max 0`},
		{newRule + `protocol: icmp, port_max: 8}`, `security_rule "x": port_max "8": port_min and port_max must be 0`},
		{newRule + `remote_cidr: 10.0.0.0/8, remote_group: default}`, `security_rule "x": remote_group "default": must not be set together`},
		{webRouter + `, {network: web, ip: 10.0.0.2, mac: "02:00:00:00:01:0f"}]}`, `router "r": interfaces[1].mac "02:00:00:00:01:0f": must equal`},
		{
			webRouter + `], routes: [{destination: 0.0.0.0/0, next_hop: 10.0.0.2}, {destination: 0.0.0.0/0, next_hop: 10.0.0.3}]}`,
			`router "r": routes[1].destination "0.0.0.0/0": already has the next hop 10.0.0.2`,
		},
	})
}

func TestFailedPreconditions(t *testing.T) {
	requireRejections(t, intent.Code_FAILED_PRECONDITION, []rejectionCase{
		{`delete: {kind: port, id: a}, expected_version: 7`, `port "a": expected_version "7": the resource exists with version 1`},
		{`delete: {kind: port, id: c}, expected_version: 1`, `port "c": expected_version "1": the resource does not exist`},
		{`put: {security_group: {id: default, tenant: acme}}, expected_version: 0`, `security_group "default": expected_version "0"`},
		{`hypervisor: {id: h, tunnel_ip: 192.0.2.1}`, `hypervisor "h": tunnel_ip "192.0.2.1": is already used by hypervisor "hv-0"`},

		{`port: {id: c, network: x, mac: "02:00:00:00:00:0c"}`, `port "c": network "x": the network does not exist`},
		{newPort + `hypervisor: x}`, `port "c": hypervisor "x": the hypervisor does not exist`},
		{newPort + `security_groups: [default, x]}`, `port "c": security_groups[1] "x": the security_group does not exist`},
		{newPort + `security_groups: [foreign]}`, `port "c": security_groups[0] "foreign": the security_group belongs to tenant "other", not to tenant "acme"`},
		{newPort + `ips: [10.0.9.1]}`, `port "c": ips[0] "10.0.9.1": is outside the cidrs of network "web"`},
		{newPort + `ips: [10.0.0.10]}`, `port "c": ips[0] "10.0.0.10": is already used in network "web" by port "a"`},
		{newPort + `ips: [10.0.0.1]}`, `port "c": ips[0] "10.0.0.1": is already used in network "web" by router "r"`},
		{`port: {id: c, network: web, mac: "02:00:00:00:00:0A"}`, `port "c": mac "02:00:00:00:00:0A": is already used in network "web" by port "a"`},
		{newPort + "}\n" + `port: {id: d, network: web, mac: "02:00:00:00:00:0c"}`, `port "d": mac "02:00:00:00:00:0c": is already used`},
		{"delete: {kind: network, id: spare}\n" + `port: {id: c, network: spare, mac: "02:00:00:00:00:0c"}`, `port "c": network "spare": the network does not exist`},
		{newRule + `remote_group: foreign}`, `security_rule "x": remote_group "foreign": the security_group belongs to tenant "other"`},

		{`delete: {kind: hypervisor, id: hv-0}`, `hypervisor "hv-0": id "hv-0": cannot be deleted because port "a" refers to it`},
		{`delete: {kind: network, id: db}`, `network "db": id "db": cannot be deleted because router "r" refers to it`},
		{"delete: {kind: router, id: r}\ndelete: {kind: network, id: web}", `network "web": id "web": cannot be deleted because port "a"`},
		{`delete: {kind: security_group, id: clients}`, `security_group "clients": id "clients": cannot be deleted because security_rule "ssh"`},
		{"delete: {kind: security_rule, id: ssh}\ndelete: {kind: security_group, id: default}", `security_group "default": id "default": cannot be deleted because port "a"`},

		{`network: {id: web, tenant: acme, cidrs: [10.0.0.0/29, 10.0.0.10/32]}`, `network "web": cidrs "10.0.0.0/29, 10.0.0.10/32": must contain 10.0.0.11, which port "b" uses`},
		{`network: {id: db, tenant: acme, cidrs: [10.0.1.0/24]}`, `network "db": cidrs "10.0.1.0/24": conflicts with router "r": routes[0].next_hop "10.0.2.254"`},
		{`network: {id: web, tenant: acme, cidrs: [10.0.0.0/16]}`, `network "web": cidrs "10.0.0.0/16": conflicts with router "r": interfaces[1].network "db": its cidr 10.0.1.0/24 overlaps`},
		{`network: {id: db, tenant: other, cidrs: [10.0.1.0/24, 10.0.2.0/24]}`, `network "db": tenant "other": conflicts with router "r"`},
		{"delete: {kind: router, id: r}\nnetwork: {id: web, tenant: other, cidrs: [10.0.0.0/24]}", `network "web": tenant "other": conflicts with port "a": security_groups[0] "default"`},
		{`security_group: {id: clients, tenant: other}`, `security_group "clients": tenant "other": conflicts with security_rule "ssh": remote_group "clients"`},

		{`router: {id: s, tenant: acme, interfaces: [{network: db, ip: 10.0.1.2, mac: "02:00:00:00:01:0f"}]}`, `router "s": interfaces[0].network "db": the network is already attached to router "r"`},
		{`router: {id: s, tenant: other, interfaces: [{network: spare, ip: 10.0.0.129, mac: "02:00:00:00:01:0f"}]}`, `router "s": interfaces[0].network "spare": the network belongs to tenant "acme"`},
		{webRouter + `, {network: spare, ip: 10.0.0.129, mac: "02:00:00:00:01:0f"}]}`, `router "r": interfaces[1].network "spare": its cidr 10.0.0.128/25 overlaps 10.0.0.0/24 of network "web"`},
		{webRouter + `, {network: web, ip: 10.0.0.1, mac: "02:00:00:00:01:01"}]}`, `router "r": interfaces[1].ip "10.0.0.1": is already used`},
		{webRouter + `], routes: [{destination: 0.0.0.0/0, next_hop: 10.0.1.9}]}`, `router "r": routes[0].next_hop "10.0.1.9": is outside the cidrs of the router's networks`},
	})
}

func TestListLimits(t *testing.T) {
	repeat := func(element string, limit int) string {
		return strings.Join(slices.Repeat([]string{element}, limit+1), ",")
	}
	requireRejections(t, intent.Code_RESOURCE_EXHAUSTED, []rejectionCase{
		{newPort + `security_groups: [` + repeat("g", intent.MaxGroupsPerPort) + `]}`, `port "c": security_groups "33": the element count exceeds the limit of 32`},
		{newPort + `ips: [` + repeat("x", intent.MaxIPsPerPort) + `]}`, `port "c": ips "257"`},
		{`network: {id: x, tenant: t, cidrs: [` + repeat("x", intent.MaxCIDRsPerNetwork) + `]}`, `network "x": cidrs "257"`},
		{`router: {id: x, tenant: t, interfaces: [` + repeat("{}", intent.MaxInterfacesPerRouter) + `]}`, `router "x": interfaces "4097"`},
		{`router: {id: x, tenant: t, routes: [` + repeat("{}", intent.MaxRoutesPerRouter) + `]}`, `router "x": routes "16385"`},
	})
}

func TestRequestLevelErrors(t *testing.T) {
	operations := slices.Repeat([]*holdfastv1.Operation{intenttest.Delete(intent.KindPort, "x")}, intent.MaxOperations+1)
	require.NoError(t, intent.CheckRequest(intenttest.NewRequest(operations[1:]...)))
	require.EqualError(t, intent.CheckRequest(intenttest.NewRequest(operations...)), `operations "20001": the element count exceeds the limit of 20000`)
	require.EqualError(t, intent.CheckRequest(nil), `operations "": must have at least one element`)
	request := &holdfastv1.ApplyRequest{RequestId: strings.Repeat("x", intent.MaxRequestIDLength+1), Operations: operations[:1]}
	require.ErrorContains(t, intent.CheckRequest(request), "has 1025 bytes")
}

func TestValidTransactionsInBothOrders(t *testing.T) {
	for name, text := range map[string]string{
		"port without IPs, groups or hypervisor": newPort + `}`,
		"network without CIDRs":                  `network: {id: x, tenant: t}`,
		"router without interfaces":              `router: {id: x, tenant: t}`,
		"rule without protocol or remote":        newRule + `}`,
		"deletion of a missing resource":         `delete: {kind: PORT, id: x}, expected_version: 0`,
		"matching expected_version":              `delete: {kind: port, id: a}, expected_version: 1`,
		"addresses of another network":           `port: {id: c, network: foreign, mac: "02:00:00:00:00:0a", ips: [10.0.0.10]}`,
		"CIDR growth":                            `network: {id: db, tenant: acme, cidrs: [10.0.1.0/24, 10.0.2.0/23, 128.0.0.0/1]}`,
		"one interface per CIDR": `router: {id: r, tenant: acme, interfaces: [{network: db, ip: 10.0.1.1, mac: "02:00:00:00:01:02"}, ` +
			`{network: db, ip: 10.0.2.1, mac: "02:00:00:00:01:02"}]}`,
		"address swap": `
			port: {id: a, network: web, mac: "02:00:00:00:00:0b", ips: [10.0.0.11]}
			port: {id: b, network: web, mac: "02:00:00:00:00:0a", ips: [10.0.0.10]}`,
		"tunnel IP swap": `
			hypervisor: {id: hv-0, tunnel_ip: 192.0.2.2}
			hypervisor: {id: hv-1, tunnel_ip: 192.0.2.1}`,
		"network moves between routers": webRouter + `]}
			router: {id: s, tenant: acme, interfaces: [{network: db, ip: 10.0.1.1, mac: "02:00:00:00:01:02"}]}`,
		"deletion with its referrers": `
			delete: {kind: hypervisor, id: hv-0}
			delete: {kind: port, id: a}`,
		"renumbering with the ports": `
			network: {id: web, tenant: acme, cidrs: [10.0.0.0/29]}
			delete: {kind: port, id: a}
			port: {id: b, network: web, mac: "02:00:00:00:00:0b", ips: [10.0.0.2]}`,
		"tenant change without naming ports and rules": webRouter[:strings.Index(webRouter, "acme")] + `renamed}
			network: {id: web, tenant: renamed, cidrs: [10.0.0.0/24]}
			security_group: {id: default, tenant: renamed}
			security_group: {id: clients, tenant: renamed}`,
	} {
		request := parseRequest(t, text)
		require.Nil(t, intenttest.Apply(newBaseState(t), request).Result.Error, name)
		slices.Reverse(request.Operations)
		require.Nil(t, intenttest.Apply(newBaseState(t), request).Result.Error, name)
	}
}

func TestGetReturnsCanonicalFormAndVersion(t *testing.T) {
	state := newBaseState(t)
	applyValid(t, state, `
		delete: {kind: port, id: c}
		port: {id: c, network: web, mac: 02-00-00-00-00-FF, security_groups: [clients, default, clients]}
		security_rule: {id: x, security_group: default, direction: EGRESS, protocol: Udp, remote_cidr: 0.0.0.0/0}
		security_rule: {id: z, security_group: default, direction: Ingress}
		security_group: {id: clients, tenant: acme}
		hypervisor: {id: hv-1, tunnel_ip: 192.0.2.7}
		hypervisor: {id: transient, tunnel_ip: 192.0.2.1}
		delete: {kind: hypervisor, id: transient}`)
	snapshot := state.Snapshot()
	for _, operation := range parseRequest(t, `
		port: {id: c, network: web, mac: "02:00:00:00:00:ff", security_groups: [clients, default]}, version: 2
		port: {id: b, network: web, mac: "02:00:00:00:00:0b", ips: [10.0.0.11], hypervisor: hv-1}, version: 1
		security_rule: {id: x, security_group: default, direction: egress, protocol: udp, remote_cidr: 0.0.0.0/0}, version: 2
		security_rule: {id: z, security_group: default, direction: ingress, protocol: any}, version: 2
		security_group: {id: clients, tenant: acme}, version: 2`).Operations {
		kindName, id, _ := strings.Cut(getName(operation.GetPut()), "/")
		kind, err := intent.ParseKind(kindName)
		require.NoError(t, err)
		actual, _ := snapshot.Get(kind, id)
		require.True(t, operation.GetPut().EqualVT(actual), "expected %v, got %v", operation.GetPut(), actual)
	}
	_, found := snapshot.Get(intent.KindHypervisor, "transient")
	require.False(t, found)
}
