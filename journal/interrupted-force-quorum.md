# An interrupted `force-quorum` left a checkpoint for good

**Found by** an independent tester (a model).

**Symptom.** `force-quorum` was killed between its checkpoint and its write of the log, and the old cluster resumed. The file stayed, and by reading each start restored it in vain.

**Cause.** Its index is at least 2^40 above the log, and only lower checkpoints are pruned.

**Fix.** The command first marks that index as tentative, with an empty file. A start with an intact log removes a marked checkpoint that the log does not name. Removing every checkpoint above the log's was rejected: beside a log that has lost its end, one can be the only copy of acknowledged entries. A marked one holds only what the log holds. One that release 5 has left has no mark, and stays.

**Test.** `TestStartRemovesOnlyTheCheckpointOfAnInterruptedForcedQuorum`.
