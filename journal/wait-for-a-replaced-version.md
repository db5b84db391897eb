# A wait succeeded for a version that a lost leader had replaced

**Found by** an independent tester (a model), on real processes. It had been [listed as unfixable](restore-reuses-versions.md).

**Symptom.** An isolated leader appended entries, the other voters acknowledged another change at one of those indexes and were lost, and a quorum was forced on the former leader. `WaitForVersion` returned `reached` for the lost change.

**Cause.** The forced quorum commits the whole log, and only later versions counted as lost.

**Fix.** The disk cannot tell whether its last entries were committed, so the wait no longer claims it. The skipped range also counts the versions above the last one that is known to be committed, and a wait for one of them fails with `out_of_range`, "may be lost". The log stores its commit index only with the next write, which would leave the last change of every idle cluster uncertain. The version in `state-digest` therefore counts too, if it has the log's history ID. A single voter's whole log is committed.

**Cost.** A wait can fail for a kept change from the survivor's last 100 ms, or its last second after a power cut.

**Tests.** `TestWaitRefusesAVersionThatALostLeaderHasReplaced`, and `TestWaitAcceptsTheLastCommittedVersionAfterAForcedQuorum` against too strict a rule.
