package trace

import (
	"cmp"
	"fmt"
	"iter"
	"strconv"

	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/flow"
	"github.com/nalora-cloud/holdfast/internal/pipeline"
)

// NameFunc returns the ID of the resource with number, or "" if it is unknown.
// The kind is "network", "router", "security_group" or "port"; a port's number
// is its slot on the hypervisor.
type NameFunc func(kind string, number uint32) string

// Explainer maps the flows of one hypervisor back to the entries that produced them.
type Explainer struct {
	origins map[flow.Key]entry.Record
	getName NameFunc
}

// NewExplainer indexes the view from which compiler last built a table. With a nil
// getName, descriptions show numbers.
func NewExplainer(compiler *pipeline.Pipeline, records iter.Seq[entry.Record], getName NameFunc) *Explainer {
	explainer := &Explainer{map[flow.Key]entry.Record{}, getName}
	var flows []flow.Flow
	for record := range records {
		flows = compiler.AppendFlows(flows[:0], record)
		for _, current := range flows {
			if !current.IsStatic() {
				explainer.origins[current.Key] = record
			}
		}
	}
	return explainer
}

// Cause is an entry behind a step.
type Cause struct {
	Flow        flow.Flow
	Record      entry.Record
	Description string
}

// ExplainStep returns the entries behind the clauses and the flow of step. A
// static flow has none; step.Table.Name describes it.
func (e *Explainer) ExplainStep(step Step) []Cause {
	var causes []Cause
	for _, current := range append(append([]flow.Flow(nil), step.Clauses...), step.Flow) {
		if record, found := e.origins[current.Key]; found {
			causes = append(causes, Cause{current, record, e.describeRecord(record)})
		}
	}
	return causes
}

func (e *Explainer) formatResource(kind string, number uint32) string {
	if e.getName != nil {
		if name := e.getName(kind, number); name != "" {
			return kind + " " + name
		}
	}
	return fmt.Sprintf("%s #%d", kind, number)
}

func (e *Explainer) describeRecord(record entry.Record) string {
	network := func(number uint32) string { return e.formatResource("network", number) }
	router := func(number uint32) string { return e.formatResource("router", number) }
	group := func(number uint32) string { return e.formatResource("security_group", number) }
	port := func(slot uint16) string { return e.formatResource("port", uint32(slot)) }
	number := record.Partition.Number()
	switch record.Kind() {
	case entry.KindMACLocation:
		location := record.MACLocation()
		return fmt.Sprintf("%s: %s is on the hypervisor with tunnel IP %s", network(number), location.MAC, location.TunnelIP)
	case entry.KindNeighbor:
		neighbor := record.Neighbor()
		if address, isLocal := neighbor.AsLocalAddress(); isLocal {
			number = address.Network
		}
		if neighbor.Role == entry.RoleFloating && neighbor.MAC == 0 {
			return fmt.Sprintf("%s: %s is a floating IP", network(number), neighbor.IP)
		}
		return fmt.Sprintf("%s: %s is at %s", network(number), neighbor.IP, neighbor.MAC)
	case entry.KindRouterInterface:
		attachment := record.RouterInterface()
		return fmt.Sprintf("%s: interface %s in %s", e.formatResource("router", number), attachment.MAC, network(attachment.Network))
	case entry.KindRoute:
		route, nextHop := record.Route(), "connected"
		if !route.Connected {
			nextHop = "via " + route.NextHop.String()
		}
		return fmt.Sprintf("%s: route %s %s in %s", e.formatResource("router", number), route.Destination, nextHop, network(route.Network))
	case entry.KindRule:
		rule := record.Rule()
		return fmt.Sprintf("%s: %s", group(number), e.describeRule(rule, rule.Protocol.GetName(rule.Detail), rule.RemoteCIDR.String()))
	case entry.KindIPv6Rule:
		rule := record.IPv6Rule()
		return fmt.Sprintf("%s: %s (IPv6)", group(number), e.describeRule(rule.Rule, rule.Protocol.GetIPv6Name(rule.Detail), rule.RemotePrefix.String()))
	case entry.KindIPv6Member:
		return fmt.Sprintf("%s: %s is a member", group(number), record.IPv6Member().IP)
	case entry.KindIPv6Route:
		return e.formatResource("router", number) + ": " + flow.DescribeDeclared(record, flow.Names{Network: network, Port: port})
	case entry.KindConjunction:
		return group(number) + ": a rule names it as remote_group, and the remote IP is a member"
	case entry.KindMember:
		return fmt.Sprintf("%s: %s is a member", group(number), record.Member().IP)
	case entry.KindPortName:
		return port(record.PortName().Slot) + ": bound to a local interface"
	case entry.KindPortNetwork:
		return fmt.Sprintf("%s: in %s", port(record.PortNetwork().Slot), network(record.PortNetwork().Network))
	case entry.KindPortMAC:
		local := record.PortMAC()
		return fmt.Sprintf("%s: has %s in %s", port(local.Slot), local.MAC, network(local.Network))
	case entry.KindPortIP:
		source := record.PortIP()
		return fmt.Sprintf("%s: has %s and %s", port(source.Slot), source.MAC, source.IP)
	case entry.KindPortGroup:
		return fmt.Sprintf("%s: in %s", port(record.PortGroup().Slot), group(record.PortGroup().Group))
	case entry.KindHost:
		return fmt.Sprintf("the hypervisor has tunnel IP %s", record.Host().TunnelIP)
	case entry.KindTunnelPeers:
		return fmt.Sprintf("registered hypervisors have the tunnel IPs %s", record.TunnelPeers().Prefix)
	case entry.KindPortZone:
		return fmt.Sprintf("%s: has conntrack zone %d", port(record.PortZone().Slot), record.PortZone().Slot)
	case entry.KindDomainNetwork:
		return fmt.Sprintf("%s: attached to %s", e.formatResource("router", number), network(record.DomainNetwork().Network))
	case entry.KindDomainPrefix:
		prefix := record.DomainPrefix()
		return fmt.Sprintf("%s: %s is in %s", e.formatResource("router", number), prefix.Prefix, network(prefix.Network))
	}
	return cmp.Or(flow.DescribeDeclared(record, flow.Names{Network: network, Router: router, Port: port}), fmt.Sprintf("entry of the unknown kind %d", record.Kind()))
}

// describeRule takes the name of the rule's protocol as service, and its prefix as remote.
func (e *Explainer) describeRule(rule entry.Rule, service, remote string) string {
	direction, preposition := "ingress", "from"
	if rule.Egress {
		direction, preposition = "egress", "to"
	}
	if rule.Protocol == entry.ProtocolNumbered {
		service = "protocol " + service
	}
	icmpType, icmpCode := rule.Protocol.GetICMPMatch(rule.Detail)
	if icmpType != nil {
		service += fmt.Sprint(" type ", *icmpType)
	}
	if icmpCode != nil {
		service += fmt.Sprint(" code ", *icmpCode)
	}
	if rule.PortPrefixLength > 0 {
		service += " port " + strconv.Itoa(int(rule.Port))
		if last := rule.Port | 0xffff>>rule.PortPrefixLength; last != rule.Port {
			service += "-" + strconv.Itoa(int(last))
		}
	}
	if rule.RemoteGroup != 0 {
		remote = e.formatResource("security_group", rule.RemoteGroup)
	}
	return fmt.Sprintf("allow %s %s %s %s", direction, service, preposition, remote)
}
