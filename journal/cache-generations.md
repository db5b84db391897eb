# Cached streams that follow a write

## Problem

With [paced writes](paced-writes.md), a change reached the table in a few milliseconds, but a cached stream followed it after 48 to 172 ms at 13,700 megaflows. The target is 50. The revalidators visit the megaflows in the order of a hash, so a stream waits for its position in the round, and for the rest of a round that only collects statistics.

In the source of 3.1.0, `reval_seq` is one number for the whole datapath. No command revalidates a part of the cache, or changes the order.

## Options

Times are for 13,700 megaflows on a loaded machine, where a revalidation on two threads took 124 to 218 ms, and a round of statistics 19.

| Option | Result |
|---|---|
| Cheaper translations | `perf` on the revalidators showed no address above 5%. A pipeline of one lookup still takes 4.9 µs for each megaflow, or 34 ms a round, and [ours](cheaper-pipeline.md) has 22 lookups. |
| More threads | Not tried. The default is already a quarter of the cores, and a change of it empties the cache. |
| Fewer megaflows | There is one for each direction of a pair of addresses, because both owners are checked, and one for each guest and tunnel source. |
| Find the affected megaflows with `dpctl/dump-flows filter=…`, and delete them | The dump alone took 39 to 49 ms, on the thread that forwards, and it grows with the cache. A megaflow that is deleted needlessly also leaves its revalidator's key, which blocks its installation. Not built. |
| Keep an index from whole dumps | Each took 430 ms and 10 MB. Not built. |
| A meter for each rule, closed at its deletion | Every packet would pay, and a stream that another rule admits too would be dropped. Not built. |
| Flush the affected connections | They would lose their direction, and a one-way stream matches the megaflow of its first packet. Not built. |
| **Change a field of the megaflow's key that conntrack supplies** | Chosen |

Conntrack is the one input of the cache that a program can change for single streams without a revalidation. Every megaflow after a conntrack lookup now matches 16 bits of `ct_label`. A connection with a new value there misses the cache, and the upcall uses the current table. Its former megaflow is left to the revalidators. A needless change costs one upcall, and an omitted one only time, so the selection need not be exact.

## Details

- **The userspace datapath has no command that sets a label.** An ICMP error that quotes the connection does it, in a packet-out with `ct(commit)`. It changes no state and creates no entry, for either family and on both datapaths.
- **The flows that read the label are part of the pipeline.** Added with the miss flows, they would delete the whole cache once, when it is largest.
- **Only changes with packets select connections:** a rule or a member whose counter has one, an addition that a packet has missed, and the flows of local ports. A write that is due anyway now reads the counters too.
- **A listing costs 5 µs for each entry of its zone,** on the thread that forwards. The agent reads the zones' counts first, and lists the smallest first. The listing's regular expression was replaced, which had also missed the TCP state of an entry with a label.
- **A stream from another hypervisor to a new local port is dropped before conntrack,** so it has no label. It took 99 ms when the others took 17 to 29. Its packets now go to the agent, which replays them. They have a meter with a burst of 1,000, which the write refills by modifying it.
- **With one round trip for each replay,** the stream had no gap only after 62 to 80 ms. The queued packets now share an exchange, and another write no longer ends the replays. The two together gave 23 to 25 ms.

## Where the time goes

[Performance](../docs/performance.md#a-loaded-open-vswitch) has the results: a deleted rule went from 90 to 130 ms to 12 to 14, at equal loss and cores. The phases below come from timers in the agent, in one run of each kind on three cores of a loaded machine. They are the median and the maximum of 26 to 42 changes, in ms, and the timers add some time.

| Phase | A rule of a small tenant | A rule of the largest | A local port of a small tenant | Limit |
|---|---|---|---|---|
| Examine the change, and read its counter | 1.0, 9.5 | 1.0, 14 | 0.7, 6.3 | One round trip |
| Write the bundle; for a port also its zone and meters | 4.1, 8.6 | 4.3, 11 | 17, 30 | Two |
| Read the sizes of the table and the zones | 3.5, 20 | 3.5, 12 | 3.3, 16 | None, with the limiter's counts |
| List the zones, up to the first selected connection | 2.4, 6.0 | 7.5, 14 | 1.5, 6.2 | One, and 5 µs for each entry |
| Set its generation | 0.8, 9.0 | 1.2, 8.6 | 0.8, 4.6 | One |
| All, with the gaps between them | 16, 36 | 22, 40 | 27, 43 | Five round trips: about 4 ms |

The agent computes little. Nearly all of each phase is the wait for the switch's main thread, which also forwards and is 80 to 90% busy, so a round trip takes about 0.8 ms. I stopped at three times that limit, and a quarter of the target. The next step would be to take the sizes from the connection limiter.

## Left open

- Ping, a new connection between the addresses of a recent one, the first pass of a new port's own packets, and the packets to a remote port that has migrated still wait for the revalidation.
- So does a zone above 1,900 entries on the userspace datapath. A rule of the largest tenant lists 12 zones, one after another.
- With 106,700 megaflows a revalidation costs 1.6 core-seconds, so a tenant's credit covers five changes. The medians of three were either 17 to 60 ms, or 1.4 to 1.7 s once it was used up.
- With probes in the largest tenant, 3 of 84 single packets for a new rule were lost, and 1 of 42 before. The cause is a [shared miss meter](shared-miss-meters.md).

The tests pause the revalidators, so they check this by counts, also on the kernel datapath. Each fails without its part: either flow, the refill, or the clearing of `ct_mark`.
