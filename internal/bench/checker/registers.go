package checker

import (
	"math"
	"time"

	"github.com/anishathalye/porcupine"

	"github.com/nalora-cloud/holdfast/internal/bench/history"
)

const (
	endOfTime        = history.Time(math.MaxInt64)
	porcupineTimeout = time.Minute
)

type registerState struct {
	value   string
	version uint64
}

// registerModel is a register with compare-and-swap on its version. An
// operation's input is a *history.RegisterCall that is acknowledged or rejected.
var registerModel = porcupine.Model{
	Init: func() any { return registerState{} },
	Step: func(state, input, _ any) (bool, any) {
		current, call := state.(registerState), input.(*history.RegisterCall)
		next := registerState{call.Value, call.Version}
		conditionHolds := !call.Conditional || call.ExpectedVersion == current.version
		switch {
		case !call.Write:
			return next == current, current
		case call.Outcome == history.Rejected:
			return !conditionHolds, current
		}
		return conditionHolds && next.version > current.version, next
	},
}

// checkRegisters checks the probe's calls. The final List counts as one more
// read of each register.
func (c *checker) checkRegisters() {
	callsByRegister := map[string][]history.RegisterCall{}
	for _, call := range c.run.Registers {
		callsByRegister[call.Register] = append(callsByRegister[call.Register], call)
	}
	finalStates := map[string]registerState{}
	for _, resource := range c.run.Resources {
		if rule := resource.GetSecurityRule(); rule.GetSecurityGroup() == history.ProbeGroup {
			finalStates[rule.GetId()] = registerState{rule.GetRemoteCidr(), resource.GetVersion()}
			if callsByRegister[rule.GetId()] == nil {
				c.violations.addf(KindUnexpectedChange, "the final intent has register %q, which no recorded call wrote", rule.GetId())
			}
		}
	}
	for register, calls := range callsByRegister {
		var final *registerState
		if len(c.run.Resources) > 0 { // checkFinalIntent reports a missing List.
			final = new(finalStates[register])
		}
		c.checkRegister(register, calls, final)
	}
}

// checkRegister takes a nil final for an unknown final state.
func (c *checker) checkRegister(register string, calls []history.RegisterCall, final *registerState) {
	if final != nil {
		calls = append(calls, history.RegisterCall{
			Value: final.value, Version: final.version, Sent: endOfTime - 1, Returned: endOfTime, Outcome: history.Acknowledged,
		})
	}
	readVersions := map[string]uint64{}
	for _, call := range calls {
		if !call.Write && call.Outcome == history.Acknowledged {
			readVersions[call.Value] = call.Version
		}
	}

	// A write with an unknown outcome took effect if a read saw it. Otherwise
	// its only possible trace is a failed condition, so the search omits it and
	// the rejections that it could explain: keeping it would double the search space.
	firstUnobservedWrite := endOfTime
	for index := range calls {
		call := &calls[index]
		if !call.Write {
			continue
		}
		switch version, observed := readVersions[call.Value]; {
		case call.Outcome == history.Acknowledged:
			if final != nil && call.Version > final.version {
				c.violations.addf(KindLostChange, "register %q ends at version %d, but a write was acknowledged at version %d",
					register, final.version, call.Version)
			}
		case call.Outcome == history.Unknown && observed:
			call.Outcome, call.Version, call.Returned = history.Acknowledged, version, endOfTime
		case call.Outcome == history.Unknown:
			firstUnobservedWrite = min(firstUnobservedWrite, call.Sent)
		case observed:
			c.violations.addf(KindUnexpectedChange, "register %q has value %s at version %d, but that write was %s",
				register, call.Value, version, call.Outcome)
		}
	}

	var operations []porcupine.Operation
	for index := range calls {
		call := &calls[index]
		if call.Outcome == history.Acknowledged || call.Outcome == history.Rejected && call.Returned < firstUnobservedWrite {
			operations = append(operations, porcupine.Operation{ClientId: call.Client, Input: call, Call: int64(call.Sent), Return: int64(call.Returned)})
		}
	}
	switch porcupine.CheckOperationsTimeout(registerModel, operations, porcupineTimeout) {
	case porcupine.Illegal:
		c.violations.addf(KindNotLinearizable, "the %d calls on register %q have no linearization", len(operations), register)
	case porcupine.Unknown:
		c.violations.addf(KindMissingEvidence, "the search for a linearization of the %d calls on register %q exceeded %s",
			len(operations), register, porcupineTimeout)
	case porcupine.Ok:
	}
}
