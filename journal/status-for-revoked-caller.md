# A starting controller gave its status to a revoked identity

**Found by** an independent tester, a model.

**Symptom.** After each start, with an empty or an intact disk, 4 to 7 `GetStatus` calls of a revoked identity were answered.

**Cause.** The status must work without a quorum, so it was served before the replica had replayed the revocations.

**Fix.** A controller that has not caught up holds the call until 300 ms after its start. It then asks the members that it knows, and denies the caller if one that has caught up says so. Until 2 s after its start it keeps waiting if it knows no member, or one is silent. A first version always waited those 2 s.

**Cost.** `status` can take 2 s just after a start in those two cases, and otherwise 250 ms more while the controller has not caught up. A controller that reaches no such member still answers, from its own disk's revocations. `GetLocalStatus`, which every client probes, is unchanged.

**Test.** `TestStartingControllerGivesNoStatusToARevokedIdentity`.
