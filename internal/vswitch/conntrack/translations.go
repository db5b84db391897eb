package conntrack

import (
	"regexp"
	"strconv"
	"strings"

	"github.com/vishvananda/netlink/nl"

	"github.com/nalora-cloud/holdfast/internal/vswitch"
)

// Translations has the connections of gateways, by zone.
type Translations map[uint16][]vswitch.TranslatedConnection

// NewTranslations returns Translations that collect the connections of zones.
func NewTranslations(zones []uint16) Translations {
	translations := make(Translations, len(zones))
	for _, zone := range zones {
		translations[zone] = nil
	}
	return translations
}

// add ignores another zone, and an IPv6 connection, which no gateway translates.
func (t Translations) add(zone uint16, connection vswitch.TrackedConnection, translatedPort uint16) {
	if list, found := t[zone]; found && connection.Source.Addr().Is4() {
		t[zone] = append(list, vswitch.TranslatedConnection{TrackedConnection: connection, TranslatedPort: translatedPort})
	}
}

// ReadKernel adds what ListConnections would return.
func (t Translations) ReadKernel() error {
	return scanTable(func(attributes []byte) {
		if connection, isOpen := parseConnection(attributes); isOpen {
			reply := findValue(findValue(attributes, nl.CTA_TUPLE_REPLY), nl.CTA_TUPLE_PROTO)
			t.add(uint16(readNumber(attributes, nl.CTA_ZONE, 2)), connection, uint16(readNumber(reply, nl.CTA_PROTO_DST_PORT, 2)))
		}
	})
}

var replyPattern = regexp.MustCompile(`,reply=\([^)]*,dport=(\d+)\),zone=(\d+)`)

// ParseDump adds what the function of that name would return.
func (t Translations) ParseDump(output string) {
	for line := range strings.Lines(output) {
		match := replyPattern.FindStringSubmatch(line)
		if match == nil {
			continue
		}
		// The pattern admits only digits.
		port, _ := strconv.ParseUint(match[1], 10, 16)
		zone, _ := strconv.ParseUint(match[2], 10, 16)
		if _, found := t[uint16(zone)]; found {
			for _, connection := range ParseDump(line) {
				t.add(uint16(zone), connection, uint16(port))
			}
		}
	}
}
