# An adoption left the agent's saved input unreadable

**Found by** an independent tester, a model.

**Symptom.** After `adopt`, a restart of the agent and the switch without a controller left no flows.

**Cause.** The save after an adoption has an empty change, so it appended a patch of the new cluster to the former cluster's file.

**Fix.** That save closes the file first, and so replaces it. **Test.** `TestRetainedFileEqualsTheInputAfterEveryStep` loads the file after each of random deltas, failovers, adoptions and restarts.
