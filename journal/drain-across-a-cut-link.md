# A drain returned while its controller still had agents

**Found by** an independent tester, a model.

**Symptom.** With the link between two followers cut, `drain` of one through the other exited with 0 after 0.6 s, while 539 of 781 agents were still there.

**Cause.** The called controller took a member that it could not reach for one that is down.

**Fix.** It then asks the leader for that member's report. A report names its controller, so one that a leader of `7c16761` gives for itself is ignored, and the earlier behavior lasts until the leader is upgraded.

**Cost.** The drain of a controller that is silent takes up to 0.5 s longer.

**Test.** `TestDrainWaitsForAFollowerThatItCannotReach` cuts the API link. The tester's case, which cuts both, now ends with no session.
