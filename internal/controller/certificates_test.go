package controller_test

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"connectrpc.com/grpcreflect"
	"github.com/stretchr/testify/require"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	api "github.com/nalora-cloud/holdfast/api/holdfast/v1/holdfastv1connect"
	"github.com/nalora-cloud/holdfast/client"
	"github.com/nalora-cloud/holdfast/internal/bench/cluster"
	"github.com/nalora-cloud/holdfast/internal/pki"
	"github.com/nalora-cloud/holdfast/internal/testbed/virtualtime"
)

func TestExpiringCertificatesAreAnnouncedUntilTheyAreRenewed(t *testing.T) {
	if virtualtime.Delegate(t) {
		return
	}
	f := startFixture(t, cluster.Options{VoterCount: 1})
	controller, directory := f.Controllers[0], t.TempDir()
	authority, err := pki.LoadAuthority(f.Topology.GetAuthorityFiles())
	require.NoError(t, err)
	issue := func(role pki.Role, name string, validity time.Duration) pki.Files {
		credentials, err := authority.IssueWithValidity(pki.Identity{Role: role, Name: name}, validity)
		require.NoError(t, err)
		files, err := credentials.Save(directory)
		require.NoError(t, err)
		return files
	}
	getFlags := func(files pki.Files) []string {
		return []string{"--ca-file", files.CAFile, "--certificate-file", files.CertificateFile, "--key-file", files.KeyFile}
	}
	waitForExpiring := func(expected string) {
		t.Helper()
		f.waitForStatus(controller, func(status *holdfastv1.GetStatusResponse) bool {
			var identities []string
			for _, certificate := range status.ExpiringCertificates {
				identities = append(identities, certificate.Identity)
			}
			return fmt.Sprint(identities) == expected && (len(status.Warnings) > 0) == (len(identities) > 0)
		})
	}

	// A certificate is backdated by an hour, so these are in the last third of their validity.
	address, err := f.ReserveAddress()
	require.NoError(t, err)
	_, err = f.StartChild("agent", append([]string{"agent", "--switch", "memory", "--controllers", controller.AgentAddress, "--listen", address},
		getFlags(issue(pki.RoleAgent, "hv-0", 5*time.Minute))...))
	require.NoError(t, err)
	require.NoError(t, f.runHoldfast(append([]string{"status", "--config", f.ClientConfigFile}, getFlags(issue(pki.RoleReader, "alice", 10*time.Minute))...)...))
	waitForExpiring("[agent/hv-0 reader/alice]")
	_, metrics := f.fetchMonitor(controller, "/metrics")
	f.requireContains(metrics, "\nholdfast_expiring_certificates 2\n")
	_, metrics = f.readResponse(http.Get("http://" + address + "/metrics"))
	f.requireContains(metrics, `holdfast_agent_has_master{hypervisor="hv-0"} 1`, "holdfast_agent_certificate_expiry_timestamp_seconds")
	statusCode, _ := f.readResponse(http.Get("http://" + address + "/healthz"))
	require.Equal(t, http.StatusOK, statusCode)

	// The agent keeps its session, and reports each new file.
	require.NoError(t, f.runHoldfast(append([]string{"status", "--config", f.ClientConfigFile}, getFlags(issue(pki.RoleReader, "alice", pki.DefaultValidity))...)...))
	issue(pki.RoleAgent, "hv-0", time.Nanosecond)
	f.waitForStatus(controller, func(status *holdfastv1.GetStatusResponse) bool { return status.Agents.DegradedCount == 1 })
	statusCode, body := f.readResponse(http.Get("http://" + address + "/healthz"))
	require.Equal(t, http.StatusServiceUnavailable, statusCode)
	f.requireContains(body, "agent/hv-0 expired at")
	issue(pki.RoleAgent, "hv-0", pki.DefaultValidity)
	waitForExpiring("[]")

	files := issue(pki.RoleReader, "bob", time.Nanosecond)
	require.ErrorContains(t, f.runHoldfast(append([]string{"status", "--config", f.ClientConfigFile}, getFlags(files)...)...), "exit status 6: holdfast: the certificate of reader/bob expired at")
	tlsConfig, err := client.LoadTLSConfig(files.CAFile, files.CertificateFile, files.KeyFile)
	require.NoError(t, err)
	expired, err := client.New(client.Config{Endpoints: []string{controller.GetAPIURL()}, TLS: tlsConfig, Dialer: virtualtime.GetDialer()})
	require.NoError(t, err)
	defer expired.Close()
	f.requireOutcome(getCallError(f, expired.Cluster().GetStatus, &holdfastv1.GetStatusRequest{}), "unauthenticated", "reader/bob expired at")
}

func TestRenewalAtAnotherControllerEndsTheWarning(t *testing.T) {
	if virtualtime.Delegate(t) {
		return
	}
	f := startFixture(t, cluster.Options{VoterCount: 1, NonVoterCount: 1})
	authority, err := pki.LoadAuthority(f.Topology.GetAuthorityFiles())
	require.NoError(t, err)
	connectAs := func(name string, validity time.Duration, controller *cluster.Controller) {
		credentials, err := authority.IssueWithValidity(pki.Identity{Role: pki.RoleReader, Name: name}, validity)
		require.NoError(t, err)
		httpClient := &http.Client{Transport: &http.Transport{TLSClientConfig: credentials.NewClientConfig(""), DisableKeepAlives: true, DialContext: virtualtime.GetDialer().DialContext}}
		f.postJSON(httpClient, controller, api.ClusterServiceGetLocalStatusProcedure, "{}")
	}
	// The last handshake of reader/stale has the old certificate.
	connectAs("stale", pki.DefaultValidity, f.Controllers[1])
	connectAs("renewed", 10*time.Minute, f.Controllers[0])
	time.Sleep(2 * time.Second)
	connectAs("stale", 10*time.Minute, f.Controllers[0])
	connectAs("renewed", pki.DefaultValidity, f.Controllers[1])
	f.waitForStatus(f.Controllers[0], func(status *holdfastv1.GetStatusResponse) bool {
		return len(status.ExpiringCertificates) == 1 && status.ExpiringCertificates[0].Identity == "reader/stale"
	})
}

func TestReflectionDescribesThePublicServices(t *testing.T) {
	if virtualtime.Delegate(t) {
		return
	}
	f := startFixture(t, cluster.Options{VoterCount: 1})
	stream := grpcreflect.NewClient(f.dial(f.Controllers[0]).httpClient, f.Controllers[0].GetAPIURL()).NewStream(f.ctx)
	defer stream.Close()
	services, err := stream.ListServices()
	require.NoError(t, err)
	require.Len(t, services, 4)
	files, err := stream.FileContainingSymbol(api.IntentServiceName)
	require.NoError(t, err)
	require.Equal(t, "api/holdfast/v1/intent_service.proto", files[0].GetName())
}
