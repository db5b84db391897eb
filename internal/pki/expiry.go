package pki

import (
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"sync"
	"time"
)

// warningPeriod is how long before its end a certificate is announced, but at most for a third of its validity.
const warningPeriod = 30 * 24 * time.Hour

// ExpiredError means that an identity's own certificate has expired.
type ExpiredError struct {
	Identity Identity
	NotAfter time.Time
}

func (e *ExpiredError) Error() string {
	return fmt.Sprintf("the certificate of %s expired at %s: renew it with `holdfast pki issue`", e.Identity, e.NotAfter.UTC().Format(time.RFC3339))
}

// Expiry is the end of a chain of certificates.
type Expiry struct {
	NotAfter time.Time
	// warnAfter belongs to NotAfter. A CA that ends later, at firstWarnedEnd, can be announced earlier, from firstWarnAfter.
	warnAfter, firstWarnAfter, firstWarnedEnd time.Time
}

// IsNear reports whether the chain should be renewed now. That includes an expired one.
func (e Expiry) IsNear() bool { return time.Now().After(e.firstWarnAfter) }

// GetAnnouncedEnd returns the end of the certificate because of which IsNear is true.
func (e Expiry) GetAnnouncedEnd() time.Time {
	if time.Now().After(e.warnAfter) {
		return e.NotAfter
	}
	return e.firstWarnedEnd
}

// GetChainExpiry returns the earliest expiry in chain, which is not empty.
func GetChainExpiry(chain ...*x509.Certificate) (earliest Expiry) {
	for index, certificate := range chain {
		end := certificate.NotAfter
		warnAfter := end.Add(-min(warningPeriod, end.Sub(certificate.NotBefore)/3))
		if index == 0 || end.Before(earliest.NotAfter) {
			earliest.NotAfter, earliest.warnAfter = end, warnAfter
		}
		if index == 0 || warnAfter.Before(earliest.firstWarnAfter) {
			earliest.firstWarnAfter, earliest.firstWarnedEnd = warnAfter, end
		}
	}
	return earliest
}

// getLatestExpiry returns the expiry of the longest-lived of chains, which is not empty.
func getLatestExpiry(chains [][]*x509.Certificate) (latest Expiry) {
	for _, chain := range chains {
		if expiry := GetChainExpiry(chain...); cmp.Or(expiry.NotAfter.Compare(latest.NotAfter), expiry.firstWarnAfter.Compare(latest.firstWarnAfter)) > 0 {
			latest = expiry
		}
	}
	return latest
}

// computeExpiry includes the CA if roots has it.
func (m *material) computeExpiry() Expiry {
	leaf := m.certificate.Leaf
	options := x509.VerifyOptions{Roots: m.roots, Intermediates: x509.NewCertPool(), KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageAny}}
	for _, encoded := range m.certificate.Certificate[1:] {
		if intermediate, err := x509.ParseCertificate(encoded); err == nil {
			options.Intermediates.AddCert(intermediate)
		}
	}
	if chains, err := leaf.Verify(options); err == nil {
		return getLatestExpiry(chains)
	}
	return GetChainExpiry(leaf)
}

func newMaterial(loaded material) *material {
	loaded.getExpiry = sync.OnceValue(loaded.computeExpiry)
	return &loaded
}

// GetExpiry returns the expiry of the current certificate and its CA. It reads the files if they have changed.
func (c *Credentials) GetExpiry() Expiry { return c.getMaterial().getExpiry() }

func (c *Credentials) recordClientExpiry(identity Identity, expiry Expiry, presented []*x509.Certificate, roots *x509.CertPool) {
	switch identity.Role {
	case RoleController: // It reports its own.
	case RoleAgent:
		c.agentExpiries.Store(identity.Name, expiry)
	default:
		c.callerExpiries.Store(identity, CallerExpiry{expiry, time.Now(), &presented, roots})
	}
}

// GetAgentExpiry returns the expiry of the chain that the agent of hypervisor last presented in a successful handshake.
func (c *Credentials) GetAgentExpiry(hypervisor string) (expiry Expiry, isKnown bool) {
	stored, _ := c.agentExpiries.Load(hypervisor)
	expiry, isKnown = stored.(Expiry)
	return expiry, isKnown
}

// CallerExpiry is the Expiry in an API client's last handshake.
type CallerExpiry struct {
	Expiry
	HandshakeTime time.Time
	// Expiry is that of presented under roots. The pointer keeps the struct comparable.
	presented *[]*x509.Certificate
	roots     *x509.CertPool
}

// ScanCallerExpiries iterates over the last handshakes of the admins, operators and readers.
// It verifies those that are near again after a change of the files, which may have renewed their CA.
func (c *Credentials) ScanCallerExpiries(yield func(Identity, CallerExpiry) bool) {
	roots := c.current.Load().roots
	c.callerExpiries.Range(func(identity, stored any) bool {
		expiry := stored.(CallerExpiry)
		if expiry.roots != roots && expiry.IsNear() {
			expiry.roots = roots
			if chains, err := verifyChain(tls.ConnectionState{PeerCertificates: *expiry.presented}, roots, x509.ExtKeyUsageClientAuth, time.Time{}); err == nil {
				expiry.Expiry = getLatestExpiry(chains)
			}
			c.callerExpiries.CompareAndSwap(identity, stored, expiry)
		}
		return yield(identity.(Identity), expiry)
	})
}

// ForgetCallerExpiry removes expiry, unless identity has had another handshake.
func (c *Credentials) ForgetCallerExpiry(identity Identity, expiry CallerExpiry) {
	c.callerExpiries.CompareAndDelete(identity, expiry)
}
