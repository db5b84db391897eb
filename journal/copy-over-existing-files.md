# A copy over the existing files forked the cluster

**Found by** the author of [the marker's identity](restored-first-controller.md), a model, who took it for unfixable.

**Symptom.** A former single voter was restored with `cp -a` or `rsync --inplace` into its existing directory. It resumed alone. On real processes, `92ef98e` then served without an acknowledged write.

**Cause.** The marker's file kept its creation time, which was the only evidence of a copy.

**Fix.** An empty file is named after its own creation time, and is replaced at each start and after each stored membership. A copy from before that has to create its file again, so the name no longer matches. The marker takes over the verdict before the file is replaced. The name also has the marker's identity, because release 5 binds a moved marker anew and leaves this file.

The marker's change time was rejected: `chown` and a relabeling set it too, and a reboot would then need `resume`.

**Cost.** Two syncs at each start, and two in the background after a membership change.

**What no fix can show.** A snapshot of the block device. A copy that releases 1 to 3 made, and whose [file times](copy-without-a-marker.md) are those of an original: nothing in it names the files that held it. Releases 4 and 5 write no generation file, so their copy passes if it overwrites its own files and the later ones are deleted.

**Copies of the same start** passed at first. A tester (a model) restored three voters from such copies, and they reused acknowledged versions. The file is now also replaced at the end of each minute with a write (`TestCopyOfTheSameStartOverTheExistingFilesIsNoticed`). A copy from within that minute still passes.

**Test.** `TestCopyOverTheExistingFilesOfAFormerSingleVoterDoesNotFork`.
