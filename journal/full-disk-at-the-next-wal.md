# A full disk ended the controller without naming the cause

**Found by** an independent tester, a model.

**Symptom.** On a full XFS, or ext4 without free inodes, the process died of `fatal error: sync: unlock of unlocked mutex`.

**Cause.** The first operation to fail there is the creation of the next WAL. Pebble panics on it while it has released a mutex that a deferred call unlocks, which nothing can recover.

**Fix.** That error is reported, and parks the goroutine that met it, as [in an open](io-error-while-opening-the-log.md). The tester's case with ext4 passes; XFS was not run again.

**Cost.** The controller logs the error and leaves the cluster at once, but exits only after the 10 s that it allows a stalled disk.

**Limits.** An I/O error in the close of the previous WAL, or in the sync of the directory, still ends the process in Pebble's way. The tester saw that once. Parking on every error would delay the exit after any failed write.

**Test.** `TestFullDiskAtTheNextWALIsReported`.
