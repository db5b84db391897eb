package pki_test

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRenewedCertificateLoadsAfterAReadError(t *testing.T) {
	authority, directory := newAuthority(t), t.TempDir()
	loaded, _ := saveAndLoad(t, issueCredentials(t, authority, "controller/c0"), directory)
	getSerial := func() string {
		certificate, err := loaded.NewServerConfig().GetCertificate(nil)
		require.NoError(t, err)
		return certificate.Leaf.SerialNumber.String()
	}
	previous := getSerial()
	_, err := issueCredentials(t, authority, "controller/c0").Save(directory)
	require.NoError(t, err)

	var limit syscall.Rlimit
	require.NoError(t, syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit))
	require.NoError(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Max: limit.Max}))
	withoutDescriptors := getSerial()
	require.NoError(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &limit))
	require.Equal(t, previous, withoutDescriptors)
	require.NotEqual(t, previous, getSerial())
}
