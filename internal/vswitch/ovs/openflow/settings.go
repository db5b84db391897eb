package openflow

const (
	typeGetConfigRequest = 7
	typeSetConfig        = 9
	multipartPorts       = 13

	fragmentModeMask   = 3
	fragmentModeNormal = 0
)

// ResetFragmentMode undoes `ovs-ofctl set-frags`, and reports whether that was necessary.
func (c *Connection) ResetFragmentMode() (isChanged bool, err error) {
	replies, err := c.call(typeGetConfigRequest, nil)
	if err != nil {
		return false, err
	}
	config := replies[0]
	if len(config) < 4 {
		return false, errTruncated
	}
	if wire.Uint16(config)&fragmentModeMask == fragmentModeNormal {
		return false, nil
	}
	wire.PutUint16(config, fragmentModeNormal)
	request := c.newExchange()
	request.add(typeSetConfig, config)
	request.add(typeBarrierRequest, nil)
	_, err = c.runExchange(request)
	return true, err
}

// ListBlockedPorts returns the numbers of the ports on which `ovs-ofctl mod-port` has set no-receive or no-forward.
func (c *Connection) ListBlockedPorts() (numbers []uint32, err error) {
	const configOffset, minLength, noReceive, noForward = 32, 40, 1 << 2, 1 << 5 // Of struct ofp_port.
	replies, err := c.call(typeMultipartRequest, newMultipartHeader(multipartPorts))
	for _, body := range replies {
		for len(body) > 0 {
			if len(body) < minLength {
				return nil, errTruncated
			}
			length := int(wire.Uint16(body[4:]))
			if length < minLength || length > len(body) {
				return nil, errTruncated
			}
			if wire.Uint32(body[configOffset:])&(noReceive|noForward) != 0 {
				numbers = append(numbers, wire.Uint32(body))
			}
			body = body[length:]
		}
	}
	return numbers, err
}
