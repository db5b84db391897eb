package controller_test

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/bench/cluster"
	"github.com/nalora-cloud/holdfast/internal/testbed/browsertest"
	"github.com/nalora-cloud/holdfast/internal/testbed/virtualtime"
)

type pageHistory struct {
	Events  []struct{ Kind, Text string }
	Samples []struct{ Agents map[string]int }
}

// waitForHistory returns the first history of controller's status page that satisfies isExpected.
func (f *fixture) waitForHistory(controller *cluster.Controller, isExpected func(pageHistory) bool) (history pageHistory) {
	f.t.Helper()
	f.waitUntil(func() error {
		_, document := f.fetchMonitor(controller, "/status.json")
		history = pageHistory{}
		if err := json.Unmarshal([]byte(document), &history); err != nil || isExpected(history) {
			return err
		}
		return fmt.Errorf("unexpected history: %v", history)
	})
	return history
}

// listStopKinds returns the kinds of the events about the end of the process of the controller called name.
func (h pageHistory) listStopKinds(name string) (kinds []string) {
	for _, event := range h.Events {
		if strings.HasPrefix(event.Text, name+" stopped") || strings.HasPrefix(event.Text, name+" was stopped") {
			kinds = append(kinds, event.Kind)
		}
	}
	return kinds
}

func (h pageHistory) isAnswering(name string) bool {
	if len(h.Samples) == 0 {
		return false
	}
	_, found := h.Samples[len(h.Samples)-1].Agents[name]
	return found
}

func TestStatusPageTellsAStopFromACrash(t *testing.T) {
	if virtualtime.Delegate(t) {
		return
	}
	f := startFixture(t, cluster.Options{VoterCount: 3})
	observer, stopped, crashed := f.Controllers[0], f.Controllers[1], f.Controllers[2]
	mustCall(f, f.client.Cluster().Drain, &holdfastv1.DrainRequest{Controller: crashed.Name})
	f.waitForStatus(observer, func(status *holdfastv1.GetStatusResponse) bool {
		return findController(status, crashed.Name).GetStatus().GetDraining()
	})
	sampleCount := len(f.waitForHistory(observer, func(pageHistory) bool { return true }).Samples)
	f.waitForHistory(observer, func(h pageHistory) bool {
		return len(h.Samples) > sampleCount+1 && h.isAnswering(stopped.Name) && h.isAnswering(crashed.Name)
	})
	require.NoError(t, stopped.Stop(f.ctx))
	crashed.Kill()
	history := f.waitForHistory(observer, func(h pageHistory) bool { return !h.isAnswering(stopped.Name) && !h.isAnswering(crashed.Name) })
	// On a loaded machine, a late answer can add an earlier event.
	for name, expected := range map[string]string{stopped.Name: "planned", crashed.Name: "failover"} {
		kinds := history.listStopKinds(name)
		require.NotEmpty(t, kinds, "%v", history.Events)
		require.Equal(t, expected, kinds[len(kinds)-1], "%v", history.Events)
	}
	require.False(t, slices.Contains(history.listStopKinds(crashed.Name), "planned"))
}

func TestStatusPageOfARemovedControllerSaysSo(t *testing.T) {
	t.Parallel()
	f := startFixture(t, cluster.Options{VoterCount: 3, NonVoterCount: 1})
	removed := f.Controllers[3]
	mustCall(f, f.client.Cluster().RemoveMember, &holdfastv1.RemoveMemberRequest{Name: removed.Name})
	f.apply(putHypervisor(0))
	f.waitUntil(func() error {
		document, _ := browsertest.RenderPage(t, "http://"+removed.MetricsAddress)
		for text, isExpected := range map[string]bool{
			"is not a member": true, `registered</dt><dd class="">1<`: true, removed.Name + " has no ": true, ">Healthy<": false, "No quorum": false,
		} {
			if strings.Contains(document, text) != isExpected {
				return fmt.Errorf("the presence of %q is not %v in: %s", text, isExpected, document)
			}
		}
		return nil
	})
}
