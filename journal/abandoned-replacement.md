# An abandoned replacement removed a member after later calls

**Found by** an independent tester, a model, as a gap in [delayed-maintenance-call.md](delayed-maintenance-call.md).

**Symptom.** `member replace` of a non-voter waited for the new member, and its connection was lost. The operator removed and added that member. When it started, the abandoned call removed the old one.

**Cause.** Once a call had committed one step, the controller dropped the caller's fence, and repeated the call after any conflict.

**Fix.** A call that has taken effect in part is repeated under the same rule as any other: only without a caller's fence, and after an attempt of under 1 s. Otherwise its outcome is unknown.

That alone made calls fail under load: the leader dated a call's keys at the end of the batch, so its second step conflicted with its first, which the repetition had hidden. Keys now get the index of their own entry (`TestMemberCallWithSeveralStepsDoesNotConflictWithItself`).

**Cost.** A replacement of a non-voter exits with 5 if an election or another call on the controllers happens while it waits. Repeating it completes it.

**Test.** `TestWaitingReplacementDoesNotContinueAfterALaterMemberCall`.
