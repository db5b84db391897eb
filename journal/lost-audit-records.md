# Acknowledged writes had no audit record

**Found** as documented limits, which contradicted the promise that every acknowledged write has a record after a kill.

**Symptom.** Once the sink had blocked for 250 ms, writes were acknowledged with their records only in memory. A kill lost those, and a sink that failed lost all. A power cut lost the end of `--audit-log`.

**Cause.** Nothing but the sink could take a record, and the file was never synced.

**Fix.** The lines that a sink fails to take, or that a call stops waiting for, go to `audit-fallback.log` in the data directory before the call is answered. Refusing writes instead would let a full log disk stop the network. `--audit-log` is synced once per batch of answers. A sync that has lasted 250 ms is no longer waited for, and later records still reach the file meanwhile.

The first version waited for every sync below 250 ms. An independent tester, a model, showed that a follower with syncs of 200 ms then answered in 211 to 404 ms, against 11 to 25 ms before. After a sync of more than 20 ms, the limit of the `slow_disk` verdict, calls therefore stop waiting until one is quicker (`TestSlowAuditDiskDelaysNoAnswer`).

That rule lost records at a power cut on any disk with syncs above 20 ms, even a single voter's. The records of a slow, stalled or failed sync now also go to the fallback file, which is synced too. Calls wait for that sync even if it is slow, unless the last three took twice as long as the last commit. A slow audit disk beside a quick data disk then costs neither time nor records, and a cluster of equally slow disks waits for one more sync than its commit does. The first version stopped waiting only on a suspect. Another tester, also a model, showed that a disk gets no verdict at two writes a second or fewer, so that a follower with syncs of 200 ms kept answering in 210 ms (`TestSlowAuditDiskDelaysNoAnswerAtALowRate`). A third found two faults in the comparison alone. A maintenance call was compared with a transaction from before the disk became slow, and lost its record; it now always waits (`TestRevocationIsAuditedAfterAPowerCutDespiteAnEarlierQuickCommit`). Across sites a commit is slow with quick disks, so the verdict `slow_disk` ends the wait too; only that tester's case shows this. [slow-audit-disk.md](slow-audit-disk.md) has replaced the comparison with a commit.

**Cost.** With `--audit-log`, an answer waits for one more sync, on the called controller's disk; changes reach the switches without it. A controller whose disks become slow delays its first three or four answers. If both disks stall, one batch of answers waits 250 ms for each. A record can be in both files. The fallback takes up to 256 MiB of the data disk, and holds the whole log if the records go to standard error.

**Limits.** A record is still lost if both files and standard error fail, or when a size limit discards it. Standard error cannot be synced. A power cut loses the last records if both disks stall for 250 ms, or are much slower than the other controllers' (`TestAcknowledgedWriteIsAuditedAfterAPowerCutDespiteAStalledDisk`). No local fix is possible for that: an answer either waits for one of those disks, or precedes its record's sync. Sending the record to another member would need a new call, which no earlier release has, and was not built.

**Tests.** `TestAcknowledgedWritesAreAuditedDespiteAFailedSink`, `TestAcknowledgedWriteIsAuditedAfterAPowerCut`, `TestAcknowledgedWriteIsAuditedAfterAPowerCutDespiteSlowSyncs` and `TestLinesThatAreNotSyncedAlsoGoToTheFallback`.
