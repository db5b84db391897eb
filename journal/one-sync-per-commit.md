# One sync per commit

## Problem

A write synced Pebble's WAL and then the [marker](damage-before-the-marker-sync.md), and the next write waited for both. With syncs of 10 ms, a member needed 20 to 40 ms for an append, and a change 46 ms at the median and 106 ms at the 99th percentile. The limit is one sync.

The marker's sync existed because Pebble cannot tell damage in the last block of its WAL from a write that a power cut has torn. [An earlier entry](damaged-log-tail.md) says that no single sync can. That was wrong. It holds only if the bytes under a new write are unknown.

## Options

| Option | Verdict |
|---|---|
| Leave the marker unsynced | It gives up the detection. |
| Sync the WAL and a second copy in parallel | One sync of latency, and release 4 could read it in every state. But Pebble has one sync in flight, so a write still waits for the one in progress. Not built. |
| Replace Pebble by segments of our own | Reads, truncation, compaction and the repair of deleted entries would all be new code, and the earlier releases' logs would need a conversion. Not built. |
| **A ring in front of Pebble, with a checksum in every sector** | Chosen. Pebble and the marker keep their formats, and follow in the background. |

The ring is formatted with valid sectors. A disk writes a sector whole or not at all, which the marker already assumed. A torn write therefore leaves valid, older sectors, and only damage leaves an invalid one. [The log on disk](../docs/internals/log.md) has the rules.

## Details that mattered

- **The ring is in the marker's file.** A copy made in order takes it before Pebble's files, and a missing file already counts as damage.
- **The position is in Pebble's state, not in the marker.** My first draft had it in the marker. A damaged marker would then have lost the ring, although [the runtime record proves such a disk](damaged-marker.md). In Pebble, it also makes release 4 refuse the directory, and it repairs damage in the WAL's last block for free.
- **One descriptor for each sync in flight.** Linux reports a failed writeback once per descriptor. With a shared one, a later sync could take the error of an earlier write, which would then be acknowledged.
- **Buffered writes.** 4 KiB writes by 5 threads, each to its own file, on ext4 in a busy virtual machine, had these medians: appended 0.55 ms, overwritten 0.34, with `O_DIRECT` 0.34, with `O_DIRECT|O_DSYNC` 0.35. Direct writes gain nothing there, and would share a file with the buffered marker. `fdatasync` is also what `--sync-delay` and the simulated power cut intercept.
- **Only from feature version 5.** Before it, a cluster can be downgraded, most likely after a crash, when Pebble alone would lack the last writes. The two-sync path is needed for large writes anyway.

## What the tests found

`TestPowerCutAtEveryWriteLosesNothingAndShowsNoDamage` cuts the power before every operation of a start, of random writes and of a stop, keeps random sectors, and continues on one of the results. `-power-cut-seeds` runs more seeds. It and `TestPowerCutInOpenKeepsTheRingAndItsVerdict` found two faults:

- After a cut between the replay and the marker's update, no later start raised the marker.
- After a cut within a [rebuild](storage-faults.md), the marker was read before the rebuilt directory had its name, and so counted as absent. That gap was older than the ring.

Faster commits also exposed a race in `TestControllerOfAnotherFoundingIsIgnored`. A leader of another founding ignored a voter's answers but kept sending it heartbeats, so the voter followed it for good (`TestLeaderThatIgnoresAVoterDoesNotKeepItAsAFollower`).

## Cost

- Each write reaches the disk twice, and takes at least 4 KiB in the ring. Each start writes 2 MiB. The first version read the log again after the replay: 1.7 to 1.8 s for a million entries (`BenchmarkOpen`, 4 cores). It now reads it once, through a batch with the ring's writes: 1.05 s, against 1.0 s after a planned stop.
- The descriptors come out of the limit of open files, so a low limit allows fewer syncs in flight.
- A disk that confirms a sync and drops the whole write, leaving the old sectors, was exposed by the marker. Now that takes a later record, the marker 250 ms later, or the runtime record. No single sync can show it.
- Damage to all of the block after the last record cannot be told from a damaged record, and counts as one.
- `slow_disk` still means writes of 40 ms, which are now one sync.

## Independent check

A tester, a model that wrote none of this code, read the write path and ran 130 seeded trials on real processes, with one or three voters. Each stopped and killed all controllers under four writers of 1 to 300 operations, damaged every disk, restarted them, in 70% of the trials without their runtime directories, and listed the intent. The damage was an inverted byte or a truncation near the end of Pebble's WAL, an inverted byte or 16 KiB of zeros at one of the ring's last four blocks, a truncated ring, a damaged marker, or two of these.

No trial lost any of 760,000 acknowledged resources silently. 34 came back whole, including all 21 without damage or with only the WAL damaged, and 96 did not serve within 7 s. The trials dropped no unsynced writes and restored no old disk, and took minutes, not an hour.

## The dropped write

`TestDroppedLastWriteIsNoticedAfterAPowerCut` was the expected failure for a disk that drops the last confirmed write. A pointer to the record under the same sync would not help: a power cut can keep the pointer and tear the record, which would then count as a loss. A whole second copy would, at the price of a second device write for every commit, and only against a disk that drops one of the two. It was [built later](dropped-last-write.md).
