# A wait took a recreated resource for a new one

**Found by** the model that wrote the fix in [repeated-wait.md](repeated-wait.md), which left this gap.

**Symptom.** A port was deleted while its hypervisor was cut off, the controller restarted, and the ID was created again. `--wait` succeeded while that switch still had the deleted port. The same followed once the withdrawal log had dropped the deletion.

**Cause.** A resource whose first record in the log was its creation counted as never having existed.

**Options.**

| Option | Result |
|---|---|
| Await every switch from before the log | Right, but one host that is down fails the wait for every new port after a restart. |
| Record deletions in the replicated state | Needs feature version 4 and a write per deletion. It still needs the switch's version, which is not replicated. |
| A trailer in the checkpoint (chosen) | Works at every feature version, is consistent with the intent, and reaches a member that joins. `7c16761` stops reading before it. |

**Fix.** Each controller keeps the hashes and versions of the last 500,000 deletions, and the versions that its switches have reported. Both follow the intent in its checkpoints. A switch from before the withdrawal log is awaited for a new resource unless it is known to be past the last deletion of that ID, or past the point before which deletions are unknown. A restore and a forced quorum set that point, because a switch may hold any resource of the discarded log.

An independent tester, a model, showed that a quiet cluster lost the reported versions at its first restart after an upgrade, because it had written no checkpoint. A planned stop now writes one if a switch has passed that point since the last (`TestPlannedRestartKeepsTheVersionsThatSwitchesHaveConfirmed`).

**Cost.** Up to 8 MB of memory, and at most that in a checkpoint. A hypervisor that is down and not in maintenance now also fails the wait for a first creation if it has missed over 500,000 deletions, a restore or a forced quorum, or if its last reported version was lost: it went down before the upgrade, or its last master is gone, or has crashed before its first checkpoint since then. No bounded record can answer the first case.

**An unrelated host that missed the upgrade or a restore** stays open (`TestWaitIgnoresAnUnrelatedHostThatMissedTheUpgrade`). Take two clusters whose host is down. In one its port was then deleted, and in the other that ID never existed. `7c16761` stores neither deletions nor the switches' versions, and a backup has nothing of the later log, so the new controller finds the same resources and masterships in both. The wait for a creation of that ID must fail in the first.

| Evidence that was considered | Why it proves nothing |
|---|---|
| The host's epoch is later than the checkpoint | An epoch is granted before the switch has any of that view. |
| The host has no port now | Its ports may have been moved or deleted while it was down, which is the usual evacuation. |
| The transaction has created the resource | Only the deletions that are on record tell a first creation from a repeated one. |
| A master of `7c16761` still runs during the upgrade | That release keeps nothing of a session that has ended, and replicates only the master, the epoch and a nonce. |
| The log after the checkpoint has no deletion of that ID | The switch can be older than the checkpoint. |
| The resource's network is new | The earlier port with that ID was in another network. |

**Tests.** `TestWaitAwaitsTheHolderOfAResourceThatWasDeletedBeforeTheControllersStart`, `TestWaitAfterAForcedQuorumAwaitsTheSwitchesOfTheDiscardedLog`, `TestWaitIgnoresAHostThatHadADeletionBeforeItWentDown` and `TestDeletionsOutlastTheWithdrawals`. `TestWaitForANewResourceIgnoresAHostFromBeforeTheControllersStart` used a restore in place of a restart, and so required the wrong answer for a resource that was created after the backup. It now restarts from a checkpoint.
