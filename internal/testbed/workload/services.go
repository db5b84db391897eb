package workload

import (
	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
)

// This file has what Options.Services adds.

// serviceTenantInterval selects the tenants with services. The largest ones, which decide the fan-out, have none.
const serviceTenantInterval = 50

func (t *tenant) newDHCP(network int) *holdfastv1.DHCP {
	if !t.hasServices {
		return nil
	}
	return &holdfastv1.DHCP{Gateway: formatAddress(network, 1), DnsServers: []string{"192.0.2.53"}}
}

func (t *tenant) appendServices(operations []*holdfastv1.Operation) []*holdfastv1.Operation {
	if !t.hasServices {
		return operations
	}
	group := t.getDefaultGroup()
	return append(operations,
		newRulePut(&holdfastv1.SecurityRule{Id: t.id + "-vrrp", SecurityGroup: group, Direction: "ingress", Protocol: "112", RemoteGroup: group}),
		newRulePut(&holdfastv1.SecurityRule{Id: t.id + "-echo", SecurityGroup: group, Direction: "ingress", Protocol: "icmp", IcmpType: new(uint32(8)), RemoteCidr: "10.0.0.0/16"}))
}
