package ovs

import (
	"bytes"
	"maps"
	"slices"
	"time"

	"github.com/nalora-cloud/holdfast/internal/flow"
	"github.com/nalora-cloud/holdfast/internal/vswitch/ovs/openflow"
)

// learnedCheckFactor is the time between two checks of the learned flows, as a multiple of the last one's duration.
const learnedCheckFactor = 20

// learnedTable is a responder.Switch that remembers the learned flows. No packet
// reveals that they were changed, lost in a restart of ovs-vswitchd, or restored by ovs-ctl. It outlives its Connection.
type learnedTable struct {
	*openflow.Connection
	rules     map[openflow.FlowID]flow.Rule
	nextCheck time.Time
	// monitor is the link whose flow monitor has run since before the last check.
	monitor *link
}

// PutLearned implements responder.Switch.
func (t *learnedTable) PutLearned(rule flow.Rule) error {
	err := t.Connection.PutLearned(rule)
	if err == nil {
		t.rules[openflow.EncodeRule(rule).ComputeID()] = rule
	}
	return err
}

// DeleteLearned implements responder.Switch.
func (t *learnedTable) DeleteLearned(rule flow.Rule) error {
	delete(t.rules, openflow.EncodeRule(rule).ComputeID())
	return t.Connection.DeleteLearned(rule)
}

func (t *learnedTable) listRules() []flow.Rule { return slices.Collect(maps.Values(t.rules)) }

// repairFlowsIfDue is repairFlows if monitor, which may be nil, has shown a change. It shows the responder's own ones too.
func (t *learnedTable) repairFlowsIfDue(monitor *link, mayWrite bool) (isChanged bool, err error) {
	if monitor == nil || time.Now().Before(t.nextCheck) || !monitor.TakeLearnedChange() && monitor == t.monitor {
		return false, nil
	}
	t.monitor = monitor
	return t.repairFlows(mayWrite)
}

// repairFlows writes the remembered flows that the switch lacks, or forgets them unless mayWrite. It remembers
// the switch's other flows, and reports whether a Responder must therefore start again from listRules.
func (t *learnedTable) repairFlows(mayWrite bool) (isChanged bool, err error) {
	start := time.Now()
	installed, err := t.ListLearned()
	if err != nil {
		return false, err
	}
	t.nextCheck = start.Add(learnedCheckFactor * time.Since(start))
	missing := maps.Clone(t.rules)
	for _, rule := range installed {
		encoded := openflow.EncodeRule(rule)
		id := encoded.ComputeID()
		if expected, found := t.rules[id]; !found {
			t.rules[id], isChanged = rule, true
		} else if bytes.Equal(openflow.EncodeRule(expected).Instructions, encoded.Instructions) {
			delete(missing, id)
		}
	}
	for id, rule := range missing {
		// After a failure, the next packet or announcement has the flow learned again.
		if !mayWrite || t.PutLearned(rule) != nil {
			delete(t.rules, id)
			isChanged = true
		}
	}
	return isChanged, nil
}
