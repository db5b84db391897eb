package pki_test

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/pki"
)

func newAuthority(t testing.TB) *pki.Authority {
	authority, err := pki.NewAuthority()
	require.NoError(t, err)
	return authority
}

func issueCredentials(t testing.TB, authority *pki.Authority, identity string) *pki.Credentials {
	id, err := pki.ParseIdentity(identity)
	require.NoError(t, err)
	credentials, err := authority.Issue(id)
	require.NoError(t, err)
	return credentials
}

func saveAndLoad(t testing.TB, credentials *pki.Credentials, directory string) (*pki.Credentials, pki.Files) {
	files, err := credentials.Save(directory)
	require.NoError(t, err)
	loaded, err := pki.LoadCredentials(files)
	require.NoError(t, err)
	return loaded, files
}

// performHandshake returns the server's and the client's view of the connection.
func performHandshake(t testing.TB, serverConfig, clientConfig *tls.Config) (serverState, clientState tls.ConnectionState, err error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	clientSocket, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	defer clientSocket.Close()
	serverSocket, err := listener.Accept()
	require.NoError(t, err)
	defer serverSocket.Close()
	server, client := tls.Server(serverSocket, serverConfig), tls.Client(clientSocket, clientConfig)
	clientError := make(chan error)
	go func() {
		err := client.Handshake()
		if err != nil {
			clientSocket.Close() // A client that lacks a valid certificate sends no alert.
		}
		clientError <- err
	}()
	err = errors.Join(server.Handshake(), <-clientError)
	return server.ConnectionState(), client.ConnectionState(), err
}

func TestHandshakeChecksAuthorityRoleAndName(t *testing.T) {
	authority := newAuthority(t)
	controller, agent := issueCredentials(t, authority, "controller/c0"), issueCredentials(t, authority, "agent/hv/0")

	state, _, err := performHandshake(t, controller.NewServerConfig(pki.RoleAgent), agent.NewClientConfig("c0"))
	require.NoError(t, err)
	peer, err := pki.GetPeerIdentity(state)
	require.NoError(t, err)
	assert.Equal(t, pki.Identity{Role: pki.RoleAgent, Name: "hv/0"}, peer)

	untrusted := issueCredentials(t, newAuthority(t), "agent/hv-0").NewClientConfig("")
	untrusted.VerifyConnection = nil
	anonymous := agent.NewClientConfig("")
	anonymous.GetClientCertificate = nil
	expired, err := authority.IssueWithValidity(agent.GetIdentity(), time.Nanosecond)
	require.NoError(t, err)
	expiredFiles, err := expired.Save(t.TempDir())
	require.NoError(t, err)
	expiredPair, err := tls.LoadX509KeyPair(expiredFiles.CertificateFile, expiredFiles.KeyFile)
	require.NoError(t, err)
	presentsExpired := agent.NewClientConfig("")
	presentsExpired.GetClientCertificate, presentsExpired.Certificates = nil, []tls.Certificate{expiredPair}
	for expected, configs := range map[string][2]*tls.Config{
		"is not allowed on this listener": {controller.NewServerConfig(pki.RoleController), agent.NewClientConfig("")},
		`expected "c1"`:                   {controller.NewServerConfig(), agent.NewClientConfig("c1")},
		"incompatible key usage":          {agent.NewServerConfig(), controller.NewClientConfig("")},
		"unknown authority":               {controller.NewServerConfig(), untrusted},
		"didn't provide a certificate":    {controller.NewServerConfig(), anonymous},
		"x509: certificate has expired":   {controller.NewServerConfig(), presentsExpired},
		"agent/hv/0 expired at":           {controller.NewServerConfig(), expired.NewClientConfig("")},
	} {
		_, _, err := performHandshake(t, configs[0], configs[1])
		assert.ErrorContains(t, err, expected)
	}
}

func TestControllerCertificatePassesHostNameVerification(t *testing.T) {
	authority := newAuthority(t)
	controller, err := authority.Issue(pki.Identity{Role: pki.RoleController, Name: "c0"}, "c0.example.net", "192.0.2.1")
	require.NoError(t, err)
	files, err := issueCredentials(t, authority, "reader/r").Save(t.TempDir())
	require.NoError(t, err)
	pair, err := tls.LoadX509KeyPair(files.CertificateFile, files.KeyFile)
	require.NoError(t, err)
	caPEM, err := os.ReadFile(files.CAFile)
	require.NoError(t, err)
	roots := x509.NewCertPool()
	require.True(t, roots.AppendCertsFromPEM(caPEM))
	for _, host := range []string{"127.0.0.1", "localhost", "c0.example.net", "192.0.2.1"} {
		_, _, err := performHandshake(t, controller.NewServerConfig(), &tls.Config{ServerName: host, RootCAs: roots, Certificates: []tls.Certificate{pair}})
		assert.NoError(t, err, host)
	}
}

func TestReloadTakesValidFilesAndIgnoresInvalidOnes(t *testing.T) {
	authority, directory := newAuthority(t), t.TempDir()
	controller, files := saveAndLoad(t, issueCredentials(t, authority, "controller/c0"), directory)
	serverConfig, clientConfig := controller.NewServerConfig(), issueCredentials(t, authority, "agent/a").NewClientConfig("c0")
	getSerialNumber := func() string {
		_, state, err := performHandshake(t, serverConfig, clientConfig)
		require.NoError(t, err)
		return state.PeerCertificates[0].SerialNumber.String()
	}
	original := getSerialNumber()

	require.NoError(t, os.WriteFile(files.KeyFile, []byte("truncated"), 0o600))
	assert.Equal(t, original, getSerialNumber())

	_, otherFiles := saveAndLoad(t, issueCredentials(t, authority, "controller/c1"), directory)
	require.NoError(t, os.Rename(otherFiles.KeyFile, files.KeyFile))
	require.NoError(t, os.Rename(otherFiles.CertificateFile, files.CertificateFile))
	assert.Equal(t, original, getSerialNumber())

	saveAndLoad(t, issueCredentials(t, authority, "controller/c0"), directory)
	assert.NotEqual(t, original, getSerialNumber())
}

func TestReloadTrustsAnAddedAuthority(t *testing.T) {
	directory := t.TempDir()
	controller, _ := saveAndLoad(t, issueCredentials(t, newAuthority(t), "controller/c0"), directory)
	agent, _ := saveAndLoad(t, issueCredentials(t, newAuthority(t), "agent/a"), directory)
	_, _, err := performHandshake(t, controller.NewServerConfig(), agent.NewClientConfig(""))
	assert.NoError(t, err)
}

func TestSavedAuthorityIssuesAgainAndKeysArePrivate(t *testing.T) {
	authority, directory := newAuthority(t), t.TempDir()
	require.NoError(t, authority.Save(directory))
	loaded, err := pki.LoadAuthority(filepath.Join(directory, pki.CAFileName), filepath.Join(directory, pki.CAKeyFileName))
	require.NoError(t, err)
	agent, files := saveAndLoad(t, issueCredentials(t, loaded, "agent/../a"), directory)
	assert.Equal(t, directory, filepath.Dir(files.KeyFile))
	_, _, err = performHandshake(t, issueCredentials(t, authority, "controller/c0").NewServerConfig(), agent.NewClientConfig(""))
	require.NoError(t, err)
	info, err := os.Stat(files.KeyFile)
	require.NoError(t, err)
	assert.Equal(t, os.FileMode(0o600), info.Mode().Perm())

	_, err = pki.LoadAuthority(files.CertificateFile, files.KeyFile)
	assert.ErrorContains(t, err, "not a CA certificate")
}

func TestCertificatesFromOpenSSL(t *testing.T) {
	if _, err := exec.LookPath("openssl"); err != nil {
		t.Skip("openssl is not installed")
	}
	t.Chdir(t.TempDir())
	runOpenSSL := func(arguments string) {
		output, err := exec.Command("openssl", strings.Fields(arguments)...).CombinedOutput()
		require.NoError(t, err, "%s", output)
	}
	runOpenSSL("req -x509 -newkey rsa:2048 -nodes -subj /CN=corporate -keyout ca.key -out ca.crt")
	loadIssued := func(name, subject string) (*pki.Credentials, error) {
		runOpenSSL("req -new -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj " + subject + " -keyout " + name + ".key -out request.csr")
		runOpenSSL("x509 -req -in request.csr -CA ca.crt -CAkey ca.key -CAcreateserial -out " + name + ".crt")
		return pki.LoadCredentials(pki.Files{CAFile: "ca.crt", CertificateFile: name + ".crt", KeyFile: name + ".key"})
	}
	controller, err := loadIssued("controller", "/O=Nalora/OU=network/OU=holdfast:controller/CN=c0")
	require.NoError(t, err)
	agent, err := loadIssued("agent", "/OU=holdfast:agent/CN=hv-0")
	require.NoError(t, err)
	_, _, err = performHandshake(t, controller.NewServerConfig(pki.RoleAgent), agent.NewClientConfig("c0"))
	require.NoError(t, err)

	_, _, err = performHandshake(t, agent.NewServerConfig(), controller.NewClientConfig(""))
	assert.ErrorContains(t, err, "expected role controller")
	_, err = loadIssued("unrelated", "/OU=admin/CN=alice")
	assert.ErrorContains(t, err, "has 0 roles")
	_, err = loadIssued("ambiguous", "/OU=holdfast:admin/OU=holdfast:reader/CN=alice")
	assert.ErrorContains(t, err, "has 2 roles")
}

func BenchmarkIssue(b *testing.B) {
	authority := newAuthority(b)
	for b.Loop() {
		issueCredentials(b, authority, "agent/hv-0")
	}
}

func BenchmarkHandshake(b *testing.B) {
	authority := newAuthority(b)
	controller, _ := saveAndLoad(b, issueCredentials(b, authority, "controller/c0"), b.TempDir())
	serverConfig, clientConfig := controller.NewServerConfig(), issueCredentials(b, authority, "agent/hv-0").NewClientConfig("c0")
	for b.Loop() {
		_, _, err := performHandshake(b, serverConfig, clientConfig)
		require.NoError(b, err)
	}
}

func TestLongNamesGetDistinctFiles(t *testing.T) {
	authority := newAuthority(t)
	directory, paths := t.TempDir(), map[string]bool{}
	for _, name := range []string{strings.Repeat("a", 225), strings.Repeat("a", 226), strings.Repeat("é", 126) + "1", strings.Repeat("é", 126) + "2"} {
		credentials, err := authority.Issue(pki.Identity{Role: pki.RoleAgent, Name: name})
		require.NoError(t, err)
		files, err := credentials.Save(directory)
		require.NoError(t, err)
		paths[files.CertificateFile] = true
	}
	require.Len(t, paths, 4)
}

func TestExpiryIncludesTheAuthority(t *testing.T) {
	authority := newAuthority(t)
	credentials, err := authority.IssueWithValidity(pki.Identity{Role: pki.RoleAgent, Name: "hv-0"}, 20*pki.DefaultValidity)
	require.NoError(t, err)
	require.WithinDuration(t, time.Now().Add(10*pki.DefaultValidity), credentials.GetExpiry().NotAfter, time.Hour)
	require.False(t, credentials.GetExpiry().IsNear())
	now := time.Now()
	require.True(t, pki.GetChainExpiry(&x509.Certificate{NotBefore: now.Add(-pki.DefaultValidity), NotAfter: now.Add(29 * 24 * time.Hour)}).IsNear())
	require.False(t, pki.GetChainExpiry(&x509.Certificate{NotBefore: now, NotAfter: now.Add(24 * time.Hour)}).IsNear())
}
