# Waits, verifications and adoptions crossed incarnations

**Found by** an independent tester, a model.

**Symptoms.** After a forced quorum, the returned former majority answered `reached` and "matches" for switches that the new incarnation mastered. `adopt` left out the agents of a survivor that still ran in the former one, and did not name them.

**Cause.** Members keep their names and addresses. Three of the calls between controllers stated their incarnation, and the calls for waits and queries did not.

**Fix.** Every such call has the caller's incarnation in a header, and one handler refuses those of another. Only the status report crosses, so that `status` can name the conflict. A controller of an earlier release neither states nor checks it.

**Test.** `TestObsoleteMajorityCountsNoSwitchOfTheForcedQuorum`.
