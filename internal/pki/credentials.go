package pki

import (
	"bytes"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
)

// Files names the PEM files of one identity. CAFile may hold several
// certificates, and CertificateFile may append intermediates to the leaf.
type Files struct {
	CAFile          string
	CertificateFile string
	KeyFile         string
}

// Credentials is an identity's certificate, private key and trusted CAs. It is
// safe for concurrent use.
type Credentials struct {
	identity Identity
	current  atomic.Pointer[material]
	// agentExpiries maps a name, and callerExpiries an Identity, to an Expiry.
	agentExpiries, callerExpiries sync.Map
	peers                         peerTable
	refusals                      RefusalLog

	files          Files // zero for credentials issued in memory
	reloadMutex    sync.Mutex
	stamps         [3]fileStamp // of the last load attempt that could read the files
	readFailureLog rate.Sometimes
}

// material is one immutable, consistent set of keys and certificates.
type material struct {
	certificate tls.Certificate
	roots       *x509.CertPool
	caPEM       []byte
	getExpiry   func() Expiry
}

// fileStamp is the hash of a file's content. Its size and modification time can survive a renewal.
type fileStamp [sha256.Size]byte

// LoadCredentials reads files. Each later handshake reads them again if they
// changed; established connections are unaffected, apart from WatchPeer. Files that do not load, or
// that carry another identity, are logged and the previous ones stay in use.
func LoadCredentials(files Files) (*Credentials, error) {
	if files.CAFile == "" || files.CertificateFile == "" || files.KeyFile == "" {
		return nil, fmt.Errorf("CA file (%q), certificate file (%q) and key file (%q) are all required",
			files.CAFile, files.CertificateFile, files.KeyFile)
	}
	credentials := &Credentials{files: files, stamps: readStamps(files), readFailureLog: rate.Sometimes{Interval: time.Minute}}
	loaded, id, err := loadMaterial(files)
	if err != nil {
		return nil, err
	}
	credentials.identity, credentials.peers.initialCAs = id, loaded.caPEM
	credentials.current.Store(loaded)
	return credentials, nil
}

func readStamps(files Files) (stamps [3]fileStamp) {
	for index, path := range []string{files.CAFile, files.CertificateFile, files.KeyFile} {
		if info, err := os.Stat(path); err != nil || !info.Mode().IsRegular() {
			continue // A pipe can be read only once.
		}
		if content, err := os.ReadFile(path); err == nil {
			stamps[index] = sha256.Sum256(content)
		}
	}
	return stamps
}

func loadMaterial(files Files) (*material, Identity, error) {
	caPEM, err := os.ReadFile(files.CAFile)
	if err != nil {
		return nil, Identity{}, fmt.Errorf("read CA file: %w", err)
	}
	roots := x509.NewCertPool()
	if !roots.AppendCertsFromPEM(caPEM) {
		return nil, Identity{}, fmt.Errorf("CA file %s contains no PEM certificate", files.CAFile)
	}
	certificate, err := tls.LoadX509KeyPair(files.CertificateFile, files.KeyFile)
	if err != nil {
		return nil, Identity{}, fmt.Errorf("load certificate %s and key %s: %w", files.CertificateFile, files.KeyFile, err)
	}
	id, err := getCertificateIdentity(certificate.Leaf)
	if err != nil {
		return nil, Identity{}, fmt.Errorf("%s: %w", files.CertificateFile, err)
	}
	return newMaterial(material{certificate: certificate, roots: roots, caPEM: caPEM}), id, nil
}

// getMaterial returns the current material. Only one caller at a time examines
// the files, so a stalled disk delays one handshake and not all of them.
func (c *Credentials) getMaterial() *material {
	if c.files != (Files{}) && c.reloadMutex.TryLock() {
		c.reloadIfChanged()
		c.reloadMutex.Unlock()
	}
	return c.current.Load()
}

// hasIncompleteBlock reports whether content has a PEM block that is truncated or damaged, which pem.Decode skips.
func hasIncompleteBlock(content []byte) bool {
	const blockStart = "\n-----BEGIN "
	text, blockCount := "\n"+string(content), 0
	for block, rest := pem.Decode(content); block != nil; block, rest = pem.Decode(rest) {
		blockCount++
	}
	lastLine := text[strings.LastIndexByte(text, '\n'):]
	return blockCount < strings.Count(text, blockStart) || lastLine != "\n" && strings.HasPrefix(blockStart, lastLine)
}

func (c *Credentials) reloadIfChanged() {
	stamps := readStamps(c.files)
	if stamps == c.stamps {
		return
	}
	loaded, id, err := loadMaterial(c.files)
	const failureMessage = "certificate reload failed; the previous certificate stays in use"
	// An error of the file system can end without a change of the stamps, so each handshake tries again.
	if errors.As(err, new(*os.PathError)) {
		c.readFailureLog.Do(func() { slog.Warn(failureMessage, "error", err) })
		return
	}
	c.stamps = stamps
	if err == nil && id != c.identity {
		err = fmt.Errorf("%s has identity %s, expected %s", c.files.CertificateFile, id, c.identity)
	}
	if err == nil && hasIncompleteBlock(loaded.caPEM) && !bytes.Equal(loaded.caPEM, c.current.Load().caPEM) {
		err = fmt.Errorf("CA file %s has an incomplete PEM block", c.files.CAFile)
	}
	if err != nil {
		slog.Warn(failureMessage, "error", err)
		return
	}
	c.current.Store(loaded)
	slog.Info("certificate reloaded", "identity", id.String(), "not_after", loaded.certificate.Leaf.NotAfter)
}

// GetIdentity returns the identity in the certificate. It never changes.
func (c *Credentials) GetIdentity() Identity { return c.identity }

// newBaseConfig disables resumption, so that every handshake presents the
// current certificate and verifies against the current CAs.
func newBaseConfig() *tls.Config {
	return &tls.Config{
		MinVersion:                  tls.VersionTLS13,
		CurvePreferences:            []tls.CurveID{tls.X25519, tls.CurveP256},
		SessionTicketsDisabled:      true,
		DynamicRecordSizingDisabled: true,
	}
}

// NewServerConfig returns a TLS 1.3 configuration that requires a client
// certificate with one of the allowed roles. With no roles it allows all.
func (c *Credentials) NewServerConfig(allowed ...Role) *tls.Config {
	config := newBaseConfig()
	config.GetCertificate = func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
		return &c.getMaterial().certificate, nil
	}
	// ClientCAs cannot be reloaded, so VerifyConnection verifies the chain.
	config.ClientAuth = tls.RequireAnyClientCert
	config.VerifyConnection = func(state tls.ConnectionState) error {
		id, err := c.verifyPeer(state, x509.ExtKeyUsageClientAuth)
		if err == nil && len(allowed) > 0 && !slices.Contains(allowed, id.Role) {
			err = fmt.Errorf("client %s is not allowed on this listener: expected a role in %v", id, allowed)
		}
		return err
	}
	return config
}

// NewClientConfig returns a TLS 1.3 configuration that accepts only the
// controller named controllerName, or any controller if that is empty.
func (c *Credentials) NewClientConfig(controllerName string) *tls.Config {
	config := newBaseConfig()
	config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
		// The server's alert would not name the cause.
		certificate := &c.getMaterial().certificate
		if time.Now().After(certificate.Leaf.NotAfter) {
			return nil, &ExpiredError{c.identity, certificate.Leaf.NotAfter}
		}
		return certificate, nil
	}
	// VerifyConnection replaces the host name check with an identity check.
	config.InsecureSkipVerify = true
	config.VerifyConnection = func(state tls.ConnectionState) error {
		id, err := c.verifyPeer(state, x509.ExtKeyUsageServerAuth)
		switch {
		case err != nil:
			return err
		case id.Role != RoleController:
			return fmt.Errorf("server has identity %s, expected role %s", id, RoleController)
		case controllerName != "" && id.Name != controllerName:
			return fmt.Errorf("server is controller %q, expected %q", id.Name, controllerName)
		}
		return nil
	}
	return config
}

func (c *Credentials) verifyPeer(state tls.ConnectionState, usage x509.ExtKeyUsage) (Identity, error) {
	id, err := GetPeerIdentity(state)
	if err != nil {
		return Identity{}, err
	}
	roots := c.getMaterial().roots
	chains, err := verifyChain(state, roots, usage, time.Time{})
	if err != nil {
		return Identity{}, fmt.Errorf("verify certificate of %s: %w", id, err)
	}
	if usage == x509.ExtKeyUsageClientAuth {
		c.recordClientExpiry(id, getLatestExpiry(chains), state.PeerCertificates, roots)
	}
	return id, nil
}

// verifyChain takes the zero time for the present.
func verifyChain(state tls.ConnectionState, roots *x509.CertPool, usage x509.ExtKeyUsage, at time.Time) ([][]*x509.Certificate, error) {
	options := x509.VerifyOptions{Roots: roots, Intermediates: x509.NewCertPool(), KeyUsages: []x509.ExtKeyUsage{usage}, CurrentTime: at}
	for _, intermediate := range state.PeerCertificates[1:] {
		options.Intermediates.AddCert(intermediate)
	}
	return state.PeerCertificates[0].Verify(options)
}

// Save writes ca.crt, ROLE-NAME.crt and ROLE-NAME.key into directory, each
// atomically. It replaces an earlier certificate of the same identity, and
// keeps an existing ca.crt, which may hold more CAs during a CA rotation.
func (c *Credentials) Save(directory string) (Files, error) {
	current := c.getMaterial()
	prefix := filepath.Join(directory, formatFileName(c.identity))
	files := Files{
		CAFile:          filepath.Join(directory, CAFileName),
		CertificateFile: prefix + ".crt",
		KeyFile:         prefix + ".key",
	}
	if err := writeKeyPair(files.CertificateFile, files.KeyFile, current.certificate); err != nil {
		return Files{}, err
	}
	return files, appendMissingCA(files.CAFile, current.caPEM)
}
