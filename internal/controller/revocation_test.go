package controller_test

import (
	"crypto/tls"
	"errors"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	api "github.com/nalora-cloud/holdfast/api/holdfast/v1/holdfastv1connect"
	"github.com/nalora-cloud/holdfast/internal/controller/apiserver"
	"github.com/nalora-cloud/holdfast/internal/pki"
	"github.com/nalora-cloud/holdfast/internal/testbed/cluster"
	"github.com/nalora-cloud/holdfast/internal/testbed/clustertest"
	"github.com/nalora-cloud/holdfast/internal/testbed/knownbug"
)

func TestEveryNameOfACertificateCanBeRevoked(t *testing.T) {
	clustertest.RunInParallel(t)
	f := startFixture(t, cluster.Options{VoterCount: 1})
	longName := strings.Repeat("n", 255)
	for _, name := range []string{"carol ", longName} {
		mustCall(f, f.client.Cluster().Revoke, &holdfastv1.RevokeRequest{Role: "reader", Name: name})
		require.Contains(t, mustCall(f, f.client.Cluster().GetStatus, &holdfastv1.GetStatusRequest{}).RevokedIdentities, "reader/"+name)
	}
	f.requireOutcome(getCallError(f, f.dialAs(f.Controllers[0], pki.Identity{Role: pki.RoleReader, Name: longName}).List, &holdfastv1.ListRequest{}), "permission_denied")

	authority, err := pki.NewAuthority()
	f.requireNoError(err)
	_, err = authority.Issue(pki.Identity{Role: pki.RoleAdmin, Name: "carol "})
	require.ErrorContains(t, err, "no space")
}

// addAuthority makes the first controller trust another CA, and returns credentials that it has issued.
func (f *fixture) addAuthority(identity pki.Identity) (credentials *pki.Credentials, removeAuthority func()) {
	controller := f.Controllers[0]
	caFile := controller.Command[slices.Index(controller.Command, "--ca-file")+1]
	original, err := os.ReadFile(caFile)
	f.requireNoError(err)
	other, err := pki.NewAuthority()
	f.requireNoError(err)
	credentials, err = other.Issue(identity)
	f.requireNoError(err)
	// Both sides trust both CAs.
	directory := f.t.TempDir()
	f.requireNoError(os.WriteFile(filepath.Join(directory, pki.CAFileName), original, 0o600))
	files, err := credentials.Save(directory)
	f.requireNoError(err)
	credentials, err = pki.LoadCredentials(files)
	f.requireNoError(err)
	both, err := os.ReadFile(files.CAFile)
	f.requireNoError(err)
	f.requireNoError(os.WriteFile(caFile, both, 0o600))
	return credentials, func() { f.requireNoError(os.WriteFile(caFile, original, 0o600)) }
}

func TestRemovalOfACAClosesItsAPIConnections(t *testing.T) {
	clustertest.RunInParallel(t)
	f := startFixture(t, cluster.Options{VoterCount: 1})
	credentials, removeAuthority := f.addAuthority(pki.Identity{Role: pki.RoleAdmin, Name: "carol"})
	httpClient := &http.Client{Transport: &http.Transport{TLSClientConfig: credentials.NewClientConfig(""), ForceAttemptHTTP2: true}}
	t.Cleanup(httpClient.CloseIdleConnections)
	service := api.NewIntentServiceClient(httpClient, f.Controllers[0].GetAPIURL())
	f.waitUntil(func() error { return getCallError(f, service.List, &holdfastv1.ListRequest{}) })

	removeAuthority()
	f.waitUntil(func() error {
		if getCallError(f, service.List, &holdfastv1.ListRequest{}) == nil {
			return errors.New("the connection of the removed CA is still served")
		}
		return nil
	})
	f.requireNoError(f.ctx.Err())
	f.apply(putHypervisor(0))
}

func TestRemovalOfACAClosesItsAgentConnections(t *testing.T) {
	knownbug.ExpectFailure(t, "the connection of the removed CA is still open", func(t *testing.T) {
		clustertest.RunInParallel(t)
		f := startFixture(t, cluster.Options{VoterCount: 1})
		credentials, removeAuthority := f.addAuthority(pki.Identity{Role: pki.RoleAgent, Name: "hv-0"})
		var connection *tls.Conn
		f.waitUntil(func() (err error) {
			if connection, err = tls.Dial("tcp", f.Controllers[0].AgentAddress, credentials.NewClientConfig("")); err != nil {
				return err
			}
			t.Cleanup(func() { connection.Close() })
			_, err = connection.Read(make([]byte, 1))
			return err
		})
		removeAuthority()
		f.requireNoError(connection.SetDeadline(time.Now().Add(3 * time.Second)))
		_, err := io.Copy(io.Discard, connection)
		require.NotErrorIs(t, err, os.ErrDeadlineExceeded, "the connection of the removed CA is still open")
	})
}

func TestStartingControllerGivesNoStatusToARevokedIdentity(t *testing.T) {
	clustertest.RunInParallel(t)
	f := startFixture(t, cluster.Options{VoterCount: 3})
	_, followers := f.findRoles()
	mustCall(f, f.client.Cluster().Revoke, &holdfastv1.RevokeRequest{Role: "admin", Name: "carol"})
	restarted := followers[0]
	carol := f.dialAs(restarted, pki.Identity{Role: pki.RoleAdmin, Name: "carol"})
	f.requireNoError(restarted.WipeDisk())
	startedAt := time.Now()
	f.requireNoError(restarted.Start())
	for outcome := ""; outcome != "permission_denied"; {
		f.requireNoError(f.ctx.Err())
		outcome = apiserver.GetOutcome(getCallError(f, carol.GetStatus, &holdfastv1.GetStatusRequest{}))
		// Later, a controller that still knows no member must be able to say so.
		require.False(t, outcome == "ok" && time.Since(startedAt) < 2*time.Second, "the status was served")
	}
}
