# A drain took one missed report for a failure

**Found by** a model, as the reason why `TestDrainWaitsForAFollowerThatItCannotReach` could fail by chance.

**Symptom.** `drain` returned while its controller still had agents, if that controller stalled for about a second.

**Cause.** One poll without an answer counted as proof that the controller was down. Non-voters have no connection to each other that could show otherwise. Likewise, one missed report of the other voters counted as proof that a drained leader had no successor.

**Fix.** Unless the controller itself reports that it is current and has no sessions, and another one leads, three consecutive polls must agree. Polls are counted and not timed, so a stall of the called controller costs one.

**Cost.** By the timeouts, the drain of a silent controller takes up to 2.1 s longer, and that of a stopped one or of a single voter 0.1 s.

**Test.** `TestDrainTakesNoStallForAFailure` failed before.
