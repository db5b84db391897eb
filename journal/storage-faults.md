# Corrupt and full disks, and a lost ReadIndex

## Corruption that only a compaction meets

Opening the log read only its live entries. A flipped bit among deleted entries passed, and then failed a compaction at every start.

| Option | Verdict |
|---|---|
| Write a marker when a compaction fails, and set the directory aside at the next start | It needs a writable disk, and discards a log whose live entries are all intact. |
| Check every table at start, and set the directory aside | The same loss, and more often: Pebble drops many damaged tables unread. For a single voter that is the only copy. |
| Check every table in read-only mode, and copy the live entries if only the rest is damaged | Chosen. Other damage sets the directory aside. |

Read-only mode runs no flush or compaction, so the check cannot race with one and leaves a corrupt or later store unmodified. It replays the WAL a second time. Corruption at run time restarts the controller within its process, which runs the same check. It first did so [only once](repeated-corruption.md).

## Full disk

`pebble.Open` repeats a failed flush without end, and calls `Fatalf`, which must not return, if the manifest fails. It now runs on a goroutine of its own, and the first failure ends the wait. With 0 or 12 KiB free on a tmpfs, `controller init` hung before, and now exits in 25 ms.

A test that fills the disk at each write in turn then found a panic in Pebble 2.1.7: when `Open` fails late, it frees the file cache under the compaction and the statistics job that it has started. Opening once with both disabled, and then normally, did not help, because the second open starts a compaction too. Setting the compaction concurrency to 0 is outside Pebble's contract. `vfs.OnDiskFull` now parks the opening goroutine at the first ENOSPC, so that path is never reached. Other I/O errors [followed later](io-error-while-opening-the-log.md).

## Lost ReadIndex

Raft confirms reads only on a heartbeat response, so a ReadIndex that waits for the last other voter is never answered once that voter is removed. The leader now repeats it after 50 ms, and accepts the answer to any attempt. Accepting only the latest would starve reads on a path with a longer round trip.

The regression test still failed after that, for a second reason: `RemoveMember` returned when the joint membership was committed. The test then stopped the removed voter, which the quorum still needed. It now returns after the joint membership has ended.
