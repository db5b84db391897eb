package upgradetest

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/agent"
	"github.com/nalora-cloud/holdfast/internal/bench/cluster"
	"github.com/nalora-cloud/holdfast/internal/bench/ovstest"
	"github.com/nalora-cloud/holdfast/internal/intent/intenttest"
	"github.com/nalora-cloud/holdfast/internal/testbed/clustertest"
	"github.com/nalora-cloud/holdfast/internal/testbed/release"
)

// fixture names a directory in testdata, whose files the release buildVersion wrote at featureVersion.
// They stay when that release is no longer built, because its data must open in every later one.
type fixture struct {
	buildVersion   string
	featureVersion uint32
}

var fixtures = []fixture{{"263e271", 1}, {"abd0186", 2}, {"7c16761", 3}, {"b605e35", 4}, {"92ef98e", 5}}

var writeFixtures = flag.Bool("write-fixtures", false, "create testdata/"+release.BuildVersion+" with the previous release")

func (f fixture) getPath(name string) string { return filepath.Join("testdata", f.buildVersion, name) }

func (f fixture) readFile(t *testing.T, name string) string {
	content, err := os.ReadFile(f.getPath(name))
	require.NoError(t, err)
	return string(content)
}

func (d *deployment) listDesiredFlows(binary string) (flows string) {
	for _, hypervisor := range intenttest.ListHypervisors() {
		output, _ := d.tryCommand(binary, "flows", hypervisor, "--desired") // The history may have deleted it.
		for line := range strings.Lines(output) {
			if strings.Contains(line, "actions=") {
				flows += hypervisor + " " + line
			}
		}
	}
	return flows
}

func TestWriteFixtures(t *testing.T) {
	if !*writeFixtures {
		t.Skip("needs -write-fixtures")
	}
	f := fixture{release.BuildVersion, release.FeatureVersion}
	require.NoError(t, os.MkdirAll(f.getPath(""), 0o755))
	write := func(name, content string) {
		require.NoError(t, os.WriteFile(f.getPath(name), []byte(content), 0o644))
	}
	d := startDeployment(t, cluster.Options{VoterCount: 1, ControllerArguments: []string{"--checkpoint-log-bytes=16384"}})
	agent, err := d.AddAgent(ovstest.NewHost(t, ovstest.NewNamespace(t)))
	require.NoError(t, err)
	require.NoError(t, d.WaitForVersion(d.ctx, 1))
	d.applyRandomHistory(f.featureVersion, 300)
	d.replaceController(0, d.previous) // The restart flushes the WAL into a table.
	d.runCommand(d.previous, "pki", "revoke", "operator/former")
	require.NoError(t, d.WaitForVersion(d.ctx, 1))
	d.newLoad(0, intenttest.HypervisorCount)
	require.NoError(t, d.ApplyAndWait(d.ctx, buildEmptyChange()))
	d.runCommand(d.previous, "backup", f.getPath("intent.backup"))
	write("resources.yaml", d.runCommand(d.previous, "get", "all", "-o", "yaml"))
	write("flows.txt", d.listDesiredFlows(d.previous))
	flows, err := agent.ListFlows(d.ctx, agent.Name)
	require.NoError(t, err)
	write("agent-flows.txt", flows)
	agent.Kill()
	d.Controllers[0].Kill()
	require.NoError(t, os.CopyFS(f.getPath("data"), os.DirFS(d.Controllers[0].DataDirectory)))
	require.NoError(t, os.CopyFS(f.getPath("agent"), os.DirFS(agent.RuntimeDirectory)))
}

// runWithEachFixture gives test a new cluster of the current release for each fixture.
func runWithEachFixture(t *testing.T, test func(*testing.T, *deployment, fixture)) {
	t.Parallel()
	for _, f := range fixtures {
		t.Run(f.buildVersion, func(t *testing.T) {
			t.Parallel()
			test(t, startDeploymentOf(t, clustertest.GetBinary(t), cluster.Options{VoterCount: 1}), f)
		})
	}
}

func (d *deployment) requireFixtureIntent(f fixture) {
	require.Equal(d.t, f.readFile(d.t, "resources.yaml"), d.runCommand(d.current, "get", "all", "-o", "yaml"))
	require.Contains(d.t, d.runCommand(d.current, "status"), "revoked identities: operator/former")
}

// The directory has a checkpoint, a table and a WAL with every kind of command.
func TestDataDirectoryOfEachReleaseOpens(t *testing.T) {
	runWithEachFixture(t, func(t *testing.T, d *deployment, f fixture) {
		controller := d.Controllers[0]
		require.NoError(t, controller.PowerOff())
		require.NoError(t, controller.WipeDisk())
		require.NoError(t, os.CopyFS(controller.DataDirectory, os.DirFS(f.getPath("data"))))
		// It is a copy of a single voter, whose cluster may have grown since.
		require.NoError(t, controller.Start())
		d.waitForOutput("is a copy", "status")
		d.runCommand(d.current, "resume", "--disks-not-restored")
		require.NoError(t, d.WaitUntilReady(d.ctx))
		d.requireFixtureIntent(f)
		require.Contains(t, d.runCommand(d.current, "status"), fmt.Sprintf("feature version: %d active", f.featureVersion))
		require.Equal(t, f.readFile(t, "flows.txt"), d.listDesiredFlows(d.current))
	})
}

func TestSingleVoterThatIsUpgradedWithARebootResumesUnaided(t *testing.T) {
	t.Parallel()
	d := startDeployment(t, cluster.Options{VoterCount: 1})
	_, err := d.Commit(d.ctx, buildEmptyChange())
	require.NoError(t, err)
	d.replaceController(0, d.previous) // Its WAL is now younger than the last command.
	require.NoError(t, d.Controllers[0].PowerOff())
	d.startController(d.current)
}

func TestVotersThatAreUpgradedInAPowerCutResumeUnaided(t *testing.T) {
	t.Parallel()
	d := startDeployment(t, cluster.Options{VoterCount: 3})
	_, err := d.Commit(d.ctx, buildEmptyChange())
	require.NoError(t, err)
	for _, controller := range d.Controllers {
		require.NoError(t, controller.PowerOff())
	}
	for _, controller := range d.Controllers {
		controller.Command[0] = d.current
		require.NoError(t, controller.Start())
	}
	require.NoError(t, d.WaitUntilReady(d.ctx))
}

func TestBackupOfEachReleaseRestores(t *testing.T) {
	runWithEachFixture(t, func(_ *testing.T, d *deployment, f fixture) {
		d.restoreBackup(d.current, f.getPath("intent.backup"))
		d.requireFixtureIntent(f)
	})
}

// The agent reaches no controller, so its table can only come from the retained input and the state file.
func TestAgentStateOfEachReleaseOpens(t *testing.T) {
	runWithEachFixture(t, func(t *testing.T, d *deployment, f fixture) {
		d.Controllers[0].Kill()
		host := ovstest.NewHost(t, ovstest.NewNamespace(t))
		require.NoError(t, os.CopyFS(filepath.Join(host.Directory, "agent"), os.DirFS(f.getPath("agent"))))
		started, err := d.AddAgent(host)
		require.NoError(t, err)
		var report agent.SwitchReport
		require.NoError(t, cluster.WaitUntil(d.ctx, func() error {
			report, err = started.GetSwitch(d.ctx)
			if err == nil && report.FlowCount == 0 {
				return fmt.Errorf("the table is empty: %+v", report)
			}
			return err
		}))
		require.Empty(t, report.HoldReason)
		require.NotZero(t, report.Epoch)
		flows, err := started.ListFlows(d.ctx, started.Name)
		require.NoError(t, err)
		require.Equal(t, f.readFile(t, "agent-flows.txt"), flows)
	})
}
