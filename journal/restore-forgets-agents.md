# A restore forgot which hypervisors have agents

**Found by** an independent tester, a model.

**Symptom.** After a restore, `feature-version raise` and `--wait` succeeded although a hypervisor's agent was down.

**Cause.** A backup has no masterships, and epoch 0 was taken for "has never had an agent".

**Fix.** `restore` gives each hypervisor of the backup a mastership with epoch 0, which no `Acquire` can tell from none. Its presence says that an agent may have run. The raise, waits, `pki revoke` and the count of expected receipts use that. Keeping the real masterships in the backup would miss old backups, and agents that started after the backup.

**Cost.** A hypervisor of the backup that never had an agent needs `--allow-unchecked` too.

**A restore by an earlier release** has no such records, so replicas that were restored by both releases gave different answers; a later tester, also a model, found that. A controller now adds them when it loads such a founding checkpoint (`TestRestoreByThePreviousReleaseKeepsAwaitingHypervisors`). Once the earlier release had replaced that checkpoint, the backup's hypervisors looked like those that were registered since and await their first agent. Their numbers tell them apart, because a new incarnation moves the allocation by at least a quarter of the range. A controller now adds the records whenever it loads a checkpoint of an earlier release, for the hypervisors whose numbers are not among the last 65,536 (`TestRestoredClusterThatThePreviousReleaseRanKeepsAwaitingHypervisors`). That includes those from before a forced quorum, whose first agent may be in the discarded log. After two or more incarnations, an old number can lie in that window by chance, about once in 128 to 256, and that hypervisor is then still omitted.

**Test.** `TestRestoreKeepsAwaitingHypervisorsWhoseAgentsAreDown`.
