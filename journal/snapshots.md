# Snapshot encodings

## Problem

The literal design streams the whole view on every failover: 31,000 entries, 500 KB per agent and 390 MB per crash. The target is 10 KB per moved agent.

## Options

All three are the same mark and sweep, verified by the same end marker, and remain selectable with `--snapshot-encoding`. `crash-leader` at `nalora`, two faults each, commit `7d7fa15`, on a machine with a noisy host:

| Encoding | Bytes per moved agent | Last sweep, ms | Fault p99, ms |
|---|---|---|---|
| `full` | 496,479; 508,745 | 323; 597 | 227; 449 |
| `digest` | 115,387; 138,327 | 206; 208 | 110; 112 |
| `patch` (default) | 1,904; 1,619 | 297; 191 | 184; 106 |

Digests alone miss the target by a factor of 12, because the largest partitions are also the busiest and nearly always differ. Patches meet it. On loopback they are no faster than digests, within this noise; the bytes matter on a real link.

## Patches match by digest

The first idea was "the changes since the agent's version". Each history record instead keeps the partition's digest before the change, and the master walks back until it finds the digest in the Hello. A patch then applies to exactly the content that the agent has, whatever its version, and needs no history of subscriptions. The walk gives up when the patch would exceed the partition, or leaves the history (32 MiB; at first also 15 s).

The Hello carries 64 bits of each digest. The end marker's 128 bits verify the result, and a mismatch makes the next Hello ask for everything.

## The storm

`snapshot-storm` forces `full` and one survivor: 825 agents and 25.6 million entries, swept 542 ms after the fault (median of ten; worst 678 ms). Encoded partitions are cached and shared. That was on loopback; the rest of this page is about limited links.

## The cost of a return

After 15 s the history was gone, and a restarted controller had none. The largest partitions nearly always differ, so a return then cost almost the whole view: 337 KB after an outage of one second. 4,000 such returns saturated the controllers' links.

```
go test ./internal/view -run xxx -bench Return -benchtime 1x -profile nalora -max-outage 5m
```

It returns 100 agents after each outage under the profile's load, through the real encoder and verifier, with four changes between two returns. Figures are means per agent, from single runs. Bytes are nearly deterministic. Times are from a machine at a load average of 40 to 90, and vary by up to a half. Every `Hello` adds 3.7 KB upstream. The benchmark's own changes lengthen each outage by up to 2 s, the more for the lower rows.

The **minimum** is an estimate for a sender that knows the agent's entries: log2 of the choices of the removed entries, plus the added entries at their size in a packed view. It is not a proven bound, since a better model of the entries could go below it.

| Design | Round trips added | Cold start, KB | 1 s | 20 s | 5 min | Works after a restart |
|---|---|---|---|---|---|---|
| Before, without history | 0 | 487 | 337 | 469 | 492 | Yes |
| Packing alone | 0 | 81 | 49 | 87 | 106 | Yes |
| A: packing and a long history, compacted when sent | 0 | 83 | 5.9 | 18 | 103 | No |
| B: packing and sketches (down + up) | 1 | 82 | 13 + 6 | 43 + 28 | 105 + 0.5 | Yes |
| **Chosen: 32 MiB of history, then sketches** | 0 or 1 | 83 | 6.4 | 19 | 105 + 0.5 | Yes, at B's cost |
| Minimum | | 80 | 1.0 to 1.4 | 11.5 | 79 | |

| Controller, ms per return: under the hub's lock + outside it | Cold start | 1 s | 20 s | 5 min | History's memory at 5 min |
|---|---|---|---|---|---|
| Packing alone | 0.5 + 0.8 | 0.3 + 0.5 | 0.5 + 0.8 | 0.7 + 0.9 | |
| A | 0.6 + 0.8 | 0.3 + 0.0 | 1.3 + 1.0 | 8.6 + 1.4 | 186 MiB |
| B | 0.6 + 0.7 | 0.4 + 1.8 | 0.7 + 2.7 | 0.8 + 1.0 | |
| Chosen | 0.6 + 0.8 | 0.3 + 0.0 | 1.4 + 0.9 | 1.0 + 1.3 | 32 MiB |

The workload's MACs are consecutive, which flatters packing. With 24 scattered bits (`-mac-bits 24`) the chosen design takes 114, 6.6, 21 and 119 KB, and 122 KB after 20 minutes, against a minimum of 117. By then a port has changed about ten times, so a day at this load should cost the same; it was not run. A day in a quiet cluster costs what its number of changes costs in the table.

At `nalora-10x`, 32 MiB cover 5 s. A return after 20 s then takes 48 + 39 KB, against 572 before, 114 with packing alone, and 24 with A, whose history is 128 MiB at that point. A cold start takes 103 KB instead of 590.

So:

- **Packing is most of the gain,** and all of it after five minutes: the load has then replaced so much of a view that no design can save more than a quarter.
- **The history wins while it is short.** It is within a factor of 1.6 of the minimum at 20 s. A long one buys 2% at five minutes for 154 MiB more and eight times the lock time, because a patch is a chain of dependent cache misses. Design A is commit `464ec1f`; the benchmark still has its row. A history that is compacted in memory would be smaller, but not after a restart, and was not built.
- **Sketches win when little has changed and there is no history:** 19 KB instead of 49 after one second, and 186 B for one deleted port in the simulation, against 32 KB before. At 20 s they halve the controller's egress, but save only a sixth of all bytes, and take six times the minimum.

Dropping the history's 15 s limit by itself took the 20 s return from 39 + 28 KB to 19.

### Packing

A whole view at `nalora`, without the cache of packed partitions:

| Encoding | KB: consecutive MACs; 24 scattered bits; 40 | ms |
|---|---|---|
| Plain | 487 | |
| S2 | 242; 257; 264 | 1.3 |
| Zstandard, fastest | 165; 185; 204 | 4.1 to 4.5 |
| Sorted, then Zstandard | 118; 154; 185 | 6.1 to 7.0 |
| Sorted, then only the bits that vary (chosen) | 80; 113; 146 | 3.6 to 4.1 |

Sorting is most of the chosen form's time. Sessions share a large partition's packed form until it changes, which leaves 0.8 ms per view, and about 2 ms at `nalora-10x`, where fewer agents share a partition. A port's MAC is still sent twice, in its location and in its neighbor entry. Joining them would tie the format to two kinds.

### Sketches

A cell has a 48-bit fingerprint and a 16-bit checksum, not the entry, so the agent's table takes 16 B per difference and the controller's egress carries only the exact patch. The agent's stale entries are deleted by fingerprint. A collision fails the end marker's digest, and the next snapshot is whole; the seed is random per request.

A table has twice the estimated difference plus 16 cells. For differences of 1 to 1,000, 295 to 300 of 300 tables decode.

| Option | Why not |
|---|---|
| Rateless tables (Yang and others, 2024), about 1.35 cells per difference | Not built. They would save about 9 of the 71 KB at 20 s, but need a stream with a stop signal, or several round trips, and about ten cell updates per entry instead of four |
| Range digests | Not built. After 20 s a tenth of the entries differ, so nearly every range of 16 does |
| The agent decodes the controller's table | Not built. The cells would have to carry whole entries, on the link that is the bottleneck |

The threshold for a sketch, by the packed size of the partition, with 24 scattered bits:

| Bytes | 128 | 256 | 512 (chosen) | 1,024 | 2,048 |
|---|---|---|---|---|---|
| After 1 s, KB both ways | 19.1 | 19.6 | 17.3 | 21.2 | 30.9 |
| After 20 s | 78.6 | 76.7 | 76.7 | 81.0 | 88.0 |

### Wrong guesses

Set reconciliation was expected to be the main gain for long outages. At this load it gains nothing after five minutes. Packing, which began as an extra for the cold start, gains a factor of 4.6 there.

## Backlogs

A queue above 4 MiB plus twice its view ended its session. On a slow link the new snapshot's queue could overflow again. Now a partition whose queued changes outgrow it is deferred, and read when the transfer starts. The same mechanism holds the whole partitions of a waiting snapshot, and lets a subscription that was made while the replica was behind the agent find its patches later.

The first version tracked every partition of a queue above 16 KiB. `BenchmarkWorstTransactions` then took 2,688 ms instead of 267 to publish the deletion of a router of 4,000 networks, for 3.2 million hash table insertions. Tracking now begins at half a view, and a drop is never tracked: 363 ms.

In three alternating runs of `BenchmarkStore` at `nalora`, a change took 9.0 to 11.3 µs before and 9.2 to 11.6 after, and a takeover 147 to 187 µs and 146 to 172. A whole snapshot holds the lock longer, 271 to 442 µs instead of 156 to 205, in two parts.
