# How the state machine stores intent

## Problem

A checkpoint, a list or a dry run must not stall the apply loop, so the state needs O(1) snapshots. The heap must also have few pointers: at ten times Nalora there are 5.2 million resources, more index items than that, and 3.8 million request records, and marking them competes with the apply loop for CPU. The goals were 20 µs per one-port transaction, 20 ms per 10,000 operations, and a restore of 220,000 ports in 1 s.

All figures come from a shared 32-vCPU AMD EPYC virtual machine at a load average of 2 to 6, so differences under about 15% are noise.

## Container

2.2 million keys (`port-N`) with 32-byte values, inserted in random order, `GOMAXPROCS=2`, three runs of a throwaway test:

| | Heap | Objects | Forced collection | Random lookup |
|---|---|---|---|---|
| `tidwall/btree` `Map[string, string]` | 202 MiB | 4,503,000 | 142–403 ms | 2.4–2.7 µs |
| `pagetree`: keys and values packed in 2 KiB pages | 155 MiB | 211,000 | 16–34 ms | 1.5–1.9 µs |

Chosen: `pagetree`, for every table. Go maps were not measured, because they have neither snapshots nor order. One container for everything also gave three things for little code: a checkpoint is a dump of the tables, a rollback is an undo log of keys, and a dry run is the same code on a fork.

## Tuning the tree

`BenchmarkLargeState` at scale 1. The variants ran alternately, two or three times each.

| Variant | Migrate a port | 10,000 creations or deletions | Heap, objects | Kept |
|---|---|---|---|---|
| First version, 2 KiB pages | 35–37 µs | 142–151 ms | 118 MiB, 146,000 | |
| Read every cache line of a leaf before searching it | 24–28 µs | 107–136 ms | the same | Yes |
| That, with 1 KiB pages | 28–30 µs | 124–125 ms | 125 MiB, 297,000 | No |
| That, with 512-byte pages | 32–34 µs | 117–178 ms | 141 MiB, 628,000 | No |
| That, with 1 KiB arrays inside the node | 27 µs | 120–124 ms | 152 MiB, 103,000 | No |
| Prefetch, and remember the last leaf | 26–34 µs | 122–133 ms | | No |
| That, and compare the first 8 bytes inline | 21–23 µs | 107–132 ms | | The comparison only |

Wrong guesses: smaller pages and the last-leaf hint were both expected to help, and neither did.

**The 20 ms goal is missed by a factor of about five**: this version took 75–112 ms. A port migration made about 17 tree operations, and its profile was spread over all of them. 2 µs per operation would need hash indexes for addresses and slots, with their own copy-on-write scheme, or validation off the apply goroutine. Neither was built. [log-execution.md](log-execution.md) describes the later work, which changed the slots, the search and the checkpoint loader.

A snapshot after every transaction raises a migration from 21–25 µs to 66–73 µs, because each table's path is copied. Controllers therefore take a snapshot only when a reader asks for one.

## Resolved forms

A stored port has copies of its tunnel IP, tenant number and group indexes. Deriving the entries of an old or new form then needs no lookup and no old state. When one of those values changes, the transaction rewrites the referrers through the ordinary validation path, which alters an entry for each bound port anyway. A CIDR change does not visit ports: it seeks once per CIDR in the IP index.

## Checkpoints contain the indexes

Rebuilding them would cost about as much as applying every resource again, which at 8 to 10 µs per port is 2 s for the ports alone. Loading the dump on one goroutine took 0.22–0.27 s, and 2.4 s at scale 10. The price is that key layouts are part of the format (pinned by a golden file) and that consistency between tables rests on the checksums. Decoders return zeros on malformed input, and the fuzz target repairs checksums to exercise that.

## A bug that the tests found

A group that left a tenant freed its index only when its own operation ran. At the limit of 60,000 groups, a transaction's validity thus depended on the order of its operations. Indexes are now freed before any is allocated.
