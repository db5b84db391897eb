// Package pki issues, loads and verifies the certificates that authenticate
// every Holdfast connection.
//
// A certificate's subject carries its identity: the common name is the name,
// and one organizational unit "holdfast:ROLE" is the role. Any CA can issue
// such a certificate.
package pki

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"
)

// Role determines which listeners and API methods an identity may use.
type Role string

// The roles that a certificate can carry.
const (
	RoleAdmin      Role = "admin"
	RoleOperator   Role = "operator"
	RoleReader     Role = "reader"
	RoleController Role = "controller"
	RoleAgent      Role = "agent"
)

// rolePrefix keeps an unrelated certificate of a shared CA, such as one with
// OU=admin, from being granted a role.
const rolePrefix = "holdfast:"

var allRoles = []Role{RoleAdmin, RoleOperator, RoleReader, RoleController, RoleAgent}

// ParseRole returns the role named text.
func ParseRole(text string) (Role, error) {
	if !slices.Contains(allRoles, Role(text)) {
		return "", fmt.Errorf("unknown role %q: expected one of %v", text, allRoles)
	}
	return Role(text), nil
}

// Identity is the authenticated subject of a certificate. An agent's name is
// its hypervisor ID, and a controller's name is its member name.
type Identity struct {
	Role Role
	Name string
}

// String returns the identity as "role/name".
func (id Identity) String() string { return string(id.Role) + "/" + id.Name }

// ParseIdentity is the inverse of Identity.String.
func ParseIdentity(text string) (Identity, error) {
	role, name, found := strings.Cut(text, "/")
	if !found {
		return Identity{}, fmt.Errorf("invalid identity %q: expected ROLE/NAME, such as agent/hv-0", text)
	}
	id := Identity{Role: Role(role), Name: name}
	return id, id.validate()
}

func (id Identity) validate() error {
	if _, err := ParseRole(string(id.Role)); err != nil {
		return err
	}
	if id.Name == "" || !utf8.ValidString(id.Name) || strings.ContainsFunc(id.Name, unicode.IsControl) {
		return fmt.Errorf("invalid identity name %q: expected non-empty text without control characters", id.Name)
	}
	return nil
}

// GetPeerIdentity returns the identity of the other end of a connection whose
// handshake used a configuration from Credentials.
func GetPeerIdentity(state tls.ConnectionState) (Identity, error) {
	if len(state.PeerCertificates) == 0 {
		return Identity{}, errors.New("peer presented no certificate")
	}
	return getCertificateIdentity(state.PeerCertificates[0])
}

func getCertificateIdentity(certificate *x509.Certificate) (Identity, error) {
	id := Identity{Name: certificate.Subject.CommonName}
	roleCount := 0
	for _, unit := range certificate.Subject.OrganizationalUnit {
		if role, found := strings.CutPrefix(unit, rolePrefix); found {
			id.Role = Role(role)
			roleCount++
		}
	}
	if roleCount != 1 {
		return Identity{}, fmt.Errorf("certificate subject %q has %d roles: expected exactly one OU=%sROLE",
			certificate.Subject, roleCount, rolePrefix)
	}
	if err := id.validate(); err != nil {
		return Identity{}, fmt.Errorf("certificate subject %q: %w", certificate.Subject, err)
	}
	return id, nil
}
