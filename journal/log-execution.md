# The cost of executing the log

## Problem

Every controller executes every change on one goroutine. At ten times Nalora that took 29 to 44 µs of the 50 available ([scaling.md](scaling.md)), so replicas fell seconds behind. The goals were a third of that cost and at most 10 µs, no more total CPU, 25 ms for 10,000 operations, and a shorter restart and import.

`BenchmarkApply` in `internal/controller/statemachine` feeds `Machine.Apply` with the encoded workload of `holdfast bench` and three minutes of request records. All runs had 3 or 6 vCPUs of the shared 32-vCPU machine, at load averages of 40 to 66. A dependent cache miss took about 260 ns there. The same binary varied by up to 50% between runs, so only alternating runs are compared.

## Result

Decoding, preparation and execution, without the publish stage, at `nalora-10x`. Old (`ca8335f`) and new (`bdce0e5`) alternated three times; the ranges have every run.

| | Old, wall | New, wall | Old, CPU | New, CPU |
|---|---|---|---|---|
| Batches of 1, µs per change | 23–36 | 14–18 | 25–39 | 15–19 |
| Batches of 20 | 23–46 | 11–13 | 37–71 | 12–14 |
| Batches of 500 | 20–30 | 8.5–11 | 33–51 | 15–19 |
| The 100,000 changes after a snapshot | 26–36 | 12–14 | 45–63 | 20–22 |
| The same while a checkpoint is written | 21–34 | 13–19 | 42–66 | 33–40 |
| 10,000 migrations, ms | 79–149 | 52–89 | 80–151 | 52–90 |
| Import, µs per resource | 6.2–6.8 | 4.2–5.3 | 7.5–8.3 | 6.4–8.0 |
| Load a checkpoint, s | 1.6–2.7 | 0.75–0.83 | 1.6–2.7 | 2.1–2.4 |

The median for batches of 500, which is the capacity of a replica that is behind, fell by a factor of 2.6, to 10.8 µs. **The factor of three is narrowly missed, and so is 10 µs during a checkpoint. The 25 ms goal is missed by a factor of two to three.** The state is larger: 1,378 MiB instead of 1,140, for wider slots and the request index.

With the publish stage and no agents, one run took 13 µs in batches of 500, 214 ms for 10,000 migrations and 8.6 s for a restore, of which 7.8 s built the views.

## Each change by itself

One process at `nalora-10x` switched one mechanism off at a time, in five rounds of 25,000 changes. It prepared and executed on one goroutine.

| Variant | µs per change, median (range) |
|---|---|
| Everything | 12.2 (10.7–14.2) |
| Without `State.Prefetch` | 21.7 (18.9–21.9) |
| Without retained keys | 17.3 (14.9–18.4) |
| Without leaf hints | 14.0 (13.0–15.7) |

- **Prefetching.** `pagetree.Batch` descends for up to 32 keys level by level, so their misses overlap. For 16 operations, one batch finds the old forms, and a second the index keys that old and new forms predict. A wrong prediction costs only time.
- **Retained keys.** A request that writes no hypervisor, network or group never scans an index, so a port or router keeps the keys that both of its forms have. One visible effect: if an operation claims an address that a later one keeps, the error now names the claiming operation. `TestRetainedIndexKeysEqualRewrittenOnes` compares checkpoints with the general path.
- **Leaf hints.** A batch records each leaf under the hash of its key. A later operation uses the leaf if the tree still owns it and the key lies within its keys. An earlier last-leaf hint had shown no gain ([intent-storage.md](intent-storage.md)), probably because the misses hid it.

The other changes were measured only in sequence, in single runs at `nalora`, and are within or near the noise.

| Change | Batches of 1, 20 and 500, µs | Evidence apart from that |
|---|---|---|
| Start | 25, 29, 22 | |
| Request records in order of expiry, with a hash index | 21, 28, 20 | Allocation after a snapshot fell from 2,300 to 2,060 bytes per change |
| Retained keys and prefetching | 16, 19, 13 | |
| Four-byte key heads in the slots; groups of 32; no goroutines below 16 KiB | 17, 11–14, 13 | CPU for batches of 20 fell from 25–30 µs to 11–16 |
| Hints; one allocation per port | 9, 8, 7 | |

- **Request records** stay in a `pagetree`, so snapshots and checkpoints need no new code. Immutable segments, the first plan, would have needed both. See [request-deduplication.md](request-deduplication.md).
- **Status requests and waits** froze every table. The 25,000 changes after a full snapshot took 20 µs and allocated 10 KB each, against 10 µs and 1.6 KB. They now freeze only hypervisors and masterships.
- **Checkpoint blocks** are decoded in parallel into finished leaves. The request index is built at the first command, in 0.35 s at 10x.

## Number of stages

With the publish stage, at `nalora-10x`, five alternating rounds, wall / CPU in µs per change (medians):

| Goroutines | Batches of 128 | Batches of 500 |
|---|---|---|
| One | 19.1 / 21.1 | 20.1 / 21.8 |
| Prepare and execute; publish | 20.6 / 26.3 | 16.1 / 26.5 |
| Three (chosen; from 17 entries on since [high-rates.md](high-rates.md)) | 17.6 / 23.9 | 9.8 / 21.7 |

Waking a goroutine is so slow here that the old code needed more time for a batch of 20 than for 20 batches of 1. A replica that is behind gets batches of 256 KiB.

## What did not help

| Attempt | Result at `nalora-10x` |
|---|---|
| At most 64 items per node, to prefetch fewer lines | 10.1–10.9 µs against 10.0–10.6 |
| 1 KiB pages with 32 or 64 items | 9.3–11.6 µs; 100 to 170 MiB more heap, slower collections |
| Prefetching the resources that the prepare stage wrote on another core | 10.7 µs with and 11.0 without, in ranges that overlap; removed |
| Prefetching the partitions of 8 or 16 updates together, before `view.Store.Apply` | 5.5 and 6.6 µs against 4.9 and 5.8 without, in `BenchmarkStore`; removed. On a cluster that stage takes 15 µs, probably because it shares its cache lines with the other stages and the sender. |

The heap already had huge pages. The checkpoint policy is unchanged: fewer checkpoints would lengthen the replay at a restart, and it was not measured.

## What remains

A fifth of the execute stage waits in prefetch instructions, that is, for memory bandwidth. After a snapshot, another fifth copies pages. A migration within a large transaction still makes about six descents and eight leaf operations, and that transaction is decoded, executed and published in sequence. 25 ms would need several goroutines within one transaction.
