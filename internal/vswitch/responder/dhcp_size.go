package responder

import (
	"slices"

	"github.com/gopacket/gopacket/layers"
)

// This file fits the options of a reply into the size that the client accepts.

const (
	// defaultMessageSize is the size of the IP packet that every client accepts.
	defaultMessageSize = 576
	// dhcpFixedSize covers the IP and UDP headers, the fixed fields, the magic cookie and the end option.
	dhcpFixedSize = 20 + 8 + 236 + 4 + 1
	// The sizes of the fields that hold further options with the option overload (RFC 2132, section 9.3).
	dhcpFileSize, dhcpServerNameSize = 128, 64
	overloadsFile, overloadsBoth     = 1, 3
	optionHeaderSize, maxOptionSize  = 2, 255
)

// optionField is one of the three fields of a message that hold options, in the order in which a client reads them.
type optionField struct {
	options   layers.DHCPOptions
	freeBytes int
}

func (f *optionField) addOption(option layers.DHCPOption) (fits bool) {
	if fits = optionHeaderSize+len(option.Data) <= f.freeBytes; fits {
		f.options, f.freeBytes = append(f.options, option), f.freeBytes-optionHeaderSize-len(option.Data)
	}
	return fits
}

// addRoutes returns the routes that do not fit. It divides the option (RFC 3396) only between routes, because some clients parse each part alone.
func (f *optionField) addRoutes(routes [][]byte) [][]byte {
	for len(routes) > 0 {
		var value []byte
		for ; len(routes) > 0 && len(value)+len(routes[0]) <= min(maxOptionSize, f.freeBytes-optionHeaderSize); routes = routes[1:] {
			value = append(value, routes[0]...)
		}
		if value == nil {
			break
		}
		f.addOption(layers.NewDHCPOption(layers.DHCPOptClasslessStaticRoute, value))
	}
	return routes
}

func (f *optionField) encodeOptions() (encoded []byte) {
	for _, option := range f.options {
		encoded = append(append(encoded, byte(option.Type), option.Length), option.Data...)
	}
	return append(encoded, byte(layers.DHCPOptEnd))
}

// packOptions adds options and the encoded routes to those of reply, which stay in the options field, within an IP packet of maxSize bytes.
// The last routes are omitted if all three fields are full. The limit of the intent prevents that for a client identifier of up to 23 bytes.
func packOptions(reply *layers.DHCPv4, options layers.DHCPOptions, routes [][]byte, maxSize int) {
	fixed := optionField{freeBytes: maxSize - dhcpFixedSize}
	for _, option := range reply.Options {
		fixed.addOption(option)
	}
	plain := optionField{slices.Clone(fixed.options), fixed.freeBytes}
	if !slices.ContainsFunc(options, func(option layers.DHCPOption) bool { return !plain.addOption(option) }) && len(plain.addRoutes(routes)) == 0 {
		reply.Options = plain.options
		return
	}
	const overloadSize = optionHeaderSize + 1
	main, file, serverName := optionField{fixed.options, fixed.freeBytes - overloadSize}, optionField{freeBytes: dhcpFileSize - 1}, optionField{freeBytes: dhcpServerNameSize - 1}
	for _, option := range options {
		// The short options take at most 56 bytes. Some clients look for the lease time and the mask only in the options field.
		if isEssential := option.Type == layers.DHCPOptLeaseTime || option.Type == layers.DHCPOptSubnetMask; !isEssential || !main.addOption(option) {
			file.addOption(option)
		}
	}
	serverName.addRoutes(file.addRoutes(main.addRoutes(routes)))
	overload := byte(overloadsFile)
	if reply.File = file.encodeOptions(); serverName.options != nil {
		overload, reply.ServerName = overloadsBoth, serverName.encodeOptions()
	}
	reply.Options = append(main.options, layers.NewDHCPOption(layers.DHCPOptExtOptions, []byte{overload}))
}
