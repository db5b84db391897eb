# Audit records of acknowledged writes were dropped, or never written

**Found by** an independent tester, a model.

**Symptoms.** While both audit files were blocked, rejected calls filled the buffers, and 50 acknowledged writes then had no record anywhere. Neither had the last writes of a controller that was killed and then removed.

**Causes.** The follower of the audit trail assumed that the buffer had room, and reported dropped records as synced. Only the controller that had proposed a write wrote its record.

**Fix.** After a sync during which any line was lost, the follower writes its unsynced records again. Each controller writes the remaining records of one that is no member. Both can repeat a record.

**Tests.** `TestFollowerWritesAgainWhatTheLogMayHaveLost`, `TestOthersWriteTheAuditRecordsOfARemovedController`.
