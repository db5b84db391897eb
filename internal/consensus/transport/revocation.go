package transport

import (
	"errors"
	"net"
	"slices"
)

var errRevoked = errors.New("peer identity is revoked")

// SetRevoked closes and rejects the connections from the named controllers, unless they are members or outgoing voters.
func (t *Transport) SetRevoked(names []string) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.revokedNames = slices.Clone(names)
	t.closeRevokedConnections()
}

// isRevoked needs the mutex.
func (t *Transport) isRevoked(name string) bool {
	return slices.Contains(t.revokedNames, name) && t.membership.FindPeer(name) == nil
}

// closeRevokedConnections needs the mutex.
func (t *Transport) closeRevokedConnections() {
	for conn, name := range t.inboundNames {
		if t.isRevoked(name) {
			conn.Close()
		}
	}
}

func (t *Transport) admitConnection(conn net.Conn, name string) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.isRevoked(name) {
		return errRevoked
	}
	t.inboundNames[conn] = name
	return nil
}

func (t *Transport) releaseConnection(conn net.Conn) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	delete(t.inboundNames, conn)
}
