package intent

import holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"

// Export returns the canonical API form of a resource of s.
func (s *Snapshot) Export(resource Resource) *holdfastv1.Resource {
	exported := resource.export(s)
	exported.Version = resource.GetMetadata().Version
	return exported
}

func (h *Hypervisor) export(*Snapshot) *holdfastv1.Resource {
	hypervisor := &holdfastv1.Hypervisor{Id: h.ID, TunnelIp: h.TunnelIP.String(), Labels: h.Labels.toMap()}
	return &holdfastv1.Resource{Kind: &holdfastv1.Resource_Hypervisor{Hypervisor: hypervisor}}
}

func (n *Network) export(s *Snapshot) *holdfastv1.Resource {
	network := &holdfastv1.Network{Id: n.ID, Tenant: s.GetTenantName(n.Tenant), Labels: n.Labels.toMap()}
	for _, cidr := range n.CIDRs {
		network.Cidrs = append(network.Cidrs, cidr.String())
	}
	return &holdfastv1.Resource{Kind: &holdfastv1.Resource_Network{Network: network}}
}

func (g *SecurityGroup) export(s *Snapshot) *holdfastv1.Resource {
	group := &holdfastv1.SecurityGroup{Id: g.ID, Tenant: s.GetTenantName(g.Tenant), Labels: g.Labels.toMap()}
	return &holdfastv1.Resource{Kind: &holdfastv1.Resource_SecurityGroup{SecurityGroup: group}}
}

func (r *Router) export(s *Snapshot) *holdfastv1.Resource {
	router := &holdfastv1.Router{Id: r.ID, Tenant: s.GetTenantName(r.Tenant), Labels: r.Labels.toMap()}
	for _, attachment := range r.Interfaces {
		router.Interfaces = append(router.Interfaces, &holdfastv1.RouterInterface{
			Network: s.GetID(KindNetwork, attachment.Network),
			Ip:      attachment.IP.String(),
			Mac:     attachment.MAC.String(),
		})
	}
	for _, route := range r.StaticRoutes {
		router.Routes = append(router.Routes,
			&holdfastv1.Route{Destination: route.Destination.String(), NextHop: route.NextHop.String()})
	}
	return &holdfastv1.Resource{Kind: &holdfastv1.Resource_Router{Router: router}}
}

func (r *SecurityRule) export(s *Snapshot) *holdfastv1.Resource {
	rule := &holdfastv1.SecurityRule{
		Id:            r.ID,
		SecurityGroup: s.GetID(KindSecurityGroup, r.Group),
		Direction:     directionIngress,
		Protocol:      protocolNames[r.Protocol],
		PortMin:       uint32(r.PortMin),
		PortMax:       uint32(r.PortMax),
		RemoteGroup:   s.GetID(KindSecurityGroup, r.RemoteGroup.Number),
		Labels:        r.Labels.toMap(),
	}
	if r.Egress {
		rule.Direction = directionEgress
	}
	if r.HasRemoteCIDR {
		rule.RemoteCidr = r.RemoteCIDR.String()
	}
	return &holdfastv1.Resource{Kind: &holdfastv1.Resource_SecurityRule{SecurityRule: rule}}
}

func (p *Port) export(s *Snapshot) *holdfastv1.Resource {
	port := &holdfastv1.Port{
		Id:         p.ID,
		Network:    s.GetID(KindNetwork, p.Network),
		Mac:        p.MAC.String(),
		Hypervisor: s.GetID(KindHypervisor, p.Hypervisor),
		Labels:     p.Labels.toMap(),
	}
	for _, ip := range p.IPs {
		port.Ips = append(port.Ips, ip.String())
	}
	for _, group := range p.Groups {
		port.SecurityGroups = append(port.SecurityGroups, s.GetID(KindSecurityGroup, group.Number))
	}
	return &holdfastv1.Resource{Kind: &holdfastv1.Resource_Port{Port: port}}
}
