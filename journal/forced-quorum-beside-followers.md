# `force-quorum` split a cluster whose leader it could not reach

**Found by** an independent tester, a model.

**Symptom.** The command succeeded while three of four other voters answered that they had a leader, and two clusters then acknowledged writes.

**Cause.** It refused only beside the leader itself.

**Fix.** It refuses beside any member that has a leader. **Test.** `TestForceQuorumRefusesBesideAFollowerOfALeaderThatItCannotReach`.
