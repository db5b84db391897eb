package pki

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"sync"
	"time"
)

const (
	// caCheckInterval is how often the CA file is examined while a peer is watched.
	caCheckInterval = time.Second
	// distrustInterval spreads the ends of a whole fleet's connections.
	distrustInterval = time.Millisecond
)

// peerTable has the peers of the established connections. TLS checks a certificate only during the handshake.
type peerTable struct {
	mutex sync.Mutex
	// initialCAs is the content of the CA file, until that changes for the first time.
	initialCAs []byte
	// verifiedCAs has the content of the CA file that each peer is known to be trusted by.
	verifiedCAs map[*watchedPeer][]byte
	// previousCAs is the content of the CA file at the last check.
	previousCAs []byte
	isChecking  bool
}

type watchedPeer struct {
	state       tls.ConnectionState
	connectedAt time.Time
	onDistrust  func()
}

// isTrustedBy accepts a CA that was valid at the handshake, or that is valid now: a renewal with the same key can start later.
func (p *watchedPeer) isTrustedBy(roots *x509.CertPool) bool {
	if _, err := verifyChain(p.state, roots, x509.ExtKeyUsageAny, p.connectedAt); err == nil {
		return true
	}
	now, unexpired := time.Now(), tls.ConnectionState{}
	for _, presented := range p.state.PeerCertificates {
		extended := *presented // Signatures are checked on the encoded form.
		extended.NotAfter = now
		unexpired.PeerCertificates = append(unexpired.PeerCertificates, &extended)
	}
	_, err := verifyChain(unexpired, roots, x509.ExtKeyUsageAny, now)
	return err == nil
}

// WatchPeer calls onDistrust, which must not block, once the CA of the peer in state has been removed from the
// CA file. The expiry of its certificate does not count. Call stop when the connection ends.
func (c *Credentials) WatchPeer(state tls.ConnectionState, onDistrust func()) (stop func()) {
	if c.files == (Files{}) {
		return func() {}
	}
	table, peer := &c.peers, &watchedPeer{state, time.Now(), onDistrust}
	table.mutex.Lock()
	defer table.mutex.Unlock()
	if table.verifiedCAs == nil {
		table.verifiedCAs = map[*watchedPeer][]byte{}
	}
	// After a change, the handshake may have used either content, so the peer is verified again.
	table.verifiedCAs[peer] = nil
	if bytes.Equal(c.current.Load().caPEM, table.initialCAs) {
		table.verifiedCAs[peer] = table.initialCAs
	} else {
		table.initialCAs = nil
	}
	if !table.isChecking {
		table.isChecking = true
		time.AfterFunc(caCheckInterval, c.checkPeers)
	}
	return func() {
		table.mutex.Lock()
		defer table.mutex.Unlock()
		delete(table.verifiedCAs, peer)
	}
}

// checkPeers schedules itself again while a peer is watched.
func (c *Credentials) checkPeers() {
	current := c.getMaterial()
	for _, peer := range c.peers.takeUnverified(current.caPEM) {
		if !peer.isTrustedBy(current.roots) {
			peer.onDistrust()
			time.Sleep(distrustInterval)
		}
	}
	c.peers.mutex.Lock()
	defer c.peers.mutex.Unlock()
	c.peers.isChecking = len(c.peers.verifiedCAs) > 0
	if c.peers.isChecking {
		time.AfterFunc(caCheckInterval, c.checkPeers)
	}
}

// takeUnverified returns the peers that have not been verified against caPEM, and records that they are.
// It returns none at the first check with caPEM, which may be a file that is still being written.
func (t *peerTable) takeUnverified(caPEM []byte) (unverified []*watchedPeer) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if !bytes.Equal(caPEM, t.initialCAs) {
		t.initialCAs = nil
	}
	if !bytes.Equal(caPEM, t.previousCAs) {
		t.previousCAs = caPEM
		return nil
	}
	for peer, verified := range t.verifiedCAs {
		if !bytes.Equal(verified, caPEM) {
			t.verifiedCAs[peer], unverified = caPEM, append(unverified, peer)
		}
	}
	return unverified
}
