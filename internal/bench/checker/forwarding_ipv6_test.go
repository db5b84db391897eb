package checker

import (
	"fmt"
	"testing"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/intent/intenttest"
)

// As in TestForwardingViolations, reachability has an altered rule.
func TestIPv6ForwardingViolations(t *testing.T) {
	newRule := func(lastPort uint32) *holdfastv1.Operation {
		return intenttest.Put(&holdfastv1.SecurityRule{Id: "in", SecurityGroup: "web", Direction: "ingress", IpVersion: 6, Protocol: "tcp", PortMin: 80, PortMax: lastPort, RemoteGroup: "web"})
	}
	for name, test := range map[string]struct {
		rule     *holdfastv1.Operation
		expected []Kind
	}{
		"the true rule":                 {newRule(80), nil},
		"a port range that is too wide": {newRule(81), []Kind{KindWrongForwarding}},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSimulation(t, "hv-0", "hv-1")
			operations := []*holdfastv1.Operation{
				intenttest.Put(&holdfastv1.Network{Id: "net", Tenant: "acme", Cidrs: []string{"2001:db8::/64"}}), intenttest.Put(&holdfastv1.SecurityGroup{Id: "web", Tenant: "acme"}),
				intenttest.Put(&holdfastv1.SecurityRule{Id: "out", SecurityGroup: "web", Direction: "egress", IpVersion: 6}), newRule(80),
			}
			for index := range 2 {
				hypervisor := fmt.Sprint("hv-", index)
				operations = append(operations, intenttest.Put(&holdfastv1.Hypervisor{Id: hypervisor, TunnelIp: fmt.Sprint("192.0.2.", index+1)}), intenttest.Put(&holdfastv1.Port{
					Id: fmt.Sprint("port-", index), Network: "net", Mac: fmt.Sprint("02:00:00:00:00:1", index), Ips: []string{fmt.Sprint("2001:db8::1", index)}, Hypervisor: hypervisor, SecurityGroups: []string{"web"},
				}))
			}
			s.apply(false, operations...)
			c := &checker{run: s.buildRun()}
			c.run.Calls[0].Operations = append(c.run.Calls[0].Operations, test.rule)
			c.orderCalls()
			c.checkForwarding(s.state.Snapshot())
			assertViolations(t, &Result{Violations: c.violations.examples, ViolationCounts: c.violations.counts}, test.expected...)
		})
	}
}
