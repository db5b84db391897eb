# A transient read error discarded a log that the quorum needed

**Found by** an independent tester, a model. It was a defect of [the fix for unreadable directories](unusable-checkpoint.md).

**Symptom.** With one of three voters down, a follower restarted within 30 ms and met EIO once. It set its intact log aside, and the cluster had no quorum until the third voter returned.

**Cause.** It took a leader as proof that the others have a quorum. That leader still counted the follower's previous process.

**Fix.** It asks only after 1.5 s, in which it answers nobody. By then a leader without a quorum has stepped down, and its followers have forgotten it.

**Cost.** A start that meets a read error takes 1.5 s longer.

**Test.** `TestUnreadableDirectoryIsKeptAfterAQuickRestart`.
