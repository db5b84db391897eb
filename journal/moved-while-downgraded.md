# A directory that was moved during a downgrade counts as a copy

**Found by** an independent tester, a model.

**Symptom.** A cluster was downgraded, its directories were moved, and it ran on. After a reboot of all voters into this release, it waited for `resume`. Nothing was lost.

**Cause.** The earlier release leaves the [sync marker](restored-first-controller.md) bound to the former file, and the [file times](copy-without-a-marker.md) count only without a marker.

**Rejected,** both by reading:

| Option | Why not |
|---|---|
| Use the file times if the log is ahead of the marker | So is a copy of a running controller's directory. After a start that fails before its first write, the times would show that copy as run, and it could fork the cluster. |
| Record in each write which release made it, and use the file times after an earlier one | The times miss a copy whose log has no command, and any copy on a file system without creation times. The marker finds those today, so this trades one `resume` for a possible fork. |

**Fix.** A start that finds a copied marker clears the identity in it, before it creates a WAL. A copied marker that still has an identity therefore shows that this release has not run the log since. Such a log is no copy only if all of these show that an earlier release has proven it:

| Evidence | What it excludes |
|---|---|
| `LOCK` was truncated after the copy, and the newest WAL was created after that | A plain copy, also of a running controller |
| The change time of `LOCK` equals its modification time | A second pass that keeps the times |
| The marker was not rewritten | A second pass that does not |
| Pebble has one `OPTIONS-*` file | An [incremental pass](incremental-copy.md) that skips the marker |
| That WAL has a write, and the log is ahead of the marker | A copy that was only opened |
| The state is proven, with no previous ID | A copy that was still waiting for a leader |

Without creation times, or after a `chown`, the evidence is absent and the log remains a copy.

**Cost.** One more sync at each start on a copy. A restored copy that an earlier release has resumed counts as an original, as it does without a marker: that release has then forked it already.

**Limits.** These cases still need one `resume`: the earlier release started within a second of a `cp -r`, or this release's first start ended before it stored its verdict.

**Test.** `TestLogThatWasMovedAndRunDuringADowngradeIsNoCopy`, with a copy for each row.
