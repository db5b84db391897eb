package intenttest

import (
	"slices"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/intent"
)

// This file generates the sharing between tenants of feature version 5.

// newSharingGenerator returns nil for a history without sharing. One with it has few transactions that a speculation can plan.
func (g *Generator) newSharingGenerator() *Generator {
	if !g.hasSharing {
		return nil
	}
	return g.newSettingsGenerator()
}

func (g *Generator) shareGroup(group *holdfastv1.SecurityGroup) *holdfastv1.SecurityGroup {
	if draws := g.newSharingGenerator(); draws != nil {
		group.Shared = draws.drawChance(20)
	}
	return group
}

// drawSharedGroup returns "" in most cases.
func (g *Generator) drawSharedGroup() string {
	draws := g.newSharingGenerator()
	if draws == nil || !draws.drawChance(40) {
		return ""
	}
	return drawElement(draws, slices.DeleteFunc(g.listResources(intent.Filter{Kind: intent.KindSecurityGroup}), func(resource *holdfastv1.Resource) bool {
		return !resource.GetSecurityGroup().Shared
	})...).GetSecurityGroup().GetId()
}

func (g *Generator) nameSharedGroup(rule *holdfastv1.SecurityRule) *holdfastv1.SecurityRule {
	if group := g.drawSharedGroup(); group != "" && rule.RemoteGroup != "" {
		rule.RemoteGroup = group
	}
	return rule
}

func (g *Generator) joinSharedGroup(port *holdfastv1.Port) {
	if group := g.drawSharedGroup(); group != "" && !port.PortSecurityDisabled && !slices.Contains(port.SecurityGroups, group) {
		port.SecurityGroups = append(port.SecurityGroups, group)
	}
}

func (g *Generator) addTrustedTenants(network *holdfastv1.Network) {
	if draws := g.newSharingGenerator(); draws != nil {
		if network.TrustedTenants = nil; network.Shared {
			network.TrustedTenants = drawElement(draws, nil, []string{intent.AnyTenant}, []string{draws.drawTenant()})
		}
		if network.Dhcp != nil && draws.drawChance(20) {
			network.Dhcp.Routes = append(network.Dhcp.Routes, &holdfastv1.Route{Destination: "192.168.0.0/16", NextHop: drawElement(draws, "0.0.0.0", "172.16.0.1")})
		}
	}
}

func (g *Generator) attachTrustingNetwork(router *holdfastv1.Router) {
	draws := g.newSharingGenerator()
	if draws == nil {
		return
	}
	for _, resource := range g.listResources(intent.Filter{Kind: intent.KindNetwork}) {
		if network := resource.GetNetwork(); network.Tenant != router.Tenant && network.Provider == nil && len(network.TrustedTenants) > 0 && draws.drawChance(60) {
			router.Interfaces = append(router.Interfaces, &holdfastv1.RouterInterface{Network: network.Id, Ip: draws.drawIP(network), Mac: draws.drawMAC()})
		}
	}
}

// NewMixedRouterRequest returns a valid request, at feature version 5, for a bound port whose router has another tenant's network.
func NewMixedRouterRequest() *holdfastv1.ApplyRequest {
	return NewRequest(
		Put(&holdfastv1.Hypervisor{Id: ListHypervisors()[0], TunnelIp: "198.18.0.1"}),
		Put(&holdfastv1.Network{Id: "trusting", Tenant: "host", Cidrs: []string{"10.0.0.0/24"}, Shared: true, TrustedTenants: []string{"guest"}}),
		Put(&holdfastv1.Router{Id: "mixed", Tenant: "guest", Interfaces: []*holdfastv1.RouterInterface{{Network: "trusting", Ip: "10.0.0.1", Mac: "02:00:00:00:01:00"}}}),
		Put(&holdfastv1.Port{Id: "mixed", Network: "trusting", Mac: "02:00:00:00:00:01", Ips: []string{"10.0.0.2"}, Hypervisor: ListHypervisors()[0]}))
}
