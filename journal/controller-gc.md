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
