package intent

import (
	"cmp"
	"strings"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/entry"
)

// RuleFamily has the fields of FeatureVersion5.
type RuleFamily struct {
	// IPVersion is the API's: 0, 4 or 6.
	IPVersion uint8
	// RemoteIPv6CIDR takes the role of RemoteCIDR in a rule for IPv6.
	RemoteIPv6CIDR entry.IPv6Prefix
}

// IsIPv6 reports whether the rule admits IPv6 instead of IPv4. Its ICMP protocols then stand for ICMPv6.
func (f RuleFamily) IsIPv6() bool { return f.IPVersion == 6 }

func (f *RuleFamily) visitFields(v fieldVisitor) {
	visitBounded(v, &f.IPVersion, 6)
	v.visitIPv6Prefix(&f.RemoteIPv6CIDR)
}

// extensionHeaders has those that Open vSwitch skips on its way to the protocol, by number.
var extensionHeaders = map[string]string{"43": "routing", "44": "fragment", "51": "authentication", "60": "destination options"}

// parseRuleFamily returns the protocol of source as entry.ParseProtocol spells it.
func (p *parser) parseRuleFamily(source *holdfastv1.SecurityRule, rule *SecurityRule) (protocol string) {
	protocol, path := cmp.Or(source.Protocol, "any"), field{name: "protocol"}
	if source.IpVersion != 0 {
		p.beginExtensionOf(FeatureVersion5, "ip_version", source.IpVersion)
		p.canonical.writeNumber(source.IpVersion)
		if rule.IPVersion = uint8(source.IpVersion); source.IpVersion != 4 && source.IpVersion != 6 {
			p.rejectValue(field{name: "ip_version"}, source.IpVersion, "must be 4 or 6")
		}
	}
	isICMPv6 := strings.EqualFold(protocol, entry.ICMPv6Name)
	switch {
	case !rule.IsIPv6() && isICMPv6:
		p.rejectValue(path, protocol, "needs ip_version 6")
	case !rule.IsIPv6() && isIPv6Text(source.RemoteCidr):
		p.rejectValue(field{name: "remote_cidr"}, source.RemoteCidr, "needs ip_version 6")
	case !rule.IsIPv6():
	case isICMPv6 || protocol == "58":
		return "icmp"
	case protocol == "1":
		p.rejectValue(path, protocol, "is ICMP for IPv4; with ip_version 6 use %q", entry.ICMPv6Name)
	case extensionHeaders[protocol] != "":
		p.rejectValue(path, protocol, "is the %s header of IPv6; a rule matches the protocol after it", extensionHeaders[protocol])
	}
	return protocol
}

// exportFamily completes rule.
func (r *SecurityRule) exportFamily(rule *holdfastv1.SecurityRule) {
	rule.IpVersion = uint32(r.IPVersion)
	if !r.IsIPv6() {
		return
	}
	rule.Protocol = r.Protocol.GetIPv6Name(r.Detail)
	if r.HasRemoteCIDR {
		rule.RemoteCidr = r.RemoteIPv6CIDR.String()
	}
}
