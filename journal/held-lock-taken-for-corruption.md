# A lock that the process still held passed for corruption

**Found by** an independent tester, a model, who saw it once.

**Symptom.** Corruption was found while the log was opened for writing. The controller restarted within its process, moved its data aside and exited. A single voter could thereby give up a log that a new process would have repaired.

**Cause.** The [abandoned open](io-error-while-opening-the-log.md) still held Pebble's lock. The error for that has no type, and any error of an open other than a system error counted as corruption.

**Fix.** The lock is tried first, and its failure is no corruption. The controller exits with that error, and the next process repairs the log or sets it aside.

**Cost.** None.

**Test.** `TestLockedLogIsNotCorrupt`. The tester's sequence was not repeated with real processes.
