package checker

import (
	"slices"
	"testing"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/intent/intenttest"
)

// As in TestForwardingViolations, reachability has an altered resource.
func TestGatewayViolations(t *testing.T) {
	newRouter := func(gateway *holdfastv1.Gateway) *holdfastv1.Operation {
		gateway.Network = "public"
		return intenttest.Put(&holdfastv1.Router{Id: "acme", Tenant: "acme", Gateway: gateway, Interfaces: []*holdfastv1.RouterInterface{
			{Network: "net", Ip: "10.0.0.1", Mac: "02:00:00:00:00:01"}, {Network: "net", Ip: "2001:db8::1", Mac: "02:00:00:00:00:01"},
		}})
	}
	newProviderPort := func(id, suffix, hypervisor string) *holdfastv1.Port {
		return &holdfastv1.Port{Id: id, Network: "public", Mac: "02:00:00:00:01:" + suffix, Ips: []string{"2001:db8:100::" + suffix}, Hypervisor: hypervisor, PortSecurityDisabled: true}
	}
	disabled := newProviderPort("second", "11", "hv-2")
	disabled.Disabled = true
	ips, hypervisors, isWrong := []string{"198.51.100.5", "2001:db8:100::5"}, []string{"hv-1", "hv-2"}, []Kind{KindWrongForwarding}
	for name, test := range map[string]struct {
		altered  *holdfastv1.Operation
		expected []Kind
	}{
		"the true gateway":                {newRouter(&holdfastv1.Gateway{Ips: ips, Hypervisors: hypervisors}), nil},
		"another translated source":       {newRouter(&holdfastv1.Gateway{Ips: []string{"198.51.100.6", ips[1]}, Hypervisors: hypervisors}), isWrong},
		"no translation":                  {newRouter(&holdfastv1.Gateway{Ips: ips, Hypervisors: hypervisors, SnatDisabled: true}), isWrong},
		"another holder":                  {newRouter(&holdfastv1.Gateway{Ips: ips, Hypervisors: []string{"hv-1", "hv-0"}}), isWrong},
		"no IPv6":                         {newRouter(&holdfastv1.Gateway{Ips: ips[:1], Hypervisors: hypervisors}), isWrong},
		"IPv6 through a provider network": {intenttest.Put(disabled), isWrong},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSimulation(t, "hv-0", "hv-1", "hv-2")
			s.apply(false, slices.Concat(intenttest.PutHypervisors(3), []*holdfastv1.Operation{
				intenttest.Put(&holdfastv1.Network{Id: "net", Tenant: "acme", Cidrs: []string{"10.0.0.0/24", "2001:db8::/64"}}),
				intenttest.Put(&holdfastv1.Network{
					Id: "public", Tenant: "operator", Cidrs: []string{"198.51.100.0/24", "2001:db8:100::/64"}, Provider: &holdfastv1.Provider{PhysicalNetwork: "physical", Vlan: 100},
					Dhcp: &holdfastv1.DHCP{Gateway: "198.51.100.1"}, Subnets: []*holdfastv1.Subnet{{Cidr: "2001:db8:100::/64", Dhcp: &holdfastv1.DHCP{Gateway: "2001:db8:100::1"}}},
				}),
				newRouter(&holdfastv1.Gateway{Ips: ips, Hypervisors: hypervisors}),
				intenttest.Put(&holdfastv1.Port{Id: "guest", Network: "net", Mac: "02:00:00:00:00:10", Ips: []string{"10.0.0.10", "2001:db8::10"}, Hypervisor: "hv-0", PortSecurityDisabled: true}),
				intenttest.Put(newProviderPort("first", "10", "hv-1")), intenttest.Put(newProviderPort("second", "11", "hv-2")),
			})...)
			c := &checker{run: s.buildRun()}
			c.run.Calls[0].Operations = append(c.run.Calls[0].Operations, test.altered)
			c.orderCalls()
			c.checkForwarding(s.state.Snapshot())
			assertViolations(t, &Result{Violations: c.violations.examples, ViolationCounts: c.violations.counts}, test.expected...)
		})
	}
}
