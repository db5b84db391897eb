package entry

// FallbackServerIP, 169.254.0.67, identifies the DHCP server of a network without a gateway.
const FallbackServerIP IP = 0xa9fe0043

// DHCPServerIP, in PartitionServices, is an address to which the network's DHCP clients send their renewals. It needs feature version 5.
type DHCPServerIP struct {
	IP IP
}

// Encode returns the entry.
func (s DHCPServerIP) Encode() Entry { return newEscapedEntry(KindDHCPServerIP, uint64(s.IP), 0) }

// DHCPServerIP decodes an entry of KindDHCPServerIP.
func (e Entry) DHCPServerIP() DHCPServerIP { return DHCPServerIP{IP(e.Key)} }
