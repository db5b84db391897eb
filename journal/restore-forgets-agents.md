# A restore forgot which hypervisors have agents

**Found by** an independent tester, a model.

**Symptom.** After a restore, `feature-version raise` and `--wait` succeeded although a hypervisor's agent was down.

**Cause.** A backup has no masterships, and epoch 0 was taken for "has never had an agent".

**Fix.** `restore` gives each hypervisor of the backup a mastership with epoch 0, which no `Acquire` can tell from none. Its presence says that an agent may have run. The raise, waits, `pki revoke` and the count of expected receipts use that. Keeping the real masterships in the backup would miss old backups, and agents that started after the backup.

**Cost.** A hypervisor of the backup that never had an agent needs `--allow-unchecked` too.

**A restore by an earlier release** has no such records, so replicas that were restored by both releases gave different answers; a later tester, also a model, found that. A controller now adds them when it loads such a founding checkpoint (`TestRestoreByThePreviousReleaseKeepsAwaitingHypervisors`). Once the earlier release has replaced that checkpoint, nothing tells the backup's hypervisors from those that were registered since and await their first agent (`TestRestoredClusterThatThePreviousReleaseRanKeepsAwaitingHypervisors`).

**Test.** `TestRestoreKeepsAwaitingHypervisorsWhoseAgentsAreDown`.
