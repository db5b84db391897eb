# Verdicts on the limits of consensus and recovery

A model checked each against the code and the docs.

| Limit or contradiction | Verdict | Evidence |
|---|---|---|
| A rebooted voter does not count for a majority, so three of five with intact disks refuse writes until `resume` | inherent | Those three cannot tell themselves from restored copies, and the other two may hold the only copy of a write: [recovery evidence](recovery-evidence.md). `TestResumeAfterARebootWithoutSpareVoters` |
| A stale address in `peers` blocks a recovery after a power cut | inherent | An old disk cannot tell it from a later member's. `status` warns while the cluster is healthy, and `resume` ends the wait. `TestOldDisksWaitForARemovedMemberThatIsStillASeed` |
| Two old disks and outdated receipts lose a write | fixed | Off by default: `TestReceiptsThatMissAWriteDoNotResumeOldDisks` |
| An unmounted data directory counts as wiped | fixed | `TestTwoOldDisksWaitForAnUnmountedIntactDisk` |
| An earlier membership that is restored from files forks the cluster | fixed | `TestCopyOfAFormerSingleVoterDoesNotFork`, `TestCopyOfALogWithoutAMarkerIsRecognized` |
| The same from a snapshot of the block device | inherent | [The machine equals one that was powered off](restored-first-controller.md). `TestSnapshotOfAFormerSingleVoterAcknowledgesNoWrite` is expected to fail. |
| A voter is restored with its memory | inherent | Nothing on it differs. `TestVoterThatIsRestoredWithItsMemoryLosesNoWrite` is expected to fail. By reading, a restored leader that keeps its term also keeps its history ID, so switches can follow it; the docs said that they cannot. |
| Every copy of a write is rolled back, or `resume` is asserted falsely | inherent | No running controller has evidence of the write. An agent's receipt or a commit index still blocks the recovery. |
| Two histories reuse a term | fixed | [Digests](reused-terms.md) |
| The same, if the leader runs an earlier release or has compacted the entry | fixed | `TestHistoriesThatReuseATermAreToldApartWithoutDigests`, `TestReusedTermIsNoticedAtTheCompactedIndex` |
| The same, if a leader of an earlier release repeats no command of that member | open | `TestLogWithoutACommandIsToldApartWithoutDigests` is expected to fail. |
| Data directories that were all moved, and not run since, need `resume` after a reboot | inherent | [They equal restored copies](copy-without-a-marker.md). `TestDataDirectoryOfEachReleaseOpens` |
| Writes that only a diverged controller acknowledged are not in the cluster | inherent | A log diverges only after one of the losses above, and two histories cannot be merged. Its directory is set aside, not deleted: `TestForkWithdrawsAndRejoinsAfterARestart` |
| `restore`, `force-quorum` and `adopt` override the promises | no broken promise | Each is an operator's explicit choice of a state, and switches hold their tables until `adopt`. `TestRestoredBackupIsANewIncarnationThatAgentsMustAdopt`, `TestForceQuorumRefusesAWorseLog` |
| The promises assume a durable `fsync` and honest certificate holders | inherent | Raft tolerates crashes, not lies. Damage after a sync is detected: `TestDamageToTheLastWriteBeforeAPowerCutIsDetected` |
| They assume one agent for each identity | inherent | Two holders of one key cannot be told apart. They are reported: `TestDuplicateIdentityIsNamedInsteadOfSucceeding` |
| At feature version 1 a switch can follow a fork | inherent | A checkpoint of the first release has no history table, so replicas would disagree: [named history](named-history.md). The raise ends it, and new clusters start at the latest version. |
| Epoch, version and history ID do not survive a hypervisor's reboot, and nothing forwards until a controller answers | no broken promise | The reboot has ended the table and every guest. The first snapshot is current, so its epoch and version exceed the lost ones, and the incarnation stays pinned. |
| Refusals begin up to 1 s after a majority is lost, and an attempt in flight has an unknown outcome | inherent | No timeout tells a lost majority from a slow one, and an entry that a leader has appended may yet commit. None is acknowledged without a majority: `TestMinorityRefusesWithinOneSecond`, `TestWritesWithoutMajorityAreRefusedAndNeverTakeEffect` |
| The changelog says that `restore` and `force-quorum` start at feature version 2, and the manual at that of the backup | no broken promise | The line describes the second release, whose highest version was 2. The code takes the greater of the two, as the manual says. |
| `drain` returns without the leadership, but keeps it if no other voter can lead | no broken promise | The API and the help state the exception in the next sentence. Giving it up then would stop writes. `TestDrainMovesLeadershipAndOnlyThatControllersAgents` |
| A forked log holds a table until `adopt`, or until the right disks return | no broken promise | Either ends it, and one sentence omitted the second. It is corrected. `TestAgentLeavesAndAvoidsAControllerWithAForkedLog` |
| `--safe-to-stop` does not check a link between two controllers of `abd0186` | inherent | That release reports no links, and refusing would block every upgrade from it. `7c16761` reports them, so an upgrade from the previous release is checked in full. |
| Corruption at run time restarts a controller only once | fixed | [Repeated corruption](repeated-corruption.md) |
| Pebble panics if `Open` fails late | fixed | [I/O error while opening](io-error-while-opening-the-log.md) |
| Damage in the last deleted entry of a table sets the log aside | fixed | [Damaged last deleted entry](damaged-last-deleted-entry.md) |
| An empty or deleted sync marker hides damage in the log | fixed | [Damaged marker](damaged-marker.md) |
| A power cut while a former member is added needs `resume` | fixed | [Power cut during `member add`](power-cut-during-member-add.md) |
| An I/O error in the close of a WAL crashes the controller without a cause | fixed | [Full disk at the next WAL](full-disk-at-the-next-wal.md) |
| Directories that were moved and run during a downgrade count as copies | open | [Moved while downgraded](moved-while-downgraded.md) |
| A `force-quorum` whose final write fails has an unknown outcome | inherent | [A failed sync may still be read back](failed-force-quorum.md). The error now says so. |
| The largest command causes an election if first writes to memory are slow | open | [First writes to memory](first-writes-to-memory.md) |
