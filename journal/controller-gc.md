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

## Collections and backups

A [backup](passive-backups.md) cannot replace a master that is slow at the same time as itself, so the alignment above was questioned.

**At `nalora`, collections do not coincide,** although the replicas allocate alike. In 97 s with five controllers and 40 agents, the leader collected every 8 s and the others every 16 to 18. Of 35 collections, the nearest two ended 90 ms apart, and a mark phase took 27 to 58 ms on 4 shared cores.

**Above 1 GiB they coincide by design.** `bench --profile nalora-10x --agent-fraction 0.025 --scenario steady --duration 64s`, with five controllers on one machine of 32 cores, one run each:

| | Aligned | Not aligned ("goruntime: let each controller collect at its own time") |
|---|---|---|
| p50; p99; worst, in ms | 9.2; 68; 269 | 8.6; 54; 209 |
| Stolen cores | 2.0 | 1.1 |
| The slowest 1% that met a collection | 35 of 94 | 1 of 100 |
| False elections | 0 | 2 |

The alignment stays. The steal differs enough to explain the p99, and nine tenths of the slowest changes waited in the phase `client` in both runs. The elections were not traced; a leader that collects alone is slower than its followers, which is what the failure detector looks for. With 40 masters, one would also be collecting nearly all the time, and a controller with a congested link is no backup. Aligning only the controllers of one zone would keep a master's backups free. It was not built, because only separate machines can measure it.

**Fewer objects.** Two thirds of a mark phase's samples were cache misses at the pages' data and slots. One allocation for both ("pagetree: keep a page's data and slots in one allocation") removes a third of the objects. It was removed again:

| Alternately, or side by side | Two allocations | One |
|---|---|---|
| A forced collection in `BenchmarkApply -profile nalora-5x`, in ms of CPU time | 763, 438 | 719, 352 |
| A concurrent mark phase in those runs | 385 to 470 | 365 to 480 |
| A mark phase during a replay at `nalora-10x` | 88 to 164 | 83 to 130 |
| The restore at `nalora-10x`, in s | 6.6, 6.8, 6.3 | 7.0, 6.8, 7.0 |

A restored heap is marked about four times faster than one that has grown by single writes, presumably because its pages are in order in memory. What remains is a tree without pointers.

## Released pages

On separate machines, a returned voter took 90,000 page faults a second for the first 3 s of its catch-up, and executed at half its rate. Its resident memory had fallen by 700 MB after an aligned collection. Such a collection can come at half of the heap's goal, and the runtime's scavenger then releases what exceeds the heap of that moment by a tenth. That takes seconds, and the population had passed those addresses at once. Any burst could meet that gap, such as the one after a zone's loss.

The population now starts again whenever the runtime has released memory. After a replay at `nalora-10x` and two forced collections, one run each:

| Resident MiB | Before the collections | After 3 s | After 9 s | After 18 s |
|---|---|---|---|---|
| Before | 8,380 | 7,651 | 7,356 | 7,356 |
| After | 8,420 | 8,078 | 8,421 | 8,421 |

The gain in a catch-up on those machines was not measured by itself. `TestPopulatorRepeatsWhatTheRuntimeHasReleased` fails without the change.
