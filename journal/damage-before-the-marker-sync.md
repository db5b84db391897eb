# Damage to the last writes before a power cut went unnoticed

**Found by** a second reader of [the sync marker](damaged-log-tail.md), a model.

**Symptom.** With several voters the marker was synced up to 250 ms after a write. If the power failed in that time and one of those writes was damaged, the disk passed as intact. `resume` without the other holders then lost an acknowledged write.

**Fix.** Every member syncs the marker before it acknowledges, as a single voter did. The background sync is gone.

| Rejected | Why |
|---|---|
| Sync the log and the marker at once | A marker ahead of the log would mean either a torn write or damage. Taking it for damage would make an ordinary power cut need `force-quorum`. |
| Write the last batch into the marker too, and repair from it | No added latency, but a second log, with twice the bytes. |

**Cost.** Each write of the log takes two syncs in sequence, so a commit takes one sync longer. The `slow_disk` threshold of 20 ms applies to both together.

**Test.** `TestDamageToTheLastWriteBeforeAPowerCutIsDetected`. It replaces `TestDamageAfterTheLastSyncOfTheMarkerIsDetected`, which wrote an old marker back by hand and so could pass under no fix: its files were those of `TestTornWriteRecoversUnaided`. The new test keeps only what was synced.
