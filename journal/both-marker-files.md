# The loss of both marker files hid damage in the log

**Found by** the author of [the marker's flag](damaged-marker.md), a model, by reading.

**Symptom.** A single voter lost its sync marker, `requires-marker` and the end of its WAL. After a reboot it resumed without the last writes.

**Cause.** The directory equaled one of releases 1 to 3, which write no marker and must open.

**Fix.** Pebble has a key that says that a marker is required. It was rejected earlier because the damage could drop it too. But a new log gets it with its first write, so it precedes whatever survives, and the first start on an earlier log flushes it to a table, where damage is detected. It needs no feature version, because earlier releases ignore the key and delete no marker. For a log that this release has not yet opened, the digest of the compacted entry is the same evidence: only releases with a marker store it.

A start can store a [provisional marker](copy-without-a-marker.md) before it reads the log. That one now has no flag, or an interrupted start would hide the loss.

**Cost.** One flush at the first start, and 10 bytes in each write that bypasses the ring.

**Remaining.** A log that release 4 or 5 has never compacted, and that loses both files before the first start of this release, still passes. Its feature version would show that it needs a marker, but only the replay finds that, and the verdict on the disk must precede the replay. `TestEarlierLogWithoutBothMarkerFilesShowsADamagedTail` is expected to fail.

**Tests.** `TestLossOfBothMarkerFilesDoesNotHideADamagedLogTail`, `TestFirstOpenOfAnEarlierLogRequiresAMarkerDespiteALostWAL`, `TestInterruptedOpenDoesNotHideTheLossOfBothMarkerFiles`, `TestLogThatRelease4HasCompactedRequiresAMarker`.
