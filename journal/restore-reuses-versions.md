# A restored cluster reused the lost versions

**Found by** an independent tester, a model. Once a restored cluster had passed a version of the discarded log, `get --watch --from-version` with it ran without an error, and its consumer kept resources that no longer existed. An exported file overwrote a later change that had received the same version.

**Cause.** The restored log continued at the backup's version. The command line has no `history_id`, and `expected_version` compares only a number.

**Fix.** From feature version 4 the log continues at least 2^40 above the backup. The distance comes from the new cluster ID, so all founders agree, and two restores of one backup start far apart with high probability. Resources keep their versions. A watch from a lost version finds it compacted, and `WaitForVersion` refuses the versions that a restore has skipped. The first fix kept only the last restore's range, so that a wait succeeded for a version lost two restores ago, as another tester, a model, showed (`TestWaitRefusesAVersionThatAnEarlierRestoreHasLost`).

**Open.** An earlier release can restore a backup from below feature version 4 on another founder, and the two would start at different indexes, so such a restore skips nothing. A forced quorum keeps its log, whose indexes are consecutive. Skipping there needs an offline replay into a new checkpoint, which was judged too large a change to the recovery path, and was not tried. In both cases a watch with `history_id` is still safe.

**Tests.** `TestRestoreReusesNoVersion` and `TestRestoreOfAnEmptyBackupReusesNoVersion`. `TestRestoreBelowFeatureVersion4ReusesNoVersion` and `TestForcedQuorumReusesNoVersion` are expected to fail.

**Cost.** Versions have 13 or more digits after a restore. The replicated settings have one range for each restore.
