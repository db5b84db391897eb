# Damage to the last writes before a power cut went unnoticed

**Found by** a second reader of [the sync marker](damaged-log-tail.md), a model.

**Symptom.** With several voters the marker was synced up to 250 ms after a write. If the power failed in that time and one of those writes was damaged, the disk passed as intact. `resume` without the other holders then lost an acknowledged write.

**Fix.** Every member syncs the marker before it acknowledges, as a single voter did. The background sync is gone.

| Rejected | Why |
|---|---|
| Sync the log and the marker at once | A marker ahead of the log would mean either a torn write or damage. Taking it for damage would make an ordinary power cut need `force-quorum`. |
| Write the last batch into the marker too, and repair from it | No added latency, but a second log, with twice the bytes. |

**Cost.** Each write of the log takes two syncs in sequence, so a commit takes one sync longer. The `slow_disk` threshold applies to both together, so it went from 20 to 40 ms (`TestDiskWithSyncsBelowTheThresholdIsNotSuspected`).

`holdfast bench --profile nalora --scenario crash-leader`, alternately before and after, on 32 idle cores of an AMD EPYC. Times are in ms. No run had a violation or a redundant write.

| | Before | After |
|---|---|---|
| Median to the acknowledgement | 5.2; 4.5; 4.8 | 5.8; 5.6; 6.7 |
| Steady median to the last switch | 14.7; 13.7; 14.0 | 15.6; 15.4; 15.8 |
| Steady p99 | 31.4; 21.5; 21.2 | 26.7; 26.1; 25.7 |
| p99 in the 5 s after the crash | 28.9; 22.2; 24.7 | 25.3; 24.0; 31.4 |
| p99 in the recovery | 23.7; 22.4; 22.5 | 28.7; 29.2; 29.9 |

**Test.** `TestDamageToTheLastWriteBeforeAPowerCutIsDetected`. It replaces `TestDamageAfterTheLastSyncOfTheMarkerIsDetected`, which wrote an old marker back by hand and so could pass under no fix: its files were those of `TestTornWriteRecoversUnaided`. The new test keeps only what was synced.
