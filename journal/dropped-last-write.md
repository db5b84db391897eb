# A dropped last write went unnoticed

**Found by** the author of [the ring](one-sync-per-commit.md), a model, by reading.

**Symptom.** From feature version 5, a disk confirmed the sync of the last write and dropped it, and the power failed within 250 ms. The log counted as intact. On real processes, a single voter of `92ef98e` then answered `not_found` for an acknowledged resource. Several voters compare all their logs after a power cut, so there the loss also took `resume` without the other holders.

**Cause.** The write had one sync. Without its effect, the disk equals one that lost power before the write, and that one must resume unaided. So no single sync can show the difference.

**Fix.** Each record is also written to a mirror of the ring, in another file. The two syncs run concurrently, and the write awaits both. A start takes each record from either copy, so a dropped or damaged copy is repaired, and not only noticed. As before feature version 5, a disk now has to drop two confirmed syncs to lose a write in silence. The ring's format is unchanged, and release 5 ignores the mirror.

| Rejected | Why |
|---|---|
| Count no rebooted disk as intact on its own word | Every power cut of a single voter would need an operator. |
| Sync the marker sooner, in the background | It takes as many syncs, and only shortens the interval. |
| A marker in another sector, under the same sync | A power cut can keep it and tear the record, which would count as a loss. |
| A second copy in the same file, under the same sync | It is cheaper, but a disk that drops all of one sync drops both copies. |
| The marker after the ring, as before feature version 5 | It doubles the latency of a slow disk, and repairs nothing. |

**Cost.** Twice the syncs, which matters on a disk with a limit of operations. A start writes 2 MiB more, and a controller has up to 16 more descriptors. These are three runs of 4 KiB overwrites by 5 threads, on ext4 in a virtual machine with a load of 55 on 32 cores, in ms:

| | Median | 99th percentile |
|---|---|---|
| One sync | 0.35; 0.35; 0.33 | 1.6; 1.3; 1.2 |
| Two copies in one file | 0.46; 0.45; 0.34 | 1.7; 1.7; 1.0 |
| **Two files, concurrently** | 0.58; 0.56; 0.50 | 2.2; 2.6; 1.6 |
| Two files, in sequence | 0.72; 0.80; 0.69 | 3.4; 4.2; 3.9 |

`holdfast bench --profile small --scenario steady` on 3 cores of that machine was too noisy to resolve the cost. Three more pairs that ran at the same time differed in both directions. The alternating runs, in ms to the last switch:

| | Median | 99th percentile |
|---|---|---|
| Before | 6.9; 15.1; 7.2; 4.6; 5.9; 11.5; 11.9; 4.9 | 31; 60; 26; 32; 37; 43; 34; 37 |
| After | 19.8; 18.1; 16.9; 15.4; 3.7; 10.9; 8.3; 9.3 | 81; 77; 58; 48; 25; 44; 29; 45 |

**Tests.** `TestDroppedLastWriteIsNoticedAfterAPowerCut`, `TestEachStateOfTheRingAndItsMirror`, `TestWriteTakesTwoConcurrentSyncs`. `TestPowerCutAtEveryWriteLosesNothingAndShowsNoDamage` tears the two copies independently.
