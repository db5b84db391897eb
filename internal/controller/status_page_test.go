package controller_test

import (
	"fmt"
	"html"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/bench/cluster"
	"github.com/nalora-cloud/holdfast/internal/testbed/browsertest"
)

// statusFacts is what both the page and the command show. The lag is left out, because it changes between two readings.
type statusFacts struct {
	leader, connectedCount, registeredCount string
	controllers, lines                      []string
	isHealthy                               bool
}

func findGroups(pattern, text string) (groups []string) {
	for _, match := range regexp.MustCompile(pattern).FindAllStringSubmatch(text, -1) {
		groups = append(groups, html.UnescapeString(strings.Join(slices.DeleteFunc(match[1:], func(group string) bool { return group == "" }), " ")))
	}
	return groups
}

func (f *fixture) readCommandFacts() statusFacts {
	output, _ := exec.CommandContext(f.ctx, f.Binary, "status", "--config", f.ClientConfigFile).Output() // It fails without a quorum.
	text := string(output)
	return statusFacts{
		leader: strings.Join(findGroups(`: leader (\S+),`, text), ""), connectedCount: strings.Join(findGroups(`agents: (\d+)`, text), ""),
		registeredCount: strings.Join(findGroups(`(\d+) hypervisors? registered`, text), ""),
		controllers:     findGroups(`(?m)^(controller-\d) +(\S+) +(\S+) +\S+ +(\S+) +(\S+)`, text),
		lines:           slices.Sorted(slices.Values(findGroups(`(?m)^warning: (.*)|^(\w+ \(\d+\): .*)`, text))),
		isHealthy:       !strings.Contains(text, "warning:"),
	}
}

func (f *fixture) readPageFacts(controller *cluster.Controller) statusFacts {
	document, _ := browsertest.RenderPage(f.t, "http://"+controller.MetricsAddress)
	getFigure := func(label string) string {
		return strings.Join(findGroups(`>`+label+`</dt><dd[^>]*>([^<]*)`, document), "")
	}
	facts := statusFacts{
		leader: getFigure("Leader"), connectedCount: getFigure("Agents connected"), registeredCount: getFigure("Hypervisors registered"),
		isHealthy: strings.Contains(document, ">Healthy<"),
	}
	for _, row := range findGroups(`(?U)<tr class="">(.*)</tr>`, document) {
		cells := strings.Fields(regexp.MustCompile(`<[^>]*>`).ReplaceAllString(strings.ReplaceAll(row, "–", "-"), " "))
		facts.controllers = append(facts.controllers, strings.Join(slices.Delete(cells[:6], 3, 4), " "))
	}
	for _, list := range findGroups(`(?U)<ul id="(?:warnings|notes)"(.*)</ul>`, document) {
		facts.lines = append(facts.lines, findGroups(`<li[^>]*>([^<]*)`, list)...)
	}
	slices.Sort(facts.lines)
	return facts
}

// requireAgreement waits for a state that has expectedLine, or is healthy if that is empty, and that lasts while the page is rendered.
func (f *fixture) requireAgreement(controller *cluster.Controller, expectedLine string) {
	f.t.Helper()
	f.waitUntil(func() error {
		facts := f.readCommandFacts()
		if facts.isHealthy != (expectedLine == "") || !strings.Contains(strings.Join(facts.lines, "\n"), expectedLine) {
			return fmt.Errorf("holdfast status shows %+v, expected %q", facts, expectedLine)
		}
		if shown := f.readPageFacts(controller); fmt.Sprint(shown) != fmt.Sprint(facts) || len(facts.controllers) != len(f.Controllers) {
			return fmt.Errorf("the page shows %+v, but holdfast status shows %+v", shown, facts)
		}
		return nil
	})
}

func TestStatusPageAgreesWithTheStatusCommand(t *testing.T) {
	t.Parallel()
	f := startFixture(t, cluster.Options{VoterCount: 3})
	survivor := f.Controllers[0]
	f.requireAgreement(survivor, "No agent is connected")
	_, err := f.StartFleet(f.ctx, 4)
	require.NoError(t, err)
	f.apply(putHypervisor(0), putHypervisor(1))
	f.requireAgreement(survivor, "")

	// The two unregistered agents must not hide hv-8.
	f.apply(putHypervisor(8), putHypervisor(9))
	mustCall(f, f.client.Switches().SetMaintenance, &holdfastv1.SetMaintenanceRequest{Hypervisors: []string{"hv-9"}})
	for _, drained := range f.Controllers[1:] {
		mustCall(f, f.client.Cluster().Drain, &holdfastv1.DrainRequest{Controller: drained.Name})
	}
	f.requireAgreement(survivor, "take no agents in a failover: 2 of 3")
	_, metrics := f.fetchMonitor(survivor, "/metrics")
	f.requireContains(metrics, "\nholdfast_expected_agents 3\n", "\nholdfast_expected_agent_sessions 2\n")

	f.Controllers[1].Kill()
	f.requireAgreement(survivor, "controller-1 does not answer")
	f.Controllers[2].Kill()
	f.requireAgreement(survivor, "No quorum")
}
