package pki_test

import (
	"os"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/pki"
)

// twoCAs is a controller whose CA file has first and then second, the CA of an agent.
type twoCAs struct {
	controller, agent *pki.Credentials
	path              string
	first, second     []byte
}

func loadTwoCAs(t *testing.T) (setup twoCAs) {
	var files, agentFiles pki.Files
	setup.controller, files = saveAndLoad(t, issueCredentials(t, newAuthority(t), "controller/c0"), t.TempDir())
	setup.agent, agentFiles = saveAndLoad(t, issueCredentials(t, newAuthority(t), "agent/hv-0"), t.TempDir())
	var err error
	setup.path = files.CAFile
	setup.first, err = os.ReadFile(files.CAFile)
	require.NoError(t, err)
	setup.second, err = os.ReadFile(agentFiles.CAFile)
	require.NoError(t, err)
	for _, path := range []string{files.CAFile, agentFiles.CAFile} {
		require.NoError(t, os.WriteFile(path, slices.Concat(setup.first, setup.second), 0o600))
	}
	return setup
}

func TestTruncatedCAFileRemovesNoCA(t *testing.T) {
	setup := loadTwoCAs(t)
	connect := func() error {
		_, _, err := performHandshake(t, setup.controller.NewServerConfig(), setup.agent.NewClientConfig("c0"))
		return err
	}
	require.NoError(t, connect())
	for _, length := range []int{1, 20, 100, len(setup.second) - 2} {
		require.NoError(t, os.WriteFile(setup.path, slices.Concat(setup.first, setup.second[:length]), 0o600))
		require.NoError(t, connect(), "%d bytes of the second CA", length)
	}
	require.NoError(t, os.WriteFile(setup.path, slices.Concat(setup.first, []byte("# The second CA is removed.\n")), 0o600))
	require.Error(t, connect())
}

// A file that is written in place can end after any certificate for a moment.
func TestPeerIsDistrustedOnlyAfterTheCAFileHasLastedForAnInterval(t *testing.T) {
	setup := loadTwoCAs(t)
	state, _, err := performHandshake(t, setup.controller.NewServerConfig(), setup.agent.NewClientConfig("c0"))
	require.NoError(t, err)
	now := time.Now()
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(now)) // The certificates are not valid at the start of the virtual time.
		var isDistrusted atomic.Bool
		stop := setup.controller.WatchPeer(state, func() { isDistrusted.Store(true) })
		defer stop()
		time.Sleep(1500 * time.Millisecond)
		require.NoError(t, os.WriteFile(setup.path, setup.first, 0o600))
		time.Sleep(time.Second)
		require.NoError(t, os.WriteFile(setup.path, slices.Concat(setup.first, setup.second), 0o600))
		time.Sleep(5 * time.Second)
		require.False(t, isDistrusted.Load())
		require.NoError(t, os.WriteFile(setup.path, setup.first, 0o600))
		time.Sleep(2 * time.Second)
		require.True(t, isDistrusted.Load())
	})
}
