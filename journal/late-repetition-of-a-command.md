# The advised repetition of a command applied it twice

**Found by** an independent tester, a model.

**Symptom.** A command lost its network after its commit, and exited with 5 minutes later. Repeated as it advised, it was applied again, and undid another operator's write.

**Cause.** The repetition had a new `issued_at`, so the controller could not tell that the first attempt's record had expired.

**Fix.** The advised value of `--request-id` includes the first attempt's `issued_at`. A late repetition is then refused, and the command says to read the resources. A separate flag would have been left out by scripts that copy only the ID.

**Test.** `TestAdvisedRequestIDRepeatsTheIssueTime`.
