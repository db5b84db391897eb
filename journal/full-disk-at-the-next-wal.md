# A full disk ended the controller without naming the cause

**Found by** an independent tester, a model.

**Symptom.** On a full XFS, or ext4 without free inodes, the process died of `fatal error: sync: unlock of unlocked mutex`.

**Cause.** The first operation to fail there is the creation of the next WAL. Pebble panics on it while it has released a mutex that a deferred call unlocks, which nothing can recover.

**Fix.** That error is reported, and parks the goroutine that met it, as [in an open](io-error-while-opening-the-log.md). The tester's case with ext4 passes; XFS was not run again.

**Cost.** The controller logs the error and leaves the cluster at once, but exits only after the 10 s that it allows a stalled disk.

**The other steps of a rotation.** The tester also saw, once, the same crash after an I/O error in the close of the previous WAL. The write of its trailer, its sync and the sync of the directory lead there too. Parking on every such error would delay the exit after any failed write, because the file system cannot tell a rotation's write from another. The error is instead reported at once, and returned to Pebble only while no batch is being applied. An ordinary write waits for its sync after that, and gets its error as before. A rotation waits within it, and stays parked. This costs one uncontended lock for each write.

**During a start.** The rebuild of a damaged log and the replay of the ring also write, and no timeout covers them. They first did without the lock, so such an error still crashed the process, and a failed creation of the next WAL blocked the start forever. They now apply each batch on another goroutine, and return at the first failure. The damaged log stays where it is, and the next start removes the incomplete copy.

**Tests.** `TestFullDiskAtTheNextWALIsReported`, `TestIOErrorInARotationOfTheWALIsReported`, `TestIOErrorInARotationOfTheWALEndsARebuild`.
