# A damaged sync marker hid damage in the log

**Found by** an independent tester, a model.

**Symptom.** With one flipped bit in the WAL and one in the [sync marker](damaged-log-tail.md), a rebooted single voter resumed without 10 of its 20 acknowledged writes, and logged no error.

**Cause.** A marker with a wrong checksum was taken for none, as an earlier release leaves it, and was overwritten.

**Fix.** The marker now gets its name only after its content is synced, so no power cut leaves a zeroed one. A marker that fails its checksum is damage, and is logged. If the runtime record proves the disk, the marker is rewritten. Otherwise the disk counts as old, like one whose log ends early.

**Cost.** A rebooted single voter whose marker alone is damaged needs `force-quorum`, which keeps its whole log. Nothing can show that the log is whole.

**Limits.** A marker that was deleted or emptied still passes for an earlier release's directory. The testbed's power cut empties it, because it keeps each file up to its offset at the last sync, and the marker is written in place. Those runs therefore do not exercise the marker. `TestEmptiedMarkerDoesNotHideADamagedLogTail` is expected to fail. For an empty marker, the fix is to correct the testbed and drop the exception in `readMarker`.

**Tests.** `TestDamagedMarkerDoesNotHideADamagedLogTail`, `TestPowerCutInTheFirstOpenLeavesNoDamagedMarker`.
