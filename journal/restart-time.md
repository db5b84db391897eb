# Restart time

## Problem

At ten times Nalora a restart took 20 s, with 730,000 changes to replay. The target is 5 s. The first two attempts missed it by far; [the third](#a-third-attempt) has the current figures.

## Roofline

| Phase | Work | Floor on 8 cores | Measured |
|---|---|---|---|
| Open the log, verify the checkpoint | 500 MiB, and up to two intervals of entries | about 0.5 s (estimate) | not measured by itself |
| Decode the checkpoint | 4.6 core-seconds | 0.6 s | 1.1 s |
| Derive the views | 3.5 core-seconds | 0.4 s | 0.6 to 1.1 s |
| Fill the view store | 3.9 s on one goroutine, and the shards | 0.7 s, if all of it were parallel | 3.2 to 4.2 s |
| Replay | 13 to 14 µs per change, on one goroutine | 9.5 s for 730,000 | 1.3 to 1.5 s per 100,000 |

The replay alone is twice the target. Even at the other phases' floors it would have to stay under 200,000 changes, which is a checkpoint of 550 MB every 10 s,
and checkpoints are what made replicas fall behind at this size ([scaling.md](scaling.md)). Under load, the log also grows by 20,000 changes for each
second of the restart, and the replica gains only about 55,000 a second. The target needs incremental checkpoints or parallel execution, not a faster restore.

## Changes

`GOMAXPROCS=8 go test ./internal/controller/statemachine -run '^$' -bench 'Restart$' -benchtime 1x -profile nalora-10x`, two builds side by side at raised priority,
one run each, at a load average of 50 to 70:

| Change | Before | After |
|---|---|---|
| The tenants' usage is summed over ranges of each table, not one goroutine per kind | decode 1.69 s | 1.05 s |
| Views are derived from such ranges | derive 1.77 s | 0.63 s; 1.06 s in a second run |
| Both | restore 7.4 s | 5.8 s; 6.2 s in a second run |
| One update per bucket with all its dependencies, so that the store's shards add them | restore 6.2 s, 15 core-seconds | 6.4 s, 20 core-seconds. Not kept. |

The log's two verifying passes also run concurrently now; that gain was not measured. The WAL is still replayed twice.

In `holdfast bench --profile nalora-10x --agent-fraction 0.02 --controllers 3 --scenario crash-follower --duration 12s`, at 20,000 changes/s and a load average
of 120 to 320, a follower that had been down for 6 s was current 15.9 s after its start.

## A second attempt

The same benchmark on 8 cores, at a load average of 55 to 90: decode 1.3 s, views 4.9 s, replay 16 µs per change. The quietest run had 1.0 s and 11 µs.

| Option | Result |
|---|---|
| A checkpoint before a planned stop | Chosen. It removes the replay from upgrades and reboots, and costs nothing under load, because the agents have left. |
| More frequent checkpoints | Not built. The replay must stay under 2 s, so one every 8 s, each of which takes 2 to 5 s and slows the execution by half. |
| Incremental checkpoints of changed pages | Not built. In 10 s, 200,000 changes write about two million times to the leaves of a 1.2 GB state, so nearly all are dirty. |
| A log of the written keys, merged into the tables in parallel | Not built. By estimate it replays 730,000 changes in 1 s, which gives 8 s with the views, and it adds work to every change. |
| Sort the buckets, and resolve and add the dependencies, in eight shards | Views 6.2 s before and 5.7 s after, side by side, for 12 and 15 core-seconds. The shards wait for the arena's mutex. Not kept. |

The views are now the bottleneck of a planned restart, and the replay that of a crash. The next step is an allocator per shard in `view/arena`.

On separate machines with 6 vCPUs at 20,000 changes/s (`9645aa4`, one run each, near the end of the load), a non-voter was current 11.5 s after its start following a SIGTERM,
and 32 s following a SIGKILL. The checkpoint before the stop took 2.1 s. In an earlier run there (`1dea3b9`) the restore alone took about 10 s, twice the benchmark's.
These machines fault every new page in their host, which is my guess at the difference.

## A third attempt

| Option | Result |
|---|---|
| Build the view store in shards, each with its own allocator | Chosen. |
| Increments: the resources written since the checkpoint, stored every few seconds and merged into the tables in parallel | Chosen. They take about 150 bytes per change, and leave only the last seconds to replay. |
| Sort an increment when it is written | Rejected. It would cost CPU time all the time, to save some at a restart. |
| Find the increment by comparing two snapshots | Rejected. It reads the whole state each time. |
| Fail a transfer to a member that is far behind, and send again after a new checkpoint | Built and replaced. A cascade's upstream member would have refused the member meanwhile. |

`BenchmarkRestart` with `-profile nalora-10x` on 5 cores, one run each, at a load average of about 25:

| | Before | After |
|---|---|---|
| Decode the checkpoint, 500 MiB | 1.3 s | 1.3 s |
| Derive the views and fill the store | 4.2 s | 2.1 s |
| Restore | 5.6 s | 3.5 s |
| Restore, and 720,000 later changes | 14.6 s, of which 9 s are the replay at 12.5 µs each | 4.3 s, from 107 MiB of increments |

The benchmark leaves out the start of the process, the log, and the changes after the last increment.

On separate machines with 8 vCPUs (`b34a40c`, one run), all eight controllers lost power after about 700,000 changes of the profile `region`, which has 1.1 million ports and a checkpoint of 350 MB. They started with an empty page cache, and without load or agents:

| | Time from the start of the process |
|---|---|
| The log is open and the checkpoint verified | 1.0 to 2.1 s |
| A leader is elected | 1.7 s |
| Five controllers are current, after a restore of 3.1 to 4.3 s with 11 to 22 increments | 4.3, 4.6, 5.2, 6.0 and 6.1 s; the last is the leader |
| Three that had been cut off, and lacked 390,000 changes, are current | 17.5 s |

**The target of 5 s is missed by 1 s,** and by more for a member that must catch up from the log. No write was timed, and the restart of a process at ten times Nalora was not measured again. The next step is to start the restore before the log is open.

## A fourth attempt

The samples of the [runs on separate machines](ten-times-nalora.md#the-second-full-run) show where a restart of 11.3 s at ten times Nalora and a [returning zone's](region.md#what-stands-in-the-way) 10 to 19 s went. Each row is one controller with 8 vCPUs.

| Controller | Phase | Time | What it did |
|---|---|---|---|
| After SIGKILL | Log, checkpoint and views | 6.1 s | It computed on 6.5 cores. |
| | The 238,000 changes since its last increment | 4.3 s | It executed 55,000 a second, against a load of 20,000. Four cores were idle. The 11.3 s end with a log line, which followed 0.9 s later. |
| A returned voter | The first 80,000 of 450,000 changes | 3 s | It took 90,000 page faults a second, and executed 26,000 changes a second. |
| | The rest | 7.5 s | It executed 50,000 a second. |
| A returned non-voter | No progress | 5 s | It had no upstream. |
| | Its 490,000 changes | 12 s | It executed 40,000 a second, and 25,000 during page faults. |

| Cause | Change | Its own gain |
|---|---|---|
| The leader crashed during the catch-up, and its successor's first commit took 1.5 s. No member serves a subscriber before that. The returned non-voters timed out on 13 upstreams in a row, and then avoided each for 5 s. | An upstream's timeout starts when the leader has confirmed a read in its term. | In `TestCatchUpContinuesAfterALateFirstCommit`, the rest of the catch-up takes 0.3 s instead of 2.6. |
| The runtime's scavenger had released 700 MB of the populated heap. | The heap is [populated again](controller-gc.md#released-pages). | See there. |
| A restore decoded each resource twice, into new memory. It summed the usage in a map per part, and copied the watch's names one `Put` at a time. | The scans reuse their resource, the sums are in pages, and the names are loaded like a checkpoint. | Below |

The restore was timed on a real data directory: `nalora-10x` after 75 s at 20,000 changes/s and a SIGKILL, with a checkpoint of 585 MB, 22 increments and a log of 444 MB. It had 4 cores and a warm page cache.

| | Before | After |
|---|---|---|
| From the start of the process until the state is restored, alternately | 8.4, 7.8, 7.7 s | 6.6, 6.8, 6.9 s |
| Its core-seconds | 31.5, 29.7, 29.0 | 24.8, 25.4, 25.6 |
| Core-seconds in one profile each, on a quieter host: the usage | 3.9 | 1.8 |
| Deriving the views | 6.1 | 4.6 |
| The names | 0.8 | 0.2 |
| The garbage collector | 1.8 | 1.2 |
| Unchanged: filling the view store; decoding the checkpoint; sorting the increments; opening the log | 5.8; 2.5; 1.5; 3.2 | 5.4; 2.4; 1.3; 2.8 |

### What stands in the way

**The target of 5 s is still missed.** A restart takes one and a half times its restore, plus half the time of the outage and of the log since the last increment, because the load continues at a third of the replay's rate. That leaves about 2.5 s for the restore, and these changes make it about 5.2 s on those machines, by proportion. They gain 15%; the fifth in the commit's message came from single runs.

- **The replay** takes 13 µs per change here. The executing goroutine is 95% busy and the publishing one 77%, and neither has a dominant part: a third of the former waits for the cache misses of its prefetching. Only parallel execution would help, or increments from a peer in place of the log. A zone's 490,000 changes therefore need 6 to 10 s.
- **The views** are half of the restore. A checkpoint would have to contain them.
- **Pebble's `CheckLevels`** spends 1.2 of its 1.8 core-seconds on a description of each key's table, which it uses only in an error. It is the check for damage in deleted entries, so it stays.
