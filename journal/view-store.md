# The view store

## Problem

Every controller applies every change to `view.Store` under the session hub's lock, which the senders and `Subscribe` need too. At ten times Nalora the store was 2.4 GiB of small objects with pointers: a partition, three hash tables and a subscriber list for each of millions of partitions. [scaling.md](scaling.md) shows replicas falling behind, and [failover-levers.md](failover-levers.md) suspected `Subscribe` of the queue after a crash.

## Method

```
go test ./internal/view -run xxx -bench Store -benchtime 1x -count 3 -profile nalora-10x
```

It replays 300,000 changes of the benchmark's workload to 1,000 subscribers (800 at `nalora`), and drains their queues every 400 changes. Other work kept the 32-core virtual machine at a load average of 30 to 75 throughout, and equal runs differ by up to 40%. Compared versions ran alternately or side by side. The tables give the range of three runs.

## Result

| | Before, 10x | After, 10x | Before, 1x | After, 1x |
|---|---|---|---|---|
| One change: derive, apply and drain, µs | 11.1–12.3 | 5.5–6.3 | 14.2–16.3 | 7.1–9.6 |
| Heap, MiB | 2,412 | 1,037 | 309 | 158 |
| Added to a collection on 3 cores, ms | 793–1,153 | Below 80 (noise) | 92–124 | Below 10 |
| Build from a whole state, s | 23.9–26.5 | 4.9–5.9 | 2.0–2.6 | 0.43–0.55 |
| `Subscribe` in a takeover, µs | 184–247 | 87–104 | 155–212 | 93–112 |
| `Unsubscribe`, µs | 35–58 | 40–54 | 41–73 | 57–60 |
| 10,000 migrations, under the lock, ms | 104–143 | 43–49 | 75–90 | 22–30 |
| 10,000 migrations, before the lock, ms | 3–5 | 18–22 | 3–5 | 16–21 |

The heap includes the history, which is full (32 MiB). A change costs more at 1x because it reaches more of the subscribers.

The goal was a third of the cost per change; the result is half. `Unsubscribe` gained nothing, because it now traverses the graph where it used to read a table.

One run of `steady --fairness` for 11 s at `nalora`, after step 7, had no false failover; [failover-levers.md](failover-levers.md) reports 214 on another machine. Its p99 was still 2.5 s.

## Each step

| Step | Its own gain |
|---|---|
| 1. Pointer-free layout, prefetching, no allocation per change (one rewrite; its parts were not measured apart) | 10x: change from 9.0–13.9 (two runs) to 5.0–5.8 µs, heap from 2,412 to 1,083 MiB, build from 35 to 6.3–7.1 s |
| 2. Pages as slices. Indexing through an array pointer loads the page's first byte as a nil check, a blocking miss before each prefetch | 1x: change from 8.0–8.5 to 6.9–7.6 µs |
| 3. One directory key and adjacent memory for the partitions of one resource | None above the noise at 1x (7.3–8.2 µs). Kept: it needs half the directory keys |
| 4. Subscribe on `Hello` | See below |
| 5. Build in order of partition, so that each table is filled once | 10x: build from 6.3–7.5 to 4.6–6.2 s (not side by side) |
| 6. Prefetch the address of a hash table; build edges in blocks of 1,024 | 10x, four runs: change from 6.1–7.5 to 4.9–5.8 µs, build from 5.8–6.2 to 3.8–5.2 s |
| 7. `Publish` releases the lock every 2 ms between log entries | Not measured. Before, the bound was 192 entries of any size |
| 8. Presize a large update from its first 64 changes (after the table above) | 1x, the controller's `BenchmarkApply`: a transaction of 10,000 migrations allocates 29 MB instead of 38, and takes 88 and 103 ms instead of 117 (single runs) |

The layout of step 1:

- A partition is 64 bytes in a slab, addressed by a 32-bit index. Its entries, children, parents and subscribers are 8-byte handles into `internal/view/arena`.
- Up to 16 slots are an array in a shared page. Larger tables are on the Go heap, because all local-port tables grow in step during an import, and free lists would never reuse their old blocks.
- An entry's slot is its 16 bytes. The rare count above one is in a side table.
- A partition's subscriber table holds the reference count, so a subscriber has no table.
- `DeriveUpdate` sorts the records before the lock is taken. `Apply` merges them and needs no undo list.
- Queues and the history copy a small change into buffers that they reuse. Only changes and partitions above 512 bytes are shared.

## Subscribing during the commit

A takeover still costs about 100 µs, mostly cache misses. Instead of making it cheaper, a controller now starts it when the `Hello` arrives. After a leader's crash the `Acquire` waits for an election anyway. The snapshot sits in the subscriber's queue, later changes follow it, and all of it is taken once the epoch is applied.

`holdfast bench --profile nalora --scenario crash-leader`, seeds 1 to 3, alternately, with steps 1 to 3 in both and a load average of 40 to 70:

| | Fault p99, ms | Last sweep, ms | Violations |
|---|---|---|---|
| Subscribe after the commit | 69; 47; 82 | 153; 117; 161 | 0 |
| Subscribe on `Hello` | 40; 40; 46 | 72; 92; 87 | 0 |

The steady p99 of these runs was 32 to 85 ms, so the fault no longer shows above this machine's noise.

It needed three changes:

- A `Hello` may be refused, so it must not replace a session's subscriber. A hypervisor can have several.
- A snapshot omits empty partitions. A `Put` behind it would unmark the agent's stale entries of such a partition, so the first entries of a partition are sent as a `Replace`. `TestSubscribersReceiveTheComputedView` fails without this.
- The changes behind the snapshot are patches. The first version sent them to agents that had declined patches, which `TestEachSnapshotEncodingWritesOnlyTheChange` caught. For those agents, a change now defers its whole partition: see [snapshots.md](snapshots.md#backlogs).

## Rejected

| Option | Why |
|---|---|
| Build entries and edges on two goroutines | 10x: from 6.3–7.5 to 5.4–6.6 s. Too little for an unsynchronized store |
| Build from a stream of sorted batches of resources | Step 1 did so. Port IDs are in no order of hypervisor, so the tables were hit at random and grew many times |
| Prefetch across the log entries of a batch | Not built. `Apply` waits about 2 µs per change in its four prefetch steps, and about half of that is the cost of misses that already overlap |
| One table for a group's sources and destinations | Not built. It would save about an eighth of the entries |
| Partitions indexed directly by number | Not built. Numbers wrap at 2^24, so after long churn the pages would be sparse |

## Wrong guesses

The estimate for a change was 1.5 µs and for a takeover 20 µs, from misses of 100 ns that overlap for free. On this machine a dependent miss takes 260 ns and an overlapped one still 36 ns, even on huge pages.
