# A transient read error discarded a log that the quorum needed

**Found by** an independent tester, a model. It was a defect of [the fix for unreadable directories](unusable-checkpoint.md).

**Symptom.** With one of three voters down, a follower restarted within 30 ms and met EIO once. It set its intact log aside, and the cluster had no quorum until the third voter returned.

**Cause.** It took a leader as proof that the others have a quorum. That leader still counted the follower's previous process.

**Fix.** It asks only after 1.5 s, in which it answers nobody. By then a leader without a quorum has stepped down, and its followers have forgotten it.

That was not enough. Repeats of the test with injected stalls showed that a leader which stalls for most of the 1.5 s still claims to lead, because its timeouts omit its stalls. The controller now also asks every other member, and needs answers from a majority of the running voters. That depends on no clock.

**Cost.** A start that meets a read error takes 1.5 s longer, and 3 s more if a member is silent.

**Tests.** `TestUnreadableDirectoryIsKeptAfterAQuickRestart` and `TestUnreadableDirectoryIsKeptWhileTheLeaderStalls`.
