# A directory that was moved during a downgrade counts as a copy

**Found by** an independent tester, a model. It is open.

**Symptom.** A cluster was downgraded, its directories were moved, and it ran on. After a reboot of all voters into this release, it waited for `resume`. Nothing was lost.

**Cause.** The earlier release leaves the [sync marker](restored-first-controller.md) bound to the former file, and the [file times](copy-without-a-marker.md) count only without a marker.

**Options,** both judged by reading, and neither built:

| Option | Why not |
|---|---|
| Use the file times if the log is ahead of the marker | So is a copy of a running controller's directory. After a start that fails before its first write, the times would show that copy as run, and it could fork the cluster. |
| Record in each write which release made it, and use the file times after an earlier one | The times miss a copy whose log has no command, and any copy on a file system without creation times. The marker finds those today, so this trades one `resume` for a possible fork. |

**Test.** `TestLogThatWasMovedAndRunDuringADowngradeIsNoCopy` is expected to fail.
