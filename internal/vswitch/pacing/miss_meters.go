package pacing

import (
	"slices"
	"time"

	"github.com/nalora-cloud/holdfast/internal/flow"
	"github.com/nalora-cloud/holdfast/internal/vswitch"
)

// This file finds the rules that must not wait for a miss, because a stream of dropped packets has
// emptied the meter that would report it. See journal/shared-miss-meters.md.

// missMeters follows the switch's meters by the packets that they have passed.
type missMeters map[flow.Meter]bucket

// getMissLimit returns the time in which a meter gains one packet, and that in which it fills.
func getMissLimit(meter flow.Meter) (interval, fillDuration time.Duration) {
	rate, burst := flow.MeterConfig{Meter: meter}.GetLimit()
	interval = time.Second / time.Duration(rate)
	return interval, interval * time.Duration(burst)
}

func (m missMeters) isNearlyEmpty(now time.Time, slot uint16) bool {
	meter := flow.GetMissMeter(slot)
	_, fillDuration := getMissLimit(meter)
	return time.Time(m[meter]).Sub(now) > fillDuration*3/4
}

// chargeMissMeter makes the pending rules urgent whose packets that meter may drop from now on.
func (s *Scheduler) chargeMissMeter(miss *vswitch.Miss) {
	if miss.Table == flow.TableLocalSwitch { // It has flow.TunnelMissMeter.
		return
	}
	meter, wasNearlyEmpty := flow.GetMissMeter(getSlot(miss)), s.meters.isNearlyEmpty(miss.Time, getSlot(miss))
	interval, fillDuration := getMissLimit(meter)
	if level := s.meters[meter]; time.Time(level).Sub(miss.Time) < fillDuration {
		level.charge(miss.Time, interval, 1)
		s.meters[meter] = level
	}
	if wasNearlyEmpty || !s.meters.isNearlyEmpty(miss.Time, getSlot(miss)) {
		return
	}
	for _, current := range s.changes {
		if current.isAddition() && s.mayMissUnreported(miss.Time, current) {
			s.markUrgent(current)
		}
	}
}

// mayMissUnreported reports whether addition is a security rule of a local port whose meter is nearly empty. Members and
// neighbors still wait: they are so frequent that another tenant's stream could make them use up this tenant's credit.
func (s *Scheduler) mayMissUnreported(now time.Time, addition *change) bool {
	group, isRule := findMatchValue(addition.rule, flow.RegisterGroup)
	if !isRule {
		return false
	}
	for slot, port := range s.ports.bySlot {
		if slices.Contains(port.groups, group) && s.meters.isNearlyEmpty(now, slot) {
			return true
		}
	}
	return false
}
