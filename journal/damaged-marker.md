# A damaged sync marker hid damage in the log

**Found by** an independent tester, a model.

**Symptom.** With one flipped bit in the WAL and one in the [sync marker](damaged-log-tail.md), a rebooted single voter resumed without 10 of its 20 acknowledged writes, and logged no error.

**Cause.** A marker with a wrong checksum was taken for none, as an earlier release leaves it, and was overwritten.

**Fix.** The marker now gets its name only after its content is synced, so no power cut leaves a zeroed one. A marker that fails its checksum is damage, and is logged. If the runtime record proves the disk, the marker is rewritten. Otherwise the disk counts as old, like one whose log ends early.

**Cost.** A rebooted single voter whose marker alone is damaged needs `force-quorum`, which keeps its whole log. Nothing can show that the log is whole.

**An empty or deleted marker.** The first fix took both for an earlier release's directory, and a second tester, a model, lost 10 of 20 writes with an empty one. The exception existed because the testbed's power cut emptied the marker: it kept each file up to its offset at the last sync, and the marker is written in place. The testbed now restores the marker's last synced content, so its power cuts exercise the marker too, and an empty marker is damaged.

For a deleted one, the empty file `requires-marker` is created once the marker's name is durable. A key in Pebble was rejected by reading, because the damage that the marker must expose can drop that key too. The planted defect `unsynced-log` now ignores the marker's syncs as well, or the controller would notice the loss before the checker does.

**Limits.** A log that has lost both files equals an earlier release's, which must open. That was [fixed later](both-marker-files.md).

**Tests.** `TestDamagedMarkerDoesNotHideADamagedLogTail`, `TestPowerCutInTheFirstOpenLeavesNoDamagedMarker`, `TestPowerOffDropsUnsyncedWrites`.
