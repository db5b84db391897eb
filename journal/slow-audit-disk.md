# A slow disk without a verdict delayed its controller's clients

**Found by** an independent tester, a model. A second reader, also a model, found the lost record by reading.

**Symptom.** With `--audit-log`, 20 ms each way between three voters, and syncs of 100 ms on one follower, the median write through it went from 94 to 270 ms. `7c16761` does not sync that log. Maintenance calls waited for a slow disk at any distance. Beside a transaction they could also skip a sync that they should have waited for.

**Cause.** A call waited for its record's sync unless that took twice as long as the last commit. Across sites a commit is slow with quick disks. Its duration was also one variable for all calls, which a maintenance call reset and a transaction overwrote.

| Option | Result |
|---|---|
| Subtract the round trips from the commit's duration | A follower does not know the leader's round trip to its majority. One round trip is safe to subtract but leaves the delay, and two skip the sync on equally slow disks. Not built. |
| Use the `sync_delay` of the probes | It is an average over 100 ms, and so near 0 at the low rates that give no verdict. Not built. |
| Send the duration of the log's syncs in the probes (chosen) | It compares the same operation on each member, at any rate and distance. |

**Fix.** Calls stop waiting for a slow sync only with the verdict, or if each of the member's last three log syncs took twice as long as each of the last three on a majority of the voters. No call changes that state. A single voter, and a member whose disk the majority needs, always waits.

**Cost.** A probe has one more field, which earlier releases ignore. Their voters count as slow, so until a majority is upgraded only the verdict ends the wait. On a disk that is slower than the majority's, a power cut can now lose the record of a maintenance call, as it can that of a write: [lost-audit-records.md](lost-audit-records.md).

The tester's case with 0.6 s between writes, which gives no verdict, had medians of 193 and 198 ms before the fix and 94 and 95 ms after it, against 88 to 96 ms without the fault.

**Tests.** `TestSlowAuditDiskDelaysNoMaintenanceCall` failed before. `TestDiskIsSlowerOnlyIfNoCommitWaitsForOneLikeIt` has the rule, with and without distance. The race between two calls had no test, and its variable is gone. The process tests now keep their files on tmpfs, because a stall of the machine's own disk added to the injected delay.
