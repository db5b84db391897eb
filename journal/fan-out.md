# Transport and fan-out

## Problem

2,000 changes/s reach 183 switches each: 366,000 switch updates per second, over 4,000 mutual-TLS connections. The steady p99 target is 25 ms, with two cores per controller.

## Transport

Earlier prototypes (800 connections, 200 B every 10 ms) decided this before any code was written:

| | Sender per message | Receiver | Memory per connection |
|---|---|---|---|
| gRPC streams over TLS | 23 µs | 27 µs | 135 KB |
| Plain frames over TLS | 16 µs | 19 µs | 43 KB |

A frame is a type byte, a length and a protobuf message. Entries travel in frames of their own as packed bytes, so a change is encoded once, queued by reference, and read by the agent without a copy. The API stays on Connect, where 2,000 calls/s are cheap and `curl` matters.

## Who writes

A goroutine per session costs a wake-up per message, and 800 goroutines contending for the hub's lock. Up to four senders write to all sessions instead. That needs writes that never block, so a small `net.Conn` below TLS queues what the socket refuses. The goroutine-per-session design was not built, so the gain is an estimate; the measured cost is 13 µs per message, against the prototype's 16.

Snapshots and deltas above 16 KiB go to their own goroutine, now under the [egress budget](egress-budget.md), so that one large transaction does not delay other sessions' heartbeats.

## Pacing

This section describes the first release. [datagrams.md](datagrams.md) replaces its rounds and senders.

A round writes every session with changes, then waits in proportion to what it sent. An idle controller sends at once; a busy one keeps to a message rate.

Single runs of 8 s at `nalora` on an otherwise idle machine, at 2,000 changes/s:

| Variant | p50 | p99 | Controller cores | Fleet cores |
|---|---|---|---|---|
| 80,000 messages/s, 4 fleet processes (three runs of 20 s) | 10.3–10.7 | 18.3–18.5 | 2.0–2.1 | |
| 200,000 messages/s | 6.3 | 17.0 | 2.11 | 10.7 |
| 1 fleet process | 11.6 | 48.8 | 2.03 | 10.0 |
| 8 fleet processes | 10.5 | 20.9 | 2.08 | 11.4 |
| Data directories on tmpfs | 8.0 | 14.5 | 2.11 | 11.3 |

A higher rate improves the median but hardly the p99, and it overloads a weaker network ([separate-machines.md](separate-machines.md)), so the default is 80,000.

Bytes count towards the budget too, so rounds widen to 40 ms as the load grows. At 14,000 changes/s the rule of one message per 512 B collapsed (p99 9.5 and 8.6 s); with the rate halved it gave 1.3 s, and 159 ms with hedging off as well. The weight became one message per 384 B.

## Go runtime

With 32 threads in each of nine processes, a quarter of the fleets' time went to waking and parking threads. On a busy shared machine, single runs:

| `GOMAXPROCS` everywhere | Fleet cores | p50 | p99 |
|---|---|---|---|
| 32 | 12.7 | 19.1 | 55.7 |
| 8 | 9.4 | 15.3 | 32.9 |
| 4 | 7.8 | 20.4 | 43.8 |

A controller now limits itself to 8 threads, and the benchmark divides the cores among its fleets.

## Overlapping cache misses

In a fleet every table is cold. Loading the first slot of each key in a batch before the lookups lets the misses overlap.

| | Without | With |
|---|---|---|
| Switch, 3 flows per batch, three alternating runs | 1,194–1,244 ns | 1,079–1,190 ns |
| Switch and input, p99 at 10,000 changes/s, three alternating runs | 10,123, 5,256, 183 ms | 6,867, 204, 94 ms |

The host stole CPU time from the first two pairs, and the second column also has the change in [overload.md](overload.md) that ended false moves. Only the last pair compares this change alone. Fleet CPU did not fall (11.1 and 11.3 cores), because shorter queues mean more, smaller messages.

### Prefetching every write

That touch covered one cache line, of the first keys only, while a probe sequence spans up to three. A dependent miss takes 260 ns on this machine; overlapped, one line takes 36 ns and three adjacent lines 48. Every write is now prefetched 8 to 12 writes ahead. Tables also keep their hash seed when they grow, which makes growth sequential, and scratch tables keep their memory.

`BenchmarkApplyDeltas` in `internal/bench/benchfleet`, 400 agents, ns per flow write from the frame to the switch. Old and new ran side by side, once, on a busy machine; the three parts were not measured apart.

| Writes per delta | Before | After |
|---|---|---|
| 5 (2,000 changes/s) | 1,124 | 762 |
| 140 (20,000 changes/s) | 917 | 577 |
| 2,200 (`--fairness`) | 599 | 487 |

A large delta is not bound by memory: it makes about seven hash operations per entry, in staging, the pipeline and the switch. A real hypervisor would spend about 7 ms on the largest one, so I left that.

## Not done

Delaying TCP acknowledgements on the agent would save about 4% of the machine (`tcp_cleanup_rbuf` in the profile).
