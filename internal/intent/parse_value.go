package intent

import (
	"cmp"
	"encoding/hex"
	"net/netip"
	"strings"
	"unicode/utf8"

	"github.com/nalora-cloud/holdfast/internal/entry"
)

// parser converts request fields and keeps the first error.
type parser struct {
	err *Error
	// canonical receives every parsed value. It is the input of the payload
	// hash, which thus depends neither on letter case nor on a protobuf encoder.
	canonical encoder
	// work is the sum of countWork for the puts, as far as it needs no state.
	work            int
	requiredFeature featureRequirement
}

func (p *parser) rejectValue(path field, value any, format string, arguments ...any) {
	if p.err == nil {
		p.err = newError(Code_INVALID_ARGUMENT, path.String(), value, format, arguments...)
	}
}

// checkCount returns count, or 0 if it exceeds limit.
func (p *parser) checkCount(list string, count, limit int) int {
	p.canonical.writeCount(count)
	if count <= limit {
		return count
	}
	if p.err == nil {
		p.err = newError(Code_RESOURCE_EXHAUSTED, list, count, "the element count exceeds the limit of %d", limit)
	}
	return 0
}

func (p *parser) checkName(path field, name string) {
	if name == "" {
		p.rejectValue(path, name, "is required")
	}
	p.checkOptionalName(path, name)
}

func (p *parser) checkOptionalName(path field, name string) {
	p.canonical.writeString(name)
	// The Unicode tables differ between Go releases, so replicas must not depend on them.
	isControl := func(character rune) bool { return character < ' ' || 0x7f <= character && character < 0xa0 }
	switch {
	case len(name) > MaxNameLength:
		p.rejectValue(path, name, "has %d bytes, but at most %d are allowed", len(name), MaxNameLength)
	case !utf8.ValidString(name) || strings.ContainsFunc(name, isControl):
		p.rejectValue(path, name, "must be UTF-8 without control characters")
	case strings.HasPrefix(name, " ") || strings.HasSuffix(name, " "):
		p.rejectValue(path, name, "must not start or end with a space")
	}
}

// parseChoice returns the index of text in choices, ignoring letter case.
func (p *parser) parseChoice(path field, text string, choices []string) int {
	for index, choice := range choices {
		if strings.EqualFold(text, choice) {
			p.canonical.writeCount(index)
			return index
		}
	}
	p.rejectValue(path, text, "must be one of %s", strings.Join(choices, ", "))
	return 0
}

func (p *parser) parseTransportPort(path field, number uint32) uint16 {
	if number > 65535 {
		p.rejectValue(path, number, "must be at most 65535")
	}
	p.canonical.writeNumber(number)
	return uint16(number)
}

func (p *parser) parseMAC(path field, text string) entry.MAC {
	var octets [macLength]byte
	valid := len(text) == 3*macLength-1 && (text[2] == ':' || text[2] == '-')
	for i := 0; valid && i < macLength; i++ {
		_, err := hex.Decode(octets[i:], []byte(text[3*i:3*i+2]))
		valid = err == nil && (i == 0 || text[3*i-1] == text[2])
	}
	mac := entry.NewMAC(octets[:])
	if !valid {
		p.rejectValue(path, text, "must be a MAC address such as 02:00:00:00:00:01")
	} else if mac == 0 || octets[0]&1 == 1 {
		p.rejectValue(path, text, "must be a nonzero unicast MAC address")
	}
	p.canonical.writeMAC(mac)
	return mac
}

const ipv6Unsupported = "IPv6 is not supported in this field; use IPv4"

func (p *parser) parseIP(path field, text string) (ip entry.IP) {
	switch address, err := netip.ParseAddr(text); {
	case err != nil:
		p.rejectValue(path, text, "must be an IPv4 address such as 10.0.0.1")
	case !address.Is4():
		p.rejectValue(path, text, ipv6Unsupported)
	default:
		ip = entry.NewIP(address)
		if ip == 0 || ip == ^entry.IP(0) || address.IsMulticast() {
			p.rejectValue(path, text, "must be a nonzero unicast IPv4 address")
		}
	}
	p.canonical.writeIP(ip)
	return ip
}

func (p *parser) parsePrefix(path field, text string) (prefix entry.Prefix) {
	switch parsed, err := netip.ParsePrefix(text); {
	case err != nil:
		p.rejectValue(path, text, "must be an IPv4 prefix such as 10.0.0.0/24")
	case !parsed.Addr().Is4():
		p.rejectValue(path, text, ipv6Unsupported)
	case parsed != parsed.Masked():
		p.rejectValue(path, text, "has host bits set; the prefix is %s", parsed.Masked())
	default:
		prefix = entry.NewPrefix(parsed)
	}
	p.canonical.writePrefix(prefix)
	return prefix
}

func getLastIP(prefix entry.Prefix) entry.IP { return prefix.IP | ^entry.IP(0)>>prefix.Length }

func containsIP(prefix entry.Prefix, ip entry.IP) bool {
	return prefix.IP <= ip && ip <= getLastIP(prefix)
}

// comparePrefixes orders prefixes so that, if any two overlap, two adjacent ones do.
func comparePrefixes(a, b entry.Prefix) int {
	return cmp.Or(cmp.Compare(a.IP, b.IP), cmp.Compare(a.Length, b.Length))
}
