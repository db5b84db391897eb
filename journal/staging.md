# Entries, staging and the sweep

## Problem

A failover must write nothing but real changes (P2), half a snapshot must change nothing (P4), and a full-size run holds 120 million entries and as many flows in one process, at 128 B per flow or less.

## What the controller sends

| Option | Verdict |
|---|---|
| Flows | The controller would need each host's interface numbers, and could not share bytes between sessions. |
| Resources | Each agent would join ports, groups and routers again, with pointer-heavy indexes. |
| Normalized entries, one per flow | Chosen. |

Every entry fits a 64-bit key and a 64-bit value. The one variable-length field, the port ID that Open vSwitch binds by, travels as 96 bits of its SHA-256. The controller counts references, so two rules that expand to the same port block are one entry. An entry's flows are then a pure function of the entry, and the agent's pipeline has no state at all.

Dependencies between partitions form a small acyclic graph, and a session's subscriptions are reference counts over it. The alternative was a table of all hypervisors' subscriptions on every controller, which grows with the fleet; the graph costs each controller only its own sessions.

## Stage, do not apply

Applying each differing entry as it arrives is simpler, but an interrupted snapshot then leaves a table that no version called for. The stage holds only the differences, and the input is not touched until the count and digest of the *result* match the end marker. Deltas take the same path, so every batch is verified against the master's digest, and a value that changes and changes back inside one delta cancels.

Marks cost nearly nothing. A partition is marked by a generation number. Inside a partition that is streamed in full, the marks are a bitset over the hash table's slots, which cannot move while the input is read-only. If the bit count equals the entry count, the scan for stale entries is skipped.

## The stage outlives its session

An agent that left a controller discarded its stage. Under overload agents leave often, so bytes were sent and no snapshot finished.

| Option | Verdict |
|---|---|
| A resume token: version and offset | Needs the same snapshot on the next controller, which is at another version |
| Apply each complete partition to the input | The input would be at no version, and a repair of the switch would install it |
| Keep the stage, and list its digests in the `Hello` | Chosen. The controller needs no code for it, so the previous release resumes too |

Partitions from several versions can meet in one stage. That is safe, because each is patched or kept by its digest, and the end marker verifies the sum. [resume-within-a-partition.md](resume-within-a-partition.md) covers a partition whose replacement is incomplete.

Its own gain, in `TestSnapshotCompletesAlthoughEachMasterDiesDuringIt`: every controller dies after 110 KB of a snapshot of about 210 KB. The agent finishes on the second controller, and wastes under a tenth of the bytes. Without the stage, no controller could finish.

## Tables

`internal/hashtable` is linear probing over pointer-free slots, with any slot count, a load of at most 3/4 and backward-shift deletion. Each table has its own seed: the stage copies tables in slot order, which is quadratic when two linear-probing tables share a hash function.

## Retained input

The file in the runtime directory is the wire format itself: one snapshot and the deltas after it. Loading is a replay through the same verifier, so there is no second decoder and no separate checksum. It is written before the switch, so it is never older than the table.

## Sharing linear probing with the view's arena

`internal/view/arena` has its own probe and deletion loops, about 35 lines, because its keys are plain integers and its tables share one seed. Two designs put those loops in `hashtable.Slots` for both packages. The first read any key as words through `unsafe`. The second took the home index from its caller, and is the commit "hashtable, arena: share linear probing".

Each ran 16 times, in random order, on 4 cores of a busy machine. The cells give the minimum, the median and the maximum.

| Design | `BenchmarkChurn`, 1 word (ns) | 2 words (ns) | `BenchmarkStore`, one change (µs) |
|---|---|---|---|
| Two copies (chosen) | 93; 118; 145 | 187; 218; 245 | 3.7; 4.9; 5.7 |
| Shared, with `unsafe` | 99; 128; 155 | 183; 230; 258 | 3.9; 5.2; 5.9 |
| Shared, with the caller's home index | 107; 136; 146 | 192; 253; 310 | 4.0; 5.0; 5.7 |

The ranges overlap, but each median of both shared designs is worse, by 6 to 16% for the agents' table. The second design saves only 11 lines, so the two copies stay.
