package checker

import (
	"testing"

	"github.com/nalora-cloud/holdfast/internal/bench/history"
)

func TestRegisterHistories(t *testing.T) {
	type calls = []history.RegisterCall
	newWrite := func(sent, returned history.Time, value string, outcome history.Outcome, version uint64) history.RegisterCall {
		return history.RegisterCall{Write: true, Value: value, Sent: sent, Returned: returned, Outcome: outcome, Version: version}
	}
	newRead := func(sent, returned history.Time, value string, version uint64) history.RegisterCall {
		return history.RegisterCall{Value: value, Sent: sent, Returned: returned, Outcome: history.Acknowledged, Version: version}
	}
	addCondition := func(call history.RegisterCall, expectedVersion uint64) history.RegisterCall {
		call.Conditional, call.ExpectedVersion = true, expectedVersion
		return call
	}
	first, second := newWrite(1, 2, "a", history.Acknowledged, 10), newWrite(3, 6, "b", history.Acknowledged, 20)
	unknown := newWrite(3, 4, "b", history.Unknown, 0)
	rejected := addCondition(newWrite(7, 8, "c", history.Rejected, 0), 10)
	a, b := registerState{"a", 10}, registerState{"b", 20}
	for name, test := range map[string]struct {
		calls    calls
		final    registerState
		expected []Kind
	}{
		"a read concurrent with a write": {calls{first, second, newRead(4, 5, "a", 10)}, b, nil},
		"a stale read":                   {calls{first, second, newRead(7, 8, "a", 10)}, b, []Kind{KindNotLinearizable}},
		"a lost write":                   {calls{first, second}, a, []Kind{KindLostChange, KindNotLinearizable}},
		"a refused write that appears":   {calls{first, newWrite(3, 4, "b", history.Refused, 0)}, b, []Kind{KindUnexpectedChange, KindNotLinearizable}},
		"an unknown write applied late":  {calls{first, unknown, newRead(7, 8, "a", 10)}, b, nil},
		"an unknown write never applied": {calls{first, unknown}, a, nil},
		"a condition that fails rightly": {calls{first, second, rejected}, b, nil},
		"a condition that fails wrongly": {calls{first, rejected}, a, []Kind{KindNotLinearizable}},
		"a condition failed by an overwritten unknown write": {
			calls{first, unknown, rejected, newWrite(9, 10, "d", history.Acknowledged, 30)}, registerState{"d", 30}, nil},
		"two winners of one condition": {
			calls{first, addCondition(second, 10), addCondition(newWrite(3, 6, "c", history.Acknowledged, 15), 10)}, b, []Kind{KindNotLinearizable}},
	} {
		t.Run(name, func(t *testing.T) {
			c := &checker{}
			c.checkRegister("register", test.calls, &test.final)
			assertViolations(t, &Result{Violations: c.violations.examples, ViolationCounts: c.violations.counts}, test.expected...)
		})
	}
}
