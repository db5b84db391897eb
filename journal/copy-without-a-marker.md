# A copy made under an earlier release forked the cluster

**Found by** an independent tester, a model.

**Symptom.** A single voter's data directory was copied under `7c16761`. The cluster was upgraded and grew. Restored from that copy and cut off, the voter resumed alone and acknowledged a write that the cluster lacked.

**Cause.** Only the [sync marker](restored-first-controller.md) showed a copy, and earlier releases write none.

**Fix.** A log without an intact marker is a copy if its files are younger than their content:

- Its newest WAL was modified before it was created. `cp -a`, `rsync -a` and `tar` leave that.
- Its oldest file was created after the last command in the log. Any copy into an empty directory leaves that.

Only the newest WAL counts for the first, because each start writes one, so a directory that was moved long ago and has taken a command since is an original. The verdict goes into the new marker, and lasts until the disk is proven.

Counting every directory without a marker as a copy was rejected: a single voter that is upgraded with a reboot would need `resume`.

**Cost.** If the data directories of all voters are copied to other disks as part of the upgrade, the cluster waits for `resume`, as it does for this release's. So does `TestDataDirectoryOfEachReleaseOpens`, which copies its files and is indistinguishable from the fork. A clock that was set back can have the same effect, once. A second tester, a model, showed that the second rule also held for directories that were moved with `cp -a` and had run since without any command. It now applies only if no file has a kept modification time.

**A move with `cp -r`.** I first held that a start without a command leaves nothing that a slow copy would not. That was wrong: Pebble truncates its empty `LOCK` at each start, and a copy never writes to an empty file. The second rule no longer applies if `LOCK` was modified over a second after its creation, and the newest WAL was created after that. A second `cp -r` over the first truncates `LOCK` too, so Pebble's empty format marker must be unmodified. With real processes, one and three voters that `7c16761` had run since such a move resumed unaided after a reboot into this release; the single voter had waited before. A directory that no controller has run since its move still waits, and that is inherent: it equals a restored copy, byte for byte and in its file times.

**An interrupted start.** A third tester, a model, killed the first start on a copy after Pebble had created its WAL and before the marker existed. The next start took that WAL for a run of an earlier release, and resumed without an acknowledged write. For `cp -r`, the rule above had caused this. The marker is now stored before the log is opened for writing (`TestCopyIsMarkedBeforeAWALIsCreated`).

**The opposite error.** A fourth tester, a model, killed the first start on a directory that had been moved with `cp -r` and run since. That start had truncated `LOCK` without creating a WAL, so the next one took the directory for a copy. If `LOCK` shows a run, the marker is now stored before the log is locked, with the sequence 1, and a marker with a sequence overrides the file times (`TestInterruptedStartDoesNotMakeAMovedLogACopy`).

**Limits.** A file system without creation times shows no such copy. Nor does a copy without its modification times, if it is put beside older files or its log has no command. Nor does a copy that an earlier release has run. Those remain in the README's row for snapshots.

**Tests.** `TestCopyOfALogWithoutAMarkerIsRecognized`, which fails without any one of the three conditions on a start, `TestDataDirectoryOfEachReleaseOpens`, and `TestSingleVoterThatIsUpgradedWithARebootResumesUnaided` against too strict a rule.
