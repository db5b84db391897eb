# Checker design

## Problem

A run must show that no batch made a redundant write, and must know which switches each change affects, without asking the product. The direct method compiles the whole table of a switch for each of its batches. At `nalora` a 30 s run has 60,000 changes × 183 switches = 11 million non-empty tables of 31,000 flows. At an estimated few milliseconds each, that is hours of CPU, which is why the plan was to check only a sample of switches.

## Options

| Option | Cost per change | Verdict |
|---|---|---|
| Whole table for each batch | fan-out × table size | Kept as the reference in unit tests, and for the final and sampled tables of each run. |
| The product's `view.Store`, replayed | changed entries | Not built: it would check the incremental code against itself. |
| Recompile each touched fragment once | size of the fragment | Chosen. |

An entry's flows depend only on the entry and its partition, so a table is a disjoint union of fragments that switches share. The model stores, for each fragment, the steps during which each flow exists, and for each switch, the steps during which it has each fragment. Intersecting the two gives the expected table of every switch at every version, in memory proportional to the number of changes and not to their fan-out. Every batch of every switch is therefore checked at every size, and sampling remains only for the second opinion of `view.Compute`.

Differences are counted on flow keys, not per fragment. When a network moves to another router, a flow leaves one fragment and enters another under the same key, which is one modification and not two writes.

The first version recompiled every touched fragment from scratch. A replayed workload may have 50,000 ports in one network, and tenants are modeled on one goroutine each, so by my estimate it would have taken minutes. Partitions of over 1,024 resources now compile only the changed ones. All of `small` (largest tenant: 534 ports) is still from scratch.

## Evidence

A switch logs its own counter increments and an order-independent 64-bit digest of its table, not the flows. If the digests before and after a batch are the expected ones, each differing key took at least one write, so the excess over the expected difference is exactly the number of redundant writes. The log is delta-encoded as it is written, so the same bytes serve in memory and between processes.

An empty batch took 74 ns on the plain switch and 227 ns with the recorder, on a shared machine. The aim was a few tens of nanoseconds. The recorder adds two locks, a clock read and a copy of the state; at 400,000 batches/s that is 0.06 cores, so I left it.

P3 needs no log of `Acquire` entries. An epoch is a Raft index, so a client's acknowledgement at or above that index bounds the time at which it was committed.

## Linearizability

Transactions return their version, so their order needs no search: it must only agree with real time and replay without error. Porcupine checks a small probe workload with reads and conditional writes. Each write with an unknown outcome can double its search, so one that no read observed is omitted, together with the later failed conditions on that register, which it could explain. This weakens the check of those rejections only.

## Measured

`go test ./internal/bench/checker -run '^$' -bench Check -benchtime 1x`, one run each on a shared 32-core AMD EPYC, before the incremental path for large partitions. It models all switches but has logs for only 40, so a real run adds the decoding of its batches and one recompilation per switch.

| Profile | Changes | Check |
|---|---|---|
| `nalora` | 60,000 | 6.8 s |
| `nalora` | 400,000 | 17.8 s |
| `nalora-10x` | 400,000 | 81 s; the process peaked at 16.6 GB |

The replay through `intent.State` is sequential and took about 3.6 s of a `nalora` check. Modeling 1.2 million changes (600 s of `nalora`) took 320 core-seconds and 4.9 GB, workload generation included. I did not run a one-hour history.

## Ten times Nalora

A full run had no report after four minutes. A profile of `BenchmarkCheck/nalora-2.5x` showed two costs that grow with flows × switches:

| Cost | Change | CPU time |
|---|---|---|
| Each switch copied, hashed and sorted all flows of its fragments. | A fragment keeps its digest and flow count per revision, and a switch adds their differences. Flows are listed only for a batch that both adds and removes. | 37 to 7.3 s for 10,000 switches |
| `view.Compute` was 95% of a recompiled table, and all 40,000 final tables read the same snapshot. | `view.Computer` reads each partition of a snapshot once. It is still from scratch, and shares nothing with the model. | Not measured by itself |

The final tables are now recompiled after the latencies are logged, and the phase is logged every 5 s. No check or sample was removed.

`holdfast bench --profile nalora-10x --agent-fraction 0.02 --controllers 3 --scenario crash-follower --duration 12s`, with 685,000 changes and a model of
all 40,000 switches, one run at raised priority on 32 cores with a load average of 120 to 320:

| Collect | Replay | Model and compare | Latencies logged | Report |
|---|---|---|---|---|
| 17 s | about 42 s | about 14 s | 56 s after the collection | about 73 s after it |

The last 14 s were the packet traces, which then started after the latencies and now run beside the model. Only 800 switches had logs, so a full run adds the
batches and final tables of the others, on all cores. The sequential replay is what remains. Modeling tenants during it would hide about 10 s, but
would keep every tenant's working state in memory at once, and memory has ended this check before. Checking during the run would take the driver's CPU from the measurement.

### Modeling during the transfer

A full run with 1.5 million changes still printed its latencies only 268 s after the collection. The old benchmark had logs for
40 switches and could not show why. `BenchmarkCheck` now synthesizes one for every switch. At `nalora-2.5x` for 75 s (75 million
batches) on 8 cores, the check took 35 s, and 27 s to the latencies:

| Part | CPU seconds | Change | After |
|---|---|---|---|
| Replay, sequential | 15 | It starts while the logs are transferred. Sampled snapshots are released at once, so it copies no pages. | 14 |
| Model | 44 | Also during the transfer. | 42 |
| Scan and comparison of the logs | 40, and the scan | One decoding instead of two; a call's times lie beside its tally. | 37 for both |
| Recompiled tables | 62 | A partition's digest is computed once for all tables. | 32 |

The replay had needed the logs only to choose the batches whose tables it recompiled. The same number of tables is now drawn from
the calls (8 hypervisors at each of 64 versions) and compared with the model, which every batch is compared with. The draw no longer
prefers sweeps. `TestRecompilationFindsAWrongModel` plants an error that only this comparison can find.

| `nalora-10x`, 1.5 million changes, 8 cores | Replay | Model | Comparison | Latencies | Report |
|---|---|---|---|---|---|
| Benchmark with 327 million batches, at a load average of 100 on 32 cores | 77 s | 32 s | 27 s | 137 s | 186 s |
| A driver on its own machine, 15,000 agents; the transfer took the first 38 s | 108 s | 36 s | 38 s | 187 s | 232 s |

So the work itself fell by little, and the sequential replay is more than half of it. What changed is that no machine but the
driver is needed after the transfer, and that the final `List` runs beside it. Not built:

- **Replaying the import before the load** would save 50 s, but adds about 3 GB to the heap of the process that keeps the schedule.
- **The controller's own prefetching and three stages** would perhaps halve the replay, but the checker would then share them with what it checks.
- **Replaying tenants in parallel** is not possible while numbers and slots are allocated across tenants.

## Planted defects

The agent-side defects are wrappers around the recording switch under the real agent. They reproduce what such an agent would write at a real handover; they are not a second agent with faulty protocol logic. One run each, with 40 agents:

| Defect | Switches or calls flagged |
|---|---|
| None | 0 |
| Flush | 29 `wrong_table`, 29 `redundant_write`; 204,097 redundant writes |
| Sweep on a timer | 29 `wrong_table`, 29 `redundant_write` |
| Apply before the end marker | 27 `wrong_table`, 27 `redundant_write` |
| Lagging replica | 29 `stale_snapshot`, 29 `fence_regression` |
| No fencing | 29 `fence_regression`; `superseded_epoch` on 5, then 29 |
| Acknowledge before commit | 111 `acknowledged_without_majority`, 72 `lost_change` |

The no-fencing run found a gap. The delayed batch had a version below the new epoch and came before any client had seen that index, so neither rule for `superseded_epoch` applied on 24 switches. The switch's own earlier batch of the new epoch now counts as evidence too.

## First runs against the product

At `small`, with the machine oversubscribed (load average about 130 on 32 cores, other work at a higher priority), `majority-loss`, `lagging-master`, `power-loss` and `chaos` seeds 101 and 104 had no violation. `chaos` seeds 102 and 103 and `steady --fairness` had `late_change` and no other kind; all three passed when run again, one at a time, at a load average of 60 to 90. The checker does not excuse CPU starvation.

The logs of seed 102 also show a weakness that does not depend on starvation. Thirty times an agent waited for the whole snapshot timeout, then 10 s, on a controller that had accepted its `Hello`. A timeout above 5 s cannot keep P1 in that case. I did not establish where the `Hello` waited.
