package pki_test

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/pki"
)

// A configuration tool may give all files one modification time, and a renewed certificate usually has the same size.
func TestRenewedCertificateLoadsDespiteItsSizeAndModificationTime(t *testing.T) {
	authority, directory := newAuthority(t), t.TempDir()
	controller, files := saveAndLoad(t, issueCredentials(t, authority, "controller/c0"), directory)
	serverConfig, clientConfig := controller.NewServerConfig(), issueCredentials(t, authority, "agent/a").NewClientConfig("c0")
	serialNumbers := map[string]bool{}
	for range 2 {
		saveAndLoad(t, issueCredentials(t, authority, "controller/c0"), directory)
		for _, path := range []string{files.CAFile, files.CertificateFile, files.KeyFile} {
			content, err := os.ReadFile(path)
			require.NoError(t, err)
			require.NoError(t, os.WriteFile(path, append(content, bytes.Repeat([]byte{'\n'}, 4096-len(content))...), 0o600))
			require.NoError(t, os.Chtimes(path, time.Unix(1, 0), time.Unix(1, 0)))
		}
		_, state, err := performHandshake(t, serverConfig, clientConfig)
		require.NoError(t, err)
		serialNumbers[state.PeerCertificates[0].SerialNumber.String()] = true
	}
	require.Len(t, serialNumbers, 2)
}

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

func TestKeyLoadsFromAPipe(t *testing.T) {
	authority := newAuthority(t)
	_, files := saveAndLoad(t, issueCredentials(t, authority, "controller/c0"), t.TempDir())
	key, err := os.ReadFile(files.KeyFile)
	require.NoError(t, err)
	reader, writer, err := os.Pipe()
	require.NoError(t, err)
	defer reader.Close()
	_, err = writer.Write(key)
	require.NoError(t, errors.Join(err, writer.Close()))
	files.KeyFile = fmt.Sprint("/dev/fd/", reader.Fd())
	loaded, err := pki.LoadCredentials(files)
	require.NoError(t, err)
	_, _, err = performHandshake(t, loaded.NewServerConfig(), issueCredentials(t, authority, "agent/a").NewClientConfig("c0"))
	require.NoError(t, err)
}
