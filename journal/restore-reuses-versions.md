# A restored cluster reused the lost versions

**Found by** an independent tester, a model. Once a restored cluster had passed a version of the discarded log, `get --watch --from-version` with it ran without an error, and its consumer kept resources that no longer existed. An exported file overwrote a later change that had received the same version.

**Cause.** The restored log continued at the backup's version. The command line has no `history_id`, and `expected_version` compares only a number.

**Fix.** From feature version 4 the log continues at least 2^40 above the backup. The distance comes from the new cluster ID, so all founders agree, and two restores of one backup start far apart with high probability. Resources keep their versions. A watch from a lost version finds it compacted, and `WaitForVersion` refuses the versions that a restore has skipped. The first fix kept only the last restore's range, so that a wait succeeded for a version lost two restores ago, as another tester, a model, showed (`TestWaitRefusesAVersionThatAnEarlierRestoreHasLost`).

**Below feature version 4.** Release 4 skips nothing for such a backup, so founders of two releases would start at different indexes. The restore now skips there too, and derives another suffix of the cluster ID, so that those founders form no cluster.

**A forced quorum** kept its log, whose indexes are consecutive.

| Option | Result |
|---|---|
| A replicated offset between index and version | Every user of a version would have to convert it. |
| Empty entries | 2^40 of them. |
| **Replay the log offline, and write a checkpoint at a higher index** | Chosen. It is the state after a received checkpoint, so the recovery path has no new case. The checkpoint precedes the one atomic write of the log. |

Entries above the stored commit index keep their indexes, because they may have been acknowledged, and later ones can have their versions as preconditions. If a lost leader had replaced them, a wait for such a version succeeded, until [a later fix](wait-for-a-replaced-version.md).

**Tests.** `TestRestoreReusesNoVersion`, `TestRestoreOfAnEmptyBackupReusesNoVersion`, `TestRestoreBelowFeatureVersion4ReusesNoVersion` and `TestForcedQuorumReusesNoVersion`.

**Cost.** Versions have 13 or more digits after a restore or a forced quorum, and every watcher lists again. The replicated settings have one range for each restore.
