# A starting controller gave its status to a revoked identity

**Found by** an independent tester, a model.

**Symptom.** After each start, with an empty or an intact disk, 4 to 7 `GetStatus` calls of a revoked identity were answered.

**Cause.** The status must work without a quorum, so it was served before the replica had replayed the revocations.

**Fix.** In its first 2 s, a controller that has not caught up holds the call until it has. After that it asks the members that it knows, and denies the caller if one that has caught up says so.

**Undone.** A second version asked the members after 300 ms. An independent tester, a model, showed that after a crash of all controllers it believed members that were still replaying their logs, and answered a revoked identity for about a second.

**Cost.** Without a quorum, `status` can take 2 s just after a start, and 250 ms more later. A controller that reaches no such member still answers, from its own disk's revocations. `GetLocalStatus`, which every client probes, is unchanged.

**Test.** `TestStartingControllerGivesNoStatusToARevokedIdentity`.
