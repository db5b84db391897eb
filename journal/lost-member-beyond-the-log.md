# `force-quorum` advised a `--lost` that it then refused

**Found by** an independent tester, a model.

**Symptom.** The last disk could not be forced, because it had recorded the better log of a member that was added while it was down.

**Cause.** `--lost` accepted only the members of that disk's own log.

**Fix.** It accepts every name that has a recorded log. **Test.** `TestForceQuorumAcceptsALostMemberThatItsLogLacks`.
