package controller_test

import (
	"crypto/tls"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	api "github.com/nalora-cloud/holdfast/api/holdfast/v1/holdfastv1connect"
	"github.com/nalora-cloud/holdfast/client"
	"github.com/nalora-cloud/holdfast/internal/bench/cluster"
	"github.com/nalora-cloud/holdfast/internal/controller/apiserver"
	"github.com/nalora-cloud/holdfast/internal/pki"
	"github.com/nalora-cloud/holdfast/internal/protocol"
	"github.com/nalora-cloud/holdfast/internal/testbed/clustertest"
	"github.com/nalora-cloud/holdfast/internal/testbed/virtualtime"
)

func TestEveryNameOfACertificateCanBeRevoked(t *testing.T) {
	if virtualtime.Delegate(t) {
		return
	}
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
	if virtualtime.Delegate(t) {
		return
	}
	f := startFixture(t, cluster.Options{VoterCount: 1})
	credentials, removeAuthority := f.addAuthority(pki.Identity{Role: pki.RoleAdmin, Name: "carol"})
	httpClient := &http.Client{Transport: virtualtime.NewTransport(credentials.NewClientConfig(""))}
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
	if virtualtime.Delegate(t) {
		return
	}
	f := startFixture(t, cluster.Options{VoterCount: 1})
	credentials, removeAuthority := f.addAuthority(pki.Identity{Role: pki.RoleAgent, Name: "hv-0"})
	var connection *tls.Conn
	f.waitUntil(func() (err error) {
		if connection, err = virtualtime.DialTLS(f.Controllers[0].AgentAddress, credentials.NewClientConfig("")); err != nil {
			return err
		}
		t.Cleanup(func() { connection.Close() })
		_, err = connection.Read(make([]byte, 1))
		return err
	})
	removeAuthority()
	// The probes keep the connection from timing out.
	f.waitUntil(func() error {
		if _, err := connection.Write(protocol.AppendMessage(nil, &protocol.Probe{})); err == nil {
			return errors.New("the connection of the removed CA is still open")
		}
		return nil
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

func TestChangeOfTheCAEndsOldSessionsAndKeepsTheCluster(t *testing.T) {
	if virtualtime.Delegate(t) {
		return
	}
	f := startFixture(t, cluster.Options{VoterCount: 3})
	getFile := func(controller *cluster.Controller, flag string) string {
		return controller.Command[slices.Index(controller.Command, flag)+1]
	}
	issueFiles := func(authority *pki.Authority, identity pki.Identity) pki.Files {
		credentials, err := authority.Issue(identity)
		f.requireNoError(err)
		files, err := credentials.Save(t.TempDir())
		f.requireNoError(err)
		return files
	}
	replaceFile := func(destination string, sources ...string) {
		var content []byte
		for _, source := range sources {
			part, err := os.ReadFile(source)
			f.requireNoError(err)
			content = append(content, part...)
		}
		f.requireNoError(os.WriteFile(destination+".new", content, 0o600))
		f.requireNoError(os.Rename(destination+".new", destination))
	}
	oldAuthority, err := pki.LoadAuthority(f.Topology.GetAuthorityFiles())
	f.requireNoError(err)
	newAuthority, err := pki.NewAuthority()
	f.requireNoError(err)
	agent := pki.Identity{Role: pki.RoleAgent, Name: "hv-0"}
	agentFiles, adminFiles := issueFiles(oldAuthority, agent), issueFiles(newAuthority, pki.Identity{Role: pki.RoleAdmin, Name: "carol"})
	_, err = f.StartChild("agent", []string{
		"agent", "--switch", "memory", "--controllers", f.Topology.FormatAgentSeeds(), "--listen", "",
		"--ca-file", agentFiles.CAFile, "--certificate-file", agentFiles.CertificateFile, "--key-file", agentFiles.KeyFile,
	})
	f.requireNoError(err)
	f.apply(putHypervisor(0), putNetwork("shared", "10.0.0.0/24"))
	f.waitForStatus(f.Controllers[0], func(status *holdfastv1.GetStatusResponse) bool { return status.Agents.ConnectedCount == 1 })

	caFile := getFile(f.Controllers[0], "--ca-file")
	replaceFile(caFile, caFile, adminFiles.CAFile)
	replaceFile(agentFiles.CAFile, caFile)
	renewed := issueFiles(newAuthority, agent)
	replaceFile(agentFiles.CertificateFile, renewed.CertificateFile)
	replaceFile(agentFiles.KeyFile, renewed.KeyFile)
	for _, controller := range f.Controllers {
		renewed = issueFiles(newAuthority, pki.Identity{Role: pki.RoleController, Name: controller.Name})
		replaceFile(getFile(controller, "--certificate-file"), renewed.CertificateFile)
		replaceFile(getFile(controller, "--key-file"), renewed.KeyFile)
	}
	credentials, err := pki.LoadCredentials(adminFiles)
	f.requireNoError(err)
	admin, err := client.New(client.Config{Endpoints: []string{f.Controllers[0].GetAPIURL()}, TLS: credentials.NewClientConfig(""), Dialer: virtualtime.GetDialer()})
	f.requireNoError(err)
	defer admin.Close()
	replaceFile(agentFiles.CAFile, adminFiles.CAFile)
	replaceFile(caFile, adminFiles.CAFile)
	// The old connections end within 2 s.
	time.Sleep(2500 * time.Millisecond)
	f.waitUntil(func() error {
		version, err := admin.Apply(f.ctx, client.NewApplyRequest(putPort(0)))
		if err != nil {
			return err
		}
		response, err := tryCall(f, admin.Intent().WaitForVersion, &holdfastv1.WaitForVersionRequest{Version: version, AllHypervisors: true})
		if err == nil && !response.Reached {
			return fmt.Errorf("unexpected response %v", response)
		}
		return err
	})

	// An agent also leaves a master whose CA only it has removed.
	foreignAuthority, err := pki.NewAuthority()
	f.requireNoError(err)
	replaceFile(agentFiles.CAFile, issueFiles(foreignAuthority, agent).CAFile)
	f.waitUntil(func() error {
		response, err := tryCall(f, admin.Switches().ListAgents, &holdfastv1.ListAgentsRequest{})
		if err == nil && (len(response.UnreachableControllers) > 0 || response.Agents[0].State != "unconnected") {
			return fmt.Errorf("unexpected response %v", response)
		}
		return err
	})
}

func TestResumeAsksTheMembersForARevocation(t *testing.T) {
	if virtualtime.Delegate(t) {
		return
	}
	f := startFixture(t, cluster.Options{VoterCount: 3})
	running, stopped, rebooted := f.Controllers[0], f.Controllers[1], f.Controllers[2]
	f.requireNoError(rebooted.PowerOff())
	f.waitUntil(func() error {
		return getCallError(f, f.dial(running).Revoke, &holdfastv1.RevokeRequest{Role: "admin", Name: "eve"})
	})
	stopped.Kill()
	f.startControllers(rebooted)
	revoked := f.dialAs(rebooted, pki.Identity{Role: pki.RoleAdmin, Name: "eve"})
	// The request is invalid, so an attempt for which the member answers too late has no effect.
	f.waitUntil(func() error {
		if err := getCallError(f, revoked.Resume, &holdfastv1.ResumeRequest{}); connect.CodeOf(err) != connect.CodePermissionDenied {
			return fmt.Errorf("the outcome is %q, expected permission_denied", fmt.Sprint(err))
		}
		return nil
	})
}
