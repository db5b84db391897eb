package pki_test

import (
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/pki"
)

const day = 24 * time.Hour

// saveAuthority returns a new CA and its directory.
func saveAuthority(t *testing.T) (*pki.Authority, string) {
	authority, directory := newAuthority(t), t.TempDir()
	require.NoError(t, authority.Save(directory))
	return authority, directory
}

// renewCA returns the CA certificate in directory, with the same key and another validity, as PEM.
func renewCA(t *testing.T, directory string, notBefore, notAfter time.Time) []byte {
	pair, err := tls.LoadX509KeyPair(filepath.Join(directory, pki.CAFileName), filepath.Join(directory, pki.CAKeyFileName))
	require.NoError(t, err)
	pair.Leaf.NotBefore, pair.Leaf.NotAfter = notBefore, notAfter
	encoded, err := x509.CreateCertificate(rand.Reader, pair.Leaf, pair.Leaf, pair.Leaf.PublicKey, pair.PrivateKey)
	require.NoError(t, err)
	return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: encoded})
}

func TestRenewalOfTheCAWithTheSameKeyDistrustsNoPeer(t *testing.T) {
	for name, agentValidity := range map[string]time.Duration{"valid peer": day, "expired peer": time.Minute} {
		t.Run(name, func(t *testing.T) {
			authority, authorityDirectory := saveAuthority(t)
			controller, files := saveAndLoad(t, issueCredentials(t, authority, "controller/c0"), t.TempDir())
			agent, err := authority.IssueWithValidity(pki.Identity{Role: pki.RoleAgent, Name: "hv-0"}, agentValidity)
			require.NoError(t, err)
			state, _, err := performHandshake(t, controller.NewServerConfig(), agent.NewClientConfig("c0"))
			require.NoError(t, err)
			now := time.Now()
			synctest.Test(t, func(t *testing.T) {
				time.Sleep(time.Until(now)) // The certificates are not valid at the start of the virtual time.
				var isDistrusted atomic.Bool
				defer controller.WatchPeer(state, func() { isDistrusted.Store(true) })()
				time.Sleep(2 * time.Minute)
				require.NoError(t, os.WriteFile(files.CAFile, renewCA(t, authorityDirectory, time.Now(), now.Add(100*day)), 0o600))
				time.Sleep(5 * time.Second)
				require.False(t, isDistrusted.Load())
			})
		})
	}
}

func TestExpiryOfTheCAIsAnnouncedDespiteAShorterLeaf(t *testing.T) {
	authority, authorityDirectory := saveAuthority(t)
	issued, err := authority.IssueWithValidity(pki.Identity{Role: pki.RoleAgent, Name: "hv-0"}, 7*day)
	require.NoError(t, err)
	credentials, files := saveAndLoad(t, issued, t.TempDir())
	now := time.Now().Truncate(time.Second)
	ending := renewCA(t, authorityDirectory, now.Add(-1000*day), now.Add(20*day))
	require.NoError(t, os.WriteFile(files.CAFile, ending, 0o600))
	expiry := credentials.GetExpiry()
	require.True(t, expiry.IsNear())
	require.WithinDuration(t, now.Add(20*day), expiry.GetAnnouncedEnd(), 0)
	require.WithinDuration(t, now.Add(7*day), expiry.NotAfter, time.Hour)

	require.NoError(t, os.WriteFile(files.CAFile, append(ending, renewCA(t, authorityDirectory, now.Add(-day), now.Add(1000*day))...), 0o600))
	require.False(t, credentials.GetExpiry().IsNear(), "the file also has the renewed CA")

	leaf := &x509.Certificate{NotBefore: now.Add(-6 * day), NotAfter: now.Add(day)}
	require.Equal(t, leaf.NotAfter, pki.GetChainExpiry(leaf, &x509.Certificate{NotBefore: now.Add(-1000 * day), NotAfter: now.Add(20 * day)}).GetAnnouncedEnd())
}

func TestRenewalOfTheCAEndsTheWarningAboutAnIdleCaller(t *testing.T) {
	authority, authorityDirectory := saveAuthority(t)
	controller, files := saveAndLoad(t, issueCredentials(t, authority, "controller/c0"), t.TempDir())
	isCallerAnnounced := func(caValidity time.Duration) (isNear bool) {
		require.NoError(t, os.WriteFile(files.CAFile, renewCA(t, authorityDirectory, time.Now().Add(-1000*day), time.Now().Add(caValidity)), 0o600))
		controller.GetExpiry() // It loads the file.
		for _, expiry := range controller.ScanCallerExpiries {
			isNear = expiry.IsNear()
		}
		return isNear
	}
	require.False(t, isCallerAnnounced(20*day), "it has not connected")
	_, _, err := performHandshake(t, controller.NewServerConfig(), issueCredentials(t, authority, "admin/alice").NewClientConfig("c0"))
	require.NoError(t, err)
	require.True(t, isCallerAnnounced(20*day))
	require.False(t, isCallerAnnounced(1000*day))
}
