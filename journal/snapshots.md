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

The first idea was "the changes since the agent's version". Each history record instead keeps the partition's digest before the change, and the master walks back until it finds the digest in the Hello. A patch then applies to exactly the content that the agent has, whatever its version, and needs no history of subscriptions. The walk gives up when the patch would exceed the partition, or leaves the history (15 s, 32 MiB).

The Hello carries 64 bits of each digest. The end marker's 128 bits verify the result, and a mismatch makes the next Hello ask for everything.

## The storm

`snapshot-storm` forces `full` and one survivor: 825 agents and 25.6 million entries, swept 542 ms after the fault (median of ten; worst 678 ms). Encoded partitions are cached and shared, and a gate admits transfers on half of the controller's threads.
