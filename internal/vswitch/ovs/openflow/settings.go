package openflow

import "strings"

const (
	typeGetConfigRequest = 7
	typeSetConfig        = 9
	multipartPorts       = 13

	fragmentModeMask   = 3
	fragmentModeNormal = 0
)

func (c *Connection) readConfig() (config []byte, isFragmentModeNormal bool, err error) {
	replies, err := c.call(typeGetConfigRequest, nil)
	if err != nil {
		return nil, false, err
	}
	if len(replies[0]) < 4 {
		return nil, false, errTruncated
	}
	return replies[0], wire.Uint16(replies[0])&fragmentModeMask == fragmentModeNormal, nil
}

// IsFragmentModeNormal reports whether ResetFragmentMode would change nothing.
func (c *Connection) IsFragmentModeNormal() (bool, error) {
	_, isNormal, err := c.readConfig()
	return isNormal, err
}

// ResetFragmentMode undoes `ovs-ofctl set-frags`, and reports whether that was necessary.
func (c *Connection) ResetFragmentMode() (isChanged bool, err error) {
	config, isNormal, err := c.readConfig()
	if err != nil || isNormal {
		return false, err
	}
	wire.PutUint16(config, fragmentModeNormal)
	request := c.newExchange()
	request.add(typeSetConfig, config)
	request.add(typeBarrierRequest, nil)
	_, err = c.runExchange(request)
	return true, err
}

// ListBlockedPorts returns the numbers of the ports on which `ovs-ofctl mod-port` has set no-receive or no-forward.
func (c *Connection) ListBlockedPorts() ([]uint32, error) {
	const noReceive, noForward = 1 << 2, 1 << 5
	return c.listPorts(func(config, _ uint32) bool { return config&(noReceive|noForward) != 0 })
}

// ListPortsWithLink returns the numbers of the ports whose link is up.
func (c *Connection) ListPortsWithLink() ([]uint32, error) {
	const linkDown = 1
	return c.listPorts(func(_, state uint32) bool { return state&linkDown == 0 })
}

// MaxPortNameLength is where the switch truncates a port's name.
const MaxPortNameLength = 15

// ListPortNames returns the name of each port by its number.
func (c *Connection) ListPortNames() (map[uint32]string, error) {
	const nameOffset = 16 // Of struct ofp_port.
	names := map[uint32]string{}
	err := c.scanPorts(func(port []byte) {
		names[wire.Uint32(port)], _, _ = strings.Cut(string(port[nameOffset:nameOffset+MaxPortNameLength]), "\x00")
	})
	return names, err
}

func (c *Connection) listPorts(isSelected func(config, state uint32) bool) (numbers []uint32, err error) {
	const configOffset, stateOffset = 32, 36 // Of struct ofp_port.
	err = c.scanPorts(func(port []byte) {
		if isSelected(wire.Uint32(port[configOffset:]), wire.Uint32(port[stateOffset:])) {
			numbers = append(numbers, wire.Uint32(port))
		}
	})
	return numbers, err
}

// scanPorts visits each struct ofp_port.
func (c *Connection) scanPorts(visit func(port []byte)) error {
	const minLength = 40
	replies, err := c.call(typeMultipartRequest, newMultipartHeader(multipartPorts))
	for _, body := range replies {
		for len(body) > 0 {
			if len(body) < minLength {
				return errTruncated
			}
			length := int(wire.Uint16(body[4:]))
			if length < minLength || length > len(body) {
				return errTruncated
			}
			visit(body[:length])
			body = body[length:]
		}
	}
	return err
}
