# A controller that could not run the feature version got a vote

**Found by** an independent tester, a model.

**Symptom.** Two voters were replaced by controllers of an earlier release. Both commands succeeded, both controllers then exited at the entry that raised the feature version, and the quorum was gone.

**Cause.** A member counts as caught up once it has stored the log, before it has applied it.

**Fix.** `member add`, `promote` and `replace` refuse a controller that answers with too low a feature version. A promotion can also happen long after the command, so the leader asks the member's API itself before each one. Waiting for the applied index was not possible: earlier releases do not report it to the leader.

**Cost.** A member that the leader cannot reach at its API address is not promoted.

**Tests.** `TestControllerThatLacksTheFeatureVersionGetsNoVote`, `TestMemberIsPromotedOnlyAfterItsCheck`.
