# A corrected `member replace` removed two voters

**Found by** an independent tester, a model.

**Symptom.** `member replace c1 c3` timed out, because c3 was not started. `member replace c2 c3` then succeeded, and both c1 and c2 were gone.

**Cause.** An existing new member was taken for an earlier attempt with the same arguments, although its promotion was registered to remove another voter. `member promote c3` removed c1 silently too.

**Fix.** Both commands refuse while the member is registered to replace another voter, and say how to finish or cancel that. It costs nothing.

**Test.** `TestPendingReplacementIsNotTakenForAnother`.
