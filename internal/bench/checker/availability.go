package checker

import (
	"slices"
	"time"

	"github.com/nalora-cloud/holdfast/internal/bench/history"
)

// checkAvailability checks that the probe, which writes all the time, gets an
// acknowledgement in every deliveryBound throughout which a majority is available.
func (c *checker) checkAvailability() {
	var instants []history.Time
	start, end := endOfTime, history.Time(0)
	for _, call := range c.run.Registers {
		if call.Write && call.Controller == "" {
			start, end = min(start, call.Sent), max(end, call.Sent)
			if call.Outcome == history.Acknowledged {
				instants = append(instants, call.Returned)
			}
		}
	}
	if start > end {
		return
	}
	instants = append(instants, start, end)
	slices.Sort(instants)
	outages := c.listOutages("")
	for index, next := range instants[1:] {
		if deadline := computeDeadline(instants[index], outages); next > deadline {
			c.violations.addf(KindUnavailable, "no write was acknowledged for %s, %s longer than the faults justify",
				next.Sub(instants[index]), next.Sub(deadline))
		}
	}
}

// checkWaits checks that each affected switch had a version when a wait for it succeeded.
func (c *checker) checkWaits() {
	for _, wait := range c.run.Waits {
		waited := c.findStep(wait.Version)
		if c.versions[waited] != wait.Version {
			c.violations.addf(KindMissingEvidence, "a wait names version %d, which no recorded call created", wait.Version)
			continue
		}
		c.result.Coverage.Waits++
		tally := &c.tallies[waited]
		if arrived := max(tally.arrived, tally.arrivedUnreachable); tally.undelivered.Load() {
			c.violations.addf(KindPrematureWait, "a wait for version %d succeeded, but an affected switch never applied it", wait.Version)
		} else if arrived > wait.Returned.Add(c.options.ClockUncertainty+time.Microsecond) {
			c.violations.addf(KindPrematureWait, "a wait for version %d succeeded %s before the last affected switch applied it",
				wait.Version, arrived.Sub(wait.Returned))
		}
	}
}
