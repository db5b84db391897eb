# A switch that returned after an outage was current for 5 s

**Found by** the model that wrote the fix in [stalled-switch-reported-current.md](stalled-switch-reported-current.md), which left this gap.

**Symptom.** `status` called a switch `current` during the first 5 s of its snapshot, although it lacked much older changes. So it did after `force-quorum`, until the agent reported its hold.

**Cause.** The lag was counted from the agent's new epoch. A foreign table was recognized only by the absence of an earlier epoch, which holds after a restore but not after a forced quorum.

**Fix.** The hub dates the log's recent versions. Until a switch reports its snapshot, it is `stale` if the version in its `Hello` was superseded over 5 s ago, is from before the last forced quorum, or is ahead of the log. An agent reports only once a second, so a listing first asks such agents for a report. Otherwise a switch would stay `stale` for that second after it had caught up.

**Cost.** A listing takes up to 50 ms longer while such a snapshot is in progress. The dates have a resolution of 100 ms. A controller dates the versions from before its own start at that start.

**Tests.** `TestSwitchThatReturnsWithoutOldChangesIsStaleAtOnce` and `TestSwitchFromBeforeAForcedQuorumIsNeverCurrent`.
