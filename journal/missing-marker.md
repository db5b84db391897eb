# A missing empty file made a controller delete its log

**Found by** an independent tester, a model.

**Symptom.** After `find -empty -delete`, or a copy that skips empty files, a controller took its data directory for empty. Pebble then deleted the intact tables as obsolete. With one voter, all 100 of 100 writes were lost.

**Cause.** Pebble returns `ErrDBDoesNotExist` whenever its manifest marker is absent, whatever else the directory holds. The same mistake was one level up: checkpoints without a log also counted as an empty directory, and `controller init` overwrote it.

**Fix.** A directory is new only if it has no file that is created later than the missing part: no WAL or table without the marker, and no table or checkpoint without the member's state. Otherwise it is corrupt. The controller moves it to `corrupt-*`, and `init` and `restore` refuse it. A failed `init` removes its checkpoint, so that it can be repeated.

**Cost.** If `init` or `restore` is killed between its checkpoint and its log, the operator must empty the directory before the next attempt.

**Tests.** `TestDirectoryWithDataIsNeverTakenForEmpty`, of which five of six cases failed before, and `TestFailedCreateCanBeRepeated`.
