package pki

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"fmt"
	"net"
	"path/filepath"
	"slices"
	"strings"
	"time"
)

const (
	// DefaultValidity is the validity period of a certificate from Issue.
	DefaultValidity = 365 * 24 * time.Hour

	authorityValidity = 10 * DefaultValidity
	// clockSkewAllowance backdates certificates for hosts whose clocks lag.
	clockSkewAllowance = time.Hour
)

// Authority is a certificate authority. It is safe for concurrent use.
type Authority struct {
	material
}

// NewAuthority generates a self-signed ECDSA P-256 CA, valid for ten years.
func NewAuthority() (*Authority, error) {
	pair, err := createCertificate(&x509.Certificate{
		// The suffix keeps the subjects of two CAs distinct during a rotation.
		Subject:               pkix.Name{CommonName: "Holdfast CA " + rand.Text()[:8]},
		IsCA:                  true,
		BasicConstraintsValid: true,
		MaxPathLenZero:        true,
		KeyUsage:              x509.KeyUsageCertSign | x509.KeyUsageCRLSign,
	}, authorityValidity, nil)
	if err != nil {
		return nil, err
	}
	return newAuthority(pair), nil
}

// LoadAuthority reads a CA certificate and its private key. If certificateFile
// holds several certificates, the first must match the key.
func LoadAuthority(certificateFile, keyFile string) (*Authority, error) {
	pair, err := tls.LoadX509KeyPair(certificateFile, keyFile)
	if err != nil {
		return nil, fmt.Errorf("load CA certificate %s and key %s: %w", certificateFile, keyFile, err)
	}
	if !pair.Leaf.IsCA {
		return nil, fmt.Errorf("certificate %s is not a CA certificate", certificateFile)
	}
	return newAuthority(pair), nil
}

func newAuthority(pair tls.Certificate) *Authority {
	authority := &Authority{material{certificate: pair, roots: x509.NewCertPool(), caPEM: encodeCertificates(pair.Certificate)}}
	authority.roots.AppendCertsFromPEM(authority.caPEM)
	return authority
}

// Save writes CAFileName and CAKeyFileName into directory.
func (a *Authority) Save(directory string) error {
	return writeKeyPair(filepath.Join(directory, CAFileName), filepath.Join(directory, CAKeyFileName), a.certificate)
}

// Issue is IssueWithValidity for DefaultValidity.
func (a *Authority) Issue(id Identity, hosts ...string) (*Credentials, error) {
	return a.IssueWithValidity(id, DefaultValidity, hosts...)
}

// IssueWithValidity generates a key and a certificate for id, in memory. hosts
// are the DNS names and IP addresses that generic clients such as curl verify.
// A controller's certificate always covers the loopback addresses.
func (a *Authority) IssueWithValidity(id Identity, validity time.Duration, hosts ...string) (*Credentials, error) {
	if err := id.validate(); err != nil {
		return nil, err
	}
	if strings.TrimSpace(id.Name) != id.Name {
		return nil, fmt.Errorf("invalid identity name %q: expected no space at its start or end", id.Name)
	}
	if validity <= 0 {
		return nil, fmt.Errorf("validity %s is not positive", validity)
	}
	template := &x509.Certificate{
		Subject:               pkix.Name{CommonName: id.Name, OrganizationalUnit: []string{rolePrefix + string(id.Role)}},
		BasicConstraintsValid: true,
		KeyUsage:              x509.KeyUsageDigitalSignature,
		ExtKeyUsage:           []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth},
	}
	if id.Role == RoleController {
		template.ExtKeyUsage = append(template.ExtKeyUsage, x509.ExtKeyUsageServerAuth)
		hosts = append([]string{"localhost", "127.0.0.1", "::1"}, hosts...)
	}
	for _, host := range slices.Compact(slices.Sorted(slices.Values(hosts))) {
		if address := net.ParseIP(host); address != nil {
			template.IPAddresses = append(template.IPAddresses, address)
		} else {
			template.DNSNames = append(template.DNSNames, host)
		}
	}
	pair, err := createCertificate(template, validity, &a.certificate)
	if err != nil {
		return nil, fmt.Errorf("issue certificate for %s: %w", id, err)
	}
	credentials := &Credentials{identity: id}
	credentials.current.Store(newMaterial(material{certificate: pair, roots: a.roots, caPEM: a.caPEM}))
	return credentials, nil
}

// createCertificate generates a key and signs template with issuer, or with
// the new key if issuer is nil.
func createCertificate(template *x509.Certificate, validity time.Duration, issuer *tls.Certificate) (tls.Certificate, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return tls.Certificate{}, err
	}
	if issuer == nil {
		issuer = &tls.Certificate{Leaf: template, PrivateKey: key}
	}
	now := time.Now()
	template.NotBefore, template.NotAfter = now.Add(-clockSkewAllowance), now.Add(validity)
	der, err := x509.CreateCertificate(rand.Reader, template, issuer.Leaf, key.Public(), issuer.PrivateKey)
	if err != nil {
		return tls.Certificate{}, err
	}
	leaf, err := x509.ParseCertificate(der)
	return tls.Certificate{Certificate: [][]byte{der}, PrivateKey: key, Leaf: leaf}, err
}
