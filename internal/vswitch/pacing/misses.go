package pacing

import (
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/nalora-cloud/holdfast/internal/flow"
	"github.com/nalora-cloud/holdfast/internal/vswitch"
)

const (
	// A packet that was dropped up to recentMissAge before its flow arrived makes that flow urgent.
	recentMissCount, recentMissAge = 64, time.Second
	// maxHeldMissCount bounds the packets that wait for one write.
	maxHeldMissCount = 128
	// Until its revalidation, the cache still drops the packets of a written flow. They are
	// replayed for the cost of a revalidation plus replayMargin.
	replayMargin = 250 * time.Millisecond
	// slotQuarantine is the time after a slot has lost its port during which the cache may still report that port's packets.
	slotQuarantine = 2 * MaxDelay
)

// missMatcher relates dropped packets to the flows that they lack.
type missMatcher struct {
	// recent are the latest packets that lacked no known flow.
	recent []*vswitch.Miss
	// held are the packets that wait for the pending write.
	held []*vswitch.Miss
	// written has the additions of the latest writes, each until its replayEnd or its deletion.
	written []*change
	// isReplayed has a hash of each frame that was replayed since the last of those. It ends the loop of a packet that misses again.
	isReplayed map[uint64]bool
	// unexaminedWriteTime is that of the last write whose flows are unknown. It may have replaced any earlier addition.
	unexaminedWriteTime time.Time
}

func getSlot(miss *vswitch.Miss) uint16 { return uint16(miss.Fields[flow.RegisterSlot].Low) }

// isLacking reports whether rule may let miss pass. A clause of a conjunction counts by itself.
func (s *Scheduler) isLacking(miss *vswitch.Miss, rule flow.Rule) bool {
	switch missTable, found := findMissTable(rule.Table); {
	case miss.Table == flow.TableOwnerCheck:
		return s.isSourceNeighbor(miss, rule)
	case rule.Table == flow.TableLocalSwitch && (miss.Table == flow.TableLocalSwitch || miss.Table == flow.TableRemoteSwitch):
	case !found || missTable != miss.Table:
		return false
	}
	// The miss follows the port's last group, so the registers of the evaluation of each group are gone.
	isAfterRules := miss.Table == flow.TableGroups
	for _, match := range rule.Matches {
		switch isRegister := match.Field >= flow.FieldRegister0 && match.Field <= flow.FieldRegister15; {
		case isAfterRules && match.Field == flow.RegisterGroup:
			if !slices.Contains(s.ports.bySlot[getSlot(miss)].groups, uint32(match.Value.Low)) {
				return false
			}
		case isAfterRules && isRegister && match.Field != flow.RegisterTenant:
		case miss.Fields[match.Field].And(match.Mask) != match.Value:
			return false
		}
	}
	return true
}

// isSourceNeighbor reports whether rule may be the neighbor flow of the address that has opened the connection of miss.
func (s *Scheduler) isSourceNeighbor(miss *vswitch.Miss, rule flow.Rule) bool {
	address, found := rule.GetPortAddress()
	if !found || rule.Table.HasRules() || !miss.Fields.Satisfies([]flow.Match{address.NewConnectionMatch(true)}) {
		return false
	}
	payer := s.ports.findAccount(rule)
	return payer.kind != accountTenant || payer.number == s.ports.bySlot[getSlot(miss)].tenant || s.ports.hasNetwork(getSlot(miss), rule)
}

// isReplayable reports whether miss lacks addition. A packet that was dropped before the agent had
// that flow is not replayed, because the intent may not have admitted it.
func (s *Scheduler) isReplayable(miss *vswitch.Miss, addition *change) bool {
	return !miss.Time.Before(addition.arrival) && s.isLacking(miss, addition.rule)
}

// takeRecentMisses reports whether a recent packet has lacked addition, and holds those that are replayable.
func (s *Scheduler) takeRecentMisses(addition *change) (found bool) {
	s.misses.recent = slices.DeleteFunc(s.misses.recent, func(miss *vswitch.Miss) bool {
		isLacking := addition.arrival.Sub(miss.Time) < recentMissAge && s.isLacking(miss, addition.rule)
		if s.isReplayable(miss, addition) {
			s.misses.hold(miss)
		}
		if isLacking {
			found = true
			addition.addMiss(miss)
		}
		return isLacking
	})
	return found
}

func (m *missMatcher) hold(miss *vswitch.Miss) {
	if len(m.held) < maxHeldMissCount {
		m.held = append(m.held, miss)
	}
}

// AddMiss makes the pending flows that miss lacks urgent. It returns true if the caller should replay it now.
func (s *Scheduler) AddMiss(miss *vswitch.Miss) (isReplayDue bool) {
	m, isHeld := &s.misses, false
	for _, current := range s.changes {
		if current.isAddition() && s.isLacking(miss, current.rule) {
			s.markUrgent(current)
			current.addMiss(miss)
			isHeld = isHeld || s.isReplayable(miss, current)
		}
	}
	switch {
	case isHeld:
		m.hold(miss)
	case slices.ContainsFunc(m.written, func(written *change) bool {
		return miss.Time.Before(written.replayEnd) && s.isReplayable(miss, written)
	}):
		return s.claimReplay(miss)
	case miss.Table != flow.TableLocalSwitch: // A local port is urgent anyway, and a burst would displace the others.
		m.recent = append(m.recent[max(0, len(m.recent)+1-recentMissCount):], miss)
	}
	return false
}

func (s *Scheduler) claimReplay(miss *vswitch.Miss) bool {
	if miss.Table == flow.TableLocalSwitch {
		return true // A stream can repeat a frame. A replay misses again only if the port has left, and its meter ends that.
	}
	hash := xxh3.HashSeed(miss.Frame, uint64(miss.Table))
	if s.misses.isReplayed[hash] || miss.Time.Sub(s.ports.releaseTimes[getSlot(miss)]) < slotQuarantine {
		return false
	}
	s.misses.isReplayed[hash] = true
	miss.Owner = s.findOwnerUpdate(miss)
	return true
}

// findOwnerUpdate returns nil unless the connection of miss was committed without an owner that has been written since.
// A port that the agent has received after the packet is a later owner of that address, and must not get the connection.
func (s *Scheduler) findOwnerUpdate(miss *vswitch.Miss) *flow.OwnerUpdate {
	// The rules precede the commit, so a packet that they have dropped has not stored its owners.
	if miss.Table == flow.TableGroups || miss.Fields[flow.FieldConntrackZone].Low != uint64(getSlot(miss)) {
		return nil
	}
	for _, isSource := range [...]bool{true, false} {
		if !miss.Fields.LacksOwner(isSource) {
			continue
		}
		for _, written := range s.misses.written {
			if miss.Time.Before(written.arrival) || written.arrival.Before(s.misses.unexaminedWriteTime) {
				continue
			}
			if address, found := getNeighborAddress(written); found && miss.Fields.Satisfies([]flow.Match{address.NewConnectionMatch(isSource)}) {
				return &flow.OwnerUpdate{Network: s.ports.bySlot[getSlot(miss)].network, Address: address, IsSource: isSource}
			}
		}
	}
	return nil
}

// releaseMisses returns the packets that have waited for the write of batch.
func (s *Scheduler) releaseMisses(now time.Time, batch *vswitch.Batch) []*vswitch.Miss {
	m := &s.misses
	held := m.held
	m.held = nil
	m.written = slices.DeleteFunc(m.written, func(written *change) bool {
		return !now.Before(written.replayEnd) || s.changes[written.put.Key] != nil
	})
	if batch == nil || s.isLarge {
		m.unexaminedWriteTime = now
	}
	if batch == nil {
		return nil
	}
	earlierCount := len(m.written)
	for _, current := range s.changes {
		if current.isAddition() {
			current.replayEnd, m.written = now.Add(s.cache.GetRevalidationCost()+replayMargin), append(m.written, current)
		}
	}
	if len(m.written) == earlierCount {
		return nil
	}
	m.written, m.isReplayed = m.written[min(earlierCount, max(0, len(m.written)-MaxExaminedCount)):], map[uint64]bool{}
	return slices.DeleteFunc(held, func(miss *vswitch.Miss) bool { return !s.claimReplay(miss) })
}
