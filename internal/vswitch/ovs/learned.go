package ovs

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/flow"
	"github.com/nalora-cloud/holdfast/internal/vswitch/ovs/openflow"
	"github.com/nalora-cloud/holdfast/internal/vswitch/responder"
)

// learnedCheckFactor is the time between two checks of the learned flows, as a multiple of the last one's duration.
const learnedCheckFactor = 20

// learnedTable is a responder.Switch that remembers the learned flows. No packet
// reveals that they were changed, lost in a restart of ovs-vswitchd, or restored by ovs-ctl. It outlives its learnedWriter.
type learnedTable struct {
	*learnedWriter
	rules     map[openflow.FlowID]flow.Rule
	nextCheck time.Time
	// uncheckedShards has the rest of the current check, which takes one shard in each tick.
	uncheckedShards []responder.Shard
	// monitor is the link whose flow monitor has run since before the last check.
	monitor *link
	// isIncomplete means that the switch differs from rules, and that the agent could not write yet.
	isIncomplete bool
	// path keeps rules for a restart of both the agent and ovs-vswitchd.
	path                     string
	isUnsaved, hasReadSwitch bool
	// saveResult is nil unless a save has begun whose result is not in saveError yet.
	saveResult chan error
	saveError  error
}

// savedFlow is one element of the file at learnedTable.path.
type savedFlow struct {
	Key  flow.LearnedKey
	MACs []entry.MAC
}

// loadLearnedTable returns an empty table together with an error.
func loadLearnedTable(config Config) (*learnedTable, error) {
	t := &learnedTable{rules: map[openflow.FlowID]flow.Rule{}, path: filepath.Join(config.RuntimeDirectory, "learned-"+config.Bridge+".json")}
	content, err := os.ReadFile(t.path)
	if errors.Is(err, fs.ErrNotExist) {
		return t, nil
	}
	var saved []savedFlow
	if err == nil {
		err = json.Unmarshal(content, &saved)
	}
	if err != nil {
		return t, fmt.Errorf("read %s: %w", t.path, err)
	}
	for _, current := range saved {
		rule := current.Key.NewRule(current.MACs)
		t.rules[openflow.EncodeRule(rule).ComputeID()] = rule
	}
	return t, nil
}

// saveRules begins to write the file in the background, unless it is current or being written. It returns the error of the last complete save.
func (t *learnedTable) saveRules() error {
	if len(t.saveResult) > 0 {
		_ = t.waitForSave() // It sets saveError.
	}
	if t.isUnsaved && t.saveResult == nil {
		t.isUnsaved, t.saveResult = false, make(chan error, 1)
		go func(rules []flow.Rule, result chan<- error) {
			var saved []savedFlow
			for _, rule := range rules {
				key, macs := flow.ParseLearned(rule)
				saved = append(saved, savedFlow{key, macs})
			}
			result <- writeRuntimeFile(t.path, saved)
		}(t.listRules(), t.saveResult)
	}
	return t.saveError
}

// waitForSave returns the error of the last save that has begun.
func (t *learnedTable) waitForSave() error {
	if t.saveResult != nil {
		t.saveError, t.saveResult = <-t.saveResult, nil
		t.isUnsaved = t.isUnsaved || t.saveError != nil
	}
	return t.saveError
}

// PutLearned implements responder.Switch.
func (t *learnedTable) PutLearned(rule flow.Rule) error {
	id := openflow.EncodeRule(rule).ComputeID()
	_, isInstalled := t.rules[id]
	err := t.writeRule(rule, false, isInstalled)
	if err == nil {
		t.rules[id], t.isUnsaved = rule, true
	}
	return err
}

// DeleteLearned implements responder.Switch.
func (t *learnedTable) DeleteLearned(rule flow.Rule) error {
	delete(t.rules, openflow.EncodeRule(rule).ComputeID())
	t.isUnsaved = true
	return t.writeRule(rule, true, true)
}

func (t *learnedTable) listRules() []flow.Rule { return slices.Collect(maps.Values(t.rules)) }

// repairFlowsIfDue is repairFlows if monitor, which may be nil, has shown a change. It shows the responder's own ones too.
func (t *learnedTable) repairFlowsIfDue(monitor *link, mayWrite bool) (isChanged bool, err error) {
	if monitor == nil || time.Now().Before(t.nextCheck) {
		return false, nil
	}
	if len(t.uncheckedShards) == 0 {
		if isDue := monitor.TakeLearnedChange() || monitor != t.monitor || t.isIncomplete && mayWrite; !isDue {
			return false, nil
		}
		flowCounts := map[uint32]int{}
		if t.hasReadSwitch { // The first check needs the whole table.
			for _, rule := range t.rules {
				flowCounts[getLearnedNetwork(rule)]++
			}
		}
		t.monitor, t.isIncomplete, t.uncheckedShards = monitor, false, responder.ListShards(flowCounts)
	}
	shard := t.uncheckedShards[0]
	t.uncheckedShards = t.uncheckedShards[1:]
	return t.repairFlows(shard, mayWrite)
}

func getLearnedNetwork(rule flow.Rule) uint32 {
	key, _ := flow.ParseLearned(rule)
	return key.Network
}

// repairFlows writes the remembered flows of shard that the switch lacks and deletes invalid ones, if mayWrite. It remembers
// the switch's other flows, and reports whether a Responder must therefore start again from listRules.
func (t *learnedTable) repairFlows(shard responder.Shard, mayWrite bool) (isChanged bool, err error) {
	if err := t.writeHeld(); err != nil {
		return false, err
	}
	start := time.Now()
	installed, hasInvalid, err := t.ListValidLearned(shard.ListMatches()...)
	if err != nil {
		return false, err
	}
	t.nextCheck = start.Add(learnedCheckFactor * time.Since(start))
	// If the switch has kept its flows while the agent was down, they are newer than the file.
	if !t.hasReadSwitch && len(installed) > 0 {
		clear(t.rules)
	}
	t.hasReadSwitch = true
	missing := map[openflow.FlowID]flow.Rule{}
	for id, rule := range t.rules {
		if shard.HasNetwork(getLearnedNetwork(rule)) {
			missing[id] = rule
		}
	}
	for _, rule := range installed {
		encoded := openflow.EncodeRule(rule)
		id := encoded.ComputeID()
		if expected, found := t.rules[id]; !found {
			t.rules[id], isChanged = rule, true
		} else if bytes.Equal(openflow.EncodeRule(expected).Instructions, encoded.Instructions) {
			delete(missing, id)
		}
	}
	t.isIncomplete = t.isIncomplete || (len(missing) > 0 || hasInvalid) && !mayWrite
	if hasInvalid && mayWrite {
		t.isUnsaved = t.isUnsaved || isChanged
		return isChanged, t.ReplaceLearned(t.listRules())
	}
	for id, rule := range missing {
		// After a failure, the next packet or announcement has the flow learned again.
		if mayWrite && t.PutLearned(rule) != nil {
			delete(t.rules, id)
			isChanged = true
		}
	}
	t.isUnsaved = t.isUnsaved || isChanged
	return isChanged, nil
}

// forgetHolders precedes the first check on a connection. An address may have moved while the switch was
// down, and a packet without a holder's flow has the agent ask for the holder. The flows of local ports stay.
func (t *learnedTable) forgetHolders() {
	maps.DeleteFunc(t.rules, func(_ openflow.FlowID, rule flow.Rule) bool {
		key, _ := flow.ParseLearned(rule)
		return key.Slot == 0
	})
}
