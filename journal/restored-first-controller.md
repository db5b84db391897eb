# A restored first controller forked a cluster that had grown

**Found by** an independent tester, a model.

**Symptom.** The first controller was restored to its time as the only voter. It had no later member in `peers`, was cut off, and acknowledged a write that the cluster lacked.

**Cause.** Every member that the disk knew had answered, which is also what an ordinary reboot of a single voter looks like.

**Fix.** The [sync marker](damaged-log-tail.md) records its own file's creation time, or its inode number, which no copy preserves. A recovery needs one voter whose data directory is no copy, or `resume`. The marker is bound anew only once the disk is proven, so a second reboot does not hide the copy. This also stops a cluster whose data directories were all restored from files.

| Rejected | Why |
|---|---|
| A single voter always waits for `resume` | Every reboot of the smallest cluster would need an operator. |
| Refuse a new member that is not in everyone's `peers` | It needs a restart before each addition, and a restored machine has its old `peers` too. |

**What no fix can do.** A snapshot of the block device leaves a machine that equals one that was powered off at that time, and that one must resume. The model shows it (`HAS_SEEDS=0`). The same holds for a snapshot that includes memory, and for a write whose every copy has been rolled back. A false `resume` is the operator's decision.

A copy made under an earlier release has no marker, and needed [another fix](copy-without-a-marker.md). So did [one over the existing files](copy-over-existing-files.md).

**Cost.** After all voters' data directories were moved to other disks or hosts at once, the cluster needs `resume`. Tests that need an undetectable fork bind the marker to the copy.

**Tests.** `TestCopyOfAFormerSingleVoterDoesNotFork`, `TestMovedDirectoryNeedsResumeOnce`.
