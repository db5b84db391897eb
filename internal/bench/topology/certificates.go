package topology

import (
	"context"
	"net"
	"net/http"
	"path/filepath"

	"github.com/nalora-cloud/holdfast/internal/pki"
	"github.com/nalora-cloud/holdfast/internal/transport/sockets"
)

var adminIdentity = pki.Identity{Role: pki.RoleAdmin, Name: "admin"}

func (t *Topology) createCertificates() error {
	authority, err := pki.NewAuthority()
	if err != nil {
		return err
	}
	if err := authority.Save(t.getCertificateDirectory()); err != nil {
		return err
	}
	if _, err := t.IssueCertificate(adminIdentity); err != nil {
		return err
	}
	addresses := make(map[string]string)
	for _, controller := range t.Controllers {
		addresses[controller.Name] = controller.APIAddress
	}
	// Clients accept only servers with the controller role, so a fleet's control endpoint has it too.
	for _, fleet := range t.Fleets {
		addresses[fleet.Name] = fleet.Address
	}
	for name, address := range addresses {
		host, _, err := net.SplitHostPort(address)
		if err != nil {
			return err
		}
		if _, err := t.IssueCertificate(pki.Identity{Role: pki.RoleController, Name: name}, host); err != nil {
			return err
		}
	}
	return nil
}

// IssueCertificate writes a certificate and a key for identity into the topology's directory.
func (t *Topology) IssueCertificate(identity pki.Identity, hosts ...string) (pki.Files, error) {
	authority, err := pki.LoadAuthority(t.GetAuthorityFiles())
	if err != nil {
		return pki.Files{}, err
	}
	credentials, err := authority.Issue(identity, hosts...)
	if err != nil {
		return pki.Files{}, err
	}
	return credentials.Save(t.getCertificateDirectory())
}

// GetAuthorityFiles returns the paths of the CA's certificate and key.
func (t *Topology) GetAuthorityFiles() (certificateFile, keyFile string) {
	return filepath.Join(t.getCertificateDirectory(), pki.CAFileName), filepath.Join(t.getCertificateDirectory(), pki.CAKeyFileName)
}

// GetAdminFiles returns the paths of the administrator's credentials.
func (t *Topology) GetAdminFiles() pki.Files { return t.getFiles(adminIdentity) }

// GetServerFiles returns the paths of the credentials of the controller or fleet called name.
func (t *Topology) GetServerFiles(name string) pki.Files {
	return t.getFiles(pki.Identity{Role: pki.RoleController, Name: name})
}

func (t *Topology) getFiles(identity pki.Identity) pki.Files {
	caFile, _ := t.GetAuthorityFiles()
	prefix := filepath.Join(t.getCertificateDirectory(), string(identity.Role)+"-"+identity.Name)
	return pki.Files{CAFile: caFile, CertificateFile: prefix + ".crt", KeyFile: prefix + ".key"}
}

func (t *Topology) getCertificateDirectory() string { return filepath.Join(t.Directory, "pki") }

// NewAdminHTTPClient returns an HTTP/1.1 client on the network of ctx, with the administrator's
// certificate. A cancelled request closes its connection, so none outlives a
// server that lost power.
func (t *Topology) NewAdminHTTPClient(ctx context.Context) (*http.Client, error) {
	credentials, err := pki.LoadCredentials(t.GetAdminFiles())
	if err != nil {
		return nil, err
	}
	return &http.Client{Transport: &http.Transport{TLSClientConfig: credentials.NewClientConfig(""), DisableCompression: true, DialContext: sockets.GetDialer(ctx).DialContext}}, nil
}
