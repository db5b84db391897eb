package ovs

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/nalora-cloud/holdfast/internal/flow"
	"github.com/nalora-cloud/holdfast/internal/vswitch"
	"github.com/nalora-cloud/holdfast/internal/vswitch/ovs/openflow"
)

var (
	errDisconnected     = errors.New("not connected to ovs-vswitchd")
	errOutdatedBindings = errors.New("the table may have been compiled for the OpenFlow ports of an earlier ovs-vswitchd")
	errNeedsSynchronize = errors.New("the table may have lost flows and must be synchronized first")
)

// Apply implements vswitch.Switch. After a restart of ovs-vswitchd it fails
// until Synchronize has restored the table that batch builds on.
func (s *Switch) Apply(batch *vswitch.Batch) (err error) {
	defer func() { s.updateOwnership(err) }()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err := s.checkWrite(batch.Fence, vswitch.Fenced); err != nil {
		return err
	}
	if s.link.needsSynchronize {
		return errNeedsSynchronize
	}
	if err := s.checkOrigin(vswitch.Fenced); err != nil {
		return err
	}
	if s.link.installed == nil && len(batch.Puts)+len(batch.Deletes) > 0 {
		if _, err := s.link.readTable(); err != nil {
			return err
		}
	}
	if s.link.isPartlyKnown {
		s.link.assumeInstalled(batch)
	}
	change := planBatch(s.link.installed, batch)
	change.pendingViewGrowth = len(batch.Slicing.Opened) - len(batch.Slicing.Closed)
	if change.zones, s.link.initialZones = s.link.initialZones, nil; change.zones == nil {
		change.zones = s.zones.planBatch(batch)
	}
	return s.countRejection(s.writeChange(batch.Fence, vswitch.Fenced, &change))
}

// Synchronize implements vswitch.Switch.
func (s *Switch) Synchronize(fence vswitch.Fence, desired []flow.Flow, mode vswitch.SynchronizeMode) (_ vswitch.Difference, err error) {
	if mode != vswitch.DryRun {
		defer func() { s.updateOwnership(err) }()
	}
	if s.liveLink.Load() == nil && s.isProtocolDisabled() {
		if mode == vswitch.DryRun {
			return vswitch.Difference{Adds: uint64(len(desired)), Deletes: s.GetState().FlowCount}, nil
		}
		if err := s.enableProtocol(fence, mode); err != nil {
			return vswitch.Difference{}, err
		}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err := s.checkWrite(fence, mode); err != nil {
		return vswitch.Difference{}, err
	}
	if mode != vswitch.DryRun && s.hasLostBinding.Swap(false) {
		s.requestReadBack()
		return vswitch.Difference{}, errOutdatedBindings
	}
	current, err := s.readTable()
	if err == nil {
		err = s.checkOrigin(mode)
	}
	if err == nil && mode == vswitch.Adopt {
		err = s.markBeforeAdoption()
	}
	if err == nil {
		current, err = s.secureBridge(current, mode)
	}
	if err != nil {
		return vswitch.Difference{}, err
	}
	change := planDifference(s.link.installed, current, desired)
	if mode != vswitch.DryRun {
		s.link.readBacks, s.link.initialZones = nil, nil
		if err := s.countRejection(s.writeChange(fence, mode, &change)); err != nil {
			return vswitch.Difference{}, err
		}
		if len(current) > 0 && (len(current) != len(desired) || !change.isEmpty()) {
			if err := s.deleteResidualFlows(fence, desired); err != nil {
				return change.difference, err
			}
		}
		s.link.needsSynchronize = false
	}
	return change.difference, nil
}

func (s *Switch) readTable() ([]openflow.Flow, error) {
	if s.link == nil {
		return nil, errDisconnected
	}
	flows, err := s.link.readTable()
	if err == nil {
		state := *s.state.Load()
		state.FlowCount = uint64(len(flows))
		s.state.Store(&state)
	}
	return flows, err
}

func (s *Switch) checkWrite(fence vswitch.Fence, mode vswitch.SynchronizeMode) error {
	if s.link == nil {
		return errDisconnected
	}
	select {
	case <-s.link.Done():
		return errDisconnected
	default:
	}
	if mode != vswitch.Fenced {
		return nil
	}
	return s.countRejection(s.state.Load().Fence.Admit(fence))
}

// countRejection counts err if it is a refusal by the fence or by the switch.
func (s *Switch) countRejection(err error) error {
	if openflow.IsSuperseded(err) {
		err = fmt.Errorf("%w: another agent or program has claimed the bridge with a later role generation; once that is stopped, `holdfast adopt` with this hypervisor's ID takes it back: %w", vswitch.ErrFenced, err)
	}
	if _, isRejection := errors.AsType[*openflow.Error](err); !isRejection && !errors.Is(err, vswitch.ErrFenced) {
		return err
	}
	state := *s.state.Load()
	state.RejectedBatches++
	s.storeState(state)
	return err
}

func (s *Switch) storeState(state storedState) {
	s.state.Store(&state)
	s.saveState(state)
}

// saveState does not fail. Without the file, a restarted agent is fenced as after a reboot, and by the role generation.
func (s *Switch) saveState(state storedState) {
	s.reportAuxiliaryTask(taskStateFile, s.file.saveState(state))
}

// writeChange flushes conntrack zones only as the master, so that a fenced write has no effect at all.
func (s *Switch) writeChange(fence vswitch.Fence, mode vswitch.SynchronizeMode, change *tableChange) error {
	previous := *s.state.Load()
	next := previous
	next.Fence = fence
	next.PendingViewCount += change.pendingViewGrowth
	if change.isWholeTable {
		next.BindingsHash, next.IsCommitting, next.PendingViewCount = 0, false, 0
	}
	if err := s.claimRole(&next, mode == vswitch.Adopt || !previous.Fence.IsPinned()); err != nil {
		return err
	}
	if err := s.endTranslations(change); err != nil {
		return err
	}
	if change.zones == nil {
		return s.commitChange(previous, next, change)
	}
	if err := s.prepareZones(change.zones, mode); err != nil {
		return err
	}
	if err := s.commitChange(previous, next, change); err != nil {
		return err
	}
	return s.releaseZones(change.zones)
}

// commitChange saves the new fence before it commits, so that no crash leaves
// the table ahead of its fence.
func (s *Switch) commitChange(previous, next storedState, change *tableChange) error {
	if err := s.addMeters(change); err != nil {
		return err
	}
	if change.isEmpty() {
		if err := s.pinBridge(next.getPin()); err != nil {
			return err
		}
		s.link.recordMeteredFlows(change)
		s.storeState(next)
		return nil
	}
	missFlows, err := s.prepareMissFlows(change)
	if err != nil {
		return err
	}
	puts, err := s.addMarkers(change)
	if err != nil {
		return err
	}
	if err := s.link.StageBundle(change.listDeleteRequests(), append(slices.Clip(puts), missFlows...)); err != nil {
		return err
	}
	if !s.link.isPartlyKnown {
		next.FlowCount = uint64(len(s.link.installed))
	}
	next.FlowCount += change.difference.Adds - change.difference.Deletes
	next.Writes.Adds += change.difference.Adds
	next.Writes.Modifies += change.difference.Modifies
	next.Writes.Deletes += change.difference.Deletes
	next.IdenticalWrites += change.identicalWrites
	if err := s.pinBridge(next.getPin()); err != nil {
		s.link.DiscardBundle()
		return err
	}
	next.IsCommitting = true
	s.saveState(next)
	err = s.link.CommitBundle()
	if _, isRejection := errors.AsType[*openflow.Error](err); isRejection {
		return errors.Join(err, s.pinBridge(previous.getPin()))
	}
	// After a lost connection the commit may have taken effect, so the fence stays raised.
	s.announceNeighbors(change)
	s.link.advanceCacheGeneration()
	if missFlows != nil {
		s.link.hasMissFlows.Store(true)
	}
	s.link.installed.applyChange(change)
	s.link.recordMeteredFlows(change)
	s.link.recordForReadBacks(change)
	next.IsCommitting = err != nil
	s.storeState(next)
	return err
}

// claimRole makes the connection the master at the generation of next. A
// takeover first chooses an offset that exceeds the bridge's current generation.
func (s *Switch) claimRole(next *storedState, isTakeover bool) error {
	if isTakeover {
		current, isDefined, err := s.link.GetGeneration()
		if err != nil {
			return err
		}
		// Generations compare modulo 2^64.
		next.GenerationOffset = 0
		if isDefined && int64(current-next.Fence.Epoch) >= 0 {
			next.GenerationOffset = current - next.Fence.Epoch + 1
		}
	}
	generation := next.Fence.Epoch + next.GenerationOffset
	if s.link.IsMaster() && s.link.generation == generation {
		return nil
	}
	s.link.generation = generation
	return s.link.ClaimMaster(generation)
}

// pinBridge writes next to the bridge's external_ids unless they are known to hold it.
func (s *Switch) pinBridge(next pin) error {
	if *s.bridgePin.Load() == next {
		return nil
	}
	if err := s.database.Load().setExternalIDs(context.Background(), next.getExternalIDs()); err != nil {
		return fmt.Errorf("pin cluster %q in the bridge's external_ids: %w", next.cluster, err)
	}
	s.bridgePin.Store(&next)
	return nil
}
