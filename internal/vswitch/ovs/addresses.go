package ovs

import (
	"cmp"
	"encoding/binary"
	"net"
	"slices"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/nalora-cloud/holdfast/internal/entry"
)

// addressDevice is the device of an address. label is the device's name unless the address is an alias.
type addressDevice struct {
	net.Interface
	label string
}

// listAddresses maps each IPv4 address of the calling thread's namespace to its
// devices. net.Interface.Addrs would dump all addresses once for each device.
func listAddresses() (map[entry.IP][]addressDevice, error) {
	devices, err := net.Interfaces()
	if err != nil {
		return nil, err
	}
	dump, err := syscall.NetlinkRIB(syscall.RTM_GETADDR, syscall.AF_INET)
	if err != nil {
		return nil, err
	}
	messages, err := syscall.ParseNetlinkMessage(dump)
	if err != nil {
		return nil, err
	}
	addresses := map[entry.IP][]addressDevice{}
	for _, message := range messages {
		if message.Header.Type != syscall.RTM_NEWADDR {
			continue
		}
		attributes, err := syscall.ParseNetlinkRouteAttr(&message)
		if err != nil {
			return nil, err
		}
		deviceIndex := int(binary.NativeEndian.Uint32(message.Data[4:])) // ifaddrmsg.ifa_index.
		position := slices.IndexFunc(devices, func(device net.Interface) bool { return device.Index == deviceIndex })
		label := ""
		if index := slices.IndexFunc(attributes, func(attribute syscall.NetlinkRouteAttr) bool { return attribute.Attr.Type == syscall.IFA_LABEL }); index >= 0 {
			label = unix.ByteSliceToString(attributes[index].Value)
		}
		for _, attribute := range attributes {
			if attribute.Attr.Type != syscall.IFA_LOCAL || position < 0 {
				continue
			}
			address := entry.IP(binary.BigEndian.Uint32(attribute.Value))
			addresses[address] = append(addresses[address], addressDevice{devices[position], cmp.Or(label, devices[position].Name)})
		}
	}
	return addresses, nil
}
