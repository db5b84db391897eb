# The client reported a version as compacted too early

**Found by** an independent tester, a model.

**Symptom.** After one follower's restart, a third of the watches and some pages failed as compacted, although the other controllers had the version.

**Cause.** The client starts with the first healthy controller, and took the answers of those that were connected for all.

**Fix.** It waits for the connections in progress before it concludes that. **Test.** `TestVersionIsNotCompactedWhileItsHolderIsStillConnecting`.
