package agent

import (
	"errors"
	"fmt"

	"github.com/nalora-cloud/holdfast/internal/flow"
	"github.com/nalora-cloud/holdfast/internal/pipeline"
	"github.com/nalora-cloud/holdfast/internal/protocol"
	"github.com/nalora-cloud/holdfast/internal/reconcile"
	"github.com/nalora-cloud/holdfast/internal/vswitch"
)

// adoption is the result of the Query with nonce.
type adoption struct {
	nonce      uint64
	difference vswitch.Difference
}

var errNoSnapshot = errors.New("the agent has no verified snapshot of this session yet")

// answerQuery answers every query but a listing.
func (t *table) answerQuery(query *protocol.Query) *protocol.Reply {
	if query.Kind == protocol.Query_KIND_CHECK_FEATURE_VERSION {
		return t.checkFeatureVersion(query)
	}
	var reply *protocol.Reply
	if query.Kind == protocol.Query_KIND_VERIFY {
		reply = t.verifyInBackground(query)
	}
	if reply == nil {
		reply = t.compareTable(query)
	}
	if query.Kind == protocol.Query_KIND_VERIFY && reply.Error == "" {
		t.inspectHost(reply)
	}
	return reply
}

// compareTable counts the table's difference from the view, and writes it for an adoption.
func (t *table) compareTable(query *protocol.Query) *protocol.Reply {
	t.writeLock <- struct{}{}
	defer func() { <-t.writeLock }()
	t.mutex.Lock()
	reply := &protocol.Reply{Id: query.Id, Version: t.getFollower().GetFence().Version}
	var difference vswitch.Difference
	var err error
	var next *write
	var desired []flow.Flow
	switch {
	case query.Kind == protocol.Query_KIND_ADOPT && query.Nonce != 0 && query.Nonce == t.lastAdoption.nonce:
		difference = t.lastAdoption.difference
	case !t.getFollower().IsStreaming():
		err = errNoSnapshot
	case query.Kind == protocol.Query_KIND_VERIFY:
		compiler := pipeline.New()
		compiler.SetBindings(t.target.GetBindings())
		records := t.getFollower().All()
		if !t.needsSynchronize.Load() {
			next = t.takeWrite() // A backlog is no difference, and neither is a pending slice.
			if t.preview == nil {
				records = t.slices.scheduler.ScanWritten(records)
			}
		}
		desired = compiler.Compile(records)
	case query.Kind == protocol.Query_KIND_ADOPT:
		difference, err = t.adopt(query.Nonce)
	default:
		err = fmt.Errorf("query kind %d is not supported", query.Kind)
	}
	t.mutex.Unlock()
	if desired != nil {
		_, _ = t.performWrite(next, vswitch.Fenced) // A failure shows as a difference.
		difference, err = t.target.Synchronize(vswitch.Fence{}, desired, vswitch.DryRun)
	}
	if err != nil {
		reply.Error = err.Error()
	}
	reply.Writes, reply.FlowCount = convertWrites(difference), t.target.GetState().FlowCount
	reply.HoldReason, _ = t.getAlarms()
	return reply
}

// adopt makes the preview the input and writes the difference. If that fails, the hold continues.
// The caller holds writeLock and mutex, so this one write does pause the reader.
func (t *table) adopt(nonce uint64) (vswitch.Difference, error) {
	if t.preview == nil {
		return t.reclaimSwitch(nonce)
	}
	difference, err := t.writePreview(vswitch.Adopt)
	if err != nil {
		return difference, err
	}
	t.lastAdoption = adoption{nonce, difference}
	t.logger.Warn("adopted", "cluster", t.input.GetFence().Cluster,
		"adds", difference.Adds, "modifies", difference.Modifies, "deletes", difference.Deletes)
	return difference, nil
}

// releaseHold ends the hold of a foreign bridge that has been replaced by an empty one. The caller holds writeLock and mutex.
func (t *table) releaseHold() {
	if t.host == nil || t.preview == nil || !t.preview.IsStreaming() || t.getFence().IsPinned() || t.target.GetState().FlowCount > 0 || t.host.GetForeignOrigin() != "" {
		return
	}
	if _, err := t.writePreview(vswitch.Fenced); err == nil {
		t.logger.Info("the hold has ended, because the foreign bridge was deleted")
	} else if errors.Is(err, vswitch.ErrForeign) {
		t.switchError.Store(nil)
	}
}

// retainWholeInput requires mutex. It replaces the file, which may have another input.
// The file may lack the first frames of the next delta, so that is saved as a whole input too.
func (t *table) retainWholeInput() {
	t.retained.close()
	t.retained.save(t.input, &reconcile.Change{})
	t.retained.close()
}

// writePreview makes the preview the input, and ends the hold, if the switch accepts it.
func (t *table) writePreview(mode vswitch.SynchronizeMode) (vswitch.Difference, error) {
	held := t.input
	t.input = t.preview
	t.viewChanges.ReplaceView()
	t.needsSynchronize.Store(true)
	difference, err := t.performWrite(t.takeWrite(), mode)
	// After a commit the switch is the agent's, and switchError reports what has failed since.
	if err != nil && difference == (vswitch.Difference{}) {
		t.input = held
		t.viewChanges.ReplaceView()
		if t.host != nil {
			t.host.SetRequirements(collectRequirements(held.Select(hasRequirements)))
		}
		return difference, err
	}
	t.preview = nil
	t.retainWholeInput()
	t.setRolledBack(false)
	t.holdReason.Store(nil)
	return difference, nil
}

// reclaimSwitch is adopt for a table that is not held. It writes only if another writer has fenced the agent out.
func (t *table) reclaimSwitch(nonce uint64) (vswitch.Difference, error) {
	if t.fenceTime.IsZero() {
		return vswitch.Difference{}, nil
	}
	t.needsSynchronize.Store(true)
	difference, err := t.performWrite(t.takeWrite(), vswitch.Adopt)
	if err == nil {
		t.lastAdoption = adoption{nonce, difference}
		t.retainWholeInput()
		t.logger.Warn("took the switch back from another writer", "adds", difference.Adds, "modifies", difference.Modifies, "deletes", difference.Deletes)
	}
	return difference, err
}

func convertWrites(writes vswitch.Difference) *protocol.Writes {
	return &protocol.Writes{Adds: writes.Adds, Modifies: writes.Modifies, Deletes: writes.Deletes}
}
