package controller_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/bench/cluster"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/intent/intenttest"
	"github.com/nalora-cloud/holdfast/internal/pki"
	"github.com/nalora-cloud/holdfast/internal/testbed/virtualtime"
)

func TestNewHypervisorInheritsNoMaintenance(t *testing.T) {
	if virtualtime.Delegate(t) {
		return
	}
	f := startFixture(t, cluster.Options{VoterCount: 1})
	f.apply(putHypervisor(0), putHypervisor(1))
	mustCall(f, f.client.Switches().SetMaintenance, &holdfastv1.SetMaintenanceRequest{Hypervisors: []string{"hv-0", "hv-1"}})
	f.apply(intenttest.Delete(intent.KindHypervisor, "hv-0"), intenttest.Put(&holdfastv1.Hypervisor{Id: "hv-1", TunnelIp: "192.0.2.99"}))
	f.apply(putHypervisor(0))
	require.Equal(t, []string{"hv-1"}, mustCall(f, f.client.Cluster().GetStatus, &holdfastv1.GetStatusRequest{}).Agents.Maintenance)
}

func TestMaintenanceSilencesTheCertificateWarning(t *testing.T) {
	if virtualtime.Delegate(t) {
		return
	}
	f := startFixture(t, cluster.Options{VoterCount: 1})
	f.apply(putHypervisor(0))
	authority, err := pki.LoadAuthority(f.Topology.GetAuthorityFiles())
	f.requireNoError(err)
	credentials, err := authority.IssueWithValidity(pki.Identity{Role: pki.RoleAgent, Name: "hv-0"}, 5*time.Minute)
	f.requireNoError(err)
	files, err := credentials.Save(t.TempDir())
	f.requireNoError(err)
	_, err = f.StartChild("agent", []string{
		"agent", "--switch", "memory", "--controllers", f.Controllers[0].AgentAddress, "--listen", "",
		"--ca-file", files.CAFile, "--certificate-file", files.CertificateFile, "--key-file", files.KeyFile,
	})
	f.requireNoError(err)
	f.waitForStatus(f.Controllers[0], func(status *holdfastv1.GetStatusResponse) bool { return status.ExpiringCertificateCount == 1 })
	mustCall(f, f.client.Switches().SetMaintenance, &holdfastv1.SetMaintenanceRequest{Hypervisors: []string{"hv-0"}})
	require.Empty(t, mustCall(f, f.client.Cluster().GetStatus, &holdfastv1.GetStatusRequest{}).ExpiringCertificates)
}
