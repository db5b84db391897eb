# A directory that was moved during a downgrade counts as a copy

**Found by** an independent tester, a model. It no longer arises.

**Symptom.** A cluster was downgraded, its directories were moved, and it ran on. After a reboot of all voters into this release, it waited for `resume`. Nothing was lost.

**Cause.** The earlier release leaves the [sync marker](restored-first-controller.md) bound to the former file, and the [file times](copy-without-a-marker.md) count only without a marker.

**Options,** both judged by reading, and neither built:

| Option | Why not |
|---|---|
| Use the file times if the log is ahead of the marker | So is a copy of a running controller's directory. After a start that fails before its first write, the times would show that copy as run, and it could fork the cluster. |
| Record in each write which release made it, and use the file times after an earlier one | The times miss a copy whose log has no command, and any copy on a file system without creation times. The marker finds those today, so this trades one `resume` for a possible fork. |

**Built and removed.** A copied marker was disregarded if `LOCK` had been truncated since the copy, a later WAL had a write, the marker was untouched, and the state was proven. The tester's case then resumed unaided. Another tester, a model, lost a write with [a copy that `cp -ru` had updated](incremental-copy.md), which leaves the same times. Requiring a single `OPTIONS-*` file stopped that case, but by reading not an update that also deletes files. Whatever a start does to the files, some copy can do too, and a lost write is worse than one `resume`.

**Outcome.** It took a downgrade to one of releases 1 to 3. A cluster can now return only to release 4 or 5, and both bind the marker to the moved files. `TestDirectoryThatWasMovedAndRunDuringADowngradeIsNoCopy` shows that with their programs, and replaces the expected failure, which imitated release 3.
