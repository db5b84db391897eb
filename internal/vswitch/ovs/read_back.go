package ovs

import (
	"encoding/binary"
	"errors"
	"maps"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/nalora-cloud/holdfast/internal/flow"
	"github.com/nalora-cloud/holdfast/internal/vswitch"
	"github.com/nalora-cloud/holdfast/internal/vswitch/ovs/openflow"
)

// This file compares a large table with the desired one between other writes. See journal/open-vswitch-read-back.md.

var (
	_ vswitch.BackgroundReader = (*Switch)(nil)

	errReadBackEnded = errors.New("the connection has ended, or the whole table was written")
)

// hashBindings never returns 0.
func hashBindings(bindings vswitch.Bindings) (sum uint64) {
	for name, number := range bindings {
		sum += xxh3.HashSeed(binary.BigEndian.AppendUint64(nil, name.Low), uint64(name.High)<<32|uint64(number))
	}
	return sum | 1
}

// saveBindings lets the next agent know the bindings of the table.
func (s *Switch) saveBindings(bindings vswitch.Bindings) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if state, hash := *s.state.Load(), hashBindings(bindings); state.BindingsHash != hash {
		state.BindingsHash = hash
		s.storeState(state)
	}
}

// CanResume implements vswitch.BackgroundReader.
func (s *Switch) CanResume(bindings vswitch.Bindings) bool {
	state := s.state.Load()
	return !state.IsCommitting && state.PendingViewCount == 0 && state.BindingsHash == hashBindings(bindings)
}

// readBack implements vswitch.ReadBack.
type readBack struct {
	target  *Switch
	link    *link
	desired []flow.Flow
	// isWritten has the flows that a bundle has put or deleted since the start. Switch.mutex guards it.
	isWritten map[openflow.FlowID]bool
	// puts, unless it is nil, has those of them that the switch has now.
	puts map[openflow.FlowID]openflow.Flow

	// Compare sets these fields. found and markers describe the table as it was read.
	found         tableDigest
	markers       map[openflow.FlowID]uint8
	missFlowCount int
	hasDuplicate  bool
	// wrong has the desired flows that were absent or had other actions, and surplus the flows that are not desired.
	wrong            []flow.Flow
	surplus, metered []openflow.Flow
}

// StartReadBack implements vswitch.BackgroundReader.
func (s *Switch) StartReadBack(desired []flow.Flow) vswitch.ReadBack {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	l, bridge := s.link, s.database.Load().getBridge()
	if s.checkWrite(vswitch.Fence{}, vswitch.DryRun) != nil || l.needsSynchronize || s.hasLostBinding.Load() || bridge == nil {
		return nil
	}
	if l.installed != nil {
		// While flows are missing, no version may be reported.
		if flowCount, err := l.CountFlows(); err != nil || flowCount < s.GetState().FlowCount {
			return nil
		}
	} else { // The connection has begun with a count.
		missFlowCount, err := l.CountMissFlows()
		if err != nil {
			return nil
		}
		l.recordMissFlowCount(int(missFlowCount))
		l.installed, l.markers, l.isPartlyKnown, l.initialZones = tableDigest{}, map[openflow.FlowID]uint8{}, true, collectZoneOwners(desired)
	}
	started := &readBack{target: s, link: l, desired: desired, isWritten: map[openflow.FlowID]bool{}}
	l.readBacks = append(l.readBacks, started)
	return started
}

// assumeInstalled adds the flows that batch deletes or replaces to the digest of a table that has not been read yet.
func (l *link) assumeInstalled(batch *vswitch.Batch) {
	assume := func(installed flow.Flow) {
		encoded := encodeFlow(installed)
		if _, isKnown := l.installed[encoded.ComputeID()]; !isKnown {
			l.installed[encoded.ComputeID()] = hashContent(encoded)
		}
	}
	isPut := make(map[flow.Key]bool, len(batch.Puts))
	for _, put := range batch.Puts {
		isPut[put.Key] = true
	}
	for _, replaced := range batch.Replaced {
		if isPut[replaced.Key] {
			assume(replaced)
		}
	}
	for _, key := range batch.Deletes {
		assume(flow.Flow{Key: key})
	}
}

// recordForReadBacks follows the commit of change.
func (l *link) recordForReadBacks(change *tableChange) {
	for _, running := range l.readBacks {
		for index, written := range slices.Concat(change.deletes, change.puts) {
			id := written.ComputeID()
			running.isWritten[id] = true
			if index < len(change.deletes) {
				delete(running.puts, id)
			} else if running.puts != nil {
				running.puts[id] = written
			}
		}
	}
}

// isRunning requires Switch.mutex.
func (r *readBack) isRunning() bool {
	return r.target.link == r.link && slices.Contains(r.link.readBacks, r)
}

func (r *readBack) Close() {
	r.target.mutex.Lock()
	defer r.target.mutex.Unlock()
	r.link.readBacks = slices.DeleteFunc(r.link.readBacks, func(other *readBack) bool { return other == r })
}

func (r *readBack) dumpShard(shard uint64) ([]openflow.Flow, error) {
	r.target.mutex.Lock()
	defer r.target.mutex.Unlock()
	if !r.isRunning() {
		return nil, errReadBackEnded
	}
	return r.link.DumpFlows(shard, shardCount-1)
}

func (r *readBack) Compare() (vswitch.Difference, error) {
	expected := make(tableDigest, len(r.desired))
	ids := make([]openflow.FlowID, len(r.desired))
	for index, put := range r.desired {
		encoded := encodeFlow(put)
		ids[index] = encoded.ComputeID()
		expected[ids[index]] = hashContent(encoded)
		if _, isMetered := encoded.GetMeter(); isMetered {
			r.metered = append(r.metered, encoded)
		}
	}
	r.found, r.markers = make(tableDigest, len(r.desired)), map[openflow.FlowID]uint8{}
	for shard := range uint64(shardCount) {
		dumped, err := r.dumpShard(shard)
		if err != nil {
			return vswitch.Difference{}, err
		}
		flows, missFlowCount := selectTableFlows(dumped, r.markers)
		r.missFlowCount += missFlowCount
		for _, current := range flows {
			id := current.ComputeID()
			_, isDuplicate := r.found[id]
			r.found[id], r.hasDuplicate = hashContent(current), r.hasDuplicate || isDuplicate
			if _, isDesired := expected[id]; !isDesired {
				r.surplus = append(r.surplus, current)
			}
		}
	}
	for index, id := range ids {
		if content, found := r.found[id]; !found || content != expected[id] {
			r.wrong = append(r.wrong, r.desired[index])
		}
	}
	r.target.mutex.Lock()
	defer r.target.mutex.Unlock()
	return r.planRepair().difference, nil
}

// planRepair requires Switch.mutex.
func (r *readBack) planRepair() (change tableChange) {
	for _, put := range r.wrong {
		if encoded := encodeFlow(put); !r.isWritten[encoded.ComputeID()] {
			change.addPut(r.found, put, encoded)
		}
	}
	for _, existing := range r.surplus {
		if !r.isWritten[existing.ComputeID()] {
			change.addDelete(existing)
		}
	}
	change.meteredFlows = slices.DeleteFunc(slices.Clone(r.metered), func(metered openflow.Flow) bool { return r.isWritten[metered.ComputeID()] })
	return change
}

func (r *readBack) Repair() (_ vswitch.Difference, isComplete bool, err error) {
	s, l := r.target, r.link
	defer func() { s.updateOwnership(err) }()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	state := *s.state.Load()
	// A foreign flow may have the cookie of the agent's flows. Only Synchronize deletes all of those.
	if !r.isRunning() || r.hasDuplicate || s.checkWrite(state.Fence, vswitch.Fenced) != nil {
		return vswitch.Difference{}, false, nil
	}
	change := r.planRepair()
	for id := range r.isWritten {
		delete(r.found, id)
		delete(r.markers, id)
		if content, isInstalled := l.installed[id]; isInstalled {
			r.found[id] = content
		}
	}
	maps.Copy(r.markers, l.markers)
	l.installed, l.markers, l.isPartlyKnown = r.found, r.markers, false
	l.recordMissFlowCount(r.missFlowCount)
	state.FlowCount = uint64(len(l.installed))
	s.state.Store(&state)
	if err := s.countRejection(s.writeChange(state.Fence, vswitch.Fenced, &change)); err != nil || len(change.deletes) == 0 {
		return change.difference, true, err
	}
	flowCount, err := l.CountFlows()
	return change.difference, flowCount == uint64(len(l.installed)), err
}
