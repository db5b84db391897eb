package intent

import (
	"cmp"
	"math"
	"math/bits"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/entry"
)

// The positions in the references of a rule.
const (
	ruleGroupPosition       = 0
	ruleRemoteGroupPosition = 1
)

var securityRuleKind = descriptor{
	kind: KindSecurityRule, name: "security_rule", featureVersion: FeatureVersion1,
	table: tableSecurityRules, tenancy: tenancyInherited,
	references:  []referenceIndex{{KindSecurityGroup, tableRules, getIDFromKey}, {KindSecurityGroup, tableRemoteRules, getIDFromKey}},
	newResource: func() Resource { return &SecurityRule{} },
	readHeader: func(put *holdfastv1.Resource) (putHeader, bool) {
		source := put.GetSecurityRule()
		return putHeader{id: source.GetId(), owner: source.GetSecurityGroup()}, source != nil
	},
	parse: func(p *parser, put *holdfastv1.Resource) Resource { return p.parseRule(put.GetSecurityRule()) },
	appendReferences: func(buffer []reference, put *holdfastv1.Resource) []reference {
		source := put.GetSecurityRule()
		return append(buffer, newReference(KindSecurityGroup, source.SecurityGroup), newReference(KindSecurityGroup, source.RemoteGroup))
	},
	scanFilterTargets: func(resource Resource, yield func(Kind, uint32) bool) {
		yield(KindSecurityGroup, resource.(*SecurityRule).Group)
	},
	hasVersionedEntries: true,
}

const (
	directionIngress = "ingress"
	directionEgress  = "egress"
)

var directionNames = []string{directionIngress, directionEgress}

// SecurityRule is the resolved form of a security rule.
type SecurityRule struct {
	Metadata
	Group    uint32
	Egress   bool
	Protocol entry.Protocol
	// Detail is that of entry.Rule.
	Detail uint16
	// PortMin and PortMax are both 0 for all ports.
	PortMin, PortMax uint16
	// RemoteCIDR is 0.0.0.0/0 unless HasRemoteCIDR.
	HasRemoteCIDR bool
	RemoteCIDR    entry.Prefix
	// RemoteGroup is zero if there is none.
	RemoteGroup GroupReference
	RuleFamily
}

// GetKind returns KindSecurityRule.
func (*SecurityRule) GetKind() Kind { return KindSecurityRule }

func (r *SecurityRule) visitFields(v fieldVisitor) {
	visitVarint(v, &r.Group)
	v.visitBool(&r.Egress)
	visitBounded(v, &r.Protocol, entry.ProtocolICMPCode)
	visitVarint(v, &r.PortMin)
	visitVarint(v, &r.PortMax)
	v.visitBool(&r.HasRemoteCIDR)
	v.visitPrefix(&r.RemoteCIDR)
	v.visitGroup(&r.RemoteGroup)
	if hasExtension(v, &r.Detail, r.Detail != 0 || r.IPVersion != 0) {
		visitVarint(v, &r.Detail)
	}
	if hasExtension(v, &r.RuleFamily, r.IPVersion != 0) {
		r.RuleFamily.visitFields(v)
	}
}

func (p *parser) parseRule(source *holdfastv1.SecurityRule) *SecurityRule {
	p.checkName(field{name: "security_group"}, source.SecurityGroup)
	p.checkOptionalName(field{name: "remote_group"}, source.RemoteGroup)
	rule := &SecurityRule{
		Egress:        p.parseChoice(field{name: "direction"}, source.Direction, directionNames) == 1,
		HasRemoteCIDR: source.RemoteCidr != "",
	}
	rule.Protocol, rule.Detail = p.parseProtocol(p.parseRuleFamily(source, rule))
	rule.PortMin = p.parseTransportPort(field{name: "port_min"}, source.PortMin)
	rule.PortMax = p.parseTransportPort(field{name: "port_max"}, source.PortMax)
	if rule.PortMin > rule.PortMax {
		p.rejectValue(field{name: "port_min"}, rule.PortMin, "must not exceed port_max %d", rule.PortMax)
	}
	if rule.PortMax != 0 && !rule.Protocol.HasPorts() {
		p.rejectValue(field{name: "port_max"}, rule.PortMax, "port_min and port_max must be 0 for protocol %q", cmp.Or(source.Protocol, "any"))
	}
	p.canonical.writeBool(rule.HasRemoteCIDR)
	if rule.HasRemoteCIDR {
		if path := (field{name: "remote_cidr"}); rule.IsIPv6() {
			rule.RemoteIPv6CIDR = p.parseIPv6Prefix(path, source.RemoteCidr, useAny)
		} else {
			rule.RemoteCIDR = p.parsePrefix(path, source.RemoteCidr)
		}
		if source.RemoteGroup != "" {
			p.rejectValue(field{name: "remote_group"}, source.RemoteGroup,
				"must not be set together with remote_cidr %q", source.RemoteCidr)
		}
	}
	p.parseICMPMatch(source, rule)
	return rule
}

func (p *parser) parseProtocol(text string) (entry.Protocol, uint16) {
	protocol, detail, isValid := entry.ParseProtocol(text)
	switch {
	case !isValid:
		p.rejectValue(field{name: "protocol"}, text, "must be one of any, tcp, udp, icmp, icmpv6, sctp, or a number from 1 to 255")
	case protocol > entry.ProtocolICMP || text[0] <= '9':
		p.requireFeature(FeatureVersion3, field{name: "protocol"}, text)
	}
	p.canonical.writeCount(int(detail)<<8 | int(protocol))
	return protocol, detail
}

// parseICMPMatch refines rule.Protocol.
func (p *parser) parseICMPMatch(source *holdfastv1.SecurityRule, rule *SecurityRule) {
	// Each field that is set must follow the protocol that the previous one gives.
	parseField := func(name string, value *uint32, before, after entry.Protocol, requirement string) {
		if value == nil {
			return
		}
		p.beginExtension(name, *value)
		p.canonical.writeNumber(*value)
		if rule.Protocol != before {
			p.rejectValue(field{name: name}, *value, "needs %s", requirement)
		} else if *value > math.MaxUint8 {
			p.rejectValue(field{name: name}, *value, "must be at most 255")
		}
		rule.Protocol, rule.Detail = after, rule.Detail<<8|uint16(*value)
	}
	parseField("icmp_type", source.IcmpType, entry.ProtocolICMP, entry.ProtocolICMPType, `protocol "icmp" or "icmpv6"`)
	parseField("icmp_code", source.IcmpCode, entry.ProtocolICMPType, entry.ProtocolICMPCode, "icmp_type")
}

func (r *SecurityRule) export(s *Snapshot) *holdfastv1.Resource {
	rule := &holdfastv1.SecurityRule{
		Id:            r.ID,
		SecurityGroup: s.GetID(KindSecurityGroup, r.Group),
		Direction:     directionIngress,
		Protocol:      r.Protocol.GetName(r.Detail),
		PortMin:       uint32(r.PortMin),
		PortMax:       uint32(r.PortMax),
		RemoteGroup:   s.GetID(KindSecurityGroup, r.RemoteGroup.Number),
		Labels:        r.Labels.toMap(),
	}
	rule.IcmpType, rule.IcmpCode = r.Protocol.GetICMPMatch(r.Detail)
	if r.Egress {
		rule.Direction = directionEgress
	}
	if r.HasRemoteCIDR {
		rule.RemoteCidr = r.RemoteCIDR.String()
	}
	r.exportFamily(rule)
	return &holdfastv1.Resource{Kind: &holdfastv1.Resource_SecurityRule{SecurityRule: rule}}
}

func (r *SecurityRule) copyTargetValues(references []reference) {
	r.Group, r.RemoteGroup = references[ruleGroupPosition].getNumber(), references[ruleRemoteGroupPosition].getGroup()
}

func (r *SecurityRule) countEntries() int {
	// A range of n ports is at most 2 * log2(n) aligned blocks.
	return 1 + max(1, 2*bits.Len16(r.PortMax-r.PortMin))
}

func (r *SecurityRule) changesDependencies(other Resource) bool {
	rule, isPut := other.(*SecurityRule)
	if !isPut {
		return r.RemoteGroup.Number != 0
	}
	return rule.GetRemotePartition() != r.GetRemotePartition() || rule.Group != r.Group && r.RemoteGroup.Number != 0
}

// GetRemotePartition returns the partition with the members of r's remote group, or 0 if it has none.
func (r *SecurityRule) GetRemotePartition() entry.PartitionID {
	switch {
	case r.RemoteGroup.Number == 0:
		return 0
	case r.Egress:
		return entry.NewPartitionID(entry.PartitionDestinations, r.RemoteGroup.Number)
	}
	return entry.NewPartitionID(entry.PartitionSources, r.RemoteGroup.Number)
}

func (r *SecurityRule) listIndexKeys(keys *keyList, _ Resource, _ retainedKeys) {
	keys.add(tableRules, newNameKey(r.Group, r.ID))
	if r.RemoteGroup.Number != 0 {
		keys.add(tableRemoteRules, newNameKey(r.RemoteGroup.Number, r.ID))
	}
}

func (r *SecurityRule) addToIndexes(t *transaction, current *operation) *Error {
	group, err := checkReference[*SecurityGroup](t, field{name: "security_group"}, &current.references[ruleGroupPosition], 0)
	if err != nil {
		return err
	}
	r.Tenant = group.Tenant
	t.putKey(tableRules, newNameKey(r.Group, r.ID), nil)
	remote := &current.references[ruleRemoteGroupPosition]
	if remote.id == "" {
		return nil
	}
	if err := t.checkGroupReference(field{name: "remote_group"}, remote, r.Tenant); err != nil {
		return err
	}
	t.putKey(tableRemoteRules, newNameKey(r.RemoteGroup.Number, r.ID), nil)
	return nil
}
