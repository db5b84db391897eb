# Garbage collector settings of the controller

## Problem

A controller should stay under 1 GiB at the `nalora` size, and each collection costs CPU and some tail latency. With Go's default (`GOGC=100`) a small heap is collected often although most of the budget is unused.

## Options

- **A high `GOGC` with a `GOMEMLIMIT` of about 900 MiB.** The usual advice. Rejected without a run: the same binary must hold a ten times larger intent, and a live heap above the limit makes the collector run continuously, which could starve the Raft loop.
- **A fixed high `GOGC`.** Memory grows to a multiple of the live heap at every size.
- **A percentage that follows the live heap** (chosen). Four times a second the controller sets the percentage that puts the next collection at 640 MiB, clamped to 50..400. There is no limit to run into; a large intent gets 50% headroom. It had 120% while the view store was full of pointers (see [scaling.md](scaling.md)). `GOGC` or `GOMEMLIMIT` in the environment turns it off.

## Measurement

`holdfast bench --scenario steady --rate 4000 --agent-fraction 0.03 --controllers 3`, the busiest controller's 10 s CPU profile, three alternating pairs. Other work kept the machine's load average at 75 to 225, so latency from these runs is meaningless and only the collector's share of the samples is reported. The third adaptive run did not sustain the rate.

| Setting | Mark workers and assists, share of CPU | Peak resident memory |
|---|---|---|
| `GOGC=100` | 8.8%, 6.9%, 8.9% | 197, 194, 201 MiB |
| Adaptive | 1.4%, 2.3%, 2.8% | 323, 338, 191 MiB |

The effect on p99, and the memory at the `nalora` size, were not measured here.

## Large heaps

At ten times Nalora, 2.6 GB are live, and a non-voter allocates 120 MB/s. With 50% of headroom it collected every 12 s, and was 100 to 600 ms stale each time. A wide change waits for the slowest of 40 such controllers, so one of them was nearly always collecting.

One controller with that intent, 400 agents and 20,000 changes/s on 8 cores showed the cause. A mark phase takes 100 to 200 ms and 0.6 CPU seconds, for 2.1 million objects, of which 1.3 million are `pagetree` nodes and their two slices. Assists were under 3 ms. I expected a goroutine to be stuck behind a mark worker; an execution trace showed none, only 1 to 5 ms in the run queue at each of a change's hops, and half of the usual throughput.

| Option | Verdict |
|---|---|
| Allocate less | The 5.9 KB per change are spread over about 40 call sites, none above 8%. Not done. |
| A `pagetree` without pointers | It would remove most of the marking, but needs its own reclamation of pages that snapshots share. Not built. |
| More headroom | Chosen: up to 200%, within half of the machine's or the cgroup's memory. Alone it leaves 40 pauses in every period. |
| All controllers collect at once | Chosen. Times are multiples of a power of two on the wall clock, so controllers with different allocation rates share them without a message. Clocks that disagree only lose the gain. In the unit test, 40 controllers collect at no more than one tick in 60; a first version without a margin for the rate used one in 36. |

With that, pipelined batches and checkpoints that bypass the page cache, the same controller's p99 fell from 230 to 42 ms, in one run each. Collections came every 16 s instead of every 6, and still delayed changes by 50 to 150 ms. The gains were not separated.

The first version tripled the goal at once. On 23 virtual machines, a site's loss raised the live heap by 0.4 GB, and populating three times that took 0.2 to 0.5 cores of each survivor while it was behind. Further headroom is now populated at a tenth of a core, and used only once it is resident.
