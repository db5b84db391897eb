# Flow pipeline and in-memory switch

## Problem

One process holds 120 million flows and applies about 300,000 small batches a second. The same flows must forward packets on Open vSwitch 3.1. A batch must be the exact difference between two tables, because any other write counts as redundant.

Feature version 2 extends this design: see [connection-owners.md](connection-owners.md), [tunnel-peers.md](tunnel-peers.md) and [megaflow-bug.md](megaflow-bug.md). For feature version 3, see [guest-networking.md](guest-networking.md) and [live-migration.md](live-migration.md).

## Representation

A flow is 24 bytes: a shape number, match operands and action operands. `Expand` produces the OpenFlow form, and text, the wire codec and packet lookup use only that. The switch stores 38 B per flow (24 B at a load of 5/8).

The pipeline has no reference counts. That works only if no two entries share a flow key, and it drove three choices:

- **One priority per remote group.** With one priority for all conjunctions, an IP in two groups is one flow with two `conjunction` actions. That needs per-flow state, and a change in one group rewrites a flow of the other. The price is more soft matches per lookup on the Open vSwitch slow path, which I did not measure.
- **A port's groups are a chain** (table 30 → 31 → 32/33 → 30). Rule flows match a group register, so a new local port rewrites none. Each miss is a backward resubmit, and Open vSwitch allows a depth of 64; 32 groups at both ends pass on the real switch.
- **The remote group's number is in a rule flow's value, and only its index is in the key.** An index can be reused by another group within one batch. With the number in the key, one OpenFlow match would have two keys, and the batch would add and delete the same flow.

The neighbor table matches a register, so its IP prints in hexadecimal. Matching `tun_src` would print it dotted, but would mislead a reader; separate ARP and IP flows would cost a fourth flow per remote port.

Hairpin is a third flow per bound port, with `IN_PORT`, conditional on a "routed" register. Clearing `in_port` would save that flow, but the packet recirculates through conntrack afterwards, and I did not want to depend on how a zero `in_port` survives that.

## Diff

Diff appends the added entries' flows to the batch, then looks up each removed flow among them. Its scratch memory is the batch and a pooled index, so 4,000 pipelines retain nothing.

| Removed and added flows | Scan | Sort and binary search |
|---|---|---|
| 30 / 33 | 2.7 µs | 8.4 µs |
| 126 / 129 | 24 µs | 43 µs |
| 30,000 | not run | 19 ms |

I guessed a crossover at 32, and was wrong. I also expected long lists to be rare, but sorting took a quarter of the fleet's CPU when one transaction moved 10,000 ports. Above 8 flows, Diff now indexes the puts in a pooled hash table: 126 flows take 15 µs, and 30,000 take 4.5 to 5.1 ms (three runs of `BenchmarkDiff` on one core of a busy machine).

## Switch

- `Synchronize` counts the difference, and builds a new presized table only if there is one: 4.2–5.3 ms for 30,000 flows. With `Compile` (1.2 ms), a cold start of 4,000 switches is about 25 core-seconds, or 0.8 s on 32 cores, by extrapolation.
- `Apply` of 3 flows across 1.1 GB of tables takes 1.4–1.7 µs, or half a core at 300,000 batches a second.
- **Prefetching** was first tried and not kept: reading each key's home slot in a first loop, so that the cache misses overlap. In alternating runs it took 1026, 723 and 1042 ns against 1486, 1478 and 1369 ns. That is about 0.15 of 32 cores, and needs a hash table method that exists only for its side effect, with a dummy store to keep the loads. `Apply` and `Synchronize` now use the hash table's `Prefetch`, which needs no dummy store.

## Checking against Open vSwitch

Each packet scenario runs through `internal/trace` and, as real frames, through two dummy-datapath switches joined by Geneve. The output frames must be equal byte for byte. `ofproto/trace` would have been simpler, but it takes the conntrack state as an argument, and the security groups depend on what conntrack really reports for replies and ICMP errors.

- `--enable-dummy=override` also replaces the `geneve` type, so every tunnel scenario failed: the port took the packet without encapsulation. `--enable-dummy=system` works.
- The text differed from `dump-flows` in one case: a masked zero prints as `0x0/0xfc00`.
- **Fragments.** The userspace datapath reassembles a datagram for conntrack, then sends the fragments through the tables one by one, and later fragments have `ct_tp_dst=0`. A 2,000-byte datagram passed a rule without ports, and did not pass a rule for its port. Admitting all tracked later fragments would fix that, but would pass the payload of denied datagrams to later stages, so the pipeline fails closed and the manual states the limit. A block of ports that includes 0 does match later fragments from its remote. The kernel datapath is tested in QEMU: see [differential-test.md](differential-test.md).
