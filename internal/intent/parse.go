package intent

import (
	"cmp"
	"errors"
	"slices"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/entry"
	"google.golang.org/protobuf/types/known/timestamppb"
)

const (
	directionIngress = "ingress"
	directionEgress  = "egress"
)

var (
	directionNames = []string{directionIngress, directionEgress}
	protocolNames  = []string{
		entry.ProtocolAny: "any", entry.ProtocolTCP: "tcp", entry.ProtocolUDP: "udp", entry.ProtocolICMP: "icmp",
	}
)

// operation is a parsed put or delete.
type operation struct {
	index int
	resourceName
	expectedVersion *uint64
	// source has the names of the references. It is nil for a delete.
	source     *holdfastv1.Resource
	references []reference
	retained   retainedKeys
	// Change.New has only the addresses and values of source until the references are resolved.
	Change
}

// CheckRequest performs the checks that need no state, so that an invalid
// request need not be proposed. Its error is an *Error.
func CheckRequest(request *holdfastv1.ApplyRequest) error {
	var p parser
	if p.parseRequest(request, nil); p.err != nil {
		return p.err
	}
	return nil
}

// parseRequest appends the operations of request to operations.
func (p *parser) parseRequest(request *holdfastv1.ApplyRequest, operations []operation) []operation {
	p.checkRequestIdentity(request.GetRequestId(), request.GetIssuedAt())
	count := p.checkCount("operations", len(request.GetOperations()), MaxOperations)
	if count == 0 {
		p.rejectValue(field{name: "operations"}, "", "must have at least one element")
	}
	operations = slices.Grow(operations, count)
	for index := 0; index < count && p.err == nil; index++ {
		parsed := p.parseOperation(request.Operations[index])
		parsed.index = index
		p.work += countWork(parsed.New)
		p.err = p.err.attributeTo(&parsed)
		p.requiredFeature.attributeTo(&parsed)
		operations = append(operations, parsed)
	}
	return operations
}

func (p *parser) checkRequestIdentity(requestID string, issuedAt *timestamppb.Timestamp) {
	if len(requestID) > MaxRequestIDLength {
		p.rejectValue(field{name: "request_id"}, requestID,
			"has %d bytes, but at most %d are allowed", len(requestID), MaxRequestIDLength)
	}
	if issuedAt != nil && !issuedAt.IsValid() {
		p.rejectValue(field{name: FieldIssuedAt}, issuedAt.Seconds, "is not a valid timestamp")
	}
}

func (p *parser) parseOperation(source *holdfastv1.Operation) (parsed operation) {
	switch {
	case source.GetPut() != nil:
		parsed.source = source.GetPut()
		labels := p.parseLabels(parsed.source.GetLabels())
		if parsed.New, parsed.id = p.parseResource(parsed.source); parsed.New != nil {
			parsed.kind = parsed.New.GetKind()
			parsed.New.GetMetadata().Labels = labels
		}
	case source.GetDelete() != nil:
		var err error
		parsed.id = source.GetDelete().Id
		if parsed.kind, err = ParseKind(source.GetDelete().Kind); errors.As(err, &p.err) {
			return parsed
		}
		p.canonical.writeCount(0)
		p.canonical.writeCount(int(parsed.kind))
	default:
		p.rejectValue(field{name: "action"}, "", "must be put or delete")
		return parsed
	}
	p.checkName(field{name: "id"}, parsed.id)
	if parsed.New != nil {
		parsed.New.GetMetadata().ID = parsed.id
	}
	parsed.expectedVersion = source.ExpectedVersion
	p.canonical.writeBool(source.ExpectedVersion != nil)
	p.canonical.writeVarint(source.GetExpectedVersion())
	return parsed
}

func (p *parser) parseResource(source *holdfastv1.Resource) (resource Resource, id string) {
	switch {
	case source.GetPort() != nil:
		return p.parsePort(source.GetPort()), source.GetPort().Id
	case source.GetSecurityRule() != nil:
		return p.parseRule(source.GetSecurityRule()), source.GetSecurityRule().Id
	case source.GetRouter() != nil:
		return p.parseRouter(source.GetRouter()), source.GetRouter().Id
	case source.GetNetwork() != nil:
		return p.parseNetwork(source.GetNetwork()), source.GetNetwork().Id
	case source.GetSecurityGroup() != nil:
		p.canonical.writeCount(int(KindSecurityGroup))
		p.checkName(field{name: "tenant"}, source.GetSecurityGroup().Tenant)
		return &SecurityGroup{}, source.GetSecurityGroup().Id
	case source.GetHypervisor() != nil:
		p.canonical.writeCount(int(KindHypervisor))
		tunnelIP := p.parseIP(field{name: "tunnel_ip"}, source.GetHypervisor().TunnelIp)
		return &Hypervisor{TunnelIP: tunnelIP}, source.GetHypervisor().Id
	}
	p.rejectValue(field{name: "put"}, "", "must contain a resource of one of the kinds %v", kindNames[1:])
	return nil, ""
}

func (p *parser) parseNetwork(source *holdfastv1.Network) *Network {
	p.canonical.writeCount(int(KindNetwork))
	p.checkName(field{name: "tenant"}, source.Tenant)
	network := &Network{CIDRs: make([]entry.Prefix, p.checkCount("cidrs", len(source.Cidrs), MaxCIDRsPerNetwork))}
	for i := range network.CIDRs {
		path := newElementField("cidrs", i, "")
		cidr := p.parsePrefix(path, source.Cidrs[i])
		for _, earlier := range network.CIDRs[:i] {
			if containsIP(earlier, cidr.IP) || containsIP(cidr, earlier.IP) {
				p.rejectValue(path, source.Cidrs[i], "overlaps %s", earlier)
			}
		}
		network.CIDRs[i] = cidr
	}
	return network
}

func (p *parser) parsePort(source *holdfastv1.Port) *Port {
	p.canonical.writeCount(int(KindPort))
	p.checkName(field{name: "network"}, source.Network)
	p.checkOptionalName(field{name: "hypervisor"}, source.Hypervisor)
	port := newPort()
	port.MAC = p.parseMAC(field{name: "mac"}, source.Mac)
	port.IPs = resize(port.IPs, p.checkCount("ips", len(source.Ips), MaxIPsPerPort))
	for i := range port.IPs {
		path := newElementField("ips", i, "")
		if port.IPs[i] = p.parseIP(path, source.Ips[i]); slices.Contains(port.IPs[:i], port.IPs[i]) {
			p.rejectValue(path, source.Ips[i], "is listed twice")
		}
	}
	// The groups are placeholders for countWork until the references are resolved.
	port.Groups = resize(port.Groups, p.checkCount("security_groups", len(source.SecurityGroups), MaxGroupsPerPort))
	for i := range port.Groups {
		p.checkName(newElementField("security_groups", i, ""), source.SecurityGroups[i])
	}
	return port
}

func (p *parser) parseRule(source *holdfastv1.SecurityRule) *SecurityRule {
	p.canonical.writeCount(int(KindSecurityRule))
	p.checkName(field{name: "security_group"}, source.SecurityGroup)
	p.checkOptionalName(field{name: "remote_group"}, source.RemoteGroup)
	protocol := cmp.Or(source.Protocol, protocolNames[entry.ProtocolAny])
	rule := &SecurityRule{
		Egress:        p.parseChoice(field{name: "direction"}, source.Direction, directionNames) == 1,
		Protocol:      entry.Protocol(p.parseChoice(field{name: "protocol"}, protocol, protocolNames)),
		PortMin:       p.parseTransportPort(field{name: "port_min"}, source.PortMin),
		PortMax:       p.parseTransportPort(field{name: "port_max"}, source.PortMax),
		HasRemoteCIDR: source.RemoteCidr != "",
	}
	if rule.PortMin > rule.PortMax {
		p.rejectValue(field{name: "port_min"}, rule.PortMin, "must not exceed port_max %d", rule.PortMax)
	}
	if rule.PortMax != 0 && rule.Protocol != entry.ProtocolTCP && rule.Protocol != entry.ProtocolUDP {
		p.rejectValue(field{name: "port_max"}, rule.PortMax, "port_min and port_max must be 0 for protocol %q", protocol)
	}
	if p.canonical.writeBool(rule.HasRemoteCIDR); rule.HasRemoteCIDR {
		rule.RemoteCIDR = p.parsePrefix(field{name: "remote_cidr"}, source.RemoteCidr)
		if source.RemoteGroup != "" {
			p.rejectValue(field{name: "remote_group"}, source.RemoteGroup,
				"must not be set together with remote_cidr %q", source.RemoteCidr)
		}
	}
	return rule
}

func (p *parser) parseRouter(source *holdfastv1.Router) *Router {
	p.canonical.writeCount(int(KindRouter))
	p.checkName(field{name: "tenant"}, source.Tenant)
	return &Router{Interfaces: p.parseInterfaces(source.Interfaces), StaticRoutes: p.parseRoutes(source.Routes)}
}

func (p *parser) parseInterfaces(sources []*holdfastv1.RouterInterface) []Interface {
	interfaces := make([]Interface, p.checkCount("interfaces", len(sources), MaxInterfacesPerRouter))
	macsByNetwork := make(map[string]entry.MAC, len(interfaces))
	for i := range interfaces {
		source, macPath := sources[i], newElementField("interfaces", i, "mac")
		p.checkName(newElementField("interfaces", i, "network"), source.GetNetwork())
		interfaces[i].IP = p.parseIP(newElementField("interfaces", i, "ip"), source.GetIp())
		interfaces[i].MAC = p.parseMAC(macPath, source.GetMac())
		if mac, found := macsByNetwork[source.GetNetwork()]; found && mac != interfaces[i].MAC {
			p.rejectValue(macPath, source.GetMac(),
				"must equal %s, the MAC of the router's other interface in network %q", mac, source.GetNetwork())
		}
		macsByNetwork[source.GetNetwork()] = interfaces[i].MAC
	}
	return interfaces
}

func (p *parser) parseRoutes(sources []*holdfastv1.Route) []entry.Route {
	routes := make([]entry.Route, p.checkCount("routes", len(sources), MaxRoutesPerRouter))
	nextHops := make(map[entry.Prefix]entry.IP, len(routes))
	for i := range routes {
		path := newElementField("routes", i, "destination")
		routes[i].Destination = p.parsePrefix(path, sources[i].GetDestination())
		routes[i].NextHop = p.parseIP(newElementField("routes", i, "next_hop"), sources[i].GetNextHop())
		if nextHop, found := nextHops[routes[i].Destination]; found && nextHop != routes[i].NextHop {
			p.rejectValue(path, sources[i].GetDestination(), "already has the next hop %s", nextHop)
		}
		nextHops[routes[i].Destination] = routes[i].NextHop
	}
	return routes
}
