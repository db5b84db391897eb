# A full disk left acknowledged writes without an audit record

**Found by** an independent tester, a model.

**Symptom.** With the audit log and the data directory on one full file system, a controller acknowledged 1,500 writes, of which 1,483 had no record. The first record after space was freed was not valid JSON.

**Cause.** The Raft log is preallocated, so the controller ran on while the audit log and its fallback file both failed. A short write left a part of a line, which the next write continued.

**Fix.** The lines that the fallback file fails to take go to standard error before the call is answered. Those that are only unsynced do not, or a slow disk would flood the log. After it has opened a file or failed to write, the controller ends an incomplete last line first.

**Limits.** The records are lost if standard error fails too, as when its receiver has only that disk. `holdfast_log_records_dropped_total` counts them. The incomplete line stays in the file.

**Tests.** `TestAcknowledgedWriteIsAuditedDespiteAFullDisk` and `TestLineDoesNotContinueAPartialOne`. In the tester's case, standard error had all 283 records that the files lacked.
